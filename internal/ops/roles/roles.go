// Package roles joins the roles to a node's process. It is the only package that knows them all.
package roles

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer"
)

var byName = map[cluster.Role]node.Role{
	cluster.Gateway:   gateway.Run,
	cluster.Sequencer: sequencer.Run,
	cluster.Relay:     relay.Run,
	cluster.Host:      host.Run,
}

// Serve runs the process's one node, until the context ends or its role fails.
// WEFT_PROGRAMS=off leaves every run to go-ethereum's interpreter.
func Serve(ctx context.Context, config node.Config) error {
	switch text := os.Getenv("WEFT_PROGRAMS"); text {
	case "", "on":
	case "off":
		evm.Programs.TurnOff()
	default:
		return fmt.Errorf("WEFT_PROGRAMS is %q, and must be on or off", text)
	}
	go evm.Record(ctx.Done())
	return node.Serve(ctx, config, Run)
}

// Run is the node.Role of any node.
func Run(ctx context.Context, env *node.Env) error {
	registerEVMMetrics(env)
	if env.Self.Role != cluster.Sequencer {
		if err := env.AwaitLog(ctx); err != nil {
			return err
		}
	}
	return byName[env.Self.Role](ctx, env)
}

func registerEVMMetrics(env *node.Env) {
	count := func(name, help string, n *atomic.Uint64) {
		env.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(n.Load()) })
	}
	count("weft_program_hits_total", "Calls that a straight-line program finished.", &evm.Programs.Hits)
	count("weft_program_misses_total", "Calls that took a path without a program.", &evm.Programs.Misses)
	count("weft_program_recorded_total", "Paths recorded as programs.", &evm.Programs.Recorded)
	count("weft_program_checked_total", "Hits that were checked against the interpreter.", &evm.Programs.Checked)
	count("weft_program_faults_total", "Checks that failed. The first turns programs off.", &evm.Programs.Faults)
}
