package filters

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/known"
)

// serveAfter has a gateway answer each request once delay has returned. It returns when the gateway named by asker reaches it.
func serveAfter(c *nodetest.Cluster, r, asker *Registry, delay func(context.Context)) {
	c.Start(r.self, func(ctx context.Context, env *node.Env) error {
		protocol.FilterNews.Handle(env.Server, func(ctx context.Context, request *protocol.FilterNewsRequest) (*protocol.FilterNewsReply, error) {
			if request.ID != "" {
				delay(ctx)
			}
			return r.answer(request), nil
		})
		<-ctx.Done()
		return nil
	})
	for asker.askOne(asker.network.Member(r.self), &protocol.FilterNewsRequest{}) == nil {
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

// The holder tells the log of its write as soon as it is asked, and never answers.
func TestAPollGoesOnOnceTheLogHasHeardASlowHolder(t *testing.T) {
	if clocktest.Run(t, TestAPollGoesOnOnceTheLogHasHeardASlowHolder) {
		return
	}
	c, slow, b := apart(t)
	var held atomic.Pointer[Lease]
	serveAfter(c, slow, b, func(ctx context.Context) {
		slow.insist(protocol.CursorChange{ID: "f", Given: at(20), Release: held.Load().claim.Lease})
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

// The holder's reply has been written, and all that it says takes longer than answerTimeout to arrive.
func TestAPollDoesNotWaitForASlowGatewaysPollOfItsFilter(t *testing.T) {
	known.Bug(t, 212).FailsWith("is out of reach")
	if clocktest.Run(t, TestAPollDoesNotWaitForASlowGatewaysPollOfItsFilter) {
		return
	}
	c, slow, b := apart(t)
	serveAfter(c, slow, b, func(ctx context.Context) { wait.For(ctx, 2*answerTimeout) })
	finishing(t, slow)
	start := time.Now()
	if poll(t, b, 30, 20).Settle(true); time.Since(start) >= answerTimeout {
		t.Error("the poll waited for the slow gateway")
	}
}

// The holder wrote its reply and died. Only one gateway has heard of that write.
func TestNoPollRepeatsAReplyThatOnlyASilentGatewayKnowsOf(t *testing.T) {
	if clocktest.Run(t, TestNoPollRepeatsAReplyThatOnlyASilentGatewayKnowsOf) {
		return
	}
	c, all := several(t, 3)
	dead, told, b := all[0], all[1], all[2]
	finishing(t, dead)
	told.news.note("f", at(20))
	resumed := make(chan struct{})
	serveAfter(c, told, b, func(ctx context.Context) {
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	})
	if lease, err := b.Lease(t.Context(), installed(), at(30)); !errors.Is(err, errSilent) {
		t.Fatalf("got %+v and %v", lease, err)
	}
	close(resumed)
	pollAgain(t, b, 30, 20)
}

func TestEveryGatewayHearsOfAWrittenReply(t *testing.T) {
	if clocktest.Run(t, TestEveryGatewayHearsOfAWrittenReply) {
		return
	}
	c, all := several(t, 5)
	for _, r := range all[1:] {
		serveAfter(c, r, all[0], func(context.Context) {})
	}
	poll(t, all[0], 20, 10).Settle(true)
	eventually(t, "all had heard", func() bool {
		return !slices.ContainsFunc(all, func(r *Registry) bool { return r.news.note("f", at(0)) != at(20) })
	})
}
