// Package submit drives a gateway's transaction pool with sockets, cores and a clock.
// What happens to a transaction, and why, is in package txpool.
package submit

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/forward"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc/arrival"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/lane"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	orphanAge  = 600 * time.Millisecond
	adoptEvery = 200 * time.Millisecond
)

// A Pipeline is one gateway's transactions in progress.
type Pipeline struct {
	env     *node.Env
	stopped context.Context // ends when the loops do
	cache   *cache.Cache
	shards  []*shard
	pools   txpool.Shards // those of the shards
	stats   *stats
	callers callers
	copies  copies
	gaps    gaps
	answers answers
	grown   chan struct{}

	forwarder *forward.Forwarder
	pauses    arrival.Pauses // for the sends that other gateways forward
}

// New starts a pipeline and the gateway's standby lane, which stop with the context. The meter may be nil.
func New(ctx context.Context, env *node.Env, runner *dryrun.Runner, meter *quota.Meter) *Pipeline {
	return newPipeline(ctx, env, runner, meter, shardCount(env))
}

func newPipeline(ctx context.Context, env *node.Env, runner *dryrun.Runner, meter *quota.Meter, shards int) *Pipeline {
	c := cache.New(env.TagSeed, runner.Codes())
	p := &Pipeline{env: env, stopped: ctx, cache: c, callers: callers{byLeft: map[<-chan struct{}]*caller{}}, grown: make(chan struct{}, 1)}
	p.stats, p.forwarder = newStats(p), forward.New(env.Network)
	p.copies.init(env)
	p.gaps.init(p)
	config := txpool.Config{
		Name: env.Self.Name, ChainID: env.Cluster.ChainID, Cache: c, Checked: p.forwarder.Checked,
		Waiting: env.Cluster.Limits.WithDefaults().Waiting, NeedsChainID: !env.Cluster.Limits.AllowUnprotectedTxs,
	}
	if meter != nil {
		config.Admit, config.Extend, config.MayLead, config.Payer = meter.AdmitIfRoom(env.Network.Placement), meter.Extend, meter.MayLead, meter.Payer
		config.Charged, config.HasSpareGas, config.IsInquiring = meter.Charged, meter.HasSpareGas, meter.IsInquiring
	}
	p.makeShards(ctx, shards, config, runner)
	standby := lane.Start(ctx, env, c, p.report)
	for _, s := range p.shards {
		s.world.lane = standby
		go s.world.Run(ctx, func() time.Duration {
			defer p.giveAnswers()
			due := s.pool.Flush()
			s.isCongested.Store(s.pool.IsCongested())
			return due
		})
	}

	runner.Follow(guide{p})
	p.stats.export(env.Metrics)
	protocol.ReportOffers.HandleInline(env.Server, func(_ context.Context, report *protocol.ReportRequest, reply func(*protocol.None, error)) {
		p.report(report)
		reply(new(protocol.None), nil)
	})
	protocol.Copies.HandleInline(env.Server, p.describeCopies)
	protocol.TellBacklog.HandleInline(env.Server, func(_ context.Context, news *protocol.BacklogNews, reply func(*protocol.None, error)) {
		p.postToAll(func(pool *txpool.Pool) { pool.HearBacklog(news) })
		reply(new(protocol.None), nil)
	})
	protocol.Forward.HandleInline(env.Server, p.serveForwarded)
	p.forwarder.Serve(env.Server, p.isWell)
	go p.forwarder.Run(ctx)
	go p.pauses.Watch(ctx)
	protocol.Timeline.Handle(env.Server, p.stats.describeSteps)
	env.OnHealth(p.stats.describe)
	go p.adoptOrphans(ctx)
	go remote.FollowUpdates(ctx, env.Network, c, func(updates []byte) {
		news := txpool.NewsOf(updates)
		p.postToAll(func(pool *txpool.Pool) { pool.Hear(news) })
		standby.Hear(updates)
		if len(news) > 0 {
			wait.Signal(p.grown)
		}
	})
	env.KeepWarm(ctx)
	return p
}

// Grown has a signal, for one listener, once the gateway has heard of a new entry or settlement.
func (p *Pipeline) Grown() <-chan struct{} { return p.grown }

// report gives a lane's news to every shard. Each knows its own tickets.
func (p *Pipeline) report(report *protocol.ReportRequest) {
	p.postToAll(func(pool *txpool.Pool) { pool.Report(report) })
}

