package history_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
)

// History returns, after more than the retention, with other blocks than the log has under the same numbers.
// That is so after a fork, or after the log has gone back. The relay's blocks are then their only copy.
func TestNoBlockIsPrunedForAnotherOfTheSameNumber(t *testing.T) {
	if clocktest.Run(t, TestNoBlockIsPrunedForAnotherOfTheSameNumber) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	n.until("a block is sealed", func() bool { return n.sealed().Block > 0 })
	n.Stop("history-0")
	c := catalog.New(objects.Folder(n.FS("history-0"), nodetest.Dir+"/"+history.OwnStore), n.File)
	n.must(c.Refresh(t.Context(), true))
	end, err := c.Block(t.Context(), c.End().LastBlock)
	n.must(err)
	wrong, builder := *end, segment.NewBuilder()
	for range 2 * entry.BlocksPerSecond {
		wrong.Number, wrong.First, wrong.Seq, wrong.Hash = wrong.Number+1, end.Last+1, wrong.Seq+1, 7
		builder.Add(&wrong, nil, nil)
	}
	ref, data := builder.Finish()
	ref.Log = c.End().Log
	n.must(c.Put(t.Context(), ref, data))
	n.until("the retention has passed", func() bool {
		head, err := n.operator.Latest(t.Context())
		return err == nil && head.Block > wrong.Number+4*entry.BlocksPerSecond
	})

	n.run("history-0")
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(50 * time.Millisecond) {
		if _, err := protocol.Block.Call(t.Context(), n.operator.Relays()[0].Peer, &protocol.BlockRequest{Number: end.Number + 1}); rpc.CodeOf(err) == rpc.Pruned {
			t.Fatalf("the relay has pruned block %d, which history does not have. History says %q", end.Number+1, n.envs["history-0"].NotReady())
		}
	}
}
