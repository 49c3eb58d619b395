//go:build slow

package ops_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

func TestStatusFailsWhileANodeIsDownAndSaysWhenSealingTrails(t *testing.T) {
	n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 2 * time.Second})
	passes := func() bool { _, err := n.try("status", "--dir", n.dir); return err == nil }
	n.until("status passes", passes)
	n.do(launch.Kill, "history-0")
	if passes() {
		t.Error("status passes while a node is down")
	}
	n.until("status says that sealing trails", func() bool {
		said, _ := n.try("status", "--dir", n.dir)
		return strings.Contains(said, "!! Sealing trails the log")
	})
	n.do(launch.Start, "history-0")
	n.until("status passes again", passes)
}

func TestARemovalOrReplacementThatHasTakenEffectCanBeRunAgain(t *testing.T) {
	n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 3, Groups: 1, Replicas: 1}})
	for range 2 {
		n.weft("node", "remove", "gateway-1", "--dir", n.dir)
		n.weft("node", "replace", "gateway-2", "gateway-3", "--dir", n.dir)
	}
	if _, err := n.try("node", "remove", "gateway-9", "--dir", n.dir); err == nil {
		t.Error("a node that never was has been removed")
	}
}
