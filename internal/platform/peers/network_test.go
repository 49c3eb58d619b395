package peers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

// A behaviour is how a fake node answers: with the error, or else with its own number.
type behaviour func(context.Context) error

func answers(context.Context) error { return nil }

func hangs(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }

func fails(code rpc.Code) behaviour {
	return func(context.Context) error { return rpc.Errorf(code, "no") }
}

// start returns a gateway's view of nodes of one role. Host i is in group i; nil is a dead node.
func start(t *testing.T, role cluster.Role, behaviours ...behaviour) *Network {
	authority := rpctest.NewAuthority(t)
	file := &cluster.File{Groups: len(behaviours)}
	for i, behave := range behaviours {
		server, name := new(rpc.Server), fmt.Sprint("node", i)
		protocol.Latest.Handle(server, func(ctx context.Context, _ *protocol.None) (*protocol.Head, error) {
			return &protocol.Head{Seq: uint64(i)}, behave(ctx)
		})
		protocol.Await.Handle(server, func(ctx context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
			return &entry.Outcome{GasUsed: uint64(i), Output: fmt.Append(nil, request.Recompute)}, behave(ctx)
		})
		addr := "127.0.0.1:1"
		if behave != nil {
			addr, _ = authority.Serve(server, name, role)
		}
		file.Nodes = append(file.Nodes, cluster.Node{Name: name, Role: role, Group: entry.Group(i), Addr: addr})
	}
	n := New(file, "gateway", authority.Config("gateway", cluster.Gateway)).Over(clocktest.Sockets())
	t.Cleanup(n.Close)
	return n
}

func TestAsk(t *testing.T) {
	if clocktest.Run(t, TestAsk) {
		return
	}
	var calls atomic.Int32
	recovers := func(ctx context.Context) error {
		if calls.Add(1) < 4 {
			return fails(rpc.NotReady)(ctx)
		}
		return nil
	}
	for name, c := range map[string]struct {
		nodes    []behaviour
		patience time.Duration
		winner   uint64
		code     rpc.Code
	}{
		"the first answers":       {[]behaviour{answers, answers}, time.Hour, 0, 0},
		"an error needs no wait":  {[]behaviour{nil, fails(rpc.Failed), answers}, time.Hour, 2, 0},
		"a slow one is overtaken": {[]behaviour{hangs, answers}, time.Millisecond, 1, 0},
		"rounds repeat":           {[]behaviour{nil, recovers}, time.Hour, 1, 0},
		"invalid is final":        {[]behaviour{fails(rpc.Invalid), answers}, time.Hour, 0, rpc.Invalid},
		"another may still have":  {[]behaviour{fails(rpc.Pruned), answers}, time.Hour, 1, 0},
		"pruned everywhere":       {[]behaviour{fails(rpc.Pruned), nil}, time.Hour, 0, rpc.Pruned},
		"nobody to ask":           {nil, time.Hour, 0, rpc.NotReady},
	} {
		t.Run(name, func(t *testing.T) {
			head, err := Ask(t.Context(), start(t, cluster.Host, c.nodes...).Members(), protocol.Latest, &protocol.None{}, c.patience)
			if rpc.CodeOf(err) != c.code || err == nil && head.Seq != c.winner {
				t.Fatalf("got %+v, %v", head, err)
			}
		})
	}
}

func TestAskEndsWithItsContext(t *testing.T) {
	if clocktest.Run(t, TestAskEndsWithItsContext) {
		return
	}
	members := start(t, cluster.Host, hangs, nil).Members()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	ended := make(chan error, 1) // the callback must not block: Go calls it at once if the context has ended
	Go(ctx, members, protocol.Latest, &protocol.None{}, Patience, func(_ *protocol.Head, err error) { ended <- err })
	if err := <-ended; !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
}

func TestSilenceLeavesTheResultAmbiguous(t *testing.T) {
	if clocktest.Run(t, TestSilenceLeavesTheResultAmbiguous) {
		return
	}
	n := start(t, cluster.Sequencer, hangs, fails(rpc.NotLeader), answers)
	head, ambiguous, err := AskLeader(t.Context(), n, protocol.Latest, &protocol.None{})
	if err != nil || head.Seq != 2 || !ambiguous {
		t.Fatalf("got %+v, ambiguous %v, %v", head, ambiguous, err)
	}
}

func TestLatestNeverJoinsACallThatHasLeft(t *testing.T) {
	if clocktest.Run(t, TestLatestNeverJoinsACallThatHasLeft) {
		return
	}
	arrived, release := make(chan struct{}, 100), make(chan struct{})
	n := start(t, cluster.Sequencer, func(context.Context) error { arrived <- struct{}{}; <-release; return nil })
	go n.Latest(t.Context())
	<-arrived
	time.AfterFunc(20*time.Millisecond, func() { close(release) })
	if _, err := n.Latest(t.Context()); err != nil || len(arrived) == 0 {
		t.Fatalf("the second question made %d calls: %v", len(arrived), err)
	}
}

func TestOutcomeOfADeadGroupIsRecomputed(t *testing.T) {
	if clocktest.Run(t, TestOutcomeOfADeadGroupIsRecomputed) {
		return
	}
	n := start(t, cluster.Host, nil, answers)
	outcome, err := n.Outcome(t.Context(), &entry.Place{Position: 1, Groups: []entry.Group{0}})
	if err != nil || outcome.GasUsed != 1 || string(outcome.Output) != "true" {
		t.Fatalf("got %+v, %v", outcome, err)
	}
}

func TestAZoneAgreesOnWhichHostToAsk(t *testing.T) {
	if clocktest.Run(t, TestAZoneAgreesOnWhichHostToAsk) {
		return
	}
	file := &cluster.File{Groups: 2}
	for i, zone := range []string{"a", "a", "b", "a", "b", "a"} {
		file.Nodes = append(file.Nodes, cluster.Node{Name: fmt.Sprint(i), Role: cluster.Host, Group: entry.Group(i / 3), Zone: zone})
	}
	for self, want := range map[string][]string{"0": {"3", "5", "4"}, "1": {"3", "5", "4"}, "2": {"4", "3", "5"}} {
		var got []string
		for _, m := range New(file, self, rpctest.NewAuthority(t).Config(self, cluster.Host)).Hosts(1) {
			got = append(got, m.Name)
		}
		if !slices.Equal(got, want) {
			t.Errorf("host %s prefers %v, want %v", self, got, want)
		}
	}
}

// If the guess moved, every other call that waits for that leader would be sent again.
func TestACallerThatGivesUpOnASlowLeaderLeavesTheGuess(t *testing.T) {
	if clocktest.Run(t, TestACallerThatGivesUpOnASlowLeaderLeavesTheGuess) {
		return
	}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	n := start(t, cluster.Sequencer, func(call context.Context) error { giveUp(); return hangs(call) }, fails(rpc.NotLeader))
	slow := n.Leader()
	if _, _, err := AskLeader(ctx, n, protocol.Latest, &protocol.None{}); !errors.Is(err, context.Canceled) || n.Leader() != slow {
		t.Errorf("the call ended with %v, and the guess is %s", err, n.Leader().Name)
	}
}
