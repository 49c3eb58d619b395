package runner

import (
	"time"

	"weft.dev/weft/internal/model/entry"
)

// slowLap is well under the wait at which gateways begin to hold work back. Once they do, a slow runner's lag grows no further.
const slowLap = 100 * time.Millisecond

// A Pace tells a runner that is too slow for its group from one that has only been paused, or has taken over a backlog.
//
// A lap lasts until the runner has begun all the entries that the log had at the lap's start. So the next lap's work
// is what has come meanwhile, and laps get shorter quickly if the runner has cores to spare. The zero value is ready for use.
type Pace struct {
	goal  entry.Position
	began time.Duration
	// These are how long the present lap and the one before have been seen to last. So rare looks make no lap seem slow.
	lap, lastLap time.Duration
}

// IsTooSlow takes how far the runner has begun its entries, and where the log ends.
func (p *Pace) IsTooSlow(now time.Duration, begun, end entry.Position) bool {
	if begun >= p.goal {
		*p = Pace{goal: end, began: now, lastLap: p.lap}
		return false
	}
	p.lap = now - p.began
	return p.lastLap >= slowLap && p.lap >= max(slowLap, p.lastLap*3/4)
}
