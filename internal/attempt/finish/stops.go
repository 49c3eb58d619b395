package finish

import (
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// A lane whose process keeps stopping must not stay named. If its stops are short, the sequencers can't tell
// them from the rests of one that is idle. But its finisher can, since it is woken late, and so it tells them.
const (
	leastStop = 40 * time.Millisecond
	// One long stop is no habit.
	longestStop = 300 * time.Millisecond
	// A process is starved once its stops exceed stopsPerRun times the rest by starvedAfter.
	stopsPerRun  = 4
	starvedAfter = time.Second
	// probeAfter is when it asks to be woken after each request, and for as long as it has stops on its account.
	probeAfter = 10 * time.Millisecond
)

type stops struct {
	flushedAt, dueAt time.Duration
	excess           time.Duration
	toldAt           time.Duration
}

// noteStops begins a Flush.
func (f *Finisher) noteStops() {
	s, now := &f.stops, f.clock.Now()
	if late := now - s.dueAt; s.dueAt != 0 && late >= leastStop {
		s.excess = min(s.excess+min(late, longestStop), 2*starvedAfter)
	} else {
		s.excess = max(s.excess-stopsPerRun*(now-s.flushedAt), 0)
	}
	if s.flushedAt = now; s.excess >= starvedAfter && now-s.toldAt >= heartbeatEvery && f.inFlight.Len() < requestsInFlight {
		s.toldAt, f.next.Delayed = now, append(f.next.Delayed, protocol.AllDelayed)
		f.sendWithin(0)
	}
}

// expectStep ends a Flush. It takes when the next step is due, and may make that sooner.
func (f *Finisher) expectStep(due time.Duration) time.Duration {
	if f.config.Untimed {
		return due
	}
	now := f.clock.Now()
	if f.stops.excess > 0 || now-f.sentAt < probeAfter {
		due = min(due, now+probeAfter)
	}
	f.stops.dueAt = max(due, now)
	return due
}
