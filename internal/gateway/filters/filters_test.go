package filters

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer"
	"weft.dev/weft/lab/known"
)

// apart returns two gateways that have a filter and reach the sequencer, but not each other.
func apart(t *testing.T) (c *nodetest.Cluster, a, b *Registry) {
	t.Parallel()
	c = nodetest.New(t, cluster.Shape{Gateways: 2})
	c.Start("sequencer-0", sequencer.Run)
	a, b = New("gateway-0", c.Dial("gateway-0"), 8), New("gateway-1", c.Dial("gateway-1"), 8)
	for _, r := range []*Registry{a, b} {
		if err := r.Install(t.Context(), &protocol.InstalledFilter{ID: "f", Cursor: 10}); err != nil {
			t.Fatal(err)
		}
	}
	return c, a, b
}

func poll(t *testing.T, r *Registry, to, wantFrom uint64) *Lease {
	t.Helper()
	f, err := r.Find(t.Context(), "f")
	if err != nil {
		t.Fatal(err)
	}
	lease, err := r.Lease(t.Context(), f, to)
	if err != nil || lease == nil || lease.From != wantFrom {
		t.Fatalf("got %+v and %v, want a lease from %d", lease, err, wantFrom)
	}
	return lease
}

func TestGatewaysThatAreApartAgreeOnTheCursor(t *testing.T) {
	_, a, b := apart(t)
	poll(t, a, 20, 10).Settle(true)
	poll(t, b, 30, 20).Settle(false)
	poll(t, a, 40, 20).Settle(true)
	if lease, err := b.Lease(t.Context(), &protocol.InstalledFilter{ID: "f", Cursor: 20}, 35); lease != nil || err != nil {
		t.Errorf("a poll that others had overtaken got %+v and %v", lease, err)
	}
}

func TestTheEventsOfAGatewayThatDiedComeAgain(t *testing.T) {
	_, a, b := apart(t)
	dead := poll(t, a, 20, 10)
	dead.stopRenewing()
	poll(t, b, 30, 10).Settle(true)
	if err := dead.Check(); !errors.Is(err, ErrLapsed) {
		t.Errorf("the broken lease says %v", err)
	}
}

func TestAGatewayThatCannotReachTheLogFinishesNoReply(t *testing.T) {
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
	known.Bug(t, 86)
	_, a, b := apart(t)
	written := poll(t, a, 20, 10)
	if err := written.Finish(); err != nil {
		t.Fatal(err)
	}
	written.stopRenewing()
	poll(t, b, 30, 20).Settle(true)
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
		lease, err := r.Lease(t.Context(), &protocol.InstalledFilter{ID: "f", Cursor: 10}, to)
		if errors.Is(err, errSilent) && time.Now().Before(deadline) {
			continue
		}
		if err != nil || lease == nil || lease.From != wantFrom {
			t.Fatalf("got %+v and %v, want a lease from %d", lease, err, wantFrom)
		}
		lease.Settle(true)
		return
	}
}

func TestNoPollOvertakesAHolderThatMayHaveWritten(t *testing.T) {
	for name, written := range map[string]bool{"written": true, "not written": false} {
		t.Run(name, func(t *testing.T) {
			c, a, b := apart(t)
			c.Start("gateway-0", func(ctx context.Context, _ *node.Env) error { // its port is open, and that is all
				<-ctx.Done()
				return nil
			})
			held := finishing(t, a)
			if lease, err := b.Lease(t.Context(), &protocol.InstalledFilter{ID: "f", Cursor: 10}, 30); !errors.Is(err, errSilent) {
				t.Fatalf("got %+v and %v", lease, err)
			}
			// It comes back for the other gateway, but neither for the log nor as a keeper.
			c.Stop("gateway-0")
			a.network.Close()
			held.Settle(written)
			a.own = newTable(8)
			serve(c, a)
			pollAgain(t, b, 30, map[bool]uint64{true: 20, false: 10}[written])
		})
	}
}

// The other nodes see the same as if it had written the reply. See TestNoPollOvertakesAHolderThatMayHaveWritten.
func TestAFilterGoesOnWithoutAGatewayThatFrozeBeforeItsLastBytes(t *testing.T) {
	known.Bug(t, 155)
	c, a, b := apart(t)
	c.Start("gateway-0", func(ctx context.Context, _ *node.Env) error { // its port is open, and that is all
		<-ctx.Done()
		return nil
	})
	finishing(t, a)
	poll(t, b, 30, 10).Settle(true)
}

func TestALeaseEndsIfItsHolderIsKnownToBeDead(t *testing.T) {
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
	_, a, b := apart(t)
	held := poll(t, a, 20, 10)
	defer held.Settle(false)
	held.BeginAt(15)
	for _, given := range []uint64{14, 15} {
		if _, err := b.change(t.Context(), protocol.CursorChange{ID: "f", Given: given}); err != nil {
			t.Fatal(err)
		}
		if err := held.Finish(); (err == nil) != (given < 15) {
			t.Errorf("with the cursor at %d, the lease says %v", given, err)
		}
	}
}

