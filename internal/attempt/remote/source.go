package remote

import (
	"time"

	"weft.dev/weft/internal/platform/detector"
)

const (
	// Beyond lightBytes in each countEvery, which is about 7,000 transactions a second, the updates are read from a follower.
	countEvery = 100 * time.Millisecond
	lightBytes = 100 << 10
	// After a follower has failed, the leader is asked for so long, and twice as long after each further failure.
	firstFallback   = 250 * time.Millisecond
	longestFallback = 8 * time.Second
	// A follower is left for its loss at most so often, since nothing may be known of the next.
	leaveEvery = 4 * time.Second
)

// An updateSource decides which sequencer a node reads the updates from. It is a step function, and its zero value is ready.
//
// A follower hears of a commit half a round trip after the leader. So the leader is asked while the updates are few, and it has
// time to spare. On a busy log a follower is asked, and the leader only if followers fail or lag. See journal/the-feed.md.
type updateSource struct {
	countedAt time.Duration
	bytes     int // since then
	isBusy    bool

	leaderTakes time.Duration // to answer, as a rule

	// The follower must have the batch owed by owedBy. The leader has shown that batch to this node.
	owed   uint64
	owedBy time.Duration

	turns       int           // each is to the next follower
	stayUntil   time.Duration // whatever the follower loses
	fallback    time.Duration
	leaderUntil time.Duration
}

// count takes the size of a page, from either source.
func (s *updateSource) count(now time.Duration, bytes int) {
	s.bytes += bytes
	if elapsed := now - s.countedAt; elapsed >= countEvery {
		s.isBusy = time.Duration(s.bytes)*countEvery > lightBytes*min(elapsed, time.Hour)
		s.countedAt, s.bytes = now, 0
	}
}

func (s *updateSource) wantsFollower(now time.Duration) bool { return s.isBusy && now >= s.leaderUntil }

// patience is how long a follower may be silent, or behind the leader.
func (s *updateSource) patience() time.Duration { return detector.Timeout + 2*s.leaderTakes }

func (s *updateSource) leaderAnswered(took time.Duration) {
	s.leaderTakes += (min(took, 2*s.leaderTakes+time.Millisecond) - s.leaderTakes) / 8 // one stall must not pass for the rule
	s.owed = 0
}

// followerAnswered takes the last batch that the follower has, and the last that this node has heard of.
func (s *updateSource) followerAnswered(now time.Duration, seq, knownSeq uint64) {
	if seq >= s.owed {
		s.owed, s.owedBy = knownSeq, now+s.patience()
	} else if now > s.owedBy {
		s.followerFailed(now)
	}
}

// compare takes how much of their time the follower and the next one lose.
func (s *updateSource) compare(now time.Duration, own, next detector.Loss) {
	if now >= s.stayUntil && own.FarAbove(next) {
		s.turns, s.stayUntil = s.turns+1, now+leaveEvery
	}
}

func (s *updateSource) followerFailed(now time.Duration) {
	if hasServed := now-s.leaderUntil > firstFallback; hasServed {
		s.fallback = 0
	}
	s.fallback = min(max(2*s.fallback, firstFallback), longestFallback)
	s.turns, s.leaderUntil = s.turns+1, now+s.fallback
}
