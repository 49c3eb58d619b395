//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// History is down, and then everything is killed right after the last receipt. Only one node's folder is left, or that of a whole machine.
func TestOneSurvivingLogKeepsEveryReceipt(t *testing.T) {
	for name, survivor := range map[string]func(n *network) string{
		"a relay that was stopped gently": func(n *network) string {
			time.Sleep(2 * time.Second) // it has them all
			n.Do(launch.Wipe, "role:sequencer")
			n.Stop()
			return launch.NodeFolder(n.Dir, "relay-0")
		},
		"two sequencers of three that were killed": func(n *network) string {
			n.Do(launch.Kill, launch.All)
			n.Must(os.RemoveAll(launch.NodeFolder(n.Dir, "relay-0")))
			n.Must(os.RemoveAll(launch.NodeFolder(n.Dir, "sequencer-0")))
			return n.Dir
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
			backup, counter, sender := filepath.Join(t.TempDir(), "backup"), n.deployCounter(), testnet.NewAccount()
			n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			n.Do(launch.Kill, "history-0")
			later := n.deployCounter()
			var receipts []gjson.Result
			for range 10 {
				receipts = append(receipts, n.count(counter), n.send(sender.Sign(later, nil)))
			}
			last := sender.Sign(later, nil)
			receipts = append(receipts, n.send(last))
			n.recoverFrom(backup, "--log", survivor(n))
			n.AwaitReady("history-0")
			n.expectReceipts(receipts...)
			if again := n.send(last); again.Raw != receipts[len(receipts)-1].Raw {
				t.Errorf("the last transaction, sent again, has the receipt %s", again.Raw)
			}
			n.awaitSealed(n.send(sender.Sign(later, nil)))
			n.expectCount(later, 12)
			n.Weft("verify", "--cluster", n.ClusterFile)
		})
	}
}
