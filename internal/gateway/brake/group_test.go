package brake

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Most of a large network's groups get next to nothing from each shard, and each question wakes a host.
func TestAGroupThatGetsNextToNothingIsNotAsked(t *testing.T) {
	const tick = 100 * time.Millisecond
	for gas, isAsked := range map[uint64]bool{negligibleGas / 20: false, negligibleGas / 5: true} {
		var g Group
		asked := false
		for p := entry.Position(1); p < 100; p++ {
			now := time.Duration(p) * tick
			g.Sent(now, Light, Work{Gas: gas}, p)
			g.Tick(now, 3, func(replica int) {
				asked = true
				g.Hear(now, replica, &protocol.ProgressReply{Light: entry.Forever, Heavy: entry.Forever, Taken: p})
			})
		}
		if asked != isAsked {
			t.Errorf("a group that gets %d gas in each %v is asked: %v", gas, tick, asked)
		}
	}
}
