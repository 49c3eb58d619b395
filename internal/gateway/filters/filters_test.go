package filters

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer"
	"weft.dev/weft/lab/known"
)

func at(event uint64) protocol.Watermark { return protocol.Watermark{Event: event} }

// installed is the tests' filter, as a poll finds it before any other has given something.
func installed() *Filter { return &Filter{ID: "f", Query: new(protocol.FilterQuery), Cursor: at(10)} }

// several returns gateways that have a filter and reach the sequencer, but don't serve each other yet.
func several(t *testing.T, gateways int) (c *nodetest.Cluster, all []*Registry) {
	t.Parallel()
	c = nodetest.New(t, cluster.Shape{Gateways: gateways})
	c.Start("sequencer-0", sequencer.Run)
	for _, m := range c.Dial("gateway-0").WithRole(cluster.Gateway) {
		all = append(all, New(m.Name, c.Dial(m.Name), 8))
	}
	if err := all[0].Install(t.Context(), installed()); err != nil {
		t.Fatal(err)
	}
	return c, all
}

func apart(t *testing.T) (c *nodetest.Cluster, a, b *Registry) {
	c, all := several(t, 2)
	return c, all[0], all[1]
}

func poll(t *testing.T, r *Registry, to, wantFrom uint64) *Lease {
	t.Helper()
	f, err := r.Find(t.Context(), "f")
	if err != nil {
		t.Fatal(err)
	}
	lease, err := r.Lease(t.Context(), f, at(to))
	if err != nil || lease == nil || lease.From != at(wantFrom) {
		t.Fatalf("got %+v and %v, want a lease from %d", lease, err, wantFrom)
	}
	lease.BeginAt(at(wantFrom + 1))
	return lease
}

func TestGatewaysThatAreApartAgreeOnTheCursor(t *testing.T) {
	if clocktest.Run(t, TestGatewaysThatAreApartAgreeOnTheCursor) {
		return
	}
	_, a, b := apart(t)
	poll(t, a, 20, 10).Settle(true)
	poll(t, b, 30, 20).Settle(false)
	poll(t, a, 40, 20).Settle(true)
	if lease, err := b.Lease(t.Context(), installed(), at(35)); lease != nil || err != nil {
		t.Errorf("a poll that others had overtaken got %+v and %v", lease, err)
	}
}

func TestTheEventsOfAGatewayThatDiedComeAgain(t *testing.T) {
	if clocktest.Run(t, TestTheEventsOfAGatewayThatDiedComeAgain) {
		return
	}
	_, a, b := apart(t)
	dead := poll(t, a, 20, 10)
	dead.stopRenewing()
	poll(t, b, 30, 10).Settle(true)
	if err := dead.Check(); !errors.Is(err, ErrLapsed) {
		t.Errorf("the broken lease says %v", err)
	}
}

func TestAGatewayThatCannotReachTheLogFinishesNoReply(t *testing.T) {
	if clocktest.Run(t, TestAGatewayThatCannotReachTheLogFinishesNoReply) {
		return
	}
	c, a, _ := apart(t)
	held := poll(t, a, 20, 10)
	defer held.stopRenewing()
	c.Stop("sequencer-0")
	time.Sleep(2 * freshTime)
	if err := held.Check(); !errors.Is(err, ErrLapsed) {
		t.Errorf("the lease says %v", err)
	}
}

// The other nodes see the same as in TestALeaseEndsIfItsHolderIsKnownToBeDead.
func TestEventsDoNotComeAgainIfTheirGatewayDiesJustAfterItsWrite(t *testing.T) {
	known.Bug(t, 86).FailsWith("want a lease from 20")
	if clocktest.Run(t, TestEventsDoNotComeAgainIfTheirGatewayDiesJustAfterItsWrite) {
		return
	}
	_, a, b := apart(t)
	written := poll(t, a, 20, 10)
	if err := written.Finish(); err != nil {
		t.Fatal(err)
	}
	written.stopRenewing()
	poll(t, b, 30, 20).Settle(true)
}

