// Shocks times what an overload, a lost zone or a sick machine costs the clients of a network at 70% of its ceiling.
// Each shock gets a new network in three zones on this machine, and every receipt is checked.
//
//	go run ./lab/shocks -workload hot-pool overload zone
//
// Without names it runs all. It judges no time: lab/promises has the same events, with generous bounds.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/testnet"
)

// usualShare of its ceiling is a network's load before and after a shock.
const usualShare = 0.7

type options struct {
	bench.Config
	shape   cluster.Shape
	rtt     time.Duration
	ceiling float64
}

func main() {
	testnet.ServeIfNode(useRealDisk)
	o := options{Config: bench.Defaults(), shape: cluster.Shape{Relays: 3, Gateways: 3, Lanes: 2, Forerunners: 3, Replicas: 3, History: 1}}
	o.StateChecks, o.Patience = 1000, 20*time.Second
	flag.StringVar(&o.Load.Workload, "workload", "hot-pool", "as for weft bench")
	flag.StringVar(&o.Load.Uniswap, "uniswap", "", "as for weft bench")
	flag.StringVar(&o.Load.Cache, "cache", "", "as for weft bench")
	flag.Uint64Var(&o.Load.Seed, "seed", 1, "as for weft bench")
	flag.IntVar(&o.shape.Groups, "groups", 8, "groups of three hosts")
	flag.IntVar(&o.shape.Sequencers, "sequencers", 3, "sequencers")
	flag.DurationVar(&o.rtt, "rtt", 2*time.Millisecond, "the round trip between any two nodes")
	flag.Float64Var(&o.ceiling, "ceiling", 0, "the most transactions a second that the network carries (default: it is measured first)")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := o.run(ctx, flag.Args())
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "shocks:", err)
		os.Exit(1)
	}
}

func (o options) run(ctx context.Context, names []string) error {
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	ceilings := map[means]float64{} // links and disks that can fail cost CPU, so each kind of network has its own
	for _, s := range chosen {
		if o.ceiling > 0 {
			ceilings[s.needs] = o.ceiling
		} else if ceilings[s.needs] == 0 {
			report, err := o.measure(ctx, saturation(s.needs), 0)
			if err != nil {
				return fmt.Errorf("the ceiling for %s: %w", s.name, err)
			}
			ceilings[s.needs] = report.Rate
		}
		fmt.Printf("== %s; the ceiling is %.0f tx/s\n", s.name, ceilings[s.needs])
		report, err := o.measure(ctx, s, ceilings[s.needs])
		if report != nil {
			printReport(report)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
	}
	return nil
}

func choose(names []string) (chosen []shock, err error) {
	if len(names) == 0 {
		return shocks, nil
	}
	for _, name := range names {
		i := slices.IndexFunc(shocks, func(s shock) bool { return s.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no shock %q: choose from %v", name, shocks)
		}
		chosen = append(chosen, shocks[i])
	}
	return chosen, nil
}

func printReport(r *bench.Report) {
	var thousands, p50, p99, others []float64
	for _, second := range r.Timeline {
		thousands, p99 = append(thousands, float64(second.Receipts)/1000), append(p99, float64(second.Waits.P99))
		p50, others = append(p50, float64(second.Waits.P50)), append(others, float64(second.Free.P99))
	}
	fmt.Printf("thousands of receipts in each second %.1f\np50 in ms %.0f\np99 in ms %.0f\n", thousands, p50, p99)
	if r.Split != nil {
		fmt.Printf("p99 of those that need not wait for the pool %.0f\n", others)
	}
	for _, e := range r.Events {
		if r.Split != nil {
			fmt.Println(e)
		}
		fmt.Println("afterwards:", e.Recovery)
	}
	fmt.Println(r.Summary())
}
