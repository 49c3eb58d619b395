package relay_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay"
)

// A page that comes too late has still used the line. So a relay that gives up on each page at first never catches up on a narrow one.
func TestARelayKeepsThePatienceThatItsLastPageNeeded(t *testing.T) {
	if clocktest.Run(t, TestARelayKeepsThePatienceThatItsLastPageNeeded) {
		return
	}
	const pages, pageTime = 16, 400 * time.Millisecond
	r := newRig(t, 600)
	var log []*entry.Batch
	for range pages {
		log = append(log, r.log.Grow(1))
	}
	var mu sync.Mutex
	asked := map[uint64]int{}
	for _, name := range r.sequencers {
		r.Stop(name)
		r.Start(name, func(ctx context.Context, env *node.Env) error {
			protocol.Tail.Handle(env.Server, func(_ context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
				mu.Lock()
				asked[request.After]++
				mu.Unlock()
				if time.Sleep(pageTime); request.After >= pages {
					return nil, rpc.Errorf(rpc.NotReady, "the log ends here")
				}
				return &protocol.TailReply{Batches: entry.CompressAll(log[request.After:][:1]), End: pages}, nil
			})
			<-ctx.Done()
			return nil
		})
	}
	r.Start(r.standalone, relay.Run)
	r.eventually("a page has come at the first request", func() bool {
		mu.Lock()
		defer mu.Unlock()
		for page, times := range asked {
			if times == 1 && asked[page+1] > 0 {
				return true
			}
		}
		if asked[pages] > 0 {
			t.Fatalf("every page was asked for again: %v", asked)
		}
		return false
	})
}
