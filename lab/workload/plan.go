// Package workload draws the transactions that load a network. It does no I/O but getting bytecode that comes from npm.
//
// Everything follows from a Config, so the same transactions can be drawn again for the replay
// instead of being kept. To use it:
//
//  1. Make a Plan.
//  2. If Plan.Funding is not zero, send that much to Plan.Treasury.
//  3. Send Plan.Setup, waiting for each stage's receipts before the next stage.
//  4. Send what a Stream draws, each at its time.
//
// A seed's accounts start at nonce zero, so a network can run each seed once.
package workload

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/lab/contracts"
	"weft.dev/weft/lab/workload/protocols"
)

// Config describes a load.
type Config struct {
	Workload  string        `json:"workload"` // one of Names, or of protocols.Names
	Seed      uint64        `json:"seed"`
	Rate      float64       `json:"rate"` // transactions a second, arriving at random
	Duration  time.Duration `json:"durationNs"`
	Senders   int           `json:"senders"`
	Contracts int           `json:"contracts"`         // tokens, pools, fee contracts and apps together
	Uniswap   string        `json:"uniswap,omitempty"` // a folder with npm's @uniswap/v2-core and v2-periphery; empty for the lean pool

	// Holders, if not zero, is how many accounts lab/holders has given a balance of the hot token. Users are then drawn from all of them.
	Holders int  `json:"holders,omitempty"`
	Even    bool `json:"even,omitempty"` // every holder is as likely as any other

	// After Duration, the load goes on at ThenRate for ThenFor, if that is not zero.
	ThenRate float64       `json:"thenRate,omitempty"`
	ThenFor  time.Duration `json:"thenForNs,omitempty"`

	// These three are for the workloads of package protocols, whose Config explains them.
	OldSlots int    `json:"oldSlots,omitempty"`
	Cache    string `json:"-"`
	ChainID  uint64 `json:"-"` // zero means 1

	Attack Attack `json:"attack,omitzero"`

	NoValue  bool     `json:"noValue,omitempty"`  // move no native value, for a network on which nobody has any
	GasPrice *big.Int `json:"gasPrice,omitempty"` // if not zero, every sender is funded for its gas

	// Fill says whether the fill workload may put a contract at an address.
	Fill func(common.Address) bool `json:"-"`
}

// Attack is extra traffic at the hot pool, on top of the workload.
type Attack struct {
	Kind    string        `json:"kind"` // one of AttackKinds; empty for none
	Rate    float64       `json:"rate"`
	At, For time.Duration `json:"-"`
}

const (
	minContracts = 100
	payers       = 64 // the first senders; they hold native value
	owners       = 64 // the first senders; they have smart wallets
	busyTokens   = 4  // every two of the first tokens have a pool, and those pools come first
	maxAttackers = 1 << 20
	gasAllowance = 1e11 // of each account, where gas has a price
)

var (
	token, fees, app    = contracts.Get("Token"), contracts.Get("Fees"), contracts.Get("App")
	pool, router, lens  = contracts.Get("Pool"), contracts.Get("Router"), contracts.Get("Lens")
	arbitrageur         = contracts.Get("Arbitrageur")
	mint, orderBook     = contracts.Get("Mint"), contracts.Get("OrderBook")
	factory, dispatcher = contracts.Get("Factory"), contracts.Get("Dispatcher")
	proxy, wallet       = contracts.Get("Proxy"), contracts.Get("Wallet")
	vandal, setup       = contracts.Get("Vandal"), contracts.Get("Setup")
	filler, ballast     = contracts.Get("Filler"), contracts.Get("Ballast")
)

// Pool is a pool and the indexes of its two tokens.
type Pool struct {
	Address common.Address
	Tokens  [2]int
}

