package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/workload"
	"weft.dev/weft/lab/workload/protocols"
)

// benchFlags is a bench.Config, and the flags that have to be turned into the rest of it.
type benchFlags struct {
	bench.Config
	checkedNetwork
	start                       startFlags
	search                      searchFlags
	rates                       []float64
	listen                      string
	afterSetup                  string
	asJSON, verify, cold        bool
	gasPrice                    int64
	startAt, fillGB             float64
	fillGroup                   int
	events                      []string
	target                      string
	at, lasts, every            time.Duration
	faultCommands, healCommands []string
}

func benchCommand() *cobra.Command {
	cmd := loadCommand(&benchFlags{Config: bench.Defaults()})
	cmd.AddCommand(tableCommand(), joinCommand(), floodCommand(), fetchCommand(), plotCommand())
	return cmd
}

// loadCommand returns weft bench without its subcommands. The flags' defaults are what b holds.
func loadCommand(b *benchFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Load any Ethereum JSON-RPC endpoint, time it, and check every answer",
		Example: `  weft bench --workload hot-pool --rate 5000 --duration 30s
  weft bench --start weft --rtt 2ms --workload uniswap-v3 --search
  weft bench --dir D --workload hot-pool --duration 30s --split pool --event pause --at 5s --for 10s
  weft bench --dir D --workload hot-pool --duration 30s --split pool --event wipe --target host --for 1s --watch host`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if b.search.wanted {
				return b.withGenerators(cmd, b.runSearch)
			}
			return b.withGenerators(cmd, b.run)
		},
	}
	b.addFlags(cmd)
	f, load := cmd.Flags(), &b.Load
	f.SortFlags = false
	f.StringSliceVar(&b.RPC, "rpc", nil, "endpoints (default: the gateways of --dir or --cluster, else http://127.0.0.1:8545)")
	f.StringVar(&load.Workload, "workload", load.Workload, strings.Join(workload.Names(), ", ")+"; on real bytecode: "+strings.Join(protocols.Names(), ", "))
	f.Float64Var(&load.Rate, "rate", load.Rate, "transactions a second")
	f.Float64SliceVar(&b.rates, "rates", nil, "several rates after one setup, each for --duration and with its own report; they end once a median wait is over a second")
	f.DurationVar(&load.Duration, "duration", load.Duration, "how long to send for")
	f.Float64Var(&load.ThenRate, "then-rate", 0, "after --duration, go on at this rate, and report how the network recovers")
	f.DurationVar(&load.ThenFor, "then-for", 0, "for so long")
	cmd.MarkFlagsRequiredTogether("then-rate", "then-for")
	f.Uint64Var(&load.Seed, "seed", 0, "decides every account and transaction (default: random)")
	f.IntVar(&load.Senders, "senders", load.Senders, "how many accounts send")
	f.IntVar(&load.Holders, "holders", 0, "draw users from so many accounts, to which lab/holders has given the hot token for this --seed; skips weft verify")
	f.BoolVar(&load.Even, "even", false, "draw those evenly, so that hardly any slot is in a cache")
	f.IntVar(&load.Contracts, "contracts", load.Contracts, "how many tokens, pools, fee contracts and apps to deploy")
	f.IntVar(&load.OldSlots, "old-slots", load.OldSlots, "on real bytecode: how many balances and approvals to set up; fewer means fewer senders too")
	f.StringVar(&load.Cache, "cache", "", "where real bytecode is kept once npm has fetched it (default: $WEFT_CACHE, else weft in the user's cache folder)")
	// The setup warms the gateways, which flatters a run; by how much was not measured. --cold is off because it needs a dev network that
	// may be restarted. Use it for figures of a cold start. See journal/real-workloads.md. bench.Config explains the other switches.
	f.BoolVar(&b.cold, "cold", false, "restart the gateways and lanes of the dev network in --dir after the setup, so that they have seen none of the state")
	f.StringVar(&b.afterSetup, "after-setup", "", "a shell command to run between the setup and the load, such as one that restarts the gateways and lanes")
	cmd.MarkFlagsMutuallyExclusive("cold", "after-setup")
	f.StringVar(&load.Uniswap, "uniswap", "", "use the real Uniswap V2, from the folder in which npm installed @uniswap/v2-core and v2-periphery")
	f.Float64Var(&b.Calls, "calls", 0, "eth_calls a second, across the hot pool, its tokens and their fee contract")
	f.IntVar(&b.Subscribers.Count, "subscribers", 0, "hold so many subscriptions to logs open at the first endpoint, and check what they hear")
	f.Float64Var(&b.Subscribers.Matching, "matching", b.Subscribers.Matching, "the share of them that watch one of the load's contracts or senders")
	f.IntVar(&b.Subscribers.PerSocket, "per-socket", b.Subscribers.PerSocket, "how many of them share a WebSocket")
	f.IntVar(&b.Window, "window", 0, "close the loop: send the same transactions as fast as possible, this many at a time")
	f.BoolVar(&b.asJSON, "json", false, "print the report as JSON, and the rest to standard error")

	b.start.addFlags(cmd)
	b.search.addFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("rates", "rate")
	cmd.MarkFlagsMutuallyExclusive("rates", "search")
	f.IntVar(&b.Generators.Count, "generators", 1, "share the load among so many machines; each of the others runs weft bench join")
	f.StringVar(&b.listen, "listen", ":7050", "where the other generators join this one")

	f.StringVar(&b.Split, "split", "", "split the waits by touching a group: cold, busiest, token, fee, pool, mint, order-book, factory, dispatcher or a number; or pool-only, the contract")
	f.StringSliceVar(&b.events, "event", nil, "pause, kill, wipe or slow the split's group, or --target, on the dev network in --dir; several go in turn, and KIND:TARGET has its own target")
	f.StringVar(&b.target, "target", "", "what --event hits instead: host (one of the split's group), leader, all, or a node's name")
	f.StringVar(&b.Watch.Host, "watch", "", "question this host directly, check its answers and time its rebuild: a name, or host as for --target")
	f.StringArrayVar(&b.faultCommands, "fault-cmd", nil, "a shell command to run as the event, or one each of several; $WEFT_GROUP is the split's group")
	f.StringArrayVar(&b.healCommands, "heal-cmd", nil, "a shell command that ends the event, or one each of several")
	f.StringVar(&load.Attack.Kind, "attack", "", "extra traffic at the hot pool as the event: "+strings.Join(workload.AttackKinds(), ", ")+
		"; or a flood from 127.0.0.2: "+strings.Join(hostile.FloodKinds(), ", "))
	f.Float64Var(&load.Attack.Rate, "attack-rate", 1000, "its transactions or requests a second")
	f.DurationVar(&b.at, "at", 5*time.Second, "when the event begins")
	f.DurationVar(&b.lasts, "for", 10*time.Second, "how long it lasts")
	f.DurationVar(&b.every, "every", 20*time.Second, "from the beginning of one event to that of the next")
	f.Float64Var(&b.startAt, "start-at", 0, "start the load at this Unix time, to line it up with something outside")
	cmd.MarkFlagsMutuallyExclusive("event", "fault-cmd")

	f.Float64Var(&b.fillGB, "fill-gb", 1, "how much state the fill workload adds")
	f.IntVar(&b.fillGroup, "fill-group", 0, "and to which group")

	f.BoolVar(&b.CheckLive, "check-live", false, "replay during the load, on half the cores")
	f.BoolVar(&b.Release, "release", false, "read the state back before the replay, so that the network can be stopped once bench says so")
	f.IntVar(&b.StateChecks, "state-checks", b.StateChecks, "read about this many values back, drawn at random if the load wrote more")
	f.BoolVar(&b.MeasureR, "measure-r", b.MeasureR, "end by timing plain go-ethereum on the first transactions")
	f.BoolVar(&b.verify, "verify", true, "with --dir or --cluster, and without --release, end with weft verify")
	f.DurationVar(&b.Patience, "patience", b.Patience, "give up on the transactions in flight when no receipt has come for this long")
	f.DurationVar(&b.ResendAfter, "resend-after", 0, "the clients' time-out: give up a request that has had no answer for so long, and send it again (0: never)")
	f.IntVar(&b.ResendRate, "resend-rate", 0, "slow the resends of refused transactions to about so many a second in all (0: each at least once a second)")
	f.StringVar((*string)(&b.Balance), "balance", string(b.Balance), "which gateway gets each transaction: in-turn, least-outstanding (the one with the fewest open calls) or by-sender")
	f.IntVar(&b.Sockets, "sockets", b.Sockets, "WebSockets to each endpoint")
	f.BoolVar(&b.Sync, "sync", false, "on a node that is not Weft, wait in eth_sendRawTransactionSync instead of watching blocks")
	f.BoolVar(&b.BlockReceipts, "block-receipts", false, "on a node that is not Weft, fetch the receipts by block; quicker on geth, slower on anvil")
	f.Int64Var(&b.gasPrice, "gas-price", 0, "wei; for a node on which gas is not free, where every sender must then be funded")
	f.StringVar(&b.FunderKey, "funder-key", "", "the key, in hex, of an account with native value (default: the last dev account)")
	return cmd
}

