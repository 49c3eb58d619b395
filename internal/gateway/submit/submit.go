// Package submit drives a gateway's transaction pool with sockets, cores and a clock.
// What happens to a transaction, and why, is in package txpool.
package submit

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// More cores than this would only wait for the pool's lock.
	mostCores = 12
	// stepsPerLock keeps a burst of replies from holding up the runs on a contended key.
	stepsPerLock = 8
)

// A Pipeline is one gateway's transactions in progress.
type Pipeline struct {
	ctx     context.Context
	env     *node.Env
	runner  *dryrun.Runner
	started time.Time
	stats   *stats
	holders holders
	wake    chan struct{}

	inbox struct {
		sync.Mutex
		events  []func()
		stopped bool
	}

	mu      sync.Mutex
	pool    *txpool.Pool
	idle    []*txpool.Worker
	calls   []func() // to make once the lock is released
	submits []func() // likewise, in this order
}

// New starts a pipeline, which stops with the context. The meter may be nil.
func New(ctx context.Context, env *node.Env, runner *dryrun.Runner, meter *quota.Meter) *Pipeline {
	p := &Pipeline{ctx: ctx, env: env, runner: runner, started: time.Now(), wake: make(chan struct{}, 1)}
	p.stats = newStats(p)
	// A quarter of the cores is left for clients' connections and other nodes' replies.
	cores := min(max(runtime.GOMAXPROCS(0)*3/4, 2), mostCores)
	for range cores {
		p.idle = append(p.idle, txpool.NewWorker(env.Cluster.ChainID))
	}
	config := txpool.Config{
		Name: env.Self.Name, ChainID: env.Cluster.ChainID, Seed: rand.Uint64(), Cores: cores,
		Waiting: env.Cluster.Limits.WithDefaults().Waiting, Codes: runner.Codes(), Ended: p.stats.ended,
	}
	if meter != nil {
		config.Admit = admitBy(meter)
	}
	p.pool = txpool.New(config, &world{Pipeline: p, fetchingCode: make(chan struct{}, codeAtOnce)})
	p.stats.export(env.Metrics)
	protocol.Forward.HandleInline(env.Server, p.takeForward)
	protocol.Timeline.Handle(env.Server, p.stats.steps)
	env.OnHealth(p.stats.describe)
	go p.loop()
	go p.watchHolders()
	go p.adoptOrphans()
	go env.Network.KeepWarm(ctx)
	p.nudge()
	return p
}

func admitBy(meter *quota.Meter) func(string, *evm.Result) (func(*entry.Outcome), *protocol.Refusal) {
	return func(client string, predicted *evm.Result) (func(*entry.Outcome), *protocol.Refusal) {
		expected := quota.Expect(predicted)
		if refusal := meter.Admit(client, expected); refusal != nil {
			return nil, refusal.(*protocol.Refusal)
		}
		return func(o *entry.Outcome) { meter.Charge(client, expected, quota.UseOf(o)) }, nil
	}
}

// Receive takes a client's bytes to the transaction's final place and outcome. It calls done once,
// as txpool.Request describes, and done must not block. Unless the error is a txpool.Invalid, the result has the transaction's hash.
func (p *Pipeline) Receive(ctx context.Context, raw []byte, done func(txpool.Result, error)) {
	tx, err := evm.Decode(raw, common.Address{})
	checked := err != nil || len(raw) > evm.MaxTxBytes
	if checked { // which finds the words that clients expect
		if tx, err = evm.Check(raw, p.env.Cluster.ChainID); err != nil {
			done(txpool.Result{}, txpool.Invalid{Err: err})
			return
		}
	}
	tx.Hash = crypto.Keccak256Hash(raw)
	r := &txpool.Request{Tx: tx, Checked: checked, Client: identity.Of(ctx)}
	arrived := time.Now()
	p.post(func() {
		stop := context.AfterFunc(ctx, func() { p.post(func() { p.pool.Abandon(r, ctx.Err()) }) })
		r.Done = func(result txpool.Result, err error) {
			p.later(func() {
				if stop(); err == nil {
					p.stats.answered(time.Since(arrived))
				}
				done(result, err)
			})
		}
		p.pool.Receive(r)
	})
}

