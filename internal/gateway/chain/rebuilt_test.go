package chain_test

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// A stalledGroup answers no search. Its entries are listed two at a time, and each has an event of the address 0 or 1, in turn.
type stalledGroup struct {
	*testing.T
	reader  *chain.Chain
	rebuilt atomic.Int32
}

func newStalledGroup(t *testing.T, dataBytes int) *stalledGroup {
	return stalledGroupIn(t, nodetest.New(t, cluster.Shape{Gateways: 1}), dataBytes)
}

func stalledGroupIn(t *testing.T, c *nodetest.Cluster, dataBytes int) *stalledGroup {
	idle := func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	protocol.Share.Handle(c.Start("sequencer-0", idle).Server, func(_ context.Context, request *protocol.ShareRequest) (*protocol.ShareReply, error) {
		reply := &protocol.ShareReply{Through: min(request.After+2, request.Last)}
		for p := request.After + 1; p <= reply.Through; p++ {
			reply.Entries = append(reply.Entries, protocol.Summary{Place: entry.Place{Position: p, Groups: []entry.Group{0}}})
		}
		return reply, nil
	})
	host := c.Start("host-0-0", idle).Server
	protocol.Logs.Handle(host, func(ctx context.Context, _ *protocol.LogsRequest) (*protocol.LogsReply, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	protocol.Await.Handle(host, func(_ context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
		log := entry.Log{Address: common.Address{byte(request.Position % 2)}, Data: make([]byte, dataBytes)}
		return &entry.Outcome{Position: request.Position, Verdict: entry.Committed, Logs: []entry.Log{log}}, nil
	})
	return &stalledGroup{T: t, reader: chain.New(c.Dial("gateway-0"), share.NewWork(8))}
}

// poll checks the positions of an address's events, and how many entries were rebuilt for them.
func (g *stalledGroup) poll(id string, address byte, after, last entry.Position, rebuilt int32, want ...entry.Position) {
	g.Helper()
	g.rebuilt.Store(0)
	ctx, cancel := context.WithTimeout(chain.WithProgress(chain.ForFilter(g.Context(), id), func() { g.rebuilt.Add(1) }), time.Minute)
	defer cancel()
	events, through, err := g.reader.EventsAfter(ctx, protocol.Filter{Addresses: []common.Address{{address}}}, after, last, 4<<20)
	var got []entry.Position
	for _, e := range events {
		got = append(got, e.Record.Position)
	}
	if err != nil || through != last || !slices.Equal(got, want) || g.rebuilt.Load() != rebuilt {
		g.Fatalf("%s after %d: %v through %d, from %d entries: %v", id, after, got, through, g.rebuilt.Load(), err)
	}
}

func TestAPollRebuildsOnlyWhatNoEarlierOneOfItsFilterHas(t *testing.T) {
	if clocktest.Run(t, TestAPollRebuildsOnlyWhatNoEarlierOneOfItsFilterHas) {
		return
	}
	g := newStalledGroup(t, 0)
	g.poll("odd", 1, 0, 5, 5, 1, 3, 5)
	g.poll("odd", 1, 0, 8, 3, 1, 3, 5, 7)
	g.poll("even", 0, 0, 4, 4, 2, 4)
	g.poll("even", 0, 0, 3, 1, 2) // what is kept goes too far
	g.poll("", 1, 0, 2, 2, 1)
	g.poll("", 0, 0, 2, 2, 2)
}

func TestWhatIsKeptForPollsIsBounded(t *testing.T) {
	if clocktest.Run(t, TestWhatIsKeptForPollsIsBounded) {
		return
	}
	g := newStalledGroup(t, 1<<20)
	for after := entry.Position(0); after < 64; after += 2 {
		g.poll("odd", 1, after, after+2, 2, after+1)
	}
	g.poll("odd", 1, 62, 64, 0, 63)
	g.poll("odd", 1, 0, 2, 2, 1)
}

// Together they need several times what is kept, and each has polls that are given up half-way.
func TestFiltersThatPushEachOtherOutMissNothing(t *testing.T) {
	if clocktest.Run(t, TestFiltersThatPushEachOtherOutMissNothing) {
		return
	}
	const filters, last = 24, 24
	g := newStalledGroup(t, 512<<10)
	var polling sync.WaitGroup
	for f := range filters {
		polling.Go(func() {
			var got, want []entry.Position
			for p := entry.Position(2 - f%2); p <= last; p += 2 {
				want = append(want, p)
			}
			for after, polls := entry.Position(0), 0; after < last; polls++ {
				ctx, cancel := context.WithTimeout(chain.ForFilter(t.Context(), strconv.Itoa(f)), time.Minute)
				var rebuilt atomic.Int32
				ctx = chain.WithProgress(ctx, func() {
					if polls%2 == 0 && rebuilt.Add(1) > 6 {
						cancel()
					}
				})
				events, through, err := g.reader.EventsAfter(ctx, protocol.Filter{Addresses: []common.Address{{byte(f % 2)}}}, after, last, 2<<20)
				if cancel(); err != nil && polls%2 == 1 {
					t.Error(err)
					return
				}
				for _, e := range events {
					got = append(got, e.Record.Position)
				}
				after = through
			}
			if !slices.Equal(got, want) {
				t.Errorf("filter %d got %v", f, got)
			}
		})
	}
	polling.Wait()
}

// Each poll is given up in its second new page. A filter needs six, of 2 MiB each, so together they need four times what is kept.
func TestFiltersThatNeedMoreThanIsKeptAllGetOn(t *testing.T) {
	if clocktest.Run(t, TestFiltersThatNeedMoreThanIsKeptAllGetOn) {
		return
	}
	if testing.Short() {
		t.Skip("it moves a gigabyte")
	}
	const filters, last = 10, 12
	g := newStalledGroup(t, 2<<20)
	var cursors [filters]entry.Position
	for round := 0; slices.Min(cursors[:]) == 0; round++ {
		if round == 40 {
			t.Fatalf("the filters are at %v", cursors)
		}
		for f, after := range cursors {
			ctx, cancel := context.WithCancel(chain.ForFilter(t.Context(), strconv.Itoa(f)))
			var rebuilt atomic.Int32
			ctx = chain.WithProgress(ctx, func() {
				if rebuilt.Add(1) > 2 {
					cancel()
				}
			})
			_, cursors[f], _ = g.reader.EventsAfter(ctx, protocol.Filter{Addresses: []common.Address{{1}}}, after, last, 16<<20)
			cancel()
		}
	}
}