func (b *benchFlags) run(cmd *cobra.Command) error {
	text := cmd.OutOrStdout()
	if b.asJSON {
		text = cmd.ErrOrStderr()
	}
	if !cmd.Flags().Changed("seed") {
		b.Load.Seed = uint64(rand.Uint32())
	}
	b.Progress, b.Loaded = text, func(r *bench.Report) { r.PrintLoad(text) }
	stop, err := b.startNetwork(cmd.Context())
	if err != nil {
		return err
	}
	defer stop()
	if err := b.complete(); err != nil {
		return err
	}
	if b.Watch.Host != "" {
		if b.path() == "" {
			return errors.New("--watch needs --dir or --cluster")
		}
		net, err := node.Dial(b.path())
		if err != nil {
			return err
		}
		defer net.Close()
		b.Watch.Network = net
	}
	if b.LastRatePast = time.Second; len(b.rates) == 0 {
		b.rates = []float64{b.Load.Rate}
	}
	reports, err := bench.RunRates(cmd.Context(), b.Config, b.rates...)
	if len(reports) == 0 {
		return err
	}
	report := reports[len(reports)-1]
	report.PrintCheck(text)
	err = cmp.Or(report.Mismatches.Err(), err)

	var audit *verify.Audit
	if b.verify && !b.Release && b.Load.Holders == 0 && b.path() != "" {
		var failure error
		if audit, failure = b.audit(cmd.Context()); failure == nil {
			printAudit(text, audit)
			failure = audit.Err()
		} else if errors.Is(failure, verify.ErrPruned) {
			fmt.Fprintln(text, "not verified from genesis:", failure)
			failure = nil
		}
		err = errors.Join(err, failure)
	}
	for _, report := range reports {
		if audit != nil {
			report.Mismatches.Count += audit.Mismatches.Count
		}
		fmt.Fprintln(text, report.Summary())
		if b.asJSON {
			err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(struct {
				*bench.Report
				Verified *verify.Audit `json:"verified,omitempty"`
			}{report, audit}))
		}
	}
	return err
}

