//go:build slow

package ops_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// docs/nodes.md: "the other machines' files may stay as they are". Here both relays of the first file are left.
func TestAnEmptyDiskNeedsOnlyARelayOfItsOldFile(t *testing.T) {
	for name, c := range map[string]struct {
		wiped    string
		replaced []string
	}{
		"Sequencer":               {"sequencer-2", []string{"sequencer-0", "sequencer-1"}},
		"Relay":                   {"relay-1", []string{"sequencer-0", "sequencer-1", "sequencer-2"}},
		"ControlOneSequencerLeft": {"sequencer-2", []string{"sequencer-0"}},
		"ControlHost":             {"host-0-1", []string{"sequencer-0", "sequencer-1", "sequencer-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 2, Groups: 1, Replicas: 2}})
			counter, etc := n.deployCounter(), t.TempDir()
			first, err := os.ReadFile(n.ClusterFile)
			n.must(err)
			n.must(os.WriteFile(devnet.ClusterFile(etc), first, 0o600))
			n.must(os.Symlink(filepath.Join(n.dir, "certs"), filepath.Join(etc, "certs")))
			for _, old := range c.replaced {
				n.weft("node", "replace", old, old+"b", "--dir", n.dir)
			}
			n.do(launch.Wipe, c.wiped)
			node := exec.Command(n.binary, "run", "--cluster", devnet.ClusterFile(etc), "--name", c.wiped, "--dir", launch.NodeFolder(n.dir, c.wiped))
			n.must(node.Start())
			defer func() { _, _ = node.Process.Kill(), node.Wait() }()
			n.count(counter)
			if !n.within(40*time.Second, func() bool { return n.says(c.wiped) == "" }) {
				t.Errorf("after 40 s %s says: %s", c.wiped, n.says(c.wiped))
			}
		})
	}
}

// The same promise, for a node that keeps its disk but is down while the sequencers are replaced. There is no relay.
func TestANodeThatWasDownFindsTheNewSequencers(t *testing.T) {
	for name, replaced := range map[string][]string{"All": {"sequencer-0", "sequencer-1", "sequencer-2"}, "Control": {"sequencer-0", "sequencer-1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 2}})
			counter, etc := n.deployCounter(), t.TempDir()
			first, err := os.ReadFile(n.ClusterFile)
			n.must(err)
			n.must(os.WriteFile(devnet.ClusterFile(etc), first, 0o600))
			n.must(os.Symlink(filepath.Join(n.dir, "certs"), filepath.Join(etc, "certs")))
			n.do(launch.Kill, "host-0-1")
			for _, old := range replaced {
				n.weft("node", "replace", old, old+"b", "--dir", n.dir)
			}
			node := exec.Command(n.binary, "run", "--cluster", devnet.ClusterFile(etc), "--name", "host-0-1", "--dir", launch.NodeFolder(n.dir, "host-0-1"))
			n.must(node.Start())
			defer func() { _, _ = node.Process.Kill(), node.Wait() }()
			n.count(counter)
			if !n.within(30*time.Second, func() bool { return n.says("host-0-1") == "" }) {
				t.Errorf("after 30 s it says: %s", n.says("host-0-1"))
			}
		})
	}
}

// It keeps running, and its peers are all strangers by the time that it hears anything.
func TestASequencerThatWasPausedFindsTheNewOnes(t *testing.T) {
	n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 1}})
	counter := n.deployCounter()
	n.do(launch.Pause, "sequencer-2")
	n.count(counter)
	time.Sleep(6 * time.Second) // its open question for the list is answered with no news
	for _, old := range []string{"sequencer-0", "sequencer-1"} {
		n.weft("node", "replace", old, old+"b", "--dir", n.dir)
	}
	n.do(launch.Kill, "sequencer-0b")
	n.do(launch.Resume, "sequencer-2")
	time.Sleep(time.Second) // until it has noticed that its leader is gone
	if !n.within(30*time.Second, func() bool { return n.says("sequencer-2") == "" }) {
		t.Fatalf("after 30 s it says: %s", n.says("sequencer-2"))
	}
	n.count(counter)
}
