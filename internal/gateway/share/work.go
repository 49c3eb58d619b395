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
	began  time.Time // is time zero for debts
	atOnce int

	mu    sync.Mutex
	debts lru.BasicLRU[string, *fair.Debt]
	open  map[route]*requests
}

// A route is one client's way to one source.
type route struct {
	client string
	source any
}

// requests are those on one route that are open, or wait to be.
type requests struct {
	turns *semaphore.Weighted
	count int
	// lastCost is charged for each as it begins, until its own is known. Otherwise all would begin as soon as a debt was paid.
	lastCost time.Duration
}

// NewWork returns one in which a client may have so many requests open at each source. That bounds what
// it can spend before any cost is known, and how many of its requests another client's can find ahead of it.
func NewWork(atOnce int) *Work {
	return &Work{began: time.Now(), atOnce: atOnce, debts: lru.NewBasicLRU[string, *fair.Debt](rememberedDebts), open: map[route]*requests{}}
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
	open := w.join(r)
	if err := open.turns.Acquire(ctx, 1); err != nil {
		w.leave(r)
		return nil, err
	}
	release := func() {
		w.leave(r)
		open.turns.Release(1)
	}
	for {
		deposit, excess := w.tryDeposit(client, open)
		if excess <= 0 {
			return func(cost time.Duration) {
				w.settle(client, open, deposit, cost)
				release()
			}, nil
		}
		if !wait.For(ctx, excess) {
			release()
			return nil, ctx.Err()
		}
	}
}

// tryDeposit charges for a request that begins, unless the client owes too much. Then it says by how much.
func (w *Work) tryDeposit(client string, open *requests) (deposit, excess time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	debt, now := w.debtOf(client), time.Since(w.began)
	if excess := debt.Owed(now) - workBurst; excess > 0 {
		return 0, excess
	}
	debt.Add(now, open.lastCost)
	return open.lastCost, 0
}

func (w *Work) settle(client string, open *requests, deposit, cost time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.debtOf(client).Add(time.Since(w.began), cost-deposit)
	open.lastCost = cost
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

func (w *Work) join(r route) *requests {
	w.mu.Lock()
	defer w.mu.Unlock()
	open := w.open[r]
	if open == nil {
		open = &requests{turns: semaphore.NewWeighted(int64(w.atOnce))}
		w.open[r] = open
	}
	open.count++
	return open
}

func (w *Work) leave(r route) {
	w.mu.Lock()
	defer w.mu.Unlock()
	open := w.open[r]
	open.count--
	if open.count == 0 {
		delete(w.open, r)
	}
}

func (w *Work) debtOf(client string) *fair.Debt {
	debt, known := w.debts.Get(client)
	if !known {
		debt = new(fair.Debt)
		w.debts.Add(client, debt)
	}
	return debt
}