// The other nodes can't know whether the reply was written. They give its events again, and so skip none.
func TestOnlyTheLastReplyComesAgainIfItsGatewayDiesJustAfterItsWrite(t *testing.T) {
	if clocktest.Run(t, TestOnlyTheLastReplyComesAgainIfItsGatewayDiesJustAfterItsWrite) {
		return
	}
	_, a, b := apart(t)
	poll(t, a, 20, 10).Settle(true)
	written := poll(t, a, 30, 20)
	if err := written.Finish(); err != nil {
		t.Fatal(err)
	}
	written.stopRenewing()
	pollAgain(t, b, 40, 20)
	poll(t, b, 50, 40).Settle(true)
}

// finishing returns a lease whose gateway may be writing the last bytes, and no longer reaches the log.
func finishing(t *testing.T, r *Registry) *Lease {
	held := poll(t, r, 20, 10)
	if err := held.Finish(); err != nil {
		t.Fatal(err)
	}
	held.stopRenewing()
	return held
}

func serve(c *nodetest.Cluster, r *Registry) {
	c.Start(r.self, func(ctx context.Context, env *node.Env) error {
		r.Serve(env.Server)
		<-ctx.Done()
		return nil
	})
}

// pollAgain is poll for a client that tries again.
func pollAgain(t *testing.T, r *Registry, to, wantFrom uint64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		lease, err := r.Lease(t.Context(), installed(), at(to))
		if errors.Is(err, errSilent) && time.Now().Before(deadline) {
			continue
		}
		if err != nil || lease == nil || lease.From != at(wantFrom) {
			t.Fatalf("got %+v and %v, want a lease from %d", lease, err, wantFrom)
		}
		lease.Settle(true)
		return
	}
}

func TestNoPollOvertakesAHolderThatMayHaveWritten(t *testing.T) {
	if clocktest.Run(t, TestNoPollOvertakesAHolderThatMayHaveWritten) {
		return
	}
	for name, written := range map[string]bool{"written": true, "not written": false} {
		t.Run(name, func(t *testing.T) {
			c, a, b := apart(t)
			c.Start("gateway-0", func(ctx context.Context, _ *node.Env) error { // its port is open, and that is all
				<-ctx.Done()
				return nil
			})
			held := finishing(t, a)
			if lease, err := b.Lease(t.Context(), installed(), at(30)); !errors.Is(err, errSilent) {
				t.Fatalf("got %+v and %v", lease, err)
			}
			// It comes back for the other gateway, but not for the log, and has only its lease to go by.
			c.Stop("gateway-0")
			a.network.Close()
			held.Settle(written)
			a.news = newNews()
			serve(c, a)
			pollAgain(t, b, 30, map[bool]uint64{true: 20, false: 10}[written])
		})
	}
}

// The other nodes see the same as if it had written the reply. See TestNoPollOvertakesAHolderThatMayHaveWritten.
func TestAFilterGoesOnWithoutAGatewayThatFrozeBeforeItsLastBytes(t *testing.T) {
	known.Bug(t, 155).FailsWith("is out of reach")
	if clocktest.Run(t, TestAFilterGoesOnWithoutAGatewayThatFrozeBeforeItsLastBytes) {
		return
	}
	c, a, b := apart(t)
	c.Start("gateway-0", func(ctx context.Context, _ *node.Env) error { // its port is open, and that is all
		<-ctx.Done()
		return nil
	})
	finishing(t, a)
	poll(t, b, 30, 10).Settle(true)
}

func TestALeaseEndsIfItsHolderIsKnownToBeDead(t *testing.T) {
	if clocktest.Run(t, TestALeaseEndsIfItsHolderIsKnownToBeDead) {
		return
	}
	for _, how := range []string{"its port refuses", "it has started again"} {
		t.Run(how, func(t *testing.T) {
			c, a, b := apart(t)
			finishing(t, a)
			if how == "it has started again" {
				serve(c, New("gateway-0", c.Dial("gateway-0"), 8))
			}
			pollAgain(t, b, 30, 10)
		})
	}
}

func TestALeaseHoldsUntilTheCursorReachesItsFirstEvent(t *testing.T) {
	if clocktest.Run(t, TestALeaseHoldsUntilTheCursorReachesItsFirstEvent) {
		return
	}
	_, a, b := apart(t)
	held := poll(t, a, 20, 10)
	defer held.Settle(false)
	held.BeginAt(at(15))
	for _, given := range []uint64{14, 15} {
		if _, err := b.change(t.Context(), protocol.CursorChange{ID: "f", Given: at(given)}); err != nil {
			t.Fatal(err)
		}
		if err := held.Finish(); (err == nil) != (given < 15) {
			t.Errorf("with the cursor at %d, the lease says %v", given, err)
		}
	}
}

