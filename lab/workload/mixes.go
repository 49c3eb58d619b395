package workload

import (
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/lab/workload/protocols"
)

var workloads = map[string]func(*Stream) call{
	"steady":     (*Stream).steady,
	"hot-pool":   (*Stream).hotPool,
	"swaps":      func(s *Stream) call { return s.hotSwap(s.user()) },
	"dynamic":    (*Stream).dynamic,
	"mint":       (*Stream).mint,
	"order-book": (*Stream).order,
	"factory":    (*Stream).makeProduct,
	"dispatcher": (*Stream).dispatch,
	"one-sender": (*Stream).oneSender,
	"routes":     (*Stream).route,
	"arbitrage":  (*Stream).arbitrage,
	"wallets":    (*Stream).wallets,
	"fill":       (*Stream).fill,
}

var dynamicParts = []struct {
	name string
	draw func(*Stream) call
}{
	{"mint", (*Stream).mint},
	{"order-book", (*Stream).order},
	{"factory", (*Stream).makeProduct},
	{"dispatcher", (*Stream).dispatch},
	{"one-sender", (*Stream).oneSender},
}

var attacks = map[string]func(*Stream) call{
	"overload": func(s *Stream) call { return s.hotSwap(len(s.plan.Accounts) + s.attacks%len(s.plan.attackers)) },
	"burn":     func(s *Stream) call { return s.vandalize("burn", params.MaxTxGas) },
	"scatter":  func(s *Stream) call { return s.vandalize("scatter", 0) },
}

// Names lists the workloads on the project's own contracts. docs/bench.md describes them.
func Names() []string { return slices.Sorted(maps.Keys(workloads)) }

// Parts lists the workloads that one is a mix of, if any.
func Parts(workload string) (names []string) {
	if workload == "dynamic" {
		for _, part := range dynamicParts {
			names = append(names, part.name)
		}
		return names
	}
	return protocols.Parts(workload)
}

// AttackKinds lists the attacks.
func AttackKinds() []string { return slices.Sorted(maps.Keys(attacks)) }

var (
	zero, one = big.NewInt(0), big.NewInt(1)
	tooMuch   = new(big.Int).Lsh(one, 200) // more tokens than anyone has or gets
	never     = big.NewInt(math.MaxInt64)  // as a deadline
)

// Trades, in whole tokens, against reserves of a billion.
const (
	smallTrade = 1000
	largeTrade = 20_000_000 // moves a price by up to 4%
)

func (s *Stream) chance(p float64) bool { return s.rand.Float64() < p }

// doomed says whether to make this transaction revert.
func (s *Stream) doomed() bool { return s.chance(0.1) }

// unlessDoomed returns good, or now and then the argument that makes the call revert.
func (s *Stream) unlessDoomed(good, bad *big.Int) *big.Int {
	if s.doomed() {
		return bad
	}
	return good
}

func (s *Stream) upTo(n int64) *big.Int { return big.NewInt(1 + s.rand.Int64N(n)) }

func (s *Stream) tokens(most int64) *big.Int {
	amount := s.upTo(most)
	return amount.Mul(amount, big.NewInt(params.Ether))
}

func (s *Stream) address(sender int) common.Address { return s.account(sender).Address }

func (s *Stream) apps(n int) []common.Address {
	apps := make([]common.Address, n)
	for i := range apps {
		apps[i] = s.plan.Apps[s.app()]
	}
	return apps
}

func (s *Stream) hotPool() call {
	switch x := s.rand.Float64(); {
	case x < 0.40:
		return s.hotSwap(s.user())
	case x < 0.42:
		return s.poke()
	default:
		return s.steady()
	}
}

// steady calls through several contracts a third of the time.
func (s *Stream) steady() call {
	switch x := s.rand.Float64(); {
	case x < 0.25:
		return s.swap(s.user(), s.either(s.plan.Pools[1+s.pool()]), smallTrade, s.rand.IntN(3))
	case x < 0.32:
		return s.ring()
	case x < 0.34 && !s.plan.NoValue:
		return s.pay()
	case x < 0.67:
		return s.transfer(s.user())
	default:
		return s.credit(s.plan.Apps[s.app()])
	}
}

// hotSwap spans the pool, its tokens and their fee contract. One in ten has a referrer too, which ties the
// pool's chain of swaps to every other group sooner or later.
func (s *Stream) hotSwap(from int) call {
	referrers := 0
	if s.chance(0.1) {
		referrers = 1
	}
	return s.swap(from, s.either(s.plan.Pools[0]), smallTrade, referrers)
}

// either returns a path through pool in one direction or the other.
func (s *Stream) either(pool Pool) []int {
	i := s.rand.IntN(2)
	return []int{pool.Tokens[i], pool.Tokens[1-i]}
}

// swap trades along a path of tokens. Uniswap's router knows no referrers,
// so a swap that has some reaches the same pairs through the project's router, as through an aggregator.
func (s *Stream) swap(from int, path []int, most int64, referrers int) call {
	p := s.plan
	var tokens, pools []common.Address
	for i, t := range path {
		if tokens = append(tokens, p.Tokens[t]); i > 0 {
			pools = append(pools, p.Pools[p.poolOf[[2]int{path[i-1], t}]].Address)
		}
	}
	amount, minOut := s.tokens(most), s.unlessDoomed(one, tooMuch)
	if p.uniswap != nil && referrers == 0 {
		data := p.uniswap.router.Call("swapExactTokensForTokens", amount, minOut, tokens, s.address(from), never)
		return call{from: from, to: p.uniswap.routerAddress, data: data, trade: &trade{path: path, amount: amount}}
	}
	data := router.Call("swap", pools, tokens, amount, minOut, s.apps(referrers))
	return call{from: from, to: p.router, data: data, trade: &trade{path: path, amount: amount}}
}