// complete fills in the parts of the configuration that no flag sets directly.
func (b *benchFlags) complete() error {
	b.Load.GasPrice = big.NewInt(b.gasPrice)
	if b.startAt != 0 {
		b.StartAt = time.UnixMilli(int64(b.startAt * 1000))
	}
	var flood workload.Attack
	if slices.Contains(hostile.FloodKinds(), b.Load.Attack.Kind) { // it is no part of the load
		flood, b.Load.Attack.Kind = b.Load.Attack, ""
	}
	if b.Load.Attack.Kind == "" {
		b.Load.Attack = workload.Attack{}
	} else {
		b.Load.Attack.At, b.Load.Attack.For = b.at, b.lasts
		b.Split = cmp.Or(b.Split, bench.SplitPoolOnly)
	}
	if b.path() != "" {
		file, err := cluster.Load(b.path())
		if err != nil {
			return err
		}
		if err := b.completeFrom(file); err != nil {
			return err
		}
	}
	if len(b.RPC) == 0 {
		b.RPC = []string{"http://127.0.0.1:8545"}
	}
	if flood.Kind != "" {
		b.Events = append(b.Events, bench.Event{Name: flood.Kind, At: b.at, For: b.lasts, Fault: bench.FloodFault(flood.Kind, b.RPC, flood.Rate, b.Progress)})
	}
	return errors.Join(b.completeAfterSetup(), b.completeEvents())
}