func TestALeaseEndsIfItsHolderIsNoMember(t *testing.T) {
	if clocktest.Run(t, TestALeaseEndsIfItsHolderIsNoMember) {
		return
	}
	c, _, b := apart(t)
	removed := New("gateway-9", c.Dial("gateway-0"), 8)
	held, err := removed.Lease(t.Context(), installed(), at(20))
	if err != nil || held.Finish() != nil {
		t.Fatal("setting up: ", err)
	}
	held.stopRenewing()
	poll(t, b, 30, 10).Settle(true)
}

func TestNoPollOvertakesOneWhoseReplyIsSlow(t *testing.T) {
	if clocktest.Run(t, TestNoPollOvertakesOneWhoseReplyIsSlow) {
		return
	}
	_, a, b := apart(t)
	slow := poll(t, a, 20, 10)
	if lease, err := b.Lease(t.Context(), installed(), at(30)); !errors.Is(err, ErrBusy) {
		t.Fatalf("got %+v and %v", lease, err)
	}
	slow.Settle(true)
	poll(t, b, 30, 20).Settle(true)
}

func TestAPollWaitsForOneThatHasRenewedItsLease(t *testing.T) {
	if clocktest.Run(t, TestAPollWaitsForOneThatHasRenewedItsLease) {
		return
	}
	_, a, b := apart(t)
	slow := poll(t, a, 20, 10)
	time.AfterFunc(2*renewTime+renewTime/2, func() { slow.Settle(true) })
	poll(t, b, 30, 20).Settle(true)
}

func TestAFilterNeedsNoGatewayThatHasSeenIt(t *testing.T) {
	if clocktest.Run(t, TestAFilterNeedsNoGatewayThatHasSeenIt) {
		return
	}
	c, a, b := apart(t)
	silence(c, b.self)
	f := &Filter{ID: "logs", Query: &protocol.FilterQuery{Client: "c", Logs: &protocol.LogQuery{From: protocol.RangeEnd{Kind: 2, Value: 7}}}, Cursor: protocol.Watermark{Block: 3, Event: 4}}
	if err := a.Install(t.Context(), f); err != nil {
		t.Fatal(err)
	}
	restarted := New(a.self, c.Dial(a.self), 8)
	if found, err := restarted.Find(t.Context(), f.ID); err != nil || found.Cursor != f.Cursor || found.Query.Logs.From != f.Query.Logs.From {
		t.Fatalf("got %+v and %v", found, err)
	}
	if err := restarted.Remove(t.Context(), f.ID); err != nil {
		t.Fatal(err)
	}
	for _, id := range []string{f.ID, "never made"} {
		if _, err := a.Find(t.Context(), id); !errors.Is(err, ErrNotFound) {
			t.Errorf("%s: got %v", id, err)
		}
	}
	for _, r := range []*Registry{a, restarted} {
		if _, waited := r.suspected.Load(b.self); waited {
			t.Error("a call has waited for the silent gateway")
		}
	}
}

func TestAClientsFiltersAreCountedAcrossGateways(t *testing.T) {
	if clocktest.Run(t, TestAClientsFiltersAreCountedAcrossGateways) {
		return
	}
	_, all := several(t, 2)
	for i := range 5 {
		err := all[i%2].Install(t.Context(), &Filter{ID: strconv.Itoa(i), Query: &protocol.FilterQuery{Client: "c"}})
		if wantRoom := i < 4; wantRoom && err != nil || !wantRoom && !errors.Is(err, ErrNoRoom) {
			t.Errorf("filter %d got %v", i, err)
		}
	}
}

// Otherwise the next gateway would search from where the log last heard, which may have been pruned.
func TestARareEmptyPollMovesTheCursorForAllGateways(t *testing.T) {
	if clocktest.Run(t, TestARareEmptyPollMovesTheCursorForAllGateways) {
		return
	}
	_, a, b := apart(t)
	to := protocol.Watermark{Block: 130, Event: 20}
	f, err := a.Find(t.Context(), "f")
	if err != nil {
		t.Fatal(err)
	}
	a.Pass(t.Context(), f, to)
	if f, err = b.Find(t.Context(), "f"); err != nil || f.Cursor != to {
		t.Errorf("another gateway finds %+v, %v", f, err)
	}
}
