package chain

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The nodes here answer at once, but say that each search has taken an hour.
func TestCostlyReadsAreChargedToTheirClient(t *testing.T) {
	if clocktest.Run(t, TestCostlyReadsAreChargedToTheirClient) {
		return
	}
	var requests atomic.Int64
	var serving sync.WaitGroup
	role := func(ctx context.Context, env *node.Env) error {
		protocol.Logs.Handle(env.Server, func(context.Context, *protocol.LogsRequest) (*protocol.LogsReply, error) {
			requests.Add(1)
			return &protocol.LogsReply{WorkMicros: time.Hour.Microseconds()}, nil
		})
		protocol.Block.Handle(env.Server, func(context.Context, *protocol.BlockRequest) (*protocol.BlockReply, error) {
			requests.Add(1)
			return &protocol.BlockReply{}, nil
		})
		protocol.Await.Handle(env.Server, func(context.Context, *protocol.AwaitRequest) (*entry.Outcome, error) {
			requests.Add(1)
			return &entry.Outcome{Verdict: entry.Committed}, nil
		})
		serving.Done()
		<-ctx.Done()
		return nil
	}
	nodes := nodetest.New(t, cluster.Shape{Gateways: 1, History: 1})
	for _, kind := range []cluster.Role{cluster.Sequencer, cluster.Host, cluster.History} {
		serving.Add(1)
		nodes.StartAll(kind, role)
	}
	serving.Wait()
	network := nodes.Dial("gateway-0")
	network.NotePruned(10)
	c, head := New(network, share.NewWork(1)), Head{protocol.Head{Block: 1000, Position: 20}}

	searches := map[string]func(context.Context) error{
		"recent events": func(ctx context.Context) error {
			_, err := c.Events(ctx, protocol.Filter{}, 11, 20)
			return err
		},
		"old events": func(ctx context.Context) error {
			_, err := c.Events(ctx, protocol.Filter{}, 1, 10)
			return err
		},
	}
	var number uint64
	oldBlock := func(ctx context.Context) error {
		number++ // so that it is not cached
		_, err := c.Block(ctx, head, number)
		return err
	}
	largeOutcome := func(ctx context.Context) error {
		_, err := c.Outcome(ctx, &entry.Entry{Place: entry.Place{Position: 15, Groups: []entry.Group{0}}, Attempt: entry.Attempt{GasClaim: 10_000_000}})
		return err
	}
	for name, search := range searches {
		client := identity.With(t.Context(), name) // the second does not wait for the first one's debt
		if err := errors.Join(oldBlock(client), largeOutcome(client), search(client)); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		before := requests.Load()
		for _, read := range []func(context.Context) error{searches["recent events"], searches["old events"], oldBlock, largeOutcome} {
			ctx, cancel := context.WithTimeout(client, 20*time.Millisecond)
			if err := read(ctx); !errors.Is(err, context.DeadlineExceeded) || requests.Load() != before {
				t.Errorf("after an hour's search of %s, a read made %d requests and gave %v", name, requests.Load()-before, err)
			}
			cancel()
		}
	}
}

func TestALookupIsChargedForItsClaimsEvenIfItsClientHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		work, client := share.NewWork(1), identity.With(t.Context(), "greedy")
		large := &protocol.EntriesReply{Entries: []*entry.Entry{{Attempt: entry.Attempt{Claims: make(entry.Claims, 20_000)}}}}
		var asked atomic.Int64
		ask := func(context.Context) (*protocol.EntriesReply, error) {
			asked.Add(1)
			time.Sleep(2 * time.Millisecond)
			return large, nil
		}
		for range 1000 {
			ctx, leave := context.WithTimeout(client, time.Millisecond)
			_, _ = LookUp(ctx, work, false, ask) // it always times out
			leave()
		}
		time.Sleep(time.Second)
		if n := asked.Load(); n < 90 || n > 120 {
			t.Errorf("%d lookups of 10 ms each were made in a second", n)
		}
	})
}
