//go:build slow

package ops_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// History is down, and then everything is killed right after the last receipt. Only one node's folder is left, or that of a whole machine.
func TestOneSurvivingLogKeepsEveryReceipt(t *testing.T) {
	for name, survivor := range map[string]func(n *opsNet) string{
		"a relay that was stopped gently": func(n *opsNet) string {
			time.Sleep(2 * time.Second) // it has them all
			n.do(launch.Wipe, "role:sequencer")
			n.Stop()
			return launch.NodeFolder(n.dir, "relay-0")
		},
		"two sequencers of three that were killed": func(n *opsNet) string {
			n.do(launch.Kill, launch.All)
			n.must(os.RemoveAll(launch.NodeFolder(n.dir, "relay-0")))
			n.must(os.RemoveAll(launch.NodeFolder(n.dir, "sequencer-0")))
			return n.dir
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
			backup, counter, sender := filepath.Join(t.TempDir(), "backup"), n.deployCounter(), opsNewSender()
			n.weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			n.do(launch.Kill, "history-0")
			later := n.deployCounter()
			var receipts []gjson.Result
			for range 10 {
				receipts = append(receipts, n.count(counter), n.send(sender.sign(later, nil)))
			}
			last := sender.sign(later, nil)
			receipts = append(receipts, n.send(last))
			folder, out := survivor(n), t.TempDir()

			n.weft("recover", "--from", backup, "--out", out, "--log", folder)
			n.restoreAndStart(backup, out)
			n.awaitReady("history-0")
			for _, receipt := range receipts {
				if now := n.differs(receipt); now != "" {
					t.Errorf("the receipt at position %s is now %s", receipt.Get("position"), now)
				}
			}
			if again := n.send(last); again.Raw != receipts[len(receipts)-1].Raw {
				t.Errorf("the last transaction, sent again, has the receipt %s", again.Raw)
			}
			n.awaitSealed(n.send(sender.sign(later, nil)))
			if count, err := n.countOf(later); count != 12 {
				t.Errorf("the counter is at %d, not 12: %v", count, err)
			}
			n.weft("verify", "--cluster", n.ClusterFile)
		})
	}
}
