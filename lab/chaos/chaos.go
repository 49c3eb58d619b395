// Package chaos loads a network of real processes while it breaks them, records all
// that clients send and get back, and has package checker judge the record.
//
// The seed fixes the transactions, the network's shape and the faults, but not how
// they interleave: a run that is repeated is likely, not sure, to go the same way.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/checker"
	"weft.dev/weft/lab/fault"
)

// RecordFile is the record's name in a run's folder.
const RecordFile = "record.jsonl"

// A Config describes a run.
type Config struct {
	Load
	Rounds   int
	RTT      time.Duration // added between any two nodes
	Faults   []string      // of FaultNames; nil for all
	Dir      string        // for the network and the record; it must not exist yet
	Binary   string        // weft-lab; by default, this process's executable
	Progress io.Writer
}

// A Result is what a run found.
type Result struct {
	*checker.Report
	Counts Counts
	Faults []checker.Fault
	// Failure is what went wrong besides: a node crashed or never recovered, or the audit of the hosts failed.
	Failure error
}

// Err is nil if the run passed.
func (r *Result) Err() error {
	err := r.Failure
	for _, p := range r.Broken() {
		err = errors.Join(err, fmt.Errorf("%v is broken: %w", p, r.Verdicts[p].Broken.Err()))
	}
	return err
}

// Run starts a network, breaks it round after round under load, heals it and judges
// what clients saw. An error means that there was no run to judge.
func Run(ctx context.Context, config Config) (*Result, error) {
	for _, name := range config.Faults {
		if !slices.Contains(FaultNames(), name) {
			return nil, fmt.Errorf("no fault %q: choose from %v", name, FaultNames())
		}
	}
	config.Retention = retentionOf(config)
	dir, err := filepath.Abs(config.Dir)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(dir), 0o755), os.Mkdir(dir, 0o755)); err != nil {
		return nil, err
	}
	board, err := newSwitchboard()
	if err != nil {
		return nil, err
	}
	defer board.close()
	s := &stage{board: board, dir: dir, progress: config.Progress, mayEnd: map[string]bool{}}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)

	r := rand.New(rand.NewPCG(config.Seed, 2))
	shape := cluster.Shape{Sequencers: 3, Relays: r.IntN(3) / 2, Gateways: 2, Lanes: lanesOf(config.Seed), Groups: 3 + r.IntN(3)/2, Replicas: 3}
	if config.Seed%7 == 0 {
		shape.Sequencers, shape.Gateways = 5, 3
	}
	var store string
	shape.History, store = historyOf(config.Seed)
	s.Network, err = devnet.Launch(devnet.Config{
		Dir: dir, Binary: config.Binary, OnCrash: s.onCrash, Shape: shape, Retention: config.Retention, HistoryStore: store, RTT: config.RTT,
		Env: []string{fault.Variable + "=" + board.listener.Addr().String(), "GOMAXPROCS=2"},
	})
	if err != nil {
		return nil, err
	}
	defer s.Stop()
	board.introduce(s.File.Nodes)
	if s.awaitReady(); s.ctx.Err() != nil {
		return nil, context.Cause(s.ctx)
	}
	if !board.wasCalled() {
		return nil, fmt.Errorf("the nodes of %s take no faults: run them from weft-lab", config.Binary)
	}
	if s.load, err = newLoad(s.ctx, config.Load, s.URLs()); err != nil {
		return nil, errors.Join(err, context.Cause(s.ctx))
	}
	defer s.close()
	return s.perform(r, config)
}

func (s *stage) perform(r *rand.Rand, config Config) (*Result, error) {
	rec, failure := s.run(s.ctx, func() []checker.Fault {
		for i := 0; i < config.Rounds && s.ctx.Err() == nil; i++ {
			own := rand.New(rand.NewPCG(r.Uint64(), 0))
			s.sleep(between(own, 100, 500))
			s.round(own, config.Faults)
		}
		if name, own := lastFault(config); name != "" && s.ctx.Err() == nil {
			s.awaitReady()
			lastingFaults[name](s, own)
		}
		if name, own := lastProcedure(config); name != "" && s.ctx.Err() == nil {
			s.awaitReady()
			procedures[name](s, own)
		}
		s.awaitReady()
		if config.Rounds > 0 && s.counts.VoidsInFaults == 0 {
			s.strikeVoid(rand.New(rand.NewPCG(config.Seed, 3)), config.Faults)
		}
		return s.faults
	})
	if failure == nil {
		failure = s.audit()
	}
	if cause := context.Cause(s.ctx); cause != nil {
		failure = cause
	}
	if failure != nil {
		s.dump()
	}
	s.counts.collect(patient, s.File, s.except())
	if failure == nil && s.counts.Differing > 0 {
		failure = fmt.Errorf("hosts found %d settlements that differ from their own results", s.counts.Differing)
	}
	s.counts.LeaderChanges = leaderChanges(s.dir)
	report, err := checker.Check(rec)
	if err = errors.Join(err, rec.Save(filepath.Join(s.dir, RecordFile))); err != nil {
		return nil, err
	}
	return &Result{Report: report, Counts: s.counts.Counts, Faults: rec.Faults, Failure: failure}, nil
}

// audit goes beyond what clients can see: it compares every host's outcomes and whole state with the log.
func (s *stage) audit() error {
	operator, err := node.Dial(s.ClusterFile)
	if err != nil {
		return err
	}
	defer operator.Close()
	audit, err := verify.Network(s.ctx, s.File, operator)
	if err == nil {
		err = audit.Err()
	}
	if err != nil {
		return fmt.Errorf("the audit of the hosts: %w", err)
	}
	return nil
}

// Record loads a network that others run and break. They have the given time, from the
// call of started, and must have healed it by then. With an error there may be a record too.
func Record(ctx context.Context, config Load, urls []string, duration time.Duration, started func()) (*checker.Record, error) {
	l, err := newLoad(ctx, config, urls)
	if err != nil {
		return nil, err
	}
	defer l.close()
	return l.run(ctx, func() []checker.Fault {
		started()
		wait.For(ctx, duration)
		return nil
	})
}
