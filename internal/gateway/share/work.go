package share

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"

	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// requestsAtOnce is how many requests a client may have open at one source. It bounds what the client can
	// spend before the cost is known, and how many of its requests another client's can find ahead of it.
	requestsAtOnce = 8
	// workBurst is how much time a client may owe, and still begin a request.
	workBurst = 100 * time.Millisecond
	// rememberedDebts bounds the table of debts. A forgotten client starts afresh.
	rememberedDebts = 1 << 16
)

// Work charges clients for reads whose cost has little to do with their size, such as a search of a group's events.
// A limit on calls can't bound those. Each client's debt is paid off as time passes, so in the long run it gets one core.
//
// It is safe for concurrent use.
type Work struct {
	began time.Time // is time zero for debts

	mu    sync.Mutex
	debts lru.BasicLRU[string, *fair.Debt]
	open  map[route]*caller
}

// A route is one client's way to one source.
type route struct {
	client string
	source any
}

// NewWork returns one in which nobody owes anything.
func NewWork() *Work {
	return &Work{began: time.Now(), debts: lru.NewBasicLRU[string, *fair.Debt](rememberedDebts), open: map[route]*caller{}}
}

// Begin waits until a client may make a request of a source, which is any comparable value that names who does the work.
// A source that is down thus holds up only the requests to itself. The empty client never waits.
//
// Unless Begin fails, the caller must call end once, when the source has finished. That may be after the client has left.
func (w *Work) Begin(ctx context.Context, client string, source any) (end func(cost time.Duration), _ error) {
	if client == "" {
		return func(time.Duration) {}, nil
	}
	r := route{client, source}
	turns := w.join(r)
	if err := turns.Acquire(ctx, 1); err != nil {
		w.leave(r)
		return nil, err
	}
	end = func(cost time.Duration) {
		w.Charge(client, cost)
		w.leave(r)
		turns.Release(1)
	}
	for owed := w.owed(client); owed > workBurst; owed = w.owed(client) {
		if !wait.For(ctx, owed-workBurst) {
			end(0)
			return nil, ctx.Err()
		}
	}
	return end, nil
}

// Pay waits until a client may have something done whose cost is known in advance, and charges that.
func (w *Work) Pay(ctx context.Context, client string, cost time.Duration) error {
	end, err := w.Begin(ctx, client, nil)
	if err == nil {
		end(cost)
	}
	return err
}

// Charge adds the cost of something that has been done to a client's debt. It does not wait.
func (w *Work) Charge(client string, cost time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.debtOf(client).Add(time.Since(w.began), cost)
}

func (w *Work) join(r route) *caller {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.open[r]
	if c == nil {
		c = &caller{Weighted: semaphore.NewWeighted(requestsAtOnce)}
		w.open[r] = c
	}
	c.calls++
	return c
}

func (w *Work) leave(r route) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.open[r]
	c.calls--
	if c.calls == 0 {
		delete(w.open, r)
	}
}

func (w *Work) owed(client string) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.debtOf(client).Owed(time.Since(w.began))
}

func (w *Work) debtOf(client string) *fair.Debt {
	debt, known := w.debts.Get(client)
	if !known {
		debt = new(fair.Debt)
		w.debts.Add(client, debt)
	}
	return debt
}
