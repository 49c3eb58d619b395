package peers

import (
	"crypto/tls"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestAPositionIsPlacedOnlyInABlockKnownToHoldIt(t *testing.T) {
	var n Network
	for _, head := range []protocol.Head{
		{Seq: 1, Block: 5, Sealed: 10, Position: 12},
		{Seq: 3, Block: 6, Sealed: 15, Position: 17},
		{Seq: 2, Block: 5, Sealed: 10, Position: 14}, // overtaken
		{Seq: 9, Block: 8, Sealed: 30, Position: 31}, // 18 to 30 may be in block 6 or 7
	} {
		n.heads.remember(head)
	}
	for p, want := range map[entry.Position]uint64{10: 0, 11: 5, 15: 5, 16: 6, 17: 6, 18: 0, 30: 0, 31: 8, 32: 0} {
		if head, _ := n.HeadAround(p); head.Block != want {
			t.Errorf("position %d is in block %d, want %d", p, head.Block, want)
		}
	}
}

func TestASearchForSequencersEndsWithItsNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(&cluster.File{Groups: 1}, string(cluster.Operator), new(tls.Config))
		n.seekSequencers()
		n.Close()
		time.Sleep(2 * seekPause)
		if !n.search.mu.TryLock() {
			t.Error("the search goes on")
		}
	})
}
