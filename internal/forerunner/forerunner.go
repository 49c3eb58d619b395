// Package forerunner is the role that runs every entry of the log as soon as it is saved, and tells finishers its runs.
// It decides nothing, and stores nothing: with all forerunners down, the network is slower, and still right.
//
// What a forerunner does is in package ahead. This package gives that a relay's batches, sockets and cores.
//
// In a network with fewer than two forerunner nodes, nodes of other roles carry one: see cluster.Forerunners.
package forerunner

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/forerunner/ahead"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

// These bound the memory of a forerunner node. One that another node carries has a share of them.
const (
	keptBytes      = 512 << 20
	codeCacheBytes = 256 << 20
	carriedShare   = 4
)

// Run is the node.Role of a forerunner.
func Run(ctx context.Context, env *node.Env) error {
	f, lag := start(ctx, env, 1), new(node.Lag)
	env.ReadyUnless(lag.NotReady)
	env.SetReady()
	go lag.Watch(ctx, env, func(head *protocol.Head) bool { return f.status().last.Seq >= head.Seq })
	return f.follow(ctx)
}

// Carry has a node of another role be a forerunner too, whenever the list of nodes gives it that part. It returns when the context ends.
// The node's own role does not depend on it.
func Carry(ctx context.Context, env *node.Env) {
	if !cluster.MayCarryForerunner(env.Self.Role) {
		return
	}
	var f *forerunner
	for awaitPart(ctx, env, true) {
		if f == nil {
			f = start(ctx, env, carriedShare)
		}
		carrying, stop := context.WithCancel(ctx)
		var follower sync.WaitGroup
		follower.Go(func() {
			if err := f.follow(carrying); err != nil {
				env.Log.Error("the forerunner that this node carries has stopped", "err", err)
			}
		})
		awaitPart(ctx, env, false)
		stop()
		follower.Wait()
	}
}

// awaitPart waits until the node is among the forerunners, or until it is not. It returns false if the context has ended.
func awaitPart(ctx context.Context, env *node.Env, isWanted bool) bool {
	for ctx.Err() == nil {
		_, changed := env.Roster()
		if isListed(env) == isWanted {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

func isListed(env *node.Env) bool {
	return slices.ContainsFunc(env.Network.Forerunners(), func(m *peers.Member) bool { return m.Name == env.Self.Name })
}

// A forerunner drives an ahead.Forerunner, and is its World.
type forerunner struct {
	*remote.World
	env       *node.Env
	codes     cache.Codes
	core      *ahead.Forerunner
	executors sync.Pool
	lag       prometheus.Histogram

	differences uint64 // that have been logged
}

// start has a forerunner answer until the context ends. It has a share of the bounds on memory, and has yet to follow the log.
func start(ctx context.Context, env *node.Env, share int) *forerunner {
	f := &forerunner{env: env, codes: codecache.New(codeCacheBytes / uint64(share))}
	f.World = remote.New(ctx, env, f.codes)
	f.core = ahead.New(ahead.Config{Codes: f.codes, Cores: workers.Cores(), KeptBytes: keptBytes / share}, &f.Clock, f)
	f.executors.New = func() any { return execute.NewIndependent(env.Cluster.ChainID) }
	go f.Run(ctx, f.flush)
	f.export()
	protocol.Runs.HandleInline(env.Server, func(_ context.Context, request *protocol.RunsRequest, reply func(*protocol.RunsReply, error)) {
		if len(request.Wanted) > protocol.MostRuns {
			reply(nil, rpc.Errorf(rpc.Invalid, "%d runs are more than the %d that one request may name", len(request.Wanted), protocol.MostRuns))
			return
		}
		asked := loop.Now()
		f.Post(func() {
			f.core.Ask(request, func(runs *protocol.RunsReply) {
				f.Later(func() { // another core encodes it
					reply(runs, nil)
					f.lag.Observe((loop.Now() - asked).Seconds())
				})
			})
		})
	})
	return f
}

func (f *forerunner) flush() time.Duration {
	due := f.core.Flush()
	if f.differences != f.core.Counts.Differences {
		f.differences = f.core.Counts.Differences
		f.env.Log.Error("a settlement differs from this forerunner's own run, so it has dropped its runs", "position", f.core.Differed)
	}
	return due
}

func (f *forerunner) Execute(w *ahead.Worker) {
	workers.Go(func() {
		x := f.executors.Get().(*execute.Executor)
		defer f.executors.Put(x)
		for w.Next(f.Wake) {
			w.Run(x)
		}
	})
}
