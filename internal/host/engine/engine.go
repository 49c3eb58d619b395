package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/sharing"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// StoreEvery gathers writes, so that a busy key reaches the disk once for many entries.
	StoreEvery = 50 * time.Millisecond
	// A few entries wait longer, unless somebody waits for them: a write costs much the same however small.
	fewEntries     = 32
	fewStoredEvery = 300 * time.Millisecond
	// forgetEvery is how long, at least, whole outcomes stay in memory for others to ask for.
	forgetEvery = 500 * time.Millisecond
	// maxWait bounds how long a caller is kept waiting for a position.
	maxWait        = time.Second
	keptResults    = 8192
	codeCacheBytes = 64 << 20
)

// An Engine drives a schedule.Graph with sockets, cores and a store.
type Engine struct {
	*Series
	ctx       context.Context
	loops     *errgroup.Group
	store     *store.Store
	loading   singleflight.Group // of code
	executors sync.Pool
	follower  follower
	shares    shares
	fetcher   fetcher
	outbox    outbox
	referee   *remote.Referee
	began     entry.Position // the store's end then
	rereading rereading
	readiness readiness
	executed  atomic.Uint64 // the end of the graph's executed prefix, for reports
	isCrowded atomic.Bool   // so many light tasks are ready or running that batches fill several cores
	pages     pageBudget
	searching sync.Mutex // for events
	longRuns  longRuns
	stalls    stalls
	failed    chan error
	unstored  chan struct{}
	storeNow  chan struct{}
	storing   []protocol.Result // storePrefix's scratch space

	readingAhead chan struct{} // has an element for each piece of code that is being loaded ahead
	// These have an element while a light run reads ahead, and a heavy one that is not yet among the long runs.
	lightAhead, heavyAhead chan struct{}

	mu        sync.Mutex
	graph     *schedule.Graph
	lightRuns runQueue
	heavyRuns runQueue
	announced entry.Position    // the end of the executed prefix when unstored was last raised for that
	watchers  schedule.Watchers // one is told nil if its outcome takes too long
	advanced  chan struct{}     // closed when the watermark or the store moves; nil if nobody waits
}

// newEngine returns one that runs the entries after a stored position.
func newEngine(ctx context.Context, h *Series, s *store.Store, stored entry.Position) *Engine {
	e := &Engine{
		Series: h, store: s, began: stored, rereading: h.doubts.next(stored, h.env.Network.Relays()),
		shares:    shares{rota: sharing.NewRota(h.env.Self.Name, h.env.Self.Group, sharing.SliceGas)},
		follower:  follower{hurry: make(chan struct{}, 1), overtaken: make(chan struct{}, 1), called: make(chan struct{}, 1), placed: stored == 0},
		readiness: readiness{changed: make(chan struct{}, 1)},
		longRuns:  make(longRuns, longRunsAtOnce),
		unstored:  make(chan struct{}, 1), storeNow: make(chan struct{}, 1),
		fetcher:  fetcher{wake: make(chan struct{}, 1), old: make(chan struct{}, oldAtOnce), wanted: map[entry.Position]*want{}, entries: map[entry.Position]*fetched{}},
		graph:    schedule.New(h.env.Self.Group, stored),
		watchers: schedule.Watchers{},
	}
	e.failed = make(chan error, 1)
	e.readingAhead = make(chan struct{}, readAheadAtOnce)
	e.lightAhead, e.heavyAhead = make(chan struct{}, 1), make(chan struct{}, 1)
	e.executed.Store(uint64(stored))
	e.loops, e.ctx = errgroup.WithContext(ctx)
	e.referee = remote.NewReferee(e.ctx, h.env)
	e.graph.IsApart = e.referee.IsApart
	e.executors.New = func() any {
		x := &executor{Executor: execute.New(h.env.Cluster.ChainID), reader: codeReader{engine: e}}
		x.Miscompute = h.Miscompute
		return x
	}
	return e
}

