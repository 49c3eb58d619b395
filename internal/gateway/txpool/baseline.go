package txpool

import "time"

const (
	baselinePeriod = 500 * time.Millisecond
	// A window this small stays at its least, but for a step up in each tick in which no attempt ends.
	smallWindow = 4 * leastWindow
)

// A baseline is how long attempts take when the backlog is not to blame: with distant hosts,
// say, or busy machines. Against slowAttempt alone the window would stay at its least, and the backlog might never drain.
type baseline struct {
	usual time.Duration // 0 until attempts have been slow despite a small window

	// Of the period under way:
	began, total time.Duration
	count        int
	wasWide      bool
	// The mean of the period before, if its window was small. One stall must not pass for the usual.
	last time.Duration
}

// isExceeded takes the time of an attempt, and reports whether that was slow.
func (b *baseline) isExceeded(took time.Duration) bool {
	b.total, b.count = b.total+took, b.count+1
	return took > max(slowAttempt, 2*b.usual)
}

func (b *baseline) review(now time.Duration, window int) {
	if b.wasWide = b.wasWide || window > smallWindow; now-b.began < baselinePeriod || b.count == 0 {
		return
	}
	if mean := b.total / time.Duration(b.count); b.wasWide || mean < slowAttempt {
		*b = baseline{began: now, usual: min(b.usual, mean)}
	} else {
		*b = baseline{began: now, usual: min(b.last, mean), last: mean}
	}
}