func TestALeaseEndsIfItsHolderIsNoMember(t *testing.T) {
	c, _, b := apart(t)
	removed := New("gateway-9", c.Dial("gateway-0"), 8)
	held, err := removed.Lease(t.Context(), &protocol.InstalledFilter{ID: "f", Cursor: 10}, 20)
	if err != nil || held.Finish() != nil {
		t.Fatal("setting up: ", err)
	}
	held.stopRenewing()
	poll(t, b, 30, 10).Settle(true)
}

func TestNoPollOvertakesOneWhoseReplyIsSlow(t *testing.T) {
	_, a, b := apart(t)
	slow := poll(t, a, 20, 10)
	if lease, err := b.Lease(t.Context(), &protocol.InstalledFilter{ID: "f", Cursor: 10}, 30); !errors.Is(err, ErrBusy) {
		t.Fatalf("got %+v and %v", lease, err)
	}
	slow.Settle(true)
	poll(t, b, 30, 20).Settle(true)
}

func TestAPollWaitsForOneThatHasRenewedItsLease(t *testing.T) {
	_, a, b := apart(t)
	slow := poll(t, a, 20, 10)
	time.AfterFunc(2*renewTime+renewTime/2, func() { slow.Settle(true) })
	poll(t, b, 30, 20).Settle(true)
}

func TestAFilterIsGoneOnlyIfNobodyCanHaveIt(t *testing.T) {
	c, _, b := apart(t)
	restarted := New("gateway-0", c.Dial("gateway-0"), 8)
	if _, err := restarted.Find(t.Context(), "f"); !errors.Is(err, ErrUnreachable) {
		t.Errorf("while its other keeper is silent, got %v", err)
	}
	if _, err := restarted.Find(t.Context(), "never made"); !errors.Is(err, ErrNotFound) {
		t.Errorf("a filter that never was gave %v", err)
	}

	// The other answers at last, and a poll is not what has to bring the copy.
	restarted.Restore(t.Context())
	c.Start("gateway-1", func(ctx context.Context, env *node.Env) error {
		b.Serve(env.Server)
		<-ctx.Done()
		return nil
	})
	for deadline := time.Now().Add(time.Minute); len(restarted.own.pageAfter("")) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the gateway never took its copy")
		}
	}

	c.Stop("gateway-1")
	if err := restarted.Remove(t.Context(), "f"); err != nil {
		t.Fatal(err)
	}
	if _, err := b.Find(t.Context(), "f"); !errors.Is(err, ErrNotFound) {
		t.Errorf("a keeper that missed the removal gave %v", err)
	}
}

// together returns a network in which gateway-1 serves the others, and a registry for gateway-0.
func together(t *testing.T) (c *nodetest.Cluster, a, b *Registry) {
	t.Parallel()
	c = nodetest.New(t, cluster.Shape{Gateways: 2})
	c.Start("sequencer-0", sequencer.Run)
	a, b = New("gateway-0", c.Dial("gateway-0"), 8), New("gateway-1", c.Dial("gateway-1"), 8)
	c.Start("gateway-1", func(ctx context.Context, env *node.Env) error {
		b.Serve(env.Server)
		<-ctx.Done()
		return nil
	})
	for a.ask(a.network.Others(a.keepersOf("")), &protocol.KeepFilterRequest{})[0] == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return c, a, b
}

// The copies come back in the order of their IDs, in which the first client is over its share.
func TestAKeeperTakesBackEveryFilterThatWasGranted(t *testing.T) {
	c, a, b := together(t)
	ids := []string{"z0", "z1", "z2", "z3", "z4", "a0", "a1"}
	for _, id := range ids {
		if err := b.Install(t.Context(), &protocol.InstalledFilter{ID: id, Client: id[:1]}); err != nil {
			t.Fatal(err)
		}
	}
	a.Restore(t.Context())
	if copies := len(a.own.pageAfter("")); copies != len(ids) {
		t.Errorf("a gateway that starts takes %d of %d copies", copies, len(ids))
	}
	if err := a.Install(t.Context(), &protocol.InstalledFilter{ID: "z5", Client: "z"}); !errors.Is(err, ErrNoRoom) {
		t.Errorf("a new filter beyond the client's share got %v", err)
	}

	lacking := New("gateway-0", c.Dial("gateway-0"), 8)
	for _, id := range slices.Backward(ids) {
		if _, err := lacking.Find(t.Context(), id); err != nil {
			t.Fatal(err)
		}
	}
	if copies := len(lacking.own.pageAfter("")); copies != len(ids) {
		t.Errorf("polls give a keeper %d of %d copies", copies, len(ids))
	}
}

func TestAFilterNeedsRoomAtEveryKeeperThatAnswers(t *testing.T) {
	c, _, _ := together(t)
	full := New("gateway-0", c.Dial("gateway-0"), 0)
	if err := full.Install(t.Context(), &protocol.InstalledFilter{ID: "f"}); !errors.Is(err, ErrNoRoom) {
		t.Errorf("got %v", err)
	}
}
