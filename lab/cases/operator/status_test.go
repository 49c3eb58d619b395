//go:build slow

package operator_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

func TestStatusFailsWhileANodeIsDownAndSaysWhenSealingTrails(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 2 * time.Second})
	passes := func() bool { _, err := n.TryWeft("status", "--dir", n.Dir); return err == nil }
	n.Until("status passes", passes)
	n.Do(launch.Kill, "history-0")
	if passes() {
		t.Error("status passes while a node is down")
	}
	n.Until("status says that sealing trails", func() bool {
		said, _ := n.TryWeft("status", "--dir", n.Dir)
		return strings.Contains(said, "!! Sealing trails the log")
	})
	n.Do(launch.Start, "history-0")
	n.Until("status passes again", passes)
}

func TestARemovalOrReplacementThatHasTakenEffectCanBeRunAgain(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 3, Groups: 1, Replicas: 1}})
	for range 2 {
		n.Weft("node", "remove", "gateway-1", "--dir", n.Dir)
		n.Weft("node", "replace", "gateway-2", "gateway-3", "--dir", n.Dir)
	}
	if _, err := n.TryWeft("node", "remove", "gateway-9", "--dir", n.Dir); err == nil {
		t.Error("a node that never was has been removed")
	}
}
