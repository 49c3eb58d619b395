package sequencer

import (
	"time"

	"weft.dev/weft/internal/model/entry"
)

// A record costs every sequencer a sync and several messages, and wakes every reader of the log, however little it holds.
// So the leader lets requests gather between proposals, and does so for longer as the load rises and cores become scarce.
const (
	// A write of the log takes about leastGap, so more and smaller proposals would only queue for it.
	leastGap = time.Millisecond
	mostGap  = 2 * time.Millisecond
	// The gap is in proportion to the load, and is mostGap at this many bytes of requests in a block, or about 30,000 tx/s.
	busyBlockBytes = 3 << 20
)

// A gathering decides how long requests wait for the next proposal.
type gathering struct {
	proposed time.Time
	block    time.Duration // of that proposal's stamp, in units of entry.BlockInterval
	bytes    int           // proposed in that block
	gap      time.Duration // for the load of the block before
}

// wait returns how much longer requests must wait. At a low load they wait only if a proposal is uncommitted.
func (g *gathering) wait(now time.Time, hasUncommitted bool) time.Duration {
	if g.gap <= leastGap && !hasUncommitted {
		return 0
	}
	return max(g.gap, leastGap) - now.Sub(g.proposed)
}

// note takes a proposal.
func (g *gathering) note(now time.Time, stamp time.Duration, bytes int) {
	if block := stamp / entry.BlockInterval; block != g.block {
		g.block, g.bytes, g.gap = block, 0, mostGap*time.Duration(min(g.bytes, busyBlockBytes))/busyBlockBytes
	}
	g.proposed, g.bytes = now, g.bytes+bytes
}
