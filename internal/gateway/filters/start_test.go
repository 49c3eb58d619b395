package filters

import (
	"context"
	"errors"
	"testing"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// silence has a gateway's port neither refuse nor answer, as behind a cut.
func silence(c *nodetest.Cluster, name string) {
	c.Start(name, func(ctx context.Context, _ *node.Env) error {
		<-ctx.Done()
		return nil
	})
}

// startAgain returns a new process of a gateway, which has told the log of itself.
func startAgain(t *testing.T, c *nodetest.Cluster, old *Registry) *Registry {
	r := New(old.self, c.Dial(old.self), 8)
	r.Announce(t.Context())
	return r
}

func wantSilence(t *testing.T, r *Registry) {
	t.Helper()
	if lease, err := r.Lease(t.Context(), installed(), at(30)); !errors.Is(err, errSilent) {
		t.Fatalf("got %+v and %v", lease, err)
	}
}

func TestAFilterGoesOnOnceItsHolderHasStartedAgainBehindACut(t *testing.T) {
	if clocktest.Run(t, TestAFilterGoesOnOnceItsHolderHasStartedAgainBehindACut) {
		return
	}
	c, a, b := apart(t)
	silence(c, a.self)
	finishing(t, a)
	startAgain(t, c, a)
	poll(t, b, 30, 10).Settle(true)
}

// What the old process had sent may reach the log long after the new one has started.
func TestALeaseThatIsSavedAfterItsHolderHasStartedAgainEndsToo(t *testing.T) {
	if clocktest.Run(t, TestALeaseThatIsSavedAfterItsHolderHasStartedAgainEndsToo) {
		return
	}
	c, a, b := apart(t)
	silence(c, a.self)
	held := poll(t, a, 20, 10)
	held.stopRenewing()
	startAgain(t, c, a)
	if err := held.Finish(); err != nil {
		t.Fatal(err)
	}
	poll(t, b, 30, 10).Settle(true)
}

func TestAGatewaysStartEndsNoLeaseOfItsOwnProcess(t *testing.T) {
	if clocktest.Run(t, TestAGatewaysStartEndsNoLeaseOfItsOwnProcess) {
		return
	}
	for name, late := range map[string]bool{"told before the lease": false, "told after it": true} {
		t.Run(name, func(t *testing.T) {
			c, a, b := apart(t)
			silence(c, a.self)
			if !late {
				a.Announce(t.Context())
			}
			finishing(t, a)
			if late {
				a.Announce(t.Context())
			}
			wantSilence(t, b)
		})
	}
}

// The old process wrote its reply, and told only one gateway.
func TestAStartRepeatsNoReplyThatASilentGatewayKnowsOf(t *testing.T) {
	if clocktest.Run(t, TestAStartRepeatsNoReplyThatASilentGatewayKnowsOf) {
		return
	}
	c, all := several(t, 3)
	dead, told, b := all[0], all[1], all[2]
	silence(c, dead.self)
	silence(c, told.self)
	finishing(t, dead)
	told.news.note("f", at(20))
	startAgain(t, c, dead)
	wantSilence(t, b)
	c.Stop(told.self)
	serve(c, told)
	eventually(t, "it answered", func() bool { return b.askOne(b.network.Member(told.self), &protocol.FilterNewsRequest{}) != nil })
	pollAgain(t, b, 30, 20)
}

func TestAGatewaysStartIsNoFilter(t *testing.T) {
	if clocktest.Run(t, TestAGatewaysStartIsNoFilter) {
		return
	}
	_, a, b := apart(t)
	a.Announce(t.Context())
	if _, err := b.Find(t.Context(), startPrefix+a.self); !errors.Is(err, ErrNotFound) {
		t.Errorf("a poll got %v", err)
	}
	if err := b.Remove(t.Context(), startPrefix+a.self); !errors.Is(err, ErrNotFound) {
		t.Errorf("a removal got %v", err)
	}
}
