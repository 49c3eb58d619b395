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

// watchBusyGroup sends a busy group an entry each 10 ms, and returns how many questions it got. Each replica loses so much of a second, or is silent if that is negative.
func watchBusyGroup(g *Group, from, to time.Duration, lags [3]time.Duration) (questions int) {
	const tick = 10 * time.Millisecond
	for now := from; now < to; now += tick {
		g.Sent(now, Light, Work{Gas: askAfterGas}, entry.Position(now/tick))
		g.Tick(now, len(lags), func(replica int) {
			questions++
			if lag := lags[max(replica, 0)]; lag >= 0 {
				reached := entry.Position(from/tick + (now-from)*(time.Second-lag)/time.Second/tick)
				g.Hear(now, replica, &protocol.ProgressReply{Light: reached, Heavy: entry.Forever, Taken: entry.Forever})
			}
		})
	}
	return questions
}

func TestOnlyTheFastestReplicaIsAskedWhileItKeepsUp(t *testing.T) {
	const slow, silent = 500 * time.Millisecond, -1
	for _, then := range []struct {
		lags   [3]time.Duration
		brakes bool
	}{
		{[3]time.Duration{slow, slow, 0}, false}, {[3]time.Duration{silent, slow, 0}, false},
		{[3]time.Duration{slow, slow, slow}, true}, {[3]time.Duration{silent, slow, slow}, true},
	} {
		var g Group
		if questions := watchBusyGroup(&g, time.Second, 11*time.Second, [3]time.Duration{}); questions > 110 {
			t.Errorf("%d questions in 10 s", questions)
		}
		watchBusyGroup(&g, 11*time.Second, 13*time.Second, then.lags)
		if g.Brakes[Light].IsOn() != then.brakes {
			t.Errorf("with lags of %v, the brake is on: %v", then.lags, !then.brakes)
		}
	}
}
