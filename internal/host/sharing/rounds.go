package sharing

import (
	"time"

	"weft.dev/weft/internal/model/entry"
)

// A round is long enough for another replica to fetch an entry, run it and tell of it. Hosts fetch sooner the more entries come.
const (
	shortestRound = 75 * time.Millisecond
	longestRound  = 600 * time.Millisecond
	roundEntries  = 256
)

// Rounds is the clock by which a replica waits for the others' outcomes: one whole round for each replica that is ahead of it.
//
// A round also lasts until this replica has made the runs that it had at the round's start. So it takes over only from one that
// is slower than itself, and under an overload of all, each keeps to its share. The zero value is ready for use.
type Rounds struct {
	began          time.Duration
	goal, lastGoal entry.Position // the watermark at the start of this round, and of the one before
	entries        int
}

// Count notes that entries have come.
func (r *Rounds) Count(entries int) { r.entries += entries }

// IsRecent reports whether a replica that runs an entry now keeps up well enough to be waited for.
func (r *Rounds) IsRecent(p entry.Position) bool { return p > r.lastGoal }

// Next begins the next round, if that is due. It takes how far the replica has made its own runs, and how far it has the log.
func (r *Rounds) Next(now time.Duration, ran, watermark entry.Position) bool {
	length := longestRound
	if r.entries >= roundEntries {
		length = shortestRound
	}
	if ran < r.goal || now-r.began < length {
		return false
	}
	*r = Rounds{began: now, goal: watermark, lastGoal: r.goal}
	return true
}
