package chain_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestEventsDoNotWaitForAGroupThatAnswersOnlyPings(t *testing.T) {
	if clocktest.Run(t, TestEventsDoNotWaitForAGroupThatAnswersOnlyPings) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	idle := func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	protocol.Share.Handle(c.Start("sequencer-0", idle).Server, func(_ context.Context, request *protocol.ShareRequest) (*protocol.ShareReply, error) {
		return &protocol.ShareReply{Through: request.Last}, nil
	})
	protocol.Logs.Handle(c.Start("host-0-0", idle).Server, func(ctx context.Context, _ *protocol.LogsRequest) (*protocol.LogsReply, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	reader := chain.New(c.Dial("gateway-0"), share.NewWork(8))
	for range 20 { // more than the client may have open at one group
		if _, err := reader.Events(ctx, protocol.Filter{}, 1, 5); err != nil {
			t.Fatal(err)
		}
	}
}

// The long searches here never end: the relay lists one position at a time.
func TestLongSearchesOfAGroupThatIsDownHoldUpNoShortOne(t *testing.T) {
	if clocktest.Run(t, TestLongSearchesOfAGroupThatIsDownHoldUpNoShortOne) {
		return
	}
	const searches, long = 8, 1 << 40
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	idle := func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	begun := make(chan struct{}, 1000)
	protocol.Share.Handle(c.Start("sequencer-0", idle).Server, func(_ context.Context, request *protocol.ShareRequest) (*protocol.ShareReply, error) {
		if request.After == 0 && request.Last == long {
			begun <- struct{}{}
		}
		return &protocol.ShareReply{Through: request.After + 1}, nil
	})
	reader := chain.New(c.Dial("gateway-0"), share.NewWork(8))
	var searching sync.WaitGroup
	defer searching.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for i := range searches {
		searching.Go(func() { reader.Events(identity.With(ctx, fmt.Sprint("indexer-", i%2)), protocol.Filter{}, 1, long) })
	}
	for range searches {
		select {
		case <-begun:
		case <-ctx.Done():
			t.Fatal("setting up: the searches have not begun")
		}
	}
	for _, client := range []string{"poller", "indexer-0"} {
		if _, err := reader.Events(identity.With(ctx, client), protocol.Filter{}, 1, 5); err != nil {
			t.Errorf("%s: %v", client, err)
		}
	}
}

// A subscription takes that for a sign that it is not cut off from the hosts.
func TestEachRebuiltEntryCountsAsProgress(t *testing.T) {
	if clocktest.Run(t, TestEachRebuiltEntryCountsAsProgress) {
		return
	}
	const entries = 3
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	idle := func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	protocol.Share.Handle(c.Start("sequencer-0", idle).Server, func(_ context.Context, request *protocol.ShareRequest) (*protocol.ShareReply, error) {
		next := entry.Place{Position: request.After + 1, Groups: []entry.Group{0}}
		return &protocol.ShareReply{Entries: []protocol.Summary{{Place: next}}, Through: next.Position}, nil
	})
	host := c.Start("host-0-0", idle).Server
	protocol.Logs.Handle(host, func(ctx context.Context, _ *protocol.LogsRequest) (*protocol.LogsReply, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	protocol.Await.Handle(host, func(_ context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
		return &entry.Outcome{Position: request.Position, Verdict: entry.Committed}, nil
	})
	var moves atomic.Int32
	ctx, cancel := context.WithTimeout(chain.WithProgress(t.Context(), func() { moves.Add(1) }), time.Minute)
	defer cancel()
	if _, err := chain.New(c.Dial("gateway-0"), share.NewWork(8)).GroupEvents(ctx, 0, 1, entries); err != nil || moves.Load() != entries {
		t.Errorf("it moved %d times for %d entries: %v", moves.Load(), entries, err)
	}
}
