// Package submit takes a checked transaction to its final outcome: it predicts
// the claims, waits outside the log while they are congested or their group is
// down, gets a position, and tries again if the attempt turns out void.
//
// Nothing here matters for safety. Any gateway may attempt any transaction at
// any time, and the sequencer lets it run once. This package only makes that quick.
package submit

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/workers"
)

// maxUnfinished bounds the attempts in the log. If the hosts are all slow, more would only slow them further.
const maxUnfinished = 2048

// A Refusal says that a submission will never execute.
type Refusal = protocol.Refusal

// A Result is what is known of a transaction.
type Result struct {
	Place   entry.Place
	Outcome *entry.Outcome
	Saved   bool // it is in the log, so it will run
}

// A Pipeline is one gateway's transactions in progress.
type Pipeline struct {
	ctx       context.Context
	env       *node.Env
	runner    *dryrun.Runner
	hosts     *dryrun.Hosts
	metrics   *metrics
	executors sync.Pool
	stats     stats

	log      *logClient
	homes    *homes
	gate     *gate
	lane     *lane
	turns    *turns
	heavy    *heavyCalls
	absences absences
	lobbies  *lobbies
	refusals refusals
	quotas   *quota.Meter // may be nil

	maxWaiting int64
	hiccup     time.Duration
	freeNonce  inquiry[common.Address, uint64]
	noncesSeq  atomic.Uint64 // the batch after which freeNonce last read
	logged     inquiry[common.Hash, bool]

	inLog, jobs, jobBytes, askingBytes, heldBack atomic.Int64
	// lastRun bounds where each sender's last attempt ran, so that its next is not
	// predicted on older state. Senders share cells, which does no harm.
	lastRun [1 << 16]atomic.Uint64
	byHash  sync.Map // common.Hash to *job
	shards  [256]struct {
		sync.Mutex
		senders map[common.Address]*sender
	}
}

// New starts a pipeline, which stops with the context. The runner must come from dryrun.New.
func New(ctx context.Context, env *node.Env, runner *dryrun.Runner) *Pipeline {
	p := &Pipeline{
		ctx: ctx, env: env, runner: runner, hosts: runner.Source().(*dryrun.Hosts),
		turns: newTurns(), heavy: newHeavyCalls(), absences: absences{waiting: map[<-chan struct{}]*absence{}},
		maxWaiting: int64(env.Cluster.Limits.WithDefaults().Waiting), hiccup: hiccup,
	}
	p.freeNonce.put, p.logged.put = p.askFreeNonces, p.askLogged
	for i := range p.shards {
		p.shards[i].senders = map[common.Address]*sender{}
	}
	p.executors.New = func() any { return execute.New(env.Cluster.ChainID) }
	p.log = newLogClient(ctx, env)
	gateways := func() int { return max(len(p.log.gateways()), 1) }
	p.lobbies = &lobbies{start: workers.Go, roundTrip: p.log.roundTrip, gateways: gateways, most: int(p.maxWaiting)}
	p.gate = newGate(func() limits { return limitsFor(p.log.roundTrip(), gateways()) }, p.halfFull)
	p.metrics = newMetrics(env.Metrics, p)
	p.homes, p.lane = newHomes(p), newLane(p)
	protocol.HandOver.HandleInline(env.Server, p.homes.takeOver)
	protocol.Place.HandleInline(env.Server, p.lane.enqueue)
	protocol.Timeline.Handle(env.Server, p.steps)
	env.OnHealth(p.describe)
	go p.homes.watch()
	go env.Network.KeepWarm(ctx)
	go p.lane.run()
	go p.adoptOrphans()
	go runner.Track(ctx)
	return p
}

// Pending returns a transaction that is in progress here, or nil.
func (p *Pipeline) Pending(hash common.Hash) *evm.Tx {
	if j, ok := p.byHash.Load(hash); ok {
		return j.(*job).tx
	}
	return nil
}

// decode reads a transaction that has been checked before.
func decode(hash common.Hash, sender common.Address, raw []byte) (*evm.Tx, error) {
	tx, err := evm.Decode(raw, sender)
	if err == nil {
		tx.Hash = hash
	}
	return tx, err
}

// enqueue adds a new job to its sender's queue, unless its transaction is there
// already, and returns the one that is. If there is no room it says why.
//
// A job that the log has is given room while there is any. It needs no dry run, and so no group: follow starts it.
func (p *Pipeline) enqueue(j *job, follow func(*sender)) (*job, *noRoom) {
	j.timeline.Arrived = time.Now()
	before, shard := p.refusals.of(j.tx.Hash), &p.shards[j.tx.From[0]]
	j.resent = before != nil || p.refusals.covers(j.tx.From, j.tx.Nonce)
	shard.Lock()
	defer shard.Unlock()
	if known, ok := p.byHash.Load(j.tx.Hash); ok {
		return known.(*job), nil
	}
	s := shard.senders[j.tx.From]
	if why := p.roomFor(j, s, before); why != nil && (follow == nil || p.full()) {
		return nil, why
	}
	if s == nil {
		s = &sender{Pipeline: p, address: j.tx.From, mu: &shard.Mutex, runLength: 16}
		shard.senders[j.tx.From] = s
	}
	p.byHash.Store(j.tx.Hash, j)
	p.jobs.Add(1)
	p.jobBytes.Add(int64(len(j.tx.Raw)))
	if j.placed = follow != nil; j.placed {
		go follow(s)
	}
	s.add(j)
	return j, nil
}

// troubled reports whether transactions have lately been held up for long.
func (p *Pipeline) troubled() bool {
	return p.stats.troubledWithin(gapPatience) || len(p.absences.counts()) > 0 || p.lobbies.any.Load()
}

// verdictOn withholds a refusal while an earlier copy of the submission may still be applied.
func verdictOn(r *Refusal, doubt bool) error {
	if doubt && !r.Used {
		return fmt.Errorf("an earlier attempt went unanswered, and now: %s", r.Message)
	}
	return r
}
