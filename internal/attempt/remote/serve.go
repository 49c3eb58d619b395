package remote

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

// A request for second runs that gets no core within coreWithin is refused. Its caller has other nodes to ask.
const coreWithin = 50 * time.Millisecond

const rerunCodeBytes = 64 << 20

// WithReruns returns a role that also serves second runs, with a cache of code for that alone.
func WithReruns(role node.Role) node.Role {
	return func(ctx context.Context, env *node.Env) error {
		ServeReruns(env, codecache.New(rerunCodeBytes))
		return role(ctx, env)
	}
}

// ServeReruns has the node answer protocol.Rerun, on at most half of its cores. Heavy requests have a quarter of their own, so that no other waits for them.
func ServeReruns(env *node.Env, codes cache.Codes) {
	light, heavy := make(chan struct{}, max(workers.Cores()/2, 1)), make(chan struct{}, max(workers.Cores()/4, 1))
	chainID := env.Cluster.ChainID
	executors := sync.Pool{New: func() any { return execute.NewIndependent(chainID) }}
	runs := env.Metrics.NewCounter(prometheus.CounterOpts{Name: "weft_node_second_runs_total", Help: "Entries that another node has asked this one to run a second time."})
	protocol.Rerun.Handle(env.Server, func(_ context.Context, request *protocol.RerunRequest) (*protocol.RerunReply, error) {
		cores := light
		if rerun.IsHeavy(request) {
			cores = heavy
			workers.Spare()
			defer workers.EndSpare()
		}
		select {
		case cores <- struct{}{}:
			defer func() { <-cores }()
		case <-time.After(coreWithin):
			return nil, rpc.Errorf(rpc.NotReady, "no core is free for second runs")
		}
		x := executors.Get().(*execute.Executor)
		defer executors.Put(x)
		reply, _, err := rerun.Answer(x, codes, request)
		if err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "the inputs of a second run: %v", err)
		}
		runs.Add(float64(len(reply.Runs)))
		return reply, nil
	})
}