// run returns the first failure: the context's, the store's, or rpc.Pruned if
// the log no longer reaches back to the store.
func (e *Engine) run() error {
	e.loops.Go(e.followLog)
	e.loops.Go(e.fetchWatermarks)
	e.loops.Go(e.fetchEntries)
	e.loops.Go(e.storeResults)
	e.loops.Go(e.forget)
	e.loops.Go(e.showReadiness)
	e.loops.Go(e.watchLag)
	e.loops.Go(func() error {
		select {
		case err := <-e.failed:
			return err
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
	})
	defer e.dismissWatchers(func(entry.Position, time.Time) bool { return true })
	return e.loops.Wait()
}

// stop ends the engine with an error. It does not block.
func (e *Engine) stop(err error) {
	select {
	case e.failed <- err:
	default:
	}
}

// change applies f to the graph, and starts whatever work that uncovers.
func (e *Engine) change(f func()) {
	e.mu.Lock()
	f()
	e.unlockAndStart()
}

func (e *Engine) unlockAndStart() { e.start(e.unlockAndAsk()) }

// unlockAndAsk is unlockAndStart, but leaves the ready tasks to the caller.
func (e *Engine) unlockAndAsk() []*schedule.Task {
	ready, needs, urged := e.takeReady(nil), e.graph.Needs(), e.graph.Urged()
	answers := e.watchers.Answered(e.graph)
	e.refer(e.graph.Unmatched())
	e.mu.Unlock()
	for _, a := range answers {
		a.Tell(a.Outcome)
	}
	for _, t := range urged {
		e.askLead(t)
	}
	slices.SortFunc(needs, func(a, b schedule.Need) int { return cmp.Compare(a.Position, b.Position) })
	for len(needs) > 0 { // one answer usually meets all the needs for a position
		n := 1
		for n < len(needs) && needs[n].Position == needs[0].Position {
			n++
		}
		e.ask(needs[0].Lead, needs[:n])
		needs = needs[n:]
	}
	return ready
}

// library finds code that an entry's witness names. The log has all of it.
func (e *Engine) library(hash common.Hash) ([]byte, bool) {
	if code, ok := e.code.Get(hash); ok {
		return code, true
	}
	// When a contract becomes popular, all the entries that have just come want its code at once.
	code, err, _ := e.loading.Do(string(hash[:]), func() (any, error) { return e.loadCode(hash) })
	return code.([]byte), err == nil
}

// loadCode fails only once the engine has stopped.
func (e *Engine) loadCode(hash common.Hash) ([]byte, error) {
	if code, ok := e.code.Get(hash); ok { // another has just loaded it
		return code, nil
	}
	code, err := e.store.Code(hash)
	for err != nil || crypto.Keccak256Hash(code) != hash {
		if e.ctx.Err() != nil {
			return nil, e.ctx.Err()
		}
		var reply *protocol.CodeReply
		if reply, err = peers.Ask(e.ctx, e.env.Network.Relays(), protocol.Code, &protocol.CodeRequest{Hash: hash}, peers.Patience); err == nil {
			code = reply.Code
		}
	}
	e.code.Add(hash, code)
	return code, nil
}

// storeResults moves the executed prefix from the graph to the store.
func (e *Engine) storeResults() error {
	var storedAt time.Time
	for count := 0; ; storedAt = time.Now() {
		select {
		case <-e.unstored:
		case <-e.store.Broken():
			return e.store.Err()
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
		e.gather(storedAt, count)
		var err error
		if count, err = e.storePrefix(); err != nil {
			return err
		}
	}
}

// gather waits until the write after one of so many results is due. It comes before a write, so that an idle host sets no timer.
func (e *Engine) gather(storedAt time.Time, count int) {
	if count >= fewEntries || e.standingBy() { // the latter has gathered its entries before it took them
		time.Sleep(StoreEvery - time.Since(storedAt))
	} else if rest := fewStoredEvery - time.Since(storedAt); rest > 0 {
		select {
		case <-time.After(rest):
		case <-e.storeNow:
			time.Sleep(StoreEvery / 5)
		case <-e.ctx.Done():
		}
	}
	select {
	case <-e.unstored: // this write takes that too
	default:
	}
}

// storePrefix returns how many results it has stored.
func (e *Engine) storePrefix() (int, error) {
	began := time.Now()
	defer func() { e.busy.storing.Add(int64(time.Since(began))) }()
	e.mu.Lock()
	tasks, through := e.graph.Prefix()
	e.mu.Unlock()

	results := appendResults(e.storing[:0], tasks)
	if cap(results) <= keptResults {
		e.storing = results
	}
	defer clear(e.storing[:min(len(results), cap(e.storing))])
	if err := e.store.ApplyChecked(results, through); err != nil {
		return 0, err
	}
	e.metrics.count(tasks)
	// In steps, because readers and runs wait for the lock.
	for left := len(tasks); left > 0; left -= 2 * largestChunk {
		e.mu.Lock()
		e.graph.Stored(min(left, 2*largestChunk))
		e.mu.Unlock()
	}
	e.mu.Lock()
	e.graph.Shed()
	e.metrics.add(&e.graph.Counts)
	e.announce()
	e.metrics.backlog.Set(float64(e.graph.Backlog()))
	e.unlockAndStart()
	e.metrics.stored.Set(float64(through))
	return len(results), nil
}

func appendResults(results []protocol.Result, tasks []*schedule.Task) []protocol.Result {
	for _, t := range tasks {
		results = append(results, *t.Result)
	}
	return results
}

func (e *Engine) forget() error {
	ticks, overdue := 0, entry.Position(0)
	for range wait.Every(e.ctx, forgetEvery) {
		if ticks++; ticks%overdueTicks == 0 || !e.IsCurrent() {
			through := overdue
			overdue = e.watermark()
			e.loops.Go(func() error {
				e.lookUpOverdue(through)
				return nil
			})
		}
		e.change(func() {
			e.watchers.DropUnwanted(e.graph)
			e.graph.Forget()
			e.takeOver()
			e.metrics.add(&e.graph.Counts)
		})
		if stored, _ := e.store.Position(); uint64(stored) < e.executed.Load() { // a batch's last run may wait long for its code
			wait.Signal(e.unstored)
		}
		e.fetcher.forget()
		e.dismissWatchers(func(_ entry.Position, since time.Time) bool { return time.Since(since) >= maxWait })
	}
	return e.ctx.Err()
}

func (e *Engine) dismissWatchers(dismiss func(awaited entry.Position, since time.Time) bool) {
	var dismissed []schedule.Watcher
	e.mu.Lock()
	for p, watchers := range e.watchers {
		if dismiss(p, watchers[0].Since) {
			dismissed = append(dismissed, watchers...)
			delete(e.watchers, p)
		}
	}
	e.mu.Unlock()
	for _, w := range dismissed {
		w.Tell(nil)
	}
}

// watch is called with the lock held.
func (e *Engine) watch(p entry.Position, w schedule.Watcher) {
	w.Since = time.Now()
	e.watchers[p] = append(e.watchers[p], w)
}

// announce is called with the lock held.
func (e *Engine) announce() {
	if e.advanced != nil {
		close(e.advanced)
		e.advanced = nil
	}
}

// until returns, with the lock held, once check finds nothing to wait for.
// check names the position that is missing: the watermark must reach it or, if it has,
// its entry must finish. Otherwise until fails, with the lock released.
func (e *Engine) until(ctx context.Context, check func() (missing entry.Position)) error {
	var deadline <-chan time.Time
	var overdue *time.Timer
	for {
		e.mu.Lock()
		missing := check()
		if missing == 0 {
			return nil
		}
		e.called()
		var progress <-chan struct{}
		if t := e.graph.Task(missing); missing <= e.graph.Watermark() && t != nil && t.Outcome == nil {
			finished := make(chan struct{}, 1)
			e.watch(missing, schedule.Watcher{Tell: func(*entry.Outcome) { wait.Signal(finished) }})
			e.graph.Urge(t)
			progress = finished
		} else {
			if e.advanced == nil {
				e.advanced = make(chan struct{})
			}
			progress = e.advanced
			if missing <= e.graph.Watermark() {
				wait.Signal(e.unstored)
				wait.Signal(e.storeNow)
				e.graph.RunThrough(missing)
				if overdue == nil { // the settlements that the store lacks are usually about to come
					overdue = time.AfterFunc(suspectAfter, func() { e.change(func() { e.graph.UrgeThrough(missing) }) })
					defer overdue.Stop()
				}
			}
			if e.follower.dense.Load() {
				e.expect(missing)
			} else {
				e.hurry(missing)
			}
		}
		e.unlockAndStart()
		if deadline == nil {
			deadline = time.After(maxWait)
		}
		select {
		case <-progress:
			continue
		case <-deadline:
		case <-ctx.Done():
		}
		return e.lacks(missing)
	}
}

func (e *Engine) lacks(p entry.Position) error {
	return rpc.Errorf(rpc.NotReady, "%s is not ready for position %d", e.env.Self.Name, p)
}

// Began returns where the store ended when the engine began.
func (e *Engine) Began() entry.Position { return e.began }
