package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/lab/testnet"
)

const (
	// The log grows once in each stepEvery, as the leader's does under load.
	stepEvery = 2 * time.Millisecond
	// Without a rate, it grows while the middle replica is fewer than mostBehind entries behind.
	mostBehind = 20_000
	// The first fifth of the entries come at warmRate, and are not timed.
	warmRate = 20_000
)

type stage struct {
	*script
	relay    *relay.Relay
	replicas []*replica
	next     int             // step
	lags     []time.Duration // the middle replica's, at each step
	savedAt  []time.Time     // each step
}

type replica struct {
	*peers.Member
	process *os.Process
	isAsked atomic.Bool
}

func measure(ctx context.Context, path string) error {
	s, err := newScript(path)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "hoststage")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var reserved ports.Reservation
	defer reserved.Release()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	st, all := &stage{script: s}, s.entriesThrough(s.settled)
	if err := st.start(ctx, fail, dir, &reserved, &running); err != nil {
		return err
	}
	for _, r := range st.replicas {
		for _, ok := testnet.Page(r.Ops, "/metrics", time.Second); !ok && wait.For(ctx, 10*stepEvery); {
			_, ok = testnet.Page(r.Ops, "/metrics", time.Second)
		}
	}
	if err := st.play(ctx, all/5, warmRate); err != nil {
		return err
	}
	before, from, began := st.pages("/metrics"), st.middle(), time.Now()
	var profiling sync.WaitGroup
	if *profile != "" {
		profiling.Go(func() { st.saveProfiles("profile?seconds=2", "cpu") })
	}
	if *freeze > 0 {
		running.Go(func() { st.replicas[0].keepFreezing(ctx) })
	}
	st.lags = nil
	if err := st.play(ctx, all, *rate); err != nil {
		return err
	}
	took := time.Since(began)
	if err := st.compare(ctx); err != nil {
		return err
	}
	after := st.pages("/metrics")
	if profiling.Wait(); *profile != "" {
		st.saveProfiles("allocs", "allocs")
	}
	for i, r := range st.replicas {
		growth := func(metric string) float64 {
			return testnet.MetricIn(after[i], metric) - testnet.MetricIn(before[i], metric)
		}
		ran := growth(`weft_host_executed_total{verdict="committed"}`) + growth(`weft_host_executed_total{verdict="reverted"}`)
		each := func(metric string) float64 { return growth(metric) / (ran + growth("weft_host_accepted_total")) }
		loop := func(name string) float64 { return 1e6 * each(`weft_node_loop_busy_seconds_total{loop="`+name+`"}`) }
		fmt.Printf("%s ran %3.0f%%; each entry took %.1f µs of CPU, %.1f in receiving, %.1f in storing, and %.0f bytes\n", r.Name,
			100-100*each("weft_host_accepted_total"), 1e6*each("process_cpu_seconds_total"), loop("receiving"), loop("storing"), each("go_memstats_alloc_bytes_total"))
	}
	slices.Sort(st.lags)
	fmt.Printf("%d entries, %.0f a second; the middle replica's lag was p50 %d ms, at most %d ms; all three have one digest\n",
		all-from, float64(all-from)/took.Seconds(), st.lags[len(st.lags)/2].Milliseconds(), slices.Max(st.lags).Milliseconds())
	return nil
}

// play saves the log, at a rate unless that is 0, until the middle replica has finished so many entries.
func (st *stage) play(ctx context.Context, entries int, rate float64) error {
	began, from := time.Now(), st.steps[max(st.next-1, 0)].entries
	for turn := 0; wait.For(ctx, stepEvery); turn++ {
		done := st.middle()
		limit := done + mostBehind
		if rate > 0 {
			limit = from + int(rate*time.Since(began).Seconds())
		}
		var wants []protocol.Want
		for ; st.next < len(st.steps) && st.steps[st.next].entries <= limit; st.next++ {
			st.relay.Append(st.steps[st.next].PackedBatch)
			wants, st.savedAt = append(wants, st.steps[st.next].wants...), append(st.savedAt, time.Now())
		}
		if len(wants) > 0 {
			protocol.Witness.Go(st.replicas[turn%len(st.replicas)].Peer, &protocol.WitnessRequest{Wants: wants}, func(*protocol.WitnessReply, error) {})
		}
		if i, _ := slices.BinarySearchFunc(st.steps[:st.next], done+1, func(at step, n int) int { return at.entries - n }); i < st.next {
			st.lags = append(st.lags, time.Since(st.savedAt[i]))
		}
		if done >= entries {
			return nil
		}
	}
	return context.Cause(ctx)
}

// middle returns how many entries the middle replica has finished, and asks each again.
func (st *stage) middle() int {
	var done []int
	for _, r := range st.replicas {
		report, _ := r.Report()
		done = append(done, st.entriesThrough(report.Position))
		if !r.isAsked.Swap(true) {
			time.AfterFunc(2*stepEvery, func() { r.Peer.Ping(func(error) { r.isAsked.Store(false) }) })
		}
	}
	slices.Sort(done)
	return done[len(done)/2]
}

// compare waits until each replica has stored all that is settled. Each has held every outcome to its settlement.
func (st *stage) compare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var digests []uint64
	for _, r := range st.replicas {
		reply, err := peers.Ask(ctx, []*peers.Member{r.Member}, protocol.Digest, &protocol.DigestRequest{At: st.settled}, time.Second)
		if err != nil {
			return err
		}
		digests = append(digests, reply.Digest)
	}
	if len(slices.Compact(digests)) > 1 {
		return errors.New("the replicas' states differ")
	}
	return nil
}

func (st *stage) pages(path string) []string {
	pages := make([]string, len(st.replicas))
	var asking sync.WaitGroup
	for i, r := range st.replicas {
		asking.Go(func() { pages[i], _ = testnet.Page(r.Ops, path, time.Minute) }) // a replica that has ended fails the run
	}
	asking.Wait()
	return pages
}

func (st *stage) saveProfiles(query, suffix string) {
	for i, page := range st.pages("/debug/pprof/" + query) {
		if err := os.WriteFile(fmt.Sprintf("%s%d.%s", *profile, i, suffix), []byte(page), 0o644); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
}

func (r *replica) keepFreezing(ctx context.Context) {
	for wait.For(ctx, 300*time.Millisecond-*freeze) {
		_ = r.process.Signal(syscall.SIGSTOP) // its end fails the run
		wait.For(ctx, *freeze)
		_ = r.process.Signal(syscall.SIGCONT)
	}
}
