package history_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The relay has batches that are not sealed all along, and a segment is full after a minute.
func TestHistoryIsReadyOnceTheLogIsBackAndBeforeItsNextSeal(t *testing.T) {
	if clocktest.Run(t, TestHistoryIsReadyOnceTheLogIsBackAndBeforeItsNextSeal) {
		return
	}
	n := &network{T: t, Cluster: nodetest.New(t, cluster.Shape{Relays: 1, History: 1}), envs: map[string]*node.Env{}}
	for _, member := range n.File.Nodes {
		n.envs[member.Name] = n.Start(member.Name, roles.Run)
	}
	n.awaitState("history-0", "")
	n.awaitState("relay-0", "")
	n.operator = n.Dial("operator")
	n.Stop("sequencer-0")
	n.awaitState("history-0", "no relay gives the log")
	for range 50 {
		if time.Sleep(100 * time.Millisecond); n.envs["history-0"].NotReady() == "" {
			t.Fatal("it is ready while the log stands still")
		}
	}
	before := n.sealed().EndBlock
	n.run("sequencer-0")
	n.awaitState("history-0", "")
	if after := n.sealed().EndBlock; after != before {
		t.Errorf("it was not ready until it had sealed blocks %d to %d", before+1, after)
	}
}
