package fetch

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// A silentGroup answers only when it is told to.
type silentGroup struct {
	Hosts
	clock  step.Clock
	downAt time.Duration // in the table of health
	answer func(*protocol.WitnessReply, error)
}

func (g *silentGroup) GroupOf(common.Address) entry.Group { return 0 }

func (g *silentGroup) IsDown(entry.Group) bool { return g.clock.Now() >= g.downAt }

func (g *silentGroup) Witness(_ entry.Group, _ []protocol.Want, _ bool, done func(*protocol.WitnessReply, error)) {
	g.answer = done
}

func TestAGroupIsSuspectedOnceItIsDownOrOverdueAndUntilItAnswers(t *testing.T) {
	for _, downAt := range []time.Duration{0, 80 * time.Millisecond, step.Never} {
		g, returned := &silentGroup{downAt: downAt}, false
		f := New(&g.clock, predict.NewLog(&g.clock), cache.New(1, nil), g)
		f.OnReturn = func(entry.Group) { returned = true }
		fetch := f.Want(&entry.Key{}, 0)
		for due := f.Flush(); !fetch.Over; due = f.Flush() {
			g.clock.Advance(due)
		}
		soonest := min(max(downAt, watchAfter), suspectAfter)
		if now := g.clock.Now(); now < soonest || now > soonest+watchEvery || !f.IsSuspected(0) {
			t.Errorf("with a group that is down from %v, the wait ended at %v; suspected: %v", downAt, now, f.IsSuspected(0))
		}
		if g.answer(&protocol.WitnessReply{Witnesses: make([]entry.Witness, 1)}, nil); f.Suspects() || !returned {
			t.Error("the group's answer did not end the suspicion")
		}
	}
}

// The group answers a fetch every 100 ms until it falls silent, but never the first.
func TestAGroupThatGivesOtherWitnessesIsWaitedForLonger(t *testing.T) {
	for silentAt, want := range map[time.Duration]time.Duration{0: suspectAfter, 400 * time.Millisecond: 3 * suspectAfter, time.Hour: mostWaits * suspectAfter} {
		g := &silentGroup{downAt: step.Never}
		f := New(&g.clock, predict.NewLog(&g.clock), cache.New(1, nil), g)
		f.WaitsForSlow = true
		first := f.Want(&entry.Key{}, 0)
		for now := time.Duration(0); !first.Over; now += time.Millisecond {
			g.clock.Advance(now)
			if f.Flush(); now%(100*time.Millisecond) == 50*time.Millisecond && now < silentAt {
				f.Want(&entry.Key{Kind: entry.Balance}, 0)
				f.Flush()
				g.answer(&protocol.WitnessReply{Witnesses: make([]entry.Witness, 1)}, nil)
			}
		}
		if now := g.clock.Now(); now < want || now > want+watchEvery || !f.IsSuspected(0) {
			t.Errorf("with a group that is silent from %v, the wait ended at %v; suspected: %v", silentAt, now, f.IsSuspected(0))
		}
	}
}