// Plan is the accounts and contracts of one load. In each list the busiest comes first.
type Plan struct {
	Config
	Treasury *Account
	Funding  *big.Int
	Setup    [][]Tx

	Accounts           []Account
	Held               *Holders // nil unless there are Holders
	Tokens, Fees, Apps []common.Address
	Pools              []Pool // Pools[0] is the hot pool

	attackers []Account
	deployers []Account // one for each contract, so that deployments wait for nothing
	uniswap   *uniswap  // nil for lean pools
	poolOf    map[[2]int]int

	protocols   *protocols.Load // nil for a workload on the project's own contracts
	setupNonces map[int]uint32  // of the Accounts that send in the setup

	router, lens, arbitrageur, vandal    common.Address
	mint, orderBook, factory, dispatcher common.Address
	fillSenders                          []int // indexes into Accounts
	wallets, proxies, fillers            []common.Address
}

// Treasury returns the account that pays for a seed's load. It is cheaper to get than the Plan.
func Treasury(seed uint64) *Account { return &deriveAccounts(seed, "treasury", 1)[0] }

// NewPlan lays out a load's contracts.
func NewPlan(config Config) (*Plan, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	onProtocols, ownContracts := protocols.Has(config.Workload), config.Contracts
	if onProtocols {
		ownContracts = minContracts // for reads and attacks
	}
	p := &Plan{
		Config:    config,
		Treasury:  Treasury(config.Seed),
		Funding:   new(big.Int),
		Accounts:  deriveAccounts(config.Seed, "sender", config.Senders),
		attackers: deriveAccounts(config.Seed, "attacker", config.Attack.senders()),
		deployers: deriveAccounts(config.Seed, "deployer", ownContracts+2*owners+32),
		Setup:     make([][]Tx, stageCount),
	}
	if config.Holders > 0 {
		p.Held = NewHolders(config.Seed, config.Holders)
		p.Held.noteDrawn(p.Accounts)
	}
	if config.Uniswap != "" {
		var err error
		if p.uniswap, err = readUniswap(config.Uniswap); err != nil {
			return nil, err
		}
	}
	if onProtocols {
		if err := p.layProtocols(); err != nil {
			return nil, err
		}
	}
	setupAt := crypto.CreateAddress(p.Treasury.Address, 0)
	p.Setup[stageHelper] = []Tx{{From: p.Treasury, Gas: 1_000_000, Data: setup.Deploy()}}
	p.fund(setupAt)
	p.deployMarket(setupAt, ownContracts)
	p.deployOthers()
	p.Setup = slices.DeleteFunc(p.Setup, func(stage []Tx) bool { return len(stage) == 0 })
	return p, nil
}

// Landmarks returns the busiest contracts by name.
func (p *Plan) Landmarks() map[string]common.Address {
	landmarks := map[string]common.Address{
		"pool": p.Pools[0].Address, "token": p.Tokens[0], "fee": p.Fees[0],
		"mint": p.mint, "order-book": p.orderBook, "factory": p.factory, "dispatcher": p.dispatcher,
	}
	if p.protocols != nil {
		maps.Copy(landmarks, p.protocols.Landmarks)
	}
	return landmarks
}

// PaysForGas reports whether the transactions offer a price for their gas.
func (c *Config) PaysForGas() bool { return c.GasPrice != nil && c.GasPrice.Sign() > 0 }

// Length is how long the whole load lasts.
func (c *Config) Length() time.Duration { return c.Duration + c.ThenFor }

// RateAt returns the workload's rate at a time from the start of the load.
func (c *Config) RateAt(at time.Duration) float64 {
	if c.ThenFor > 0 && at >= c.Duration {
		return c.ThenRate
	}
	return c.Rate
}

