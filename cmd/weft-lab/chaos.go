package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/lab/chaos"
	"weft.dev/weft/lab/checker"
)

func loadFlags(cmd *cobra.Command, load *chaos.Load) {
	cmd.Flags().Uint64Var(&load.Seed, "seed", 1, "decides the transactions and the faults")
	cmd.Flags().StringVar(&load.Workload, "workload", "", fmt.Sprintf("one of weft bench's (default: %s in turn)", strings.Join(chaos.Workloads, ", ")))
	cmd.Flags().Float64Var(&load.Rate, "rate", 200, "the workload's transactions a second; probes add about 50")
	cmd.Flags().BoolVar(&load.Hostile, "hostile", true, "add a client that goes to every limit and beyond, and demand that the others are still served")
	cmd.Flags().DurationVar(&load.Retention, "retention", 0, "the network's, if that is to be shorter than the run; at least 10s")
}

func chaosCommand() *cobra.Command {
	var config chaos.Config
	var runs, parallel int
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Break a network under load, and check what clients saw against each promise",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if runs < 1 || parallel < 1 {
				return errors.New("--runs and --parallel must be at least 1")
			}
			c := &campaign{Config: config, out: cmd.OutOrStdout(), alone: runs == 1, keep: config.Dir != ""}
			if !c.keep {
				if c.Dir, err = os.MkdirTemp("", "weft-chaos-"); err != nil {
					return err
				}
				defer os.Remove(c.Dir) // unless a failure is kept in it
			}
			return c.run(cmd.Context(), runs, parallel)
		},
	}
	loadFlags(cmd, &config.Load)
	cmd.Flags().IntVar(&config.Rounds, "rounds", 4, "rounds of faults in a run, about 2 s each")
	cmd.Flags().DurationVar(&config.RTT, "rtt", 0, "add this round trip between any two nodes")
	cmd.Flags().StringSliceVar(&config.Faults, "faults", nil, "only these, of "+strings.Join(chaos.FaultNames(), ", "))
	cmd.Flags().StringVar(&config.Dir, "dir", "", "keep every run's record, logs and disks here (default: only those of failures, in a temporary folder)")
	cmd.Flags().IntVar(&runs, "runs", 1, "how many seeds, from --seed on")
	cmd.Flags().IntVar(&parallel, "parallel", 1, "how many runs at a time")
	cmd.AddCommand(recordCommand(), checkCommand())
	return cmd
}

// A campaign is some runs with consecutive seeds.
type campaign struct {
	chaos.Config
	out         io.Writer
	alone, keep bool

	mu     sync.Mutex
	total  checker.Report
	counts chaos.Counts
	faults int
	failed []uint64
}

func (c *campaign) run(ctx context.Context, runs, parallel int) error {
	var running errgroup.Group
	running.SetLimit(parallel)
	for i := 0; i < runs && ctx.Err() == nil; i++ {
		running.Go(func() error { c.runSeed(ctx, c.Seed+uint64(i)); return nil })
	}
	running.Wait()
	printReport(c.out, &c.total)
	fmt.Fprintf(c.out, "%d faults; %v\n", c.faults, c.counts)
	if len(c.failed) > 0 {
		return fmt.Errorf("%d of %d runs failed: seeds %v", len(c.failed), runs, c.failed)
	}
	if ctx.Err() == nil {
		fmt.Fprintf(c.out, "%d of %d runs passed\n", runs, runs)
	}
	return ctx.Err()
}

func (c *campaign) runSeed(ctx context.Context, seed uint64) {
	config, began := c.Config, time.Now()
	config.Seed, config.Dir, config.Progress = seed, filepath.Join(c.Dir, fmt.Sprint("seed-", seed)), io.Discard
	if c.alone {
		config.Progress = c.out
	}
	result, err := chaos.Run(ctx, config)
	c.mu.Lock()
	defer c.mu.Unlock()
	if result != nil && ctx.Err() == nil {
		c.total.Add(result.Report)
		c.counts.Add(result.Counts)
		c.faults += len(result.Faults)
		err = result.Err()
	}
	if !c.keep && (err == nil || ctx.Err() != nil) {
		defer os.RemoveAll(config.Dir)
	}
	switch {
	case ctx.Err() != nil:
		return
	case err == nil:
		fmt.Fprintf(c.out, "seed %d passed in %.0f s: %d transactions, %d faults; %v\n", seed, time.Since(began).Seconds(), result.Transactions, len(result.Faults), result.Counts)
	default:
		c.failed = append(c.failed, seed)
		fmt.Fprintf(c.out, "seed %d FAILED; see %s\n%v\n", seed, config.Dir, err)
	}
	if c.alone || err != nil {
		fmt.Fprintf(c.out, "to repeat it: %s\n", repeatCommand(config))
	}
}

