package remote

import (
	"testing"
	"time"

	"weft.dev/weft/internal/platform/detector"
)

const ms = time.Millisecond

// readFor reads for a minute from a log that makes a batch each millisecond. Each follower is behind by its lag, or silent if that is negative.
// It returns the share of the time in which the leader was asked, and in which the reader was over 10 ms behind.
func readFor(pageBytes int, lags ...time.Duration) (fromLeader, stale float64) {
	const trip, whole = 2 * ms, time.Minute
	var s updateSource
	for now := time.Minute; now < time.Minute+whole; {
		took, lag := trip, lags[s.turns%len(lags)]
		switch {
		case !s.wantsFollower(now):
			s.leaderAnswered(trip)
			fromLeader, lag = fromLeader+float64(trip)/float64(whole), 0
		case lag < 0:
			took, lag = s.patience(), whole
			s.followerFailed(now + took)
		default:
			s.followerAnswered(now+trip, uint64((now-lag)/ms), uint64(now/ms))
		}
		now += took
		s.count(now, pageBytes*int(took/trip))
		if lag > 10*ms {
			stale += float64(took) / float64(whole)
		}
	}
	return fromLeader, stale
}

func TestAFollowerThatLosesHalfItsTimeIsLeft(t *testing.T) {
	for _, c := range []struct {
		lost      [2]detector.Loss
		isKnown   bool // of the follower that is not being read
		mostTurns int
		want      int
	}{
		{[2]detector.Loss{50, 10}, true, 1, 1},
		{[2]detector.Loss{50, 10}, false, 1, 1},
		{[2]detector.Loss{15, 0}, true, 0, 0},
		{[2]detector.Loss{50, 40}, true, 0, 0},
		{[2]detector.Loss{50, 40}, false, 16, -1},
	} {
		var s updateSource
		for now := time.Duration(0); now < time.Minute; now += 2 * ms {
			var next detector.Loss
			if c.isKnown {
				next = c.lost[(s.turns+1)%2]
			}
			s.compare(now, c.lost[s.turns%2], next)
		}
		if s.turns > c.mostTurns || c.want >= 0 && s.turns%2 != c.want {
			t.Errorf("%+v: the reader turned %d times", c, s.turns)
		}
	}
}

func TestTheLeaderServesABusyLogOnlyIfNoFollowerDoes(t *testing.T) {
	const quiet, busy, silent = 500, 20_000, -1
	for _, c := range []struct {
		name      string
		pageBytes int
		lags      []time.Duration
		byLeader  bool
	}{
		{"a quiet log", quiet, []time.Duration{ms, ms}, true},
		{"a busy log", busy, []time.Duration{ms, ms}, false},
		{"a silent follower", busy, []time.Duration{silent, ms}, false},
		{"a follower that lags", busy, []time.Duration{200 * ms, ms}, false},
		{"no good follower", busy, []time.Duration{200 * ms, silent}, true},
	} {
		fromLeader, stale := readFor(c.pageBytes, c.lags...)
		if c.byLeader && fromLeader < 0.98 || !c.byLeader && fromLeader > 0.02 || stale > 0.02 {
			t.Errorf("with %s the leader was asked for %.1f%% of the time, and the reader was behind for %.1f%%", c.name, 100*fromLeader, 100*stale)
		}
	}
}