// Check says what is wrong with the configuration, if anything.
func (c *Config) Check() error {
	switch {
	case workloads[c.Workload] == nil && !protocols.Has(c.Workload):
		return fmt.Errorf("no workload %q: choose from %v or %v", c.Workload, Names(), protocols.Names())
	case c.Attack.Kind != "" && attacks[c.Attack.Kind] == nil:
		return fmt.Errorf("no attack %q: choose from %v", c.Attack.Kind, AttackKinds())
	case c.Rate <= 0 || c.Duration <= 0 || c.Attack.Kind != "" && c.Attack.Rate <= 0:
		return errors.New("rates and the duration must be above zero")
	case (c.ThenRate != 0 || c.ThenFor != 0) && (c.ThenRate <= 0 || c.ThenFor <= 0):
		return errors.New("a second phase needs both a rate and a duration above zero")
	case c.Contracts < minContracts:
		return fmt.Errorf("a workload needs at least %d contracts", minContracts)
	case c.Senders < payers:
		return fmt.Errorf("a workload needs at least %d senders", payers)
	case (c.Holders != 0 || c.Even) && (c.Holders < c.Senders || c.Holders > MostHolders):
		return fmt.Errorf("the holders must be at least as many as the senders, and at most %d", MostHolders)
	case c.Holders != 0 && (protocols.Has(c.Workload) || c.PaysForGas()):
		return errors.New("holders need free gas, and a workload on the project's own contracts")
	case c.OldSlots < 0:
		return errors.New("the number of old slots must not be negative")
	case c.Workload == "fill" && c.Fill == nil:
		return errors.New("fill needs to know the placement: name the network with --dir or --cluster")
	}
	return nil
}

func (a Attack) senders() int {
	if a.Kind == "overload" {
		return min(int(a.Rate*a.For.Seconds()*1.1)+100, maxAttackers)
	}
	return 1
}

// The stages of the setup.
const (
	stageHelper = iota
	stageFund
	stageDeploy
	stagePairs
	stageCount
)

func (p *Plan) fund(setupAt common.Address) {
	accounts, each := p.Accounts[:payers], big.NewInt(params.Ether/1000)
	if p.PaysForGas() {
		accounts = slices.Concat(p.Accounts, p.deployers, p.attackers)
		p.Funding.Mul(p.GasPrice, big.NewInt(gasAllowance)) // the treasury's own
		each.Add(each, p.Funding)
	} else if p.NoValue {
		return
	} else if p.protocols != nil {
		accounts = slices.Clone(accounts)
		for _, payer := range p.protocols.Payers {
			accounts = append(accounts, p.Accounts[payer])
		}
	}
	for chunk := range slices.Chunk(accounts, 256) {
		addresses := make([]common.Address, len(chunk))
		for i := range chunk {
			addresses[i] = chunk[i].Address
		}
		value := new(big.Int).Mul(big.NewInt(int64(len(chunk))), each)
		p.Funding.Add(p.Funding, value)
		p.Setup[stageFund] = append(p.Setup[stageFund], Tx{
			From: p.Treasury, Nonce: uint64(1 + len(p.Setup[stageFund])), To: &setupAt,
			Value: value, Gas: 12_000_000, Data: setup.Call("fund", addresses),
		})
	}
}

// reserve sets the next deployer aside, and returns where its contract will be and a function that deploys it.
func (p *Plan) reserve() (common.Address, func(data []byte)) {
	from := &p.deployers[0]
	p.deployers = p.deployers[1:]
	return crypto.CreateAddress(from.Address, 0), func(data []byte) {
		gas := 600_000 + 250*uint64(len(data))
		p.Setup[stageDeploy] = append(p.Setup[stageDeploy], Tx{From: from, Gas: gas, Data: data})
	}
}

func (p *Plan) deploy(data []byte) common.Address {
	address, deploy := p.reserve()
	deploy(data)
	return address
}

