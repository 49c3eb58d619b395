// Package submit drives a gateway's transaction pool with sockets, cores and a clock.
// What happens to a transaction, and why, is in package txpool.
package submit

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/lane"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
)

const (
	// otherCores are left for the loop, clients' connections, other nodes' replies and the runs after ordering.
	otherCores = 3
	// More workers than this would only wait for the loop.
	mostCores = 12

	orphanAge  = 600 * time.Millisecond
	adoptEvery = 200 * time.Millisecond
)

// A Pipeline is one gateway's transactions in progress.
type Pipeline struct {
	env    *node.Env
	world  *world
	pool   *txpool.Pool // only the world's loop may use it
	stats  *stats
	intake intake
	copies copies

	callers map[<-chan struct{}]*caller // only the loop may use it
	late    func(common.Hash)           // likewise
	dropped func(common.Hash, bool)     // likewise
	answers answers
}

// New starts a pipeline and the gateway's standby lane, which stop with the context. The meter may be nil.
func New(ctx context.Context, env *node.Env, runner *dryrun.Runner, meter *quota.Meter) *Pipeline {
	c := cache.New(rand.Uint64(), runner.Codes())
	p := &Pipeline{env: env, world: newWorld(ctx, env, runner, c), callers: map[<-chan struct{}]*caller{}, late: func(common.Hash) {}, dropped: func(common.Hash, bool) {}}
	p.stats, p.intake.loop = newStats(p), p.world.Loop
	p.copies.network, p.copies.refused = env.Network, lru.NewCache[common.Hash, time.Time](rememberedRefusals)
	p.copies.log, p.copies.logging.Interval = env.Log, time.Minute
	config := txpool.Config{
		Name: env.Self.Name, ChainID: env.Cluster.ChainID, Seed: rand.Uint64(), Cache: c, Cores: min(max(runtime.GOMAXPROCS(0)-otherCores, 2), mostCores),
		Waiting: env.Cluster.Limits.WithDefaults().Waiting, Ended: p.stats.ended, Late: func(hash common.Hash) { p.late(hash) },
		Dropped: func(hash common.Hash, isShed bool) { p.dropped(hash, isShed) }, NeedsChainID: !env.Cluster.Limits.AllowUnprotectedTxs,
		RefusedElsewhere: p.refusedElsewhere,
	}
	if meter != nil {
		config.Admit, config.Extend, config.MayLead, config.Payer = meter.AdmitOnceLoaded, meter.Extend, meter.MayLead, meter.Payer
		config.Charged, config.HasSpareGas, config.IsInquiring = meter.Charged, meter.HasSpareGas, meter.IsInquiring
	}
	p.pool = txpool.New(config, &p.world.Clock, p.world)
	p.world.lane = lane.Start(ctx, env, c, p.report)
	go p.world.Run(ctx, p.pool.Flush)

	runner.Follow(guide{p})
	p.stats.export(env.Metrics)
	protocol.ReportOffers.HandleInline(env.Server, func(_ context.Context, report *protocol.ReportRequest, reply func(*protocol.None, error)) {
		p.report(report)
		reply(new(protocol.None), nil)
	})
	protocol.Copies.HandleInline(env.Server, p.describeCopies)
	protocol.Timeline.Handle(env.Server, p.stats.describeSteps)
	env.OnHealth(p.stats.describe)
	go p.adoptOrphans(ctx)
	go remote.FollowUpdates(ctx, env.Network, c, func(updates []byte) {
		p.world.Post(func() { p.pool.Hear(updates) })
		p.world.lane.Hear(updates)
	})
	go env.Network.KeepWarm(ctx)
	return p
}

// OnLate has tell called as txpool.Config.Late describes. It must not block.
func (p *Pipeline) OnLate(tell func(common.Hash)) {
	p.world.Post(func() { p.late = tell })
}

// OnDropped has tell called as txpool.Config.Dropped describes. It must not block.
func (p *Pipeline) OnDropped(tell func(hash common.Hash, isShed bool)) {
	p.world.Post(func() { p.dropped = tell })
}

func (p *Pipeline) report(report *protocol.ReportRequest) {
	p.world.Post(func() { p.pool.Report(report) })
}

// adoptOrphans finishes what lanes, other gateways, or this one before a restart, left in the log.
func (p *Pipeline) adoptOrphans(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(adoptEvery) {
		request := &protocol.OrphansRequest{Gateway: p.env.Self.Name, AgeMs: uint32(orphanAge.Milliseconds())}
		p.world.Await(func() { request.Known = p.pool.KnownOrphans() })
		orphans, _, err := peers.AskLeader(ctx, p.env.Network, protocol.Orphans, request)
		if err != nil {
			continue
		}
		if len(orphans.Entries) > 0 {
			p.world.Post(func() { p.pool.AdoptAll(orphans) })
		}
		// Under overload all are only slow: don't list them so often.
		time.Sleep(min(time.Duration(len(orphans.Entries)+len(request.Known))*adoptEvery/1000, 4*adoptEvery))
	}
}

// A guide lets calls guess from what the pool knows, and share its pages of slots.
type guide struct{ *Pipeline }

func (g guide) Guess(k entry.Key) (common.Hash, bool) { return g.world.cache.Remembered(k) }

func (g guide) Load(client string, address common.Address) {
	g.world.Post(func() { g.pool.Load(client, address) })
}

// Receive takes a client's bytes to the transaction's final place and outcome. It calls done once,
// as txpool.Request describes, and done must not block. Unless the error is a txpool.Invalid, the result has the transaction's hash.
func (p *Pipeline) Receive(ctx context.Context, raw []byte, patience time.Duration, done func(txpool.Result, error)) {
	tx, err := evm.Skim(raw)
	checked := err != nil || len(raw) > evm.MaxTxBytes
	if checked { // which finds the words that clients expect
		if tx, err = evm.Check(raw, p.env.Cluster.ChainID); err != nil {
			done(txpool.Result{}, txpool.Invalid{Err: err})
			return
		}
	}
	tx.Hash = crypto.Keccak256Hash(raw)
	c := &call{Request: txpool.Request{Tx: tx, Checked: checked, Client: identity.Of(ctx), Key: identity.KeyOf(ctx), Patience: patience, Unread: share.Unread(ctx), Missed: share.Missed(ctx)}, arrived: time.Now(), done: done}
	c.Done = func(result txpool.Result, err error) { p.answer(c, result, err) }
	p.unlessRefusedElsewhere(c, func() {
		p.join(ctx, c)
		p.pool.Receive(&c.Request)
		share.HandOver(ctx) // the pool counts its transactions itself
	})
}

// Send is Receive for a caller that waits.
func (p *Pipeline) Send(ctx context.Context, raw []byte) (result txpool.Result, err error) {
	done := make(chan struct{})
	p.Receive(ctx, raw, 0, func(r txpool.Result, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

// Pending returns a transaction that is in progress here, or nil.
func (p *Pipeline) Pending(hash common.Hash) (tx *evm.Tx) {
	p.world.Await(func() { tx = p.pool.Pending(hash) })
	return tx
}

// GoLatest asks for the end of the log that the pipeline sends to, as peers.Network.GoLatest does.
func (p *Pipeline) GoLatest(done func(*protocol.Head, error)) { p.env.Network.GoLatest(done) }

// Status describes the pool.
func (p *Pipeline) Status() (status txpool.Status, counts txpool.Counts) {
	p.world.Await(func() { status, counts = p.pool.Status(), p.pool.Counts() })
	return status, counts
}

func (p *Pipeline) heldUp() (held map[string]int) {
	p.world.Await(func() { held = p.pool.HeldUp() })
	return held
}