func (b *benchFlags) completeAfterSetup() error {
	if b.afterSetup != "" {
		b.AfterSetup = bench.Shell(b.afterSetup)
	}
	if !b.cold {
		return nil
	}
	if b.dir == "" {
		return errors.New("--cold needs the dev network's --dir; elsewhere use --after-setup")
	}
	dev, err := devnet.Attach(b.dir)
	if err == nil {
		b.AfterSetup = bench.RestartPredictors(dev.Control)
	}
	return err
}

func (b *benchFlags) completeFrom(file *cluster.File) error {
	b.Nodes = file.Nodes
	if len(b.RPC) == 0 {
		b.RPC = file.URLs()
	}
	if b.Load.Workload != "fill" {
		return nil
	}
	if b.fillGroup < 0 || b.fillGroup >= file.Groups {
		return fmt.Errorf("--fill-group must be from 0 to %d", file.Groups-1)
	}
	b.Load.Fill = func(address common.Address) bool { return int(placement.ByHash(address, file.Groups)) == b.fillGroup }
	b.Load.Duration = time.Duration(b.fillGB * 1e9 / workload.FillBytesPerTx / b.Load.Rate * float64(time.Second))
	b.Window, b.StateChecks = cmp.Or(b.Window, 128), min(b.StateChecks, 10_000)
	return nil
}

func (b *benchFlags) completeEvents() error {
	add := func(name string, fault bench.Fault) {
		b.Events = append(b.Events, bench.Event{Name: name, At: b.at + time.Duration(len(b.Events))*b.every, For: b.lasts, Fault: fault})
	}
	heals := append(b.healCommands, make([]string, len(b.faultCommands))...)
	for i, command := range b.faultCommands {
		add(command, bench.ShellFault(command, heals[i]))
	}
	for _, event := range b.events {
		fault, err := b.devFault(event)
		if err != nil {
			return err
		}
		add(event, fault)
	}
	if len(b.Events) == 0 && b.Split != "" {
		add(cmp.Or(b.Load.Attack.Kind, "from outside"), nil)
		b.Events[0].Outside = b.Load.Attack.Kind == ""
	}
	return nil
}

func (b *benchFlags) devFault(event string) (bench.Fault, error) {
	kind, target, _ := strings.Cut(event, ":")
	if target = cmp.Or(target, b.target); b.Split == "" && (target == "" || target == bench.OneHost) {
		return nil, errors.New("say which group --event hits with --split, or which nodes with --target")
	}
	if b.dir == "" {
		return nil, errors.New("--event needs the dev network's --dir; elsewhere use --fault-cmd and --heal-cmd")
	}
	dev, err := devnet.Attach(b.dir)
	if err != nil {
		return nil, err
	}
	return bench.DevFault(dev.Control, kind, target)
}

func fetchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "fetch", Short: "Fill the cache of real bytecode, to copy it to machines that don't reach npm", Args: cobra.NoArgs}
	cache := cmd.Flags().String("cache", "", "as for weft bench")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		path, err := protocols.Fetch(*cache)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), path)
		}
		return err
	}
	return cmd
}
