// Command hoststage measures the busiest group alone: its three replicas' engines and stores, each in its own process,
// over sockets with TLS, on the log of a real run.
//
//	hoststage [flags] LOG      scripts/record-log.sh makes one
//
// This process is the relay, and stands in for the gateways that ask for witnesses. See journal/shared-runs.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/engine"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/internal/relay"
)

var (
	rate    = flag.Float64("rate", 0, "the group's entries a second; 0 is as fast as its replicas go")
	asking  = flag.Int("ask-every", 2, "ask for witnesses of the group's keys that one entry in so many writes; 0 asks for none")
	cores   = flag.String("cores", "", `pin the replicas to these, such as "0-7 8-15 16-23"`)
	freeze  = flag.Duration("freeze", 0, "freeze the first replica for so long in every 300 ms")
	profile = flag.String("profile", "", "write each replica's profiles to files that begin so")
)

// The log must come from a network with so many groups.
const groups = 8

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	err := errors.New("usage: hoststage [flags] LOG")
	if args := flag.Args(); len(args) == 1 {
		err = measure(ctx, args[0])
	} else if len(args) == 3 && args[0] == "serve" { // only start does this
		err = serve(ctx, args[1], args[2])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// serve is a host without its repairs and audits, which would need the rest of a network.
func serve(ctx context.Context, clusterFile, name string) error {
	config, err := node.Prepare(ctx, clusterFile, name, filepath.Join(filepath.Dir(clusterFile), name))
	if err != nil {
		return err
	}
	return node.Serve(ctx, config, remote.WithReruns(func(ctx context.Context, env *node.Env) error {
		s, err := store.Open(env.FS, filepath.Join(config.Dir, host.StateFolder), store.Options{Group: env.Self.Group})
		if err != nil {
			return err
		}
		defer s.Close()
		if err := s.Begin(ctx, env.Cluster, env.Self.Group, env.ImportFolder()); err != nil {
			return err
		}
		return engine.NewSeries(env).Follow(ctx, s)
	}))
}

// start makes a network of a relay and the replicas of the script's group, in a folder. They end with the context.
func (st *stage) start(ctx context.Context, fail func(error), dir string, reserved *ports.Reservation, running *sync.WaitGroup) error {
	shape := cluster.Shape{Sequencers: 1, Groups: groups, Replicas: 3}
	file := &cluster.File{ChainID: cluster.DevChainID, Groups: groups, RetentionSeconds: cluster.DefaultRetentionSeconds, Nodes: shape.Nodes()}
	path := filepath.Join(dir, cluster.FileName)
	if err := errors.Join(reserved.Assign(file.Nodes), file.Save(path), certs.Make(certs.Beside(path), file.Nodes)); err != nil {
		return err
	}
	self, relays := file.WithRole(cluster.Sequencer)[0], make(chan *relay.Relay)
	config := node.Config{Self: self, Cluster: file, Certs: certs.Beside(path), FS: vfs.Default, Dir: filepath.Join(dir, self.Name), Log: slog.New(slog.DiscardHandler)}
	running.Go(func() {
		fail(node.Serve(ctx, config, remote.WithReruns(func(ctx context.Context, env *node.Env) error {
			r, err := relay.Embed(ctx, env)
			if err != nil {
				return err
			}
			relays <- r
			return r.Wait()
		})))
	})
	select {
	case st.relay = <-relays:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	network, err := node.Dial(path)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, network.Close)
	program, err := os.Executable()
	if err != nil {
		return err
	}
	for i, m := range network.Hosts(st.group) {
		args := []string{program, "serve", path, m.Name}
		if pinned := strings.Fields(*cores); i < len(pinned) {
			args = append([]string{"taskset", "-c", pinned[i]}, args...)
		}
		child := exec.CommandContext(ctx, args[0], args[1:]...)
		child.Env, child.Stderr = append(os.Environ(), "WEFT_LOG=error"), os.Stderr
		if err := child.Start(); err != nil {
			return err
		}
		running.Go(func() { fail(errors.Join(fmt.Errorf("%s has ended", m.Name), child.Wait())) })
		st.replicas = append(st.replicas, &replica{Member: m, process: child.Process})
	}
	return nil
}
