//go:build slow

package ops_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// The operator learns of the loss from the status, and takes the one way on that there is.
func TestALogThatHasGoneBackIsReportedAndRecovered(t *testing.T) {
	n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	backup, counter, older := filepath.Join(t.TempDir(), "backup"), n.deployCounter(), t.TempDir()
	n.weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	for _, p := range n.do(launch.Kill, "role:sequencer") {
		n.must(os.CopyFS(filepath.Join(older, p.Name), os.DirFS(p.Dir)))
	}
	n.do(launch.Start, "role:sequencer")
	once := opsNewSender().sign(counter, nil)
	receipt := n.send(once)
	n.awaitSealed(receipt)
	for _, p := range n.do(launch.Wipe, "role:sequencer") {
		n.must(os.CopyFS(p.Dir, os.DirFS(filepath.Join(older, p.Name))))
	}
	n.do(launch.Start, "role:sequencer")
	n.until("the status fails, and says why", func() bool {
		said, err := n.try("status", "--dir", n.dir)
		return err != nil && strings.Contains(said, "lost saved transactions")
	})

	n.do(launch.Kill, launch.All)
	out := t.TempDir()
	n.weft("recover", "--from", backup, "--out", out, "--log", n.dir)
	n.restoreAndStart(backup, out)
	if again := n.send(once); again.Raw != receipt.Raw {
		t.Errorf("sent again, the transaction has the receipt %s", again.Raw)
	}
	n.count(counter)
	if count, err := n.countOf(counter); count != 2 {
		t.Errorf("the counter is at %d, not 2: %v", count, err)
	}
}

// Every node that the first machine knows has gone back with it, so only the calls of the later sequencers can tell it.
func TestAWholeFirstMachineThatGoesBackCatchesUp(t *testing.T) {
	n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	const machine = "sequencer-0,host-0-0,gateway-0,history-0"
	counter, etc, older := n.deployCounter(), t.TempDir(), t.TempDir()
	n.must(os.CopyFS(filepath.Join(etc, "certs"), os.DirFS(filepath.Join(n.dir, "certs"))))
	n.must(n.File.Save(devnet.ClusterFile(etc)))
	for _, p := range n.do(launch.Kill, machine) {
		n.must(os.CopyFS(filepath.Join(older, p.Name), os.DirFS(p.Dir)))
	}
	n.do(launch.Start, machine)
	n.weft("node", "add", "sequencer-1", "--role", "sequencer", "--dir", n.dir)
	n.weft("node", "add", "sequencer-2", "--role", "sequencer", "--dir", n.dir)
	receipt := n.count(counter)

	n.do(launch.Kill, machine)
	for _, name := range []string{"host-0-0", "gateway-0", "sequencer-0"} {
		process := exec.Command(n.binary, "run", "--cluster", devnet.ClusterFile(etc), "--name", name, "--dir", filepath.Join(older, name))
		n.must(process.Start())
		t.Cleanup(func() { _ = process.Process.Kill(); _ = process.Wait() })
	}
	// On starved cores it may lead for a moment before it is heard, and must then stop.
	n.until("the first sequencer has caught up, or stopped", func() bool {
		if strings.Contains(n.says("sequencer-0"), "Start it on an empty folder") {
			t.Skip("it was not called in time, and has stopped")
		}
		count, _ := n.countOf(counter)
		return count == 1 && n.says("sequencer-0") == ""
	})
	if now := n.differs(receipt); now != "" {
		t.Errorf("the receipt is now %s", now)
	}
}