func repeatCommand(c chaos.Config) string {
	command := fmt.Sprintf("weft-lab chaos --seed %d --rounds %d --rate %g", c.Seed, c.Rounds, c.Rate)
	if c.Workload != "" {
		command += " --workload " + c.Workload
	}
	if c.Retention != 0 {
		command += fmt.Sprint(" --retention ", c.Retention)
	}
	if c.RTT != 0 {
		command += fmt.Sprint(" --rtt ", c.RTT)
	}
	if !c.Hostile {
		command += " --hostile=false"
	}
	if c.Faults != nil {
		command += " --faults " + strings.Join(c.Faults, ",")
	}
	return command
}

func printReport(w io.Writer, r *checker.Report) {
	for p := range checker.Count {
		v, word := r.Verdicts[p], "kept"
		if v.Broken.Count > 0 {
			word = "BROKEN"
		} else if v.Checks == 0 {
			word = "untested"
		}
		fmt.Fprintf(w, "%v  %-8s  %-42s %9d checks\n", p, word, p.Title(), v.Checks)
		for _, how := range v.Broken.First[:min(len(v.Broken.First), 3)] {
			fmt.Fprintf(w, "      %s\n", how)
		}
	}
	fmt.Fprintf(w, "%d transactions, %d of them beside a group that was down; %d duplicates, %d refusals, %d unknown outcomes\n",
		r.Transactions, r.Untouched, r.Duplicates, r.Refusals, r.Unknowns)
}

func recordCommand() *cobra.Command {
	var load chaos.Load
	var urls []string
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "record FILE --rpc URL,URL",
		Short: "Only load a dev network and record its answers, while others break it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := chaos.Record(cmd.Context(), load, urls, duration, func() {
				fmt.Fprintf(cmd.OutOrStdout(), "the load has begun; heal the network within %v\n", duration)
			})
			if r != nil {
				err = errors.Join(err, r.Save(args[0]))
				fmt.Fprintf(cmd.OutOrStdout(), "%d calls recorded; next: weft-lab chaos check %s\n", len(r.Calls), args[0])
			}
			return err
		},
	}
	loadFlags(cmd, &load)
	cmd.Flags().StringSliceVar(&urls, "rpc", []string{"http://127.0.0.1:8545"}, "the gateways")
	cmd.Flags().DurationVar(&duration, "duration", 30*time.Second, "how long the load lasts")
	return cmd
}

func checkCommand() *cobra.Command {
	var outages []string
	var forgot bool
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Only check a record against each promise",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := checker.LoadRecord(args[0])
			if err != nil {
				return err
			}
			if forgot {
				r.Faults = append(r.Faults, checker.Fault{What: "a node lost its disk", Forgot: true})
			}
			for _, text := range outages {
				var group int
				var from, to float64
				if _, err := fmt.Sscanf(text, "%d:%f:%f", &group, &from, &to); err != nil || group < 0 {
					return fmt.Errorf("--outage %s: want GROUP:FROM:TO", text)
				}
				r.Faults = append(r.Faults, chaos.Outage(group, checker.Time(from*1e6), checker.Time(to*1e6)))
			}
			report, err := checker.Check(r)
			if err != nil {
				return err
			}
			if printReport(cmd.OutOrStdout(), report); len(report.Broken()) > 0 {
				return fmt.Errorf("broken: %v", report.Broken())
			}
			return nil
		},
	}
	cmd.Flags().StringArrayVar(&outages, "outage", nil, "GROUP:FROM:TO, in Unix seconds: that group was down and nothing else was wrong (for P5)")
	cmd.Flags().BoolVar(&forgot, "forgot", false, "a node came back with an old or empty disk (for P7)")
	return cmd
}
