// Package roles joins the roles to a node's process. It is the only package that knows them all.
package roles

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/forerunner"
	"weft.dev/weft/internal/gateway"
	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/lane"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer"
	"weft.dev/weft/internal/sequencer/raftstore"
)

// Gateways and lanes serve second runs by themselves, with the code that they have anyway.
var byName = map[cluster.Role]node.Role{
	cluster.Gateway:    gateway.Run,
	cluster.Lane:       lane.Run,
	cluster.Forerunner: remote.WithReruns(forerunner.Run),
	cluster.Sequencer:  remote.WithReruns(sequencer.Run),
	cluster.Relay:      remote.WithReruns(relay.Run),
	cluster.History:    remote.WithReruns(history.Run),
	cluster.Host:       remote.WithReruns(host.Run),
}

// Gateways, lanes and forerunners store nothing but their labels.
var inspectors = map[cluster.Role]func(*node.Env) error{
	cluster.Sequencer: raftstore.Inspect,
	cluster.Relay:     relay.Inspect,
	cluster.History:   history.Inspect,
	cluster.Host:      host.Inspect,
}

// Serve runs the process's one node, until the context ends or its role fails.
// WEFT_TRACES=off leaves every run to go-ethereum's interpreter.
func Serve(ctx context.Context, config node.Config) error {
	switch text := os.Getenv("WEFT_TRACES"); text {
	case "", "on":
	case "off":
		evm.Traces.TurnOff()
	default:
		return fmt.Errorf("WEFT_TRACES is %q, and must be on or off", text)
	}
	config.Inspect = inspectors[config.Self.Role]
	if config.Self.Role == cluster.Host {
		config.LogOfData = host.LogOfData
	}
	return node.Serve(ctx, config, Run)
}

// Run is the node.Role of any node.
func Run(ctx context.Context, env *node.Env) error {
	registerEVMMetrics(env)
	env.RequireLease()
	if env.Self.Role != cluster.Sequencer {
		if err := env.AwaitLog(ctx); err != nil {
			return err
		}
	}
	release, err := env.OpenImport(ctx)
	if err != nil {
		return err
	}
	defer release()
	if env.Self.Role == cluster.Sequencer {
		go watchOnlyGroup(ctx, env)
	}
	go forerunner.Carry(ctx, env)
	return byName[env.Self.Role](ctx, env)
}

// watchOnlyGroup lets a gateway tell being cut off from the only group being down. A network may come to have one group by removing the others.
func watchOnlyGroup(ctx context.Context, env *node.Env) {
	for len(env.Network.Groups()) != 1 {
		if !wait.For(ctx, time.Second) {
			return
		}
	}
	env.WatchHosts(ctx, func() {}, func(int) {})
}

func registerEVMMetrics(env *node.Env) {
	count := func(name, help string, n *atomic.Uint64) {
		env.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(n.Load()) })
	}
	count("weft_trace_hits_total", "Calls that returned or reverted as compiled traces.", &evm.Traces.Hits)
	count("weft_trace_misses_total", "Calls that returned or reverted, but needed the interpreter.", &evm.Traces.Misses)
	count("weft_trace_compiled_total", "Traces compiled.", &evm.Traces.Compiled)
	count("weft_trace_checked_total", "Runs that the interpreter repeated, with the same result.", &evm.Traces.Checked)
	count("weft_trace_faults_total", "Checks that failed. The first turns compiled traces off.", &evm.Traces.Faults)
}