// Send is Receive for a caller that waits.
func (p *Pipeline) Send(ctx context.Context, raw []byte) (result txpool.Result, err error) {
	done := make(chan struct{})
	p.Receive(ctx, raw, func(r txpool.Result, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

// Pending returns a transaction that is in progress here, or nil.
func (p *Pipeline) Pending(hash common.Hash) *evm.Tx {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pool.Pending(hash)
}

// Status describes the pool.
func (p *Pipeline) Status() (txpool.Status, txpool.Counts) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pool.Status(), p.pool.Counts
}

// post has an event happen in a step of the pool. It does not block.
func (p *Pipeline) post(event func()) {
	p.inbox.Lock()
	p.inbox.events = append(p.inbox.events, event)
	stopped := p.inbox.stopped
	if p.inbox.Unlock(); stopped {
		go p.turn(nil) // so that callers who give up still hear of it
	} else {
		p.nudge()
	}
}

func (p *Pipeline) nudge() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// later has a call made without the lock, which is held now.
func (p *Pipeline) later(call func()) { p.calls = append(p.calls, call) }

func (p *Pipeline) loop() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var spare []func()
	for next, set := time.Duration(0), time.Duration(0); ; {
		select {
		case <-p.wake:
		case <-timer.C:
			set = 0
		case <-p.ctx.Done():
			p.inbox.Lock()
			p.inbox.stopped = true
			p.inbox.Unlock()
			p.turn(nil)
			return
		}
		if next, spare = p.turn(spare); set == 0 || next < set {
			set = next
			timer.Reset(next - time.Since(p.started))
		}
	}
}

// turn takes all that has been posted, and sends what follows from it. It returns when the next is due, and memory for that one.
func (p *Pipeline) turn(spare []func()) (next time.Duration, _ []func()) {
	p.inbox.Lock()
	events := p.inbox.events
	p.inbox.events = spare
	p.inbox.Unlock()

	p.lock()
	now := time.Since(p.started)
	for i, event := range events {
		if p.pool.Step(now, event); i%stepsPerLock == stepsPerLock-1 {
			p.startWorkers()
			p.mu.Unlock()
			p.lock()
			now = time.Since(p.started)
		}
	}
	p.pool.Step(now, nil)
	p.startWorkers()
	next = p.pool.Flush()
	submits, calls := p.submits, p.calls
	p.submits, p.calls = nil, nil
	p.mu.Unlock()

	makeAll(submits)
	if len(calls) > stepsPerLock {
		workers.Go(func() { makeAll(calls) })
	} else {
		makeAll(calls)
	}
	clear(events)
	return next, events[:0]
}

func makeAll(calls []func()) {
	for _, call := range calls {
		call()
	}
}

// lock spins before it sleeps. Nobody holds the lock for long, and a contended key stands idle while its next run waits.
func (p *Pipeline) lock() {
	for range 5000 {
		if p.mu.TryLock() {
			return
		}
	}
	p.mu.Lock()
}

// startWorkers is called with the lock held.
func (p *Pipeline) startWorkers() {
	for len(p.idle) > 0 && p.ctx.Err() == nil {
		task := p.pool.Work()
		if task == nil {
			return
		}
		w := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		workers.Go(func() { p.work(w, task) })
	}
}

// work runs tasks while there are any. A chain of runs on one key stays on one goroutine, with no hand-off between them.
func (p *Pipeline) work(w *txpool.Worker, task *txpool.Task) {
	for task != nil {
		began := time.Since(p.started)
		w.Run(task)
		ended := time.Since(p.started)

		p.lock()
		p.pool.Step(ended, func() { p.pool.Done(task, ended-began) })
		if task = p.pool.Work(); task == nil {
			p.idle = append(p.idle, w)
		} else {
			p.startWorkers()
		}
		p.mu.Unlock()
		p.nudge()
	}
}
