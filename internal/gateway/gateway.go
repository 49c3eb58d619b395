// Package gateway is the role that clients talk to. It holds nothing that
// matters: any gateway can finish what another began.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"weft.dev/weft/internal/gateway/console"
	"weft.dev/weft/internal/gateway/disclosure"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/ethapi/calls"
	"weft.dev/weft/internal/gateway/ethapi/explorer"
	"weft.dev/weft/internal/gateway/ethapi/traces"
	"weft.dev/weft/internal/gateway/filters"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
)

// Run serves clients until the context ends.
func Run(ctx context.Context, env *node.Env) error {
	listener, err := node.Listen(env.Sockets, env.Self.RPC)
	if err != nil {
		return fmt.Errorf("listening for clients: %w", err)
	}
	defer listener.Close()
	listener = jsonrpc.Watch(listener)
	if files := env.Cluster.GatewayTLS; files != nil {
		if listener, err = listenTLS(ctx, listener, *files, env.Cluster.Limits.TrustedProxies, env.Log); err != nil {
			return err
		}
	}
	meter := quota.NewMeter(env.Cluster.AnonymousQuota())
	runner := dryrun.New(env.Network, env.Cluster.ChainID)
	installed := filters.New(env.Self.Name, env.Network, env.Cluster.Limits.WithDefaults().Filters)
	installed.Serve(env.Server)
	pipeline := submit.New(ctx, env, runner, meter)
	backend := ethapi.New(env.Cluster, env.Network, runner, pipeline, installed, env.Metrics)
	backend.Disclosures.Serve(env.Server)
	backend.ServeStreams(ctx, env)
	engine := calls.Engine{Backend: backend}
	replayer := traces.Replayer{Engine: engine}
	api, err := backend.API(calls.Namespaces(engine), traces.Namespaces(replayer), explorer.Namespaces(replayer))
	if err != nil {
		return err
	}
	if err := ethapi.ServeTeams(api, meter, env.Network); err != nil {
		return err
	}
	api.Pages, api.Keys, api.NotReady = console.New(env.Network, api.Work), meter.Grant, env.NotReady
	api.KeysIgnored, api.IsTLS = meter.KeysIgnored(), env.Cluster.GatewayTLS != nil
	var metering sync.WaitGroup
	defer metering.Wait() // for its last report
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	metering.Go(func() { meter.Run(ctx, env) })
	go env.Network.Hail(ctx)
	readyWhileHostsAnswer(ctx, env)
	readyUnlessTwin(ctx, env)
	go readyOnceLed(ctx, env, meter, installed, backend.Disclosures)
	server := jsonrpc.NewServer(api, withinDescriptors(env.Cluster.Limits, env.Log), env.Log, env.Metrics)
	env.BeforeStop(func(ctx context.Context) { server.Drain(ctx, env.Cluster.DrainNotice()) })
	return server.Serve(ctx, listener)
}

// readyOnceLed waits for the sequencers, without which a gateway can answer next to nothing.
func readyOnceLed(ctx context.Context, env *node.Env, meter *quota.Meter, installed *filters.Registry, disclosures *disclosure.Record) {
	env.SetNotReady("waiting for a leading sequencer")
	for ctx.Err() == nil {
		if head, err := env.Network.Latest(ctx); err == nil && meter.Loaded() {
			disclosures.NoteEnd(head)
			go installed.Announce(ctx)
			env.SetReady()
			env.ReadyWhileLed(ctx)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// withinDescriptors leaves a tenth of the process's file descriptors to the connections with other nodes.
func withinDescriptors(limits cluster.Limits, log *slog.Logger) cluster.Limits {
	limits = limits.WithDefaults()
	var descriptors syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) != nil {
		return limits
	}
	if room := descriptors.Cur - descriptors.Cur/10; room < uint64(limits.Connections) {
		log.Info("the limit on open files allows fewer clients than the cluster file", "connections", room)
		limits.Connections = int(room)
	}
	return limits
}
