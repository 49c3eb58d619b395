package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/capacity"
)

type searchFlags struct {
	wanted bool
	capacity.Search
}

func (s *searchFlags) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.BoolVar(&s.wanted, "search", false, fmt.Sprintf("from --rate on, find the highest rate that keeps p99 within %v for --duration (then 1m by default)", capacity.Limit))
	f.DurationVar(&s.Trial, "trial", 10*time.Second, "how long a search tries each rate, before it confirms the best")
	f.Float64Var(&s.Precision, "precision", 0.1, "a search ends when a rate this share above the best has failed")
	f.Float64Var(&s.Most, "max-rate", 200_000, "the highest rate that a search tries")
}

// withGenerators checks the flags that every kind of run has, and runs it with the port open for other generators.
func (b *benchFlags) withGenerators(cmd *cobra.Command, run func(*cobra.Command) error) (err error) {
	if err := b.start.check(cmd); err != nil {
		return err
	}
	if b.search.Precision <= 0 || b.search.Trial <= 0 || b.Generators.Count < 1 {
		return errors.New("--precision, --trial and --generators must be above zero")
	}
	if b.Generators.Count > 1 {
		if b.start.what != "" {
			return errors.New("other generators can't reach a network that --start makes")
		}
		if b.Generators.Listener, err = node.Listen(sockets.TCP, b.listen); err != nil {
			return err
		}
		defer b.Generators.Listener.Close()
	}
	return run(cmd)
}

// findRate searches with the flags as they are, and changes none of them.
func (b benchFlags) findRate(cmd *cobra.Command) (*capacity.Result, error) {
	if b.Window > 0 || b.startAt != 0 || b.Load.ThenFor > 0 || b.Load.Workload == "fill" {
		return new(capacity.Result), errors.New("a search does not go with --window, --start-at, --then-rate or fill")
	}
	if !cmd.Flags().Changed("seed") {
		b.Load.Seed = uint64(rand.Uint32())
	}
	s := b.search.Search
	s.From, s.Duration, s.Progress = b.Load.Rate, b.Load.Duration, cmd.ErrOrStderr()
	s.Run = func(rate float64, duration time.Duration) (*bench.Report, error) {
		run := b
		run.Load.Rate, run.Load.Duration, run.GiveUpPast = rate, duration, capacity.Limit
		return run.quietly(cmd.Context())
	}
	return s.Find()
}

func (b *benchFlags) quietly(ctx context.Context) (*bench.Report, error) {
	stop, err := b.startNetwork(ctx)
	if err != nil {
		return nil, err
	}
	defer stop()
	if err := b.complete(); err != nil {
		return nil, err
	}
	return bench.Run(ctx, b.Config)
}

