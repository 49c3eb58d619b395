package filters

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer"
	"weft.dev/weft/lab/known"
)

// serveAfter has a gateway answer each request once delay has returned. It returns when the gateway named by asker reaches it.
func serveAfter(c *nodetest.Cluster, r, asker *Registry, delay func(context.Context)) {
	c.Start(r.self, func(ctx context.Context, env *node.Env) error {
		protocol.KeepFilter.Handle(env.Server, func(ctx context.Context, request *protocol.KeepFilterRequest) (*protocol.KeepFilterReply, error) {
			if request.ID != "" {
				delay(ctx)
			}
			return r.answer(request), nil
		})
		<-ctx.Done()
		return nil
	})
	for asker.askOther(asker.network.Member(r.self), &protocol.KeepFilterRequest{}) == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func eventually(t *testing.T, what string, isSo func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isSo(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never came about that ", what)
		}
	}
}

// The keeper answers every request, but only once the poll has given up on it. A silent one would hold up just the first poll.
func TestASlowKeeperHoldsUpOnlyOnePoll(t *testing.T) {
	const polls, lateBy = 3, keeperTimeout / 10
	c, a, slow := apart(t)
	c.Start(slow.self, func(ctx context.Context, env *node.Env) error {
		protocol.KeepFilter.Handle(env.Server, func(ctx context.Context, request *protocol.KeepFilterRequest) (*protocol.KeepFilterReply, error) {
			wait.For(ctx, keeperTimeout+lateBy)
			return slow.answer(request), nil
		})
		<-ctx.Done()
		return nil
	})
	heldUp := 0
	for range polls {
		time.Sleep(keeperTimeout / 2) // in which the late answer comes
		start := time.Now()
		if _, err := a.Find(t.Context(), "f"); err != nil {
			t.Fatal(err)
		}
		if time.Since(start) >= keeperTimeout {
			heldUp++
		}
	}
	if heldUp > 1 {
		t.Errorf("%d of %d polls waited for the slow keeper, though their own gateway has the filter", heldUp, polls)
	}
}

func TestAnswersThatComeAfterTheirPollStillCount(t *testing.T) {
	c, a, slow := apart(t)
	serveAfter(c, slow, a, func(ctx context.Context) { wait.For(ctx, 4*stragglerTime) })
	findUntil := func(what string, r *Registry, cursor uint64) {
		eventually(t, what, func() bool {
			_, err := a.Find(t.Context(), "f")
			return err == nil && r.own.apply(&protocol.KeepFilterRequest{ID: "f"}).Cursor == cursor
		})
	}
	slow.own.apply(&protocol.KeepFilterRequest{ID: "f", AdvanceTo: 15})
	findUntil("the poll's gateway took the slow keeper's cursor", a, 15)
	slow.own.apply(&protocol.KeepFilterRequest{ID: "f", Remove: true})
	findUntil("the slow keeper got a copy", slow, 15)
}

// The holder tells the log of its write as soon as it is asked, and never answers.
func TestAPollGoesOnOnceTheLogHasHeardASlowHolder(t *testing.T) {
	c, slow, b := apart(t)
	var held atomic.Pointer[Lease]
	serveAfter(c, slow, b, func(ctx context.Context) {
		slow.insist(protocol.CursorChange{ID: "f", Given: 20, Release: held.Load().claim.Lease})
		<-ctx.Done()
	})
	held.Store(finishing(t, slow))
	cursor, err := b.read(t.Context(), "f")
	if err != nil {
		t.Fatal(err)
	}
	cursor.Now = cursor.LeasedAt + protocol.LeaseBlocks
	if over, err := b.inquire(t.Context(), cursor, &protocol.CursorChange{ID: "f"}); over || err != nil {
		t.Errorf("the inquiry gave %v and %v", over, err)
	}
	poll(t, b, 30, 20).Settle(true)
}

