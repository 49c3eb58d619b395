package sequencer

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/raftloop"
	"weft.dev/weft/internal/sequencer/rejoin"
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
	if clocktest.Run(t, TestTheLogsTimeOutlastsAJumpOfEveryClock) {
		return
	}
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

// awaitsWord returns once every sequencer says that the log waits for the operator.
func (g *group) awaitsWord() {
	g.t.Helper()
	g.eventually("every sequencer asks for the operator's word", func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(g.envs)), func(env *node.Env) bool { return !strings.Contains(env.NotReady(), "weft time confirm") })
	})
}

// confirm answers the question on a topic, once a sequencer asks one.
func (g *group) confirm(topic protocol.Topic) error {
	g.t.Helper()
	var asked []health.Question
	g.eventually("a sequencer asks about "+string(topic), func() bool {
		asked, _ = health.Questions(g.operator.WithRole(cluster.Sequencer))
		return len(asked) == 1 && asked[0].Topic == topic
	})
	return confirm.Answer(g.t.Context(), g.operator, asked[0])
}

func TestTheLogsTimeReturnsOnceEveryClockIsRightAgain(t *testing.T) {
	if clocktest.Run(t, TestTheLogsTimeReturnsOnceEveryClockIsRightAgain) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	g.submit(1)
	g.restartWithClocks(func(string) time.Duration { return year })
	g.awaitsWord()
	if err := g.confirm(protocol.TopicTime); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("an operator whose clock is right is told: %v", err)
	}
	g.restartWithClocks(nil)
	g.expectTrueTime()
}

func TestTheLogGoesOnAtTheOperatorsWordAfterALongOutage(t *testing.T) {
	if clocktest.Run(t, TestTheLogGoesOnAtTheOperatorsWordAfterALongOutage) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	c.ClockError = func(string) time.Duration { return -year }
	g := startGroup(t, c, Run)
	g.submit(1)
	g.restartWithClocks(nil)
	g.awaitsWord()
	if err := g.confirm(protocol.TopicTime); err != nil {
		t.Fatal(err)
	}
	g.submit(1)
	g.expectTrueTime()
}

func TestEachJumpOfARunningLogsClocksNeedsAnAnswerOfItsOwn(t *testing.T) {
	if clocktest.Run(t, TestEachJumpOfARunningLogsClocksNeedsAnAnswerOfItsOwn) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	var ahead atomic.Int64
	ahead.Store(int64(-time.Hour))
	c.ClockError = func(string) time.Duration { return time.Duration(ahead.Load()) }
	g := startGroup(t, c, Run)
	g.submit(1)
	ahead.Store(0)
	if err := g.confirm(protocol.TopicTime); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	g.expectTrueTime()
	ahead.Store(int64(time.Hour))
	if err := g.confirm(protocol.TopicTime); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("an operator whose clock is right is told: %v", err)
	}
	g.expectTrueTime()
	ahead.Store(0)
	g.eventually("the question has gone", func() bool {
		asked, _ := health.Questions(g.operator.WithRole(cluster.Sequencer))
		return asked == nil
	})
}

func TestALeaderWithAWrongClockIsOutvoted(t *testing.T) {
	if clocktest.Run(t, TestALeaderWithAWrongClockIsOutvoted) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	// A leader that is stopped hands over to the follower with the lowest id, if that is up to date.
	wrong := slices.MinFunc(slices.Collect(maps.Keys(g.envs)), func(a, b string) int { return cmp.Compare(raftloop.IDOf(a), raftloop.IDOf(b)) })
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

func TestATimeThatStandsStillIsReportedAndRemembered(t *testing.T) {
	if clocktest.Run(t, TestATimeThatStandsStillIsReportedAndRemembered) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 1, Gateways: 1})
	c.ClockError = func(string) time.Duration { return time.Hour }
	g := startGroup(t, c, Run)
	g.submit(1)
	g.restartWithClocks(nil)
	g.ready("sequencer-0")
	var saved rejoin.Notes
	g.eventually("the disk has the time that stands still", func() bool {
		return g.envs["sequencer-0"].LoadNote(rejoin.NotesFile, &saved) == nil && saved.StoodAt != 0
	})
	g.submit(1)
	said, err := protocol.Health.Call(t.Context(), g.operator.Member("sequencer-0").Peer, new(protocol.None))
	if err != nil || milliseconds(said.Log.ClockErrorMs) > -time.Hour/2 {
		t.Errorf("block.timestamp is an hour ahead, and the sequencer reports %+v, %v", said, err)
	}
}
