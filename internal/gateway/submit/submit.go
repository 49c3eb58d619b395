// Package submit drives a gateway's transaction pool with sockets, cores and a clock.
// What happens to a transaction, and why, is in package txpool.
package submit

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
)

const (
	// otherCores are left for the loop, clients' connections and other nodes' replies.
	otherCores = 3
	// More workers than this would only wait for the loop.
	mostCores = 12
)

// A Pipeline is one gateway's transactions in progress.
type Pipeline struct {
	ctx     context.Context
	env     *node.Env
	runner  *dryrun.Runner
	stats   *stats
	holders holders
	loop
}

// New starts a pipeline, which stops with the context. The meter may be nil.
func New(ctx context.Context, env *node.Env, runner *dryrun.Runner, meter *quota.Meter) *Pipeline {
	p := &Pipeline{ctx: ctx, env: env, runner: runner}
	p.stats = newStats(p)
	cores := min(max(runtime.GOMAXPROCS(0)-otherCores, 2), mostCores)
	config := txpool.Config{
		Name: env.Self.Name, ChainID: env.Cluster.ChainID, Seed: rand.Uint64(), Cores: cores,
		Waiting: env.Cluster.Limits.WithDefaults().Waiting, Codes: runner.Codes(), Hung: env.Network.Suspect, Ended: p.stats.ended,
	}
	if meter != nil {
		config.Admit = meter.Admit
	}
	p.init(txpool.New(config, &world{Pipeline: p, fetchingCode: make(chan struct{}, codeAtOnce)}), cores, env.Cluster.ChainID)
	go p.run(ctx)
	runner.Follow(guide{p})
	p.stats.export(env.Metrics)
	protocol.Forward.HandleInline(env.Server, p.takeForward)
	protocol.Timeline.Handle(env.Server, p.stats.steps)
	env.OnHealth(p.stats.describe)
	go p.watchHolders()
	go p.adoptOrphans()
	go p.followUpdates(config.Seed)
	go env.Network.KeepWarm(ctx)
	return p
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
	p.postFor(r.Client, func() {
		stop := context.AfterFunc(ctx, func() { p.postFor(r.Client, func() { p.pool.Abandon(r, ctx.Err()) }) })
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
func (p *Pipeline) Pending(hash common.Hash) (tx *evm.Tx) {
	p.await(func() { tx = p.pool.Pending(hash) })
	return tx
}

// Status describes the pool.
func (p *Pipeline) Status() (status txpool.Status, counts txpool.Counts) {
	p.await(func() { status, counts = p.pool.Status(), p.pool.Counts })
	return status, counts
}
