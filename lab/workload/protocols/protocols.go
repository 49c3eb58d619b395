// Package protocols lays out and draws the workloads that run on real protocols' bytecode. docs/workloads.md describes them.
//
// The bytecode is never committed: Fetch takes it from npm, compiles the contracts in source/ beside it, and keeps both
// in a cache. A Load numbers its accounts and leaves keys, nonces and timing to package workload.
//
// Transactions are drawn before any has run, and those of different senders may run in any order.
// So a transaction relies only on the setup and on its own sender's earlier ones.
package protocols

import (
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Config describes a load's contracts and accounts.
type Config struct {
	Workload  string // one of Names
	Seed      uint64
	ChainID   uint64 // smart accounts sign it
	Senders   int    // the accounts below this are users; bots and deployers come after them
	Contracts int    // about how many market and peak deploy; the others grow in proportion
	OldSlots  int    // the setup writes at least this many balances and approvals
	NoValue   bool   // nobody has native value
	Cache     string // as for Fetch
}

// Keys knows the accounts by their numbers.
type Keys interface {
	Address(account int) common.Address
	// Sign returns r, s and v, as ecrecover takes them.
	Sign(account int, digest common.Hash) []byte
}

// Call is a transaction without its nonce.
type Call struct {
	From  int
	To    *common.Address // nil creates a contract
	Value *big.Int
	Gas   uint64
	Data  []byte
	Part  uint8 // an index into the workload's Parts

	Payment *Payment // nil unless that is all that the call does

	// Encode, if it is set, returns the Data of a call of the load. It is slow, and may run beside any other.
	Encode func() []byte
}

// Load is a workload that has been laid out.
type Load struct {
	Setup     [][]Call // each stage needs the one before to have run
	Accounts  int      // how many it has numbered
	Payers    []int    // the accounts that need native value before the setup: 0.001 ether each is enough
	Landmarks map[string]common.Address

	traffic traffic
}

// A traffic starts a series of transactions. Each call of draw is one arrival.
type traffic func(s *stream) (draw func())

// A protocol deploys its contracts in a market.
type protocol struct {
	name string
	lay  func(market) traffic
}

// protocols each have a workload of their own, and an equal share of market and of peak. Those that deploy smart accounts come last.
var protocols = []protocol{
	{"uniswap-v3", layUniswapV3},
	{"order-books", layOrderBooks},
	{"nft-drops", layDrops},
	{"vaults", layVaults},
	{"arbitrage-bots", layArbitrage},
	{"aave-v3", layAave},
	{"exchange-safes", layExchange},
	{"entry-point", layEntryPoint},
}

var workloads = func() map[string]func(market) traffic {
	all := map[string]func(market) traffic{
		"market": laySaltmarsh, "peak": layPeak, "v3-pool": layOneV3Pool, "busy-sender": layBusySender,
		"one-market": layTrading, "two-markets": layTwoMarkets,
		"balancer-v2": layBalancer, "seaport": laySeaport,
		"full-bundles": layFullBundles, "cold-drops": layColdDrops, "makers": layMakers,
	}
	for _, p := range protocols {
		all[p.name] = p.lay
	}
	return all
}()

// Names lists the workloads.
func Names() []string { return slices.Sorted(maps.Keys(workloads)) }

// Has says whether a workload is one of Names.
func Has(workload string) bool { return workloads[workload] != nil }

// Parts lists the kinds of traffic that a workload mixes, if it tells them apart.
func Parts(workload string) (names []string) {
	switch workload {
	case "market":
		for _, p := range protocols {
			names = append(names, p.name)
		}
		return append(names, "transfers")
	case "peak":
		return append(Parts("market"), "pool")
	case "two-markets":
		return []string{"first", "second"}
	}
	return nil
}

// Lay decides a workload's contracts, and the state in which its load finds them.
func Lay(config Config, keys Keys) (*Load, error) {
	if !Has(config.Workload) {
		return nil, fmt.Errorf("no workload %q: choose from %v", config.Workload, Names())
	}
	code, err := readLibrary(config.Cache)
	if err != nil {
		return nil, err
	}
	w := newWorld(config, keys, code)
	w.load.traffic = workloads[config.Workload](w.newMarket(0, config.Senders))
	w.finish()
	return w.load, nil
}

// Guessable says whether a part is the transfers of market or peak, or peak's pool. Their Payments tell nearly all that they change.
func Guessable(part uint8) bool { return int(part) >= len(protocols) }

// Start begins the load. next returns what is due at the next arrival, which is at that time from the start.
// That is one transaction on average: a bot sends many at once, and then none for as many arrivals.
// The slice is reused.
func (l *Load) Start(r *rand.Rand) (next func(at time.Duration) []Call) {
	s := &stream{random: random{r}}
	draw := l.traffic(s)
	return func(at time.Duration) []Call {
		s.now, s.due = at, s.due[:0]
		draw()
		return s.due
	}
}
