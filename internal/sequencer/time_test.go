package sequencer

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/known"
)

const year = 8760 * time.Hour

// expectTrueTime waits for block.timestamp to move, and demands that it is about right.
func (g *group) expectTrueTime() {
	g.t.Helper()
	var first uint64
	g.eventually("the log's time moves", func() bool {
		head, err := g.gateway.Latest(g.t.Context())
		if err != nil || head.Block == 0 {
			return false
		}
		if off := time.Until(time.Unix(int64(head.Time), 0)); off.Abs() > patience {
			g.t.Fatalf("the log's time is off by %v", off)
		}
		if first == 0 {
			first = head.Time
		}
		return head.Time > first
	})
}

func (g *group) restartWithClocks(wrong func(name string) time.Duration) {
	g.ClockError = wrong
	for name := range g.envs {
		g.Stop(name)
	}
	for name := range g.envs {
		g.start(name)
	}
}

func TestTheLogsTimeOutlastsAJumpOfEveryClock(t *testing.T) {
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	var ahead atomic.Int64
	g.restartWithClocks(func(string) time.Duration { return time.Duration(ahead.Load()) })
	leader, _ := g.roles()
	ahead.Store(int64(year))
	g.expectTrueTime()
	g.Stop(leader)
	g.expectTrueTime()
	ahead.Store(0)
	g.expectTrueTime()
}

func TestTheLogsTimeReturnsOnceEveryClockIsRightAgain(t *testing.T) {
	known.Bug(t, 175)
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	g.restartWithClocks(func(string) time.Duration { return year })
	g.submit(1)
	g.restartWithClocks(nil)
	g.expectTrueTime()
}

func TestALeaderWithAWrongClockIsOutvoted(t *testing.T) {
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	// A leader that is stopped hands over to the follower with the lowest id, if that is up to date.
	wrong := slices.MinFunc(slices.Collect(maps.Keys(g.envs)), func(a, b string) int { return cmp.Compare(idOf(a), idOf(b)) })
	g.restartWithClocks(func(name string) time.Duration {
		if name == wrong {
			return year
		}
		return 0
	})
	for leader, _ := g.roles(); leader != wrong; leader, _ = g.roles() {
		g.checkAll()
		g.Stop(leader)
		g.submit(1)
		g.start(leader)
		g.ready(leader)
	}
	g.expectTrueTime()
}