// deployMarket has Saltmarsh's proportions: of 60,000 contracts, 2,000 are tokens, 5,000 pools and 20 fee contracts.
func (p *Plan) deployMarket(setupAt common.Address, count int) {
	var deployBook func([]byte)
	p.orderBook, deployBook = p.reserve()
	p.router = p.deploy(router.Deploy())
	venues := [3]common.Address{p.router, p.orderBook}
	if p.uniswap != nil {
		p.uniswap.deploy(p)
		venues[2] = p.uniswap.routerAddress
	}
	tokenCount := max(count/30, 8)
	for range min(tokenCount/2, 20) {
		p.Fees = append(p.Fees, p.deploy(fees.Deploy()))
	}
	if p.Held != nil {
		p.deployers[0] = *p.Held.deployer // of the hot token
	}
	for i := range tokenCount {
		p.Tokens = append(p.Tokens, p.deploy(token.Deploy(p.feesOf(i), venues)))
	}
	deployBook(orderBook.Deploy(p.Tokens[2], p.Tokens[3]))

	p.pairTokens(count / 12)
	if p.uniswap != nil {
		p.uniswap.createPairs(p, setupAt)
	} else {
		for i, pair := range p.Pools {
			p.Pools[i].Address = p.deploy(pool.Deploy(p.Tokens[pair.Tokens[0]], p.Tokens[pair.Tokens[1]]))
		}
	}
	code, firstApp := app.Deploy(), len(p.Setup[stageDeploy])
	for range count - len(p.Fees) - len(p.Tokens) - len(p.Pools) {
		p.Apps = append(p.Apps, p.deploy(code))
	}
	if pairs := p.Setup[stagePairs]; len(pairs) > 0 { // they come one after another, so the apps go beside them
		p.Setup[stagePairs] = interleave(pairs, p.Setup[stageDeploy][firstApp:])
		p.Setup[stageDeploy] = p.Setup[stageDeploy][:firstApp]
	}
}

// interleave spreads few evenly among many.
func interleave(few, many []Tx) (all []Tx) {
	for i := range few {
		all = append(append(all, few[i]), many[i*len(many)/len(few):(i+1)*len(many)/len(few)]...)
	}
	return all
}

func (p *Plan) feesOf(token int) common.Address { return p.Fees[token/2%len(p.Fees)] }

// pairTokens chooses each pool's tokens, busy tokens more often.
func (p *Plan) pairTokens(poolCount int) {
	p.poolOf = map[[2]int]int{}
	add := func(a, b int) {
		if _, taken := p.poolOf[[2]int{a, b}]; !taken && a != b {
			p.poolOf[[2]int{a, b}], p.poolOf[[2]int{b, a}] = len(p.Pools), len(p.Pools)
			p.Pools = append(p.Pools, Pool{Tokens: [2]int{a, b}})
		}
	}
	for b := range busyTokens {
		for a := range b {
			add(a, b)
		}
	}
	draw := zipf(rand.New(rand.NewPCG(p.Seed, 0)), len(p.Tokens), 1)
	for len(p.Pools) < poolCount {
		a := draw()
		add(a, (a+1+draw())%len(p.Tokens))
	}
}

func (p *Plan) deployOthers() {
	p.lens, p.arbitrageur, p.vandal = p.deploy(lens.Deploy()), p.deploy(arbitrageur.Deploy()), p.deploy(vandal.Deploy())
	p.mint, p.factory = p.deploy(mint.Deploy()), p.deploy(factory.Deploy())
	p.dispatcher = p.deploy(dispatcher.Deploy(p.Apps[:8]))
	switch p.Workload {
	case "wallets":
		logic := p.deploy(wallet.Deploy())
		for _, owner := range p.Accounts[:owners] {
			p.wallets = append(p.wallets, p.deploy(proxy.Deploy(logic, owner.Address)))
			p.proxies = append(p.proxies, p.deploy(proxy.Deploy(p.Apps[0], owner.Address)))
		}
	case "fill":
		p.deployFillers()
	}
}

// zipf draws from [0, n). The first flat values are about equally likely.
func zipf(r *rand.Rand, n int, flat float64) func() int {
	z := rand.NewZipf(r, 1.05, flat, uint64(n-1))
	return func() int { return int(z.Uint64()) }
}
