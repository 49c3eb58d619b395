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
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/dryrun"
	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/execute"
	"weft.dev/weft/internal/node"
	"weft.dev/weft/internal/protocol"
)

// What a gateway holds is bounded. Those who wait for one group or one key get
// only a part of it, so that they cannot crowd out the rest.
const (
	maxJobs       = 300_000
	maxJobBytes   = 512 << 20
	maxSenderJobs = 8192
	maxGroupJobs  = 120_000
	// maxUnfinished bounds the attempts in the log. If the hosts are all slow, more would only slow them further.
	maxUnfinished = 2048
	maxGateJobs   = 100_000
)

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
	absences absences

	inLog, jobs, jobBytes atomic.Int64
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
		turns: newTurns(), absences: absences{waiting: map[<-chan struct{}]*absence{}},
	}
	for i := range p.shards {
		p.shards[i].senders = map[common.Address]*sender{}
	}
	p.executors.New = func() any { return execute.New(env.Cluster.ChainID) }
	p.log = newLogClient(ctx, env)
	p.gate = newGate(func() limits { return limitsFor(p.log.roundTrip(), len(p.log.gateways())) })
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
		return withSigned(j.(*job).tx)
	}
	return nil
}

// withSigned fills in what a trusted decoding leaves out.
func withSigned(tx *evm.Tx) *evm.Tx {
	if tx.Signed != nil {
		return tx
	}
	whole := *tx
	whole.Signed = new(types.Transaction)
	if whole.Signed.UnmarshalBinary(tx.Raw) != nil {
		return nil
	}
	return &whole
}

func decode(t *protocol.Transaction) (*evm.Tx, error) {
	tx, err := evm.Decode(t.Raw, t.Sender)
	if err == nil {
		tx.Hash, tx.Raw = t.Hash, t.Raw
	}
	return tx, err
}

// enqueue adds a transaction to its sender's queue, or finds it there. If it is an
// orphan, its attempt is awaited first: that needs no dry run, and so no group.
func (p *Pipeline) enqueue(tx *evm.Tx, doubt, guest bool, orphan *entry.Entry) (*job, error) {
	shard := &p.shards[tx.From[0]]
	shard.Lock()
	defer shard.Unlock()
	if j, ok := p.byHash.Load(tx.Hash); ok {
		return j.(*job), nil
	}
	s := shard.senders[tx.From]
	switch {
	case p.jobs.Load() >= maxJobs || p.jobBytes.Load() >= maxJobBytes:
		return nil, p.turnAway(doubt, "the gateway is full")
	case s != nil && len(s.jobs) >= maxSenderJobs && tx.Nonce > s.jobs[0].tx.Nonce:
		return nil, p.turnAway(doubt, fmt.Sprintf("too many transactions of %s are waiting", tx.From))
	case s != nil && s.absent != nil && p.halfFull() && tx.Nonce > s.jobs[0].tx.Nonce:
		return nil, p.turnAway(doubt, tooManyWaitFor(*s.absent))
	case s != nil && len(s.jobs) > 0 && p.halfFull() && tx.Nonce > s.jobs[0].tx.Nonce && time.Since(s.jobs[0].timeline.Arrived) > time.Second:
		return nil, p.turnAway(doubt, fmt.Sprintf("the gateway is nearly full, and an earlier transaction of %s is held up", tx.From))
	case s == nil:
		s = &sender{Pipeline: p, address: tx.From, mu: &shard.Mutex, runLength: 16}
		shard.senders[tx.From] = s
	}
	j := &job{tx: tx, doubt: doubt, guest: guest, timeline: Timeline{Arrived: time.Now()}}
	p.byHash.Store(tx.Hash, j)
	p.jobs.Add(1)
	p.jobBytes.Add(int64(len(tx.Raw)))
	if orphan != nil {
		j.placed, j.adopted = true, true
		j.saved.Store(true)
		go s.await(j, protocol.Admission{Place: orphan.Place}, orphan.Claims, nil)
	}
	s.add(j)
	return j, nil
}

// troubled reports whether transactions have lately been held up for long.
func (p *Pipeline) troubled() bool {
	return p.stats.troubledWithin(gapPatience) || len(p.absences.counts()) > 0
}

func (p *Pipeline) turnAway(doubt bool, why string) error {
	return verdictOn(&Refusal{Message: why + ": try again later", Retry: true}, doubt)
}

// verdictOn withholds a refusal while an earlier copy of the submission may still be applied.
func verdictOn(r *Refusal, doubt bool) error {
	if doubt && !r.Used {
		return fmt.Errorf("an earlier attempt went unanswered, and now: %s", r.Message)
	}
	return r
}
