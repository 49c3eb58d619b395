package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/lab/recorded"
	"weft.dev/weft/lab/testnet"
)

const relayName, forerunnerName = "sequencer-0", "forerunner-0"

func play(ctx context.Context, path string) error {
	batches, err := recorded.Load(path)
	if err != nil {
		return err
	}
	s, err := newScript(batches, *last)
	if err != nil {
		return err
	}
	in := newStandIn(s)
	ops, stop, err := start(ctx, in)
	defer stop()
	if err != nil {
		return err
	}
	warm := (s.end() - s.before()) / 10
	if err := in.await(ctx, func() bool { return in.read == s.setup }); err != nil {
		return err
	}
	if err := in.playThrough(ctx, s.before()+warm, 0); err != nil {
		return err
	}

	var profiling sync.WaitGroup
	var profileErr error
	if *profile != "" {
		profiling.Go(func() {
			page, err := pageOf(ops, "/debug/pprof/profile?seconds=2")
			profileErr = errors.Join(err, os.WriteFile(*profile, []byte(page), 0o644))
		})
	}
	before, err := pageOf(ops, "/metrics")
	from, began := s.lasts[in.saved-1], time.Now()
	err = errors.Join(err, in.playThrough(ctx, s.end(), *rate))
	took := time.Since(began)
	after, pageErr := pageOf(ops, "/metrics")
	if profiling.Wait(); errors.Join(err, pageErr, profileErr) != nil {
		return errors.Join(err, pageErr, profileErr)
	}

	digests, err := s.check(in.runs)
	if err != nil {
		return err
	}
	lags := in.lags[from-s.before():]
	slices.Sort(lags)
	each := func(metric string) float64 {
		return (testnet.MetricIn(after, metric) - testnet.MetricIn(before, metric)) / float64(len(lags))
	}
	fmt.Printf("%.0f tx/s; each took %.1f µs of CPU, %.1f in the loop, and %.0f bytes; lag p50 %.1f ms, p99 %.1f ms; %d runs equal their settlements, %d by digest\n",
		float64(len(lags))/took.Seconds(), 1e6*each("process_cpu_seconds_total"), 1e6*each(`weft_node_loop_busy_seconds_total{loop="forerunner"}`),
		each("go_memstats_alloc_bytes_total"), 1e3*lags[len(lags)/2].Seconds(), 1e3*lags[len(lags)*99/100].Seconds(), len(in.runs), digests)
	return nil
}

func pageOf(ops, path string) (string, error) {
	page, ok := testnet.Page(ops, path, time.Minute)
	if !ok {
		return "", fmt.Errorf("the forerunner does not give %s: %s", path, page)
	}
	return page, nil
}

// start makes a network of the stand-in and a forerunner's process, and returns the address of that one's metrics. The caller calls stop in any case.
func start(ctx context.Context, in *standIn) (ops string, stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	var reserved ports.Reservation
	dir, err := os.MkdirTemp("", "forestage")
	stop = func() {
		cancel()
		running.Wait()
		reserved.Release()
		os.RemoveAll(dir)
	}
	if err != nil {
		return "", stop, err
	}
	shape := cluster.Shape{Sequencers: 1, Forerunners: 1, Groups: 1, Replicas: 1}
	file := &cluster.File{ChainID: cluster.DevChainID, Groups: 1, RetentionSeconds: cluster.DefaultRetentionSeconds, Nodes: shape.Nodes()}
	path := filepath.Join(dir, cluster.FileName)
	if err := errors.Join(reserved.Assign(file.Nodes), file.Save(path), certs.Make(certs.Beside(path), file.Nodes)); err != nil {
		return "", stop, err
	}
	fail := func(err error) {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.failure = errors.Join(in.failure, err)
	}
	relay, _ := file.Node(relayName) // the shape has both
	self, _ := file.Node(forerunnerName)
	config := node.Config{Self: relay, Cluster: file, Certs: certs.Beside(path), FS: vfs.NewMem(), Dir: "/relay", Log: slog.New(slog.DiscardHandler)}
	go func() { fail(node.Serve(ctx, config, in.serve)) }()

	program, err := os.Executable()
	if err != nil {
		return "", stop, err
	}
	args := append(strings.Fields(*prefix), program, "serve", path, filepath.Join(dir, forerunnerName))
	child := exec.CommandContext(ctx, args[0], args[1:]...)
	child.Env, child.Stderr = append(os.Environ(), "WEFT_LOG=warn"), os.Stderr
	running.Go(func() { fail(child.Run()) })
	for range finishers {
		network, err := node.Dial(path)
		if err != nil {
			return "", stop, err
		}
		context.AfterFunc(ctx, network.Close)
		in.links = append(in.links, network.Member(forerunnerName).Peer)
	}
	return self.Ops, stop, nil
}
