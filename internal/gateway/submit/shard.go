package submit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// A shard's loop does about a quarter of a gateway's work at most. More shards than are needed only make all batches smaller.
	coresPerShard = 4
	// otherCores are left for clients' connections, other nodes' replies and the runs after ordering.
	otherCores = 2
	// More workers than this would only wait for their shard's loop.
	mostWorkers = 12
)

// A shard is one of txpool.Shards, and its loop.
type shard struct {
	world       *world
	intake      intake
	isCongested atomic.Bool // as its pool said after its last step

	// Only the world's loop may use these.
	pool      *txpool.Pool
	timelines timelines
}

// shardCount goes by the whole cores of the gateway's part of its machine. Hosts are not counted, since most of many are idle.
func shardCount(env *node.Env) int {
	nodes := 1
	for _, n := range env.Cluster.Nodes {
		if n.Role != cluster.Host && n.Name != env.Self.Name && n.Machine() == env.Self.Machine() {
			nodes++
		}
	}
	cores := max(workers.Cores()/nodes, 1)
	return (cores + coresPerShard - 1) / coresPerShard
}

// makeShards gives the pipeline shards whose loops have yet to run.
func (p *Pipeline) makeShards(ctx context.Context, count int, config txpool.Config, runner *dryrun.Runner) {
	config.Cores = min(max((workers.Cores()-otherCores)/count, 2), mostWorkers)
	var pools []*txpool.Pool
	dryRuns := share.NewPool(dryRunBytes)
	for i := range count {
		s := &shard{world: newWorld(ctx, p.env, runner, dryRuns, config.Cache)}
		s.intake.loop, config.Post, config.Seed = s.world.Loop, s.world.Post, rand.Uint64()
		config.RefusedElsewhere = func(hashes []common.Hash, done func([]txpool.RefusedCopy)) {
			p.copies.refusedElsewhere(s.world, hashes, done)
		}
		config.FindMissing = func(gap protocol.Gap, done func(txpool.Whereabouts)) { p.gaps.findMissing(s.world, gap, done) }
		config.Ended = func(hash common.Hash, t *txpool.Timeline) {
			s.timelines.add(hash, t)
			p.stats.ended(t)
		}
		s.pool = txpool.New(config, &s.world.Clock, s.world)
		p.shards, pools = append(p.shards, s), append(pools, s.pool)
		p.env.MeasureLoop(fmt.Sprint("pool-", i), s.world.Busy)
	}
	p.pools = txpool.Join(pools...)
}

// postToAll has an event happen in each shard.
func (p *Pipeline) postToAll(event func(*txpool.Pool)) {
	for _, s := range p.shards {
		s.world.Post(func() { event(s.pool) })
	}
}

// askAll has each shard's loop call ask, one after another, and waits for that.
func (p *Pipeline) askAll(ask func(*shard)) {
	for _, s := range p.shards {
		s.world.Await(func() { ask(s) })
	}
}