// The holder's reply has been written, and all that it says takes longer than keeperTimeout to arrive.
func TestAPollDoesNotWaitForASlowGatewaysPollOfItsFilter(t *testing.T) {
	known.Bug(t, 212)
	c, slow, b := apart(t)
	serveAfter(c, slow, b, func(ctx context.Context) { wait.For(ctx, 2*keeperTimeout) })
	finishing(t, slow)
	start := time.Now()
	if poll(t, b, 30, 20).Settle(true); time.Since(start) >= keeperTimeout {
		t.Error("the poll waited for the slow gateway")
	}
}

// several returns gateways that reach the sequencer, and don't serve each other yet.
func several(t *testing.T, gateways, limit int) (c *nodetest.Cluster, all []*Registry) {
	t.Parallel()
	c = nodetest.New(t, cluster.Shape{Gateways: gateways})
	c.Start("sequencer-0", sequencer.Run)
	for _, m := range c.Dial("gateway-0").WithRole(cluster.Gateway) {
		all = append(all, New(m.Name, c.Dial(m.Name), limit))
	}
	return c, all
}

// The holder wrote its reply and died. Only one keeper has heard of that write.
func TestNoPollRepeatsAReplyThatOnlyASilentKeeperKnowsOf(t *testing.T) {
	c, all := several(t, 3, 8)
	dead, keeper, b := all[0], all[1], all[2]
	for _, r := range all {
		if err := r.Install(t.Context(), &protocol.InstalledFilter{ID: "f", Cursor: 10}); err != nil {
			t.Fatal(err)
		}
	}
	finishing(t, dead)
	keeper.own.apply(&protocol.KeepFilterRequest{ID: "f", AdvanceTo: 20})
	resumed := make(chan struct{})
	serveAfter(c, keeper, b, func(ctx context.Context) {
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	})
	if lease, err := b.Lease(t.Context(), &protocol.InstalledFilter{ID: "f", Cursor: 10}, 30); !errors.Is(err, errSilent) {
		t.Fatalf("got %+v and %v", lease, err)
	}
	close(resumed)
	pollAgain(t, b, 30, 20)
}

func TestAnUninstalledFilterLeavesNoCopyAtAFormerKeeper(t *testing.T) {
	c, all := several(t, Copies+1, 2)
	a := all[0]
	for _, r := range all[1:] {
		serveAfter(c, r, a, func(context.Context) {})
	}
	f := &protocol.InstalledFilter{ID: "f", Client: "client"}
	if err := a.Install(t.Context(), f); err != nil {
		t.Fatal(err)
	}
	for _, r := range all { // the fourth was a keeper before another was added
		r.own.apply(&protocol.KeepFilterRequest{ID: f.ID, Install: f, Granted: true})
	}
	if err := a.Remove(t.Context(), f.ID); err != nil {
		t.Fatal(err)
	}
	eventually(t, "every gateway had room for its client again", func() bool {
		return !slices.ContainsFunc(all, func(r *Registry) bool { return r.own.size() > 0 })
	})
}

// The holder wrote its reply, told the keepers of that time, and died. Gateways that were added since have taken their place.
func TestNoPollRepeatsAReplyThatOnlyAFormerKeeperKnowsOf(t *testing.T) {
	c, all := several(t, Copies+2, 8)
	var keepers, former []*Registry
	for _, r := range all {
		if slices.Contains(r.keepersOf("f"), r.network.Member(r.self)) {
			keepers = append(keepers, r)
		} else {
			former = append(former, r)
		}
		r.own.apply(&protocol.KeepFilterRequest{ID: "f", Install: &protocol.InstalledFilter{ID: "f", Cursor: 10}})
	}
	b, dead, told := keepers[0], former[0], former[1]
	if err := b.Install(t.Context(), &protocol.InstalledFilter{ID: "f", Cursor: 10}); err != nil {
		t.Fatal(err)
	}
	finishing(t, dead)
	told.own.apply(&protocol.KeepFilterRequest{ID: "f", AdvanceTo: 20})
	for _, r := range []*Registry{keepers[1], keepers[2], told} {
		serveAfter(c, r, b, func(context.Context) {})
	}
	pollAgain(t, b, 30, 20)
}