func (b *benchFlags) runSearch(cmd *cobra.Command) error {
	if !cmd.Flags().Changed("duration") {
		b.Load.Duration = time.Minute
	}
	result, err := b.findRate(cmd)
	if err != nil {
		return err
	}
	if b.asJSON {
		return printJSON(result)
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
	return err
}

func tableCommand() *cobra.Command {
	b := &benchFlags{Config: bench.Defaults()}
	b.Load.Duration, b.start.RTT = time.Minute, 2*time.Millisecond
	cmd := loadCommand(b)
	cmd.Use, cmd.Args = "table [WORKLOAD...]", cobra.ArbitraryArgs
	cmd.Short = "Find what holds of each workload, and set it against R, anvil and the goals"
	cmd.Long = cmd.Short + ".\nWithout --cluster, --dir or --rpc, each run gets a new network on this machine. The whole table takes hours."
	cmd.Example = "  weft bench table --anvil e2e/node_modules/.bin/anvil\n  weft bench table uniswap-v3 order-books --duration 10s --precision 0.3\n  weft bench table --cluster conf/cluster.json"
	cmd.RunE = func(cmd *cobra.Command, workloads []string) error {
		if b.path() == "" && len(b.RPC) == 0 {
			b.start.what = "weft"
		}
		return b.withGenerators(cmd, func(cmd *cobra.Command) error { return b.runTable(cmd, workloads) })
	}
	keepFlags(cmd, "dir", "cluster", "rpc", "rate", "duration", "seed", "senders", "contracts", "old-slots", "cache", "cold", "after-setup",
		"uniswap", "json", "groups", "replicas", "sequencers", "relays", "gateways", "lanes", "forerunners", "rtt", "binary", "anvil", "trial", "precision", "max-rate",
		"generators", "listen", "state-checks", "patience", "sockets", "funder-key")
	return cmd
}

// keepFlags takes all other flags away from a command.
func keepFlags(cmd *cobra.Command, names ...string) {
	all := cmd.Flags()
	cmd.ResetFlags()
	cmd.Flags().SortFlags = false
	all.VisitAll(func(f *pflag.Flag) {
		if slices.Contains(names, f.Name) {
			cmd.Flags().AddFlag(f)
		}
	})
}

func (b *benchFlags) runTable(cmd *cobra.Command, workloads []string) error {
	table := &capacity.Table{Groups: b.start.Shape.Groups}
	where := fmt.Sprintf("one machine: %v, with %v added to each round trip", b.start.Shape, b.start.RTT)
	if b.start.what == "" {
		where = "a network known only by its endpoints"
	}
	if b.path() != "" {
		file, err := cluster.Load(b.path())
		if err != nil {
			return err
		}
		table.Groups, table.SeparateMachines = file.Groups, !file.OnOneMachine()
		if where = fmt.Sprintf("one machine: %v, with %v added to each round trip", file.Shape(), 2*file.SimulatedDelay()); table.SeparateMachines {
			where = fmt.Sprint("separate machines: ", file.Shape())
		}
	}
	if len(workloads) == 0 {
		workloads = table.Workloads()
	}
	for _, name := range workloads {
		load := b.Load
		if load.Workload = name; load.Check() != nil {
			return load.Check()
		}
	}
	_, noAnvil := exec.LookPath(b.start.anvil)
	if noAnvil != nil && cmd.Flags().Changed("anvil") {
		return noAnvil
	}
	text := cmd.OutOrStdout()
	if b.asJSON {
		text = io.Discard
	}
	fmt.Fprintf(text, "Rates in tx/s, held for %v on %s.\n\n", b.Load.Duration, where)
	table.PrintHead(text)
	var failure error
	for _, name := range workloads {
		row, err := b.measureRow(cmd, name, noAnvil == nil && table.NeedsAnvil(name))
		if cmd.Context().Err() != nil {
			return cmd.Context().Err()
		}
		if err != nil {
			row.Error, failure = err.Error(), cmp.Or(failure, fmt.Errorf("%s: %w", name, err))
		}
		table.Add(text, row)
	}
	if b.asJSON {
		return errors.Join(failure, printJSON(table))
	}
	return failure
}

func (b benchFlags) measureRow(cmd *cobra.Command, name string, withAnvil bool) (row capacity.Row, err error) {
	if b.Load.Workload = name; (name == "market" || name == "peak") && !cmd.Flags().Changed("contracts") && !cmd.Flags().Changed("senders") {
		b.Load.Contracts, b.Load.Senders = capacity.FullContracts, capacity.FullSenders
	}
	row.Workload = name
	if row.Weft, err = b.findRate(cmd); err != nil || !withAnvil {
		return row, err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "and on anvil:")
	b.start.what, b.checkedNetwork, b.afterSetup, b.Generators = "anvil", checkedNetwork{}, "", bench.Generators{}
	capacity.ShrinkForAnvil(&b.Load)
	if row.Anvil, err = b.findRate(cmd); err != nil {
		row.Anvil, err = nil, fmt.Errorf("anvil %w", err)
	}
	return row, err
}

func joinCommand() *cobra.Command {
	b := &benchFlags{Config: bench.Defaults()}
	cmd := loadCommand(b)
	cmd.Use, cmd.Args = "join HOST:PORT", cobra.ExactArgs(1)
	cmd.Short = "Send a share of the load of a weft bench --generators N, until that ends"
	cmd.Example = "  weft bench join first.example:7050 --cluster conf/cluster.json"
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := b.complete(); err != nil {
			return err
		}
		b.Progress = cmd.OutOrStdout()
		return bench.Join(cmd.Context(), args[0], b.Config)
	}
	keepFlags(cmd, "dir", "cluster", "rpc", "cache", "sockets", "sync")
	return cmd
}