// poke calls the hot pool itself.
func (s *Stream) poke() call {
	c := call{from: s.user(), to: s.plan.Pools[0].Address}
	switch {
	case s.chance(0.5):
		c.data, c.trade = pool.Call("sync"), s.plan.hotPoolOnly()
	case s.plan.uniswap != nil:
		c.data = s.plan.uniswap.pair.Call("approve", s.plan.router, s.tokens(smallTrade))
	default:
		c.data, c.trade = pool.Call("poke"), s.plan.hotPoolOnly()
		c.trade.poke = true
	}
	return c
}

// ring calls through two to six apps and back into the first.
func (s *Stream) ring() call {
	from, apps := s.user(), s.apps(2+s.rand.IntN(5))
	return call{from: from, to: apps[0], data: app.Call("visit", s.address(from), append(apps[1:], apps[0]), s.doomed())}
}

// pay sends native value to a user, directly or through an app.
func (s *Stream) pay() call {
	c := call{from: s.rand.IntN(payers), to: s.address(s.user()), value: s.upTo(params.GWei)}
	if s.chance(0.5) {
		c.to, c.data = s.plan.Apps[s.app()], app.Call("tip", c.to)
	}
	return c
}

func (s *Stream) transfer(from int) call {
	data := token.Call("transfer", s.address(s.user()), s.unlessDoomed(s.tokens(smallTrade), tooMuch))
	return call{from: from, to: s.plan.Tokens[s.token()], data: data}
}

func (s *Stream) credit(to common.Address) call {
	from := s.user()
	return call{from: from, to: to, data: app.Call("credit", s.address(from), s.unlessDoomed(s.upTo(100), zero))}
}

func (s *Stream) dynamic() call {
	part := s.rand.IntN(len(dynamicParts))
	c := dynamicParts[part].draw(s)
	c.part = uint8(part)
	return c
}

func (s *Stream) oneSender() call { return s.transfer(0) }

func (s *Stream) mint() call {
	return call{from: s.user(), to: s.plan.mint, data: mint.Call("mint", s.unlessDoomed(s.upTo(2), zero))}
}

// order draws buys and sells from overlapping ranges of prices, so that about half fill at once.
func (s *Stream) order() call {
	buy, limit := s.chance(0.5), s.upTo(6)
	if !buy {
		limit.Add(limit, big.NewInt(2))
	}
	data := orderBook.Call("place", buy, s.unlessDoomed(limit, zero), s.tokens(100))
	return call{from: s.user(), to: s.plan.orderBook, gas: 1_500_000, data: data}
}

func (s *Stream) makeProduct() call {
	from := s.user()
	owner := s.address(from)
	if s.doomed() {
		owner = common.Address{}
	}
	return call{from: from, to: s.plan.factory, data: factory.Call("make", owner)}
}

func (s *Stream) dispatch() call {
	return call{from: s.user(), to: s.plan.dispatcher, data: dispatcher.Call("dispatch", s.unlessDoomed(s.upTo(100), zero))}
}

// route swaps through one to three of the six pools between the busy tokens.
func (s *Stream) route() call {
	return s.swap(s.user(), s.rand.Perm(busyTokens)[:2+s.rand.IntN(3)], smallTrade, 0)
}

// arbitrage has traders push a triangle of pools out of line, and bots race to profit from it.
func (s *Stream) arbitrage() call {
	p := s.plan
	if s.chance(0.7) {
		return s.swap(s.user(), s.rand.Perm(3)[:2], largeTrade, 0)
	}
	var pools, tokens [3]common.Address
	first := s.rand.IntN(3)
	for i := range 3 {
		t := (first + i) % 3
		tokens[i], pools[i] = p.Tokens[t], p.Pools[p.poolOf[[2]int{t, (t + 1) % 3}]].Address
	}
	return call{from: s.rand.IntN(16), to: p.arbitrageur, data: arbitrageur.Call("run", pools, tokens, s.tokens(largeTrade))}
}

// wallets mixes smart wallets' batches with calls to proxies whose owners upgrade them now and then.
func (s *Stream) wallets() call {
	p, owner := s.plan, s.rand.IntN(owners)
	switch x := s.rand.Float64(); {
	case x < 0.02:
		return call{from: owner, to: p.proxies[owner], data: proxy.Call("upgrade", p.Apps[s.app()])}
	case x < 0.5:
		return s.credit(p.proxies[owner])
	default:
		swap, transfer := s.hotSwap(owner), s.transfer(owner)
		data := wallet.Call("execute", []common.Address{swap.to, transfer.to}, [][]byte{swap.data, transfer.data})
		return call{from: owner, to: p.wallets[owner], data: data, trade: swap.trade}
	}
}

func (s *Stream) vandalize(method string, gas uint64) call {
	p := s.plan
	return call{from: len(p.Accounts), to: p.vandal, gas: gas, data: vandal.Call(method, p.Pools[0].Address)}
}
