// Package review is a second opinion on Weft's promises. It takes contracts and workloads from the laboratory, but records and
// judges with code that neither the network nor weft-lab chaos has.
//
//	weft-lab review load run.gz --rpc http://a:8545,http://b:8545 --rate 1000 --duration 90s
//	weft-lab review check run.gz --down 2:1799078400.5:1799078410.5
//
// Load uses a network with the dev accounts, through JSON-RPC only, and records every call. Break things meanwhile,
// and mend them before it ends. Check judges the record alone, against plain go-ethereum. See docs/review.md.
package review

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"
)

// Main runs the command line that follows "weft-lab review".
func Main(args []string) error {
	if len(args) < 2 || args[0] != "load" && args[0] != "check" {
		return errors.New("usage: weft-lab review load|check RECORD [flags]")
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	if args[0] == "load" {
		urls := flags.String("rpc", "http://127.0.0.1:8545", "the gateways, separated by commas")
		var r run
		flags.Float64Var(&r.rate, "rate", 200, "transactions a second")
		flags.DurationVar(&r.duration, "duration", 30*time.Second, "how long to send")
		flags.IntVar(&r.flood.hashes, "hashes", 6000, "the work of each call of the flood, from 1 to 40000")
		flags.Float64Var(&r.flood.rate, "flood", 0, "further transactions a second, nearly all to one slow contract, in the middle half of the run")
		flags.Float64Var(&r.market.Rate, "market", 0, "further transactions a second, of a workload on real bytecode")
		flags.StringVar(&r.market.Workload, "workload", "market", "that workload, as weft bench names it")
		flags.StringVar(&r.market.Cache, "cache", "", "the folder with its bytecode")
		flags.StringVar(&r.hostileKey, "hostile", "", "the API key of a team without quotas, which sends the heaviest transactions and requests")
		flags.StringVar(&r.noisyKey, "noisy", "", "the API key of a team with a small quota of gas, which sends far more, and many duplicates")
		start := flags.Int64("at", 0, "when to start the load, in Unix seconds (default: as soon as it is set up)")
		flags.Parse(args[2:])
		if r.urls = strings.Split(*urls, ","); *start != 0 {
			r.start = time.Unix(*start, 0)
		}
		return load(args[1], r)
	}
	var told setting
	flags.DurationVar(&told.retention, "retention", 0, "the network's, if the run was long enough for pruning")
	flags.Float64Var(&told.noisyGas, "noisy-gas", 0, "the noisy team's quota, in gas a second")
	window := func(prefix string, full bool) func(string) error {
		return func(s string) error {
			var group int
			var from, to float64
			_, err := fmt.Sscanf(prefix+s, "%d:%f:%f", &group, &from, &to)
			told.outages = append(told.outages, outage{group, instant(from * 1e9), instant(to * 1e9), full})
			return err
		}
	}
	flags.Func("down", "GROUP:FROM:TO in Unix seconds, when that group was down and nothing else was wrong but a flood; may be repeated", window("", false))
	flags.Func("full", "like --down, and so many must have waited for the group that some were told to try again", window("", true))
	flags.Func("flooded", "FROM:TO, when the flood was all that was wrong, and some of it must have been told to try again", window(fmt.Sprint(noGroup, ":"), true))
	flags.Parse(args[2:])
	calls, err := readRecord(args[1])
	if err != nil {
		return err
	}
	verdicts := check(calls, told)
	verdicts.print(os.Stdout)
	if broken := verdicts.broken(); len(broken) > 0 {
		return fmt.Errorf("broken: %v", broken)
	}
	return nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
