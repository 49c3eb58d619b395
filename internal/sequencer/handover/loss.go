package handover

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/platform/detector"
)

const (
	// outdoneFor is how long a follower must have lost far less of its time than the leader. Neighbours come and go.
	outdoneFor = 1500 * time.Millisecond
	// If leading is itself what loses the time, as under a quota, the lead goes round only once in lossEvery.
	lossEvery = 30 * time.Second
)

// A lossWatch finds the follower that should lead because its machine loses far less of its time. The zero value is ready.
//
// One such follower is enough, unlike for a slow disk: a record passes through the leader's threads about three times as often as through a follower's.
type lossWatch struct {
	since    map[uint64]time.Time // since when each has been far better at every tick
	handedAt time.Time
}

// heir returns the one that loses least, of the possible heirs that have long been far better, or else 0.
func (w *lossWatch) heir(now time.Time, own detector.Loss, heirs []uint64, lossOf func(uint64) detector.Loss) (best uint64) {
	since := map[uint64]time.Time{}
	for _, id := range heirs {
		if !own.FarAbove(lossOf(id)) {
			continue
		}
		since[id] = cmp.Or(w.since[id], now)
		if now.Sub(since[id]) >= outdoneFor && (best == 0 || lossOf(id) < lossOf(best)) {
			best = id
		}
	}
	if w.since = since; now.Sub(w.handedAt) < lossEvery {
		return 0
	}
	return best
}

// isOutdone reports whether another of the heirs loses far less of its time.
func isOutdone(id uint64, heirs []uint64, lossOf func(uint64) detector.Loss) bool {
	return slices.ContainsFunc(heirs, func(other uint64) bool { return lossOf(id).FarAbove(lossOf(other)) })
}
