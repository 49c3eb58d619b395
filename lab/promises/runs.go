package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"weft.dev/weft/internal/model/compat"
)

// A run is one scenario with one seed.
type run struct {
	scenario
	seed uint64
}

func (r run) String() string { return fmt.Sprintf("-scenario %s -seed %d", r.name, r.seed) }

// runAll gives each run a process and cores of its own, unless there is only one run. It begins with the longest, so that all end at about the same time.
func runAll(ctx context.Context, o options, args []string) error {
	wanted, err := chosen(o.scenarios)
	if err == nil && o.dir == "" {
		o.dir, err = os.MkdirTemp("", "weft-promises-")
		defer os.Remove(o.dir) // unless a run has left something
	}
	if err != nil {
		return err
	}
	var runs []run
	for _, sc := range wanted {
		for i := range o.seeds {
			runs = append(runs, run{sc, o.seed + i})
		}
	}
	if len(runs) == 1 {
		return runHere(ctx, runs[0], o)
	}
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(b.takes, a.takes) })
	free, err := shareCores(min(o.parallel, len(runs)))
	if err != nil {
		return err
	}
	var (
		all      = newVerdicts(0)
		failures []error
		mu       sync.Mutex
		running  sync.WaitGroup
	)
	for _, r := range runs {
		cores := <-free
		running.Go(func() {
			defer func() { free <- cores }()
			report, v, err := runApart(ctx, r, cores, o.dir, args)
			mu.Lock()
			defer mu.Unlock()
			os.Stdout.Write(report)
			if all.add(r.String(), v); err != nil {
				failures = append(failures, fmt.Errorf("%v failed: %w", r, err))
			}
		})
	}
	if running.Wait(); ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Printf("\n== The verdicts of %d runs\n", len(runs))
	all.print(os.Stdout, true)
	return errors.Join(append(failures, outcome(all, o))...)
}

// shareCores divides this process's cores into n lists for taskset, or into fours if n is 0.
func shareCores(n int) (chan string, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []string
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if n = cmp.Or(n, max(len(cores)/4, 1)); n < 0 || n > len(cores) {
		return nil, fmt.Errorf("-parallel %d: there are %d cores, and each run needs about four", n, len(cores))
	}
	shares := make(chan string, n)
	for i := range n {
		shares <- strings.Join(cores[i*len(cores)/n:(i+1)*len(cores)/n], ",")
	}
	return shares, nil
}

// runApart has a copy of this program do a run. The verdicts are empty if that gave none.
func runApart(ctx context.Context, r run, cores, dir string, args []string) (report []byte, v *verdicts, err error) {
	tally := filepath.Join(dir, fmt.Sprintf("%s-%d.json", r.name, r.seed))
	defer os.Remove(tally)
	self := []string{"-c", cores, must(os.Executable())}
	child := exec.CommandContext(ctx, "taskset", slices.Concat(self, args, strings.Fields(r.String()), []string{"-seeds", "1", "-dir", dir, "-tally", tally})...)
	child.Cancel = func() error { return child.Process.Signal(os.Interrupt) }
	report, err = child.CombinedOutput()
	v = newVerdicts(0)
	return report, v, cmp.Or(err, v.load(tally))
}

func runHere(ctx context.Context, run run, o options) error {
	dir := filepath.Join(o.dir, fmt.Sprintf("%s-%d", run.name, run.seed))
	if _, err := os.Stat(dir); err == nil {
		return fmt.Errorf("%s is there from an earlier run", dir)
	}
	if run.upgrades {
		compat.Rules.Newest = nextRules
	}
	fmt.Printf("\n== %v: %s\n", run, run.about)
	r, err := perform(ctx, run.scenario, run.seed, o, dir, os.Stdout)
	if r == nil || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	v := judgeRecord(r, o.examples)
	if v.print(os.Stdout, o.tally == ""); o.tally != "" {
		err = errors.Join(err, v.save(o.tally))
	}
	result := "passed"
	if err = errors.Join(err, outcome(v, o)); err != nil {
		result = "FAILED"
	}
	fmt.Printf("%s, in %.0f s\n", result, r.now().Seconds())
	if err == nil && !o.keep {
		return os.RemoveAll(dir)
	}
	fmt.Printf("The record, logs and disks are in %s\n", dir)
	return errors.Join(err, r.save(filepath.Join(dir, "record.json.gz")), os.RemoveAll(filepath.Join(dir, "copies")))
}