// adoptOrphans finishes what lanes, other gateways, or this one before a restart, left in the log.
func (p *Pipeline) adoptOrphans(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(adoptEvery) {
		request := &protocol.OrphansRequest{Gateway: p.env.Self.Name, AgeMs: uint32(orphanAge.Milliseconds())}
		p.askAll(func(s *shard) { request.Known = append(request.Known, s.pool.KnownOrphans()...) })
		slices.Sort(request.Known)
		orphans, _, err := peers.AskLeader(ctx, p.env.Network, protocol.Orphans, request)
		if err != nil {
			continue
		}
		if len(orphans.Entries) > 0 {
			p.postToAll(func(pool *txpool.Pool) { pool.AdoptAll(orphans) })
		}
		// Under overload all are only slow: don't list them so often.
		time.Sleep(min(time.Duration(len(orphans.Entries)+len(request.Known))*adoptEvery/1000, 4*adoptEvery))
	}
}

// A guide lets calls guess from what the pool knows, and share its pages of slots.
type guide struct{ *Pipeline }

func (g guide) Guess(k entry.Key) (common.Hash, bool) { return g.cache.Remembered(k) }

func (g guide) Load(client string, address common.Address) {
	s := g.shards[0]
	s.world.Post(func() { s.pool.Load(client, address) })
}

// Receive takes a client's bytes to the transaction's final place and outcome. It calls done once,
// as txpool.Request describes, and done must not block. Unless the error is a txpool.Invalid, the result has the transaction's hash.
func (p *Pipeline) Receive(ctx context.Context, raw []byte, patience time.Duration, runBy entry.Deadline, done func(txpool.Result, error)) {
	p.ReceiveLatched(ctx, raw, patience, runBy, nil, done)
}

// ReceiveLatched is Receive with a txpool.Request's Latch.
func (p *Pipeline) ReceiveLatched(ctx context.Context, raw []byte, patience time.Duration, runBy entry.Deadline, latch *txpool.Latch, done func(txpool.Result, error)) {
	c, err := p.newCall(raw, done)
	if err != nil {
		done(txpool.Result{}, txpool.Invalid{Err: err})
		return
	}
	c.Client, c.Key, c.Patience, c.RunBy, c.Unread, c.Missed = identity.Of(ctx), identity.KeyOf(ctx), patience, runBy, share.Unread(ctx), share.Missed(ctx)
	if c.Latch = latch; latch.IsShut() && p.forwarder.Wants(c.Tx.Hash) {
		p.routeOnceOpen(ctx, c)
	} else {
		p.route(ctx, c)
	}
}

func (p *Pipeline) route(ctx context.Context, c *call) {
	if !p.forwards(ctx, c) {
		p.unlessRefusedElsewhere(ctx, c)
	}
}

// newCall returns an error for bytes that can never execute.
func (p *Pipeline) newCall(raw []byte, done func(txpool.Result, error)) (*call, error) {
	tx, err := evm.Skim(raw)
	checked := err != nil || len(raw) > evm.MaxTxBytes
	if checked { // which finds the words that clients expect
		if tx, err = evm.Check(raw, p.env.Cluster.ChainID); err != nil {
			return nil, err
		}
	}
	tx.Hash = crypto.Keccak256Hash(raw)
	c := &call{Request: txpool.Request{Tx: tx, Checked: checked}, arrived: loop.Now(), done: done}
	c.Done = func(result txpool.Result, err error) { p.answer(c, result, err) }
	c.home = p.shards[p.pools.Home(tx.Hash)]
	return c, nil
}

// Send is Receive for a caller that waits.
func (p *Pipeline) Send(ctx context.Context, raw []byte) (result txpool.Result, err error) {
	done := make(chan struct{})
	p.Receive(ctx, raw, 0, entry.Deadline{}, func(r txpool.Result, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

// Pending returns a transaction that is in progress here, or nil.
func (p *Pipeline) Pending(hash common.Hash) (tx *evm.Tx) {
	p.askAll(func(s *shard) { tx = cmp.Or(tx, s.pool.Pending(hash)) })
	return tx
}

// GoLatest asks for the end of the log that the pipeline sends to, as peers.Network.GoLatest does.
func (p *Pipeline) GoLatest(done func(*protocol.Head, error)) { p.env.Network.GoLatest(done) }

// Unfinished lists a client's transactions that are in progress here.
func (p *Pipeline) Unfinished(client string) (list []txpool.Unfinished) {
	p.askAll(func(s *shard) { list = s.pool.AppendUnfinished(list, client) })
	return list
}

// Status describes the pool.
func (p *Pipeline) Status() (status txpool.Status, counts txpool.Counts) {
	p.askAll(func(s *shard) {
		status.Add(s.pool.Status())
		counts.Add(s.pool.Counts())
	})
	return status, counts
}

func (p *Pipeline) heldUp() map[string]int {
	held := map[string]int{}
	p.askAll(func(s *shard) {
		for state, n := range s.pool.HeldUp() {
			held[state] += n
		}
	})
	return held
}
