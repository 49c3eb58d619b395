package protocols

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/lab/contracts"
)

const (
	solvers        = 8
	openStakes     = 500 // beyond these, the oldest provider leaves
	balancerHopGas = 250_000
)

// balancer is Balancer V2: a vault that holds every pool's tokens, and pools that only work out prices.
type balancer struct {
	market
	exchange
	vaultCode *contracts.Artifact
	vault     common.Address
	byAddress map[common.Address]*balancerPool
	stable    map[*token]bool // these trade only against the dollar and each other
}

// layBalancer has traders, liquidity providers, solvers who settle many trades at once, and bots that trade without capital.
func layBalancer(m market) traffic {
	b, tokens := deployBalancer(m)
	traders, accounts := m.traders(tokens, b.vault)
	settlers, searchers := m.newAccounts(solvers), m.newAccounts(searchers)
	var deposits []balanceOperation
	for _, t := range tokens {
		for _, solver := range settlers {
			t.give(m.address(solver), b.vault)
			deposits = append(deposits, balanceOperation{Asset: t.address, Amount: t.worth(1e6), Sender: m.seeder, Recipient: m.address(solver)})
		}
	}
	for some := range slices.Chunk(deposits, solvers) {
		m.seed(stagePositions, step{b.vault, 100_000 * solvers, b.vaultCode.Call("manageUserBalance", some)})
	}
	return func(s *stream) func() {
		trader, solver, searcher := m.picker(s, accounts), m.picker(s, settlers), m.picker(s, searchers)
		busy, moved := s.zipf(len(tokens), 2), prices{}
		draw := func(from, to *token) leg {
			dollars := s.around(medianTrade)
			way := moved.choose(s.random, b.route(s.random, from, to), dollars, 10)
			return leg{way, dollars, leastProceeds(s.random, way, dollars)}
		}
		settle := func(solver int) {
			var legs []leg
			for len(legs) == 0 || len(legs) < 5 && s.chance(0.4) {
				i := busy()
				l := draw(tokens[i], tokens[(i+1+busy()%(len(tokens)-1))%len(tokens)])
				l.least = 0.9 * l.dollars
				legs = append(legs, l)
			}
			b.batchSwap(s, solver, true, legs...)
		}
		var stakes []stake
		return s.mix(
			share{62, func() {
				t := traders[trader()]
				b.swap(s, t.account, draw(t.pair(s.random)))
			}},
			share{12, func() { settle(settlers[solver()]) }},
			share{15, s.bursts(func(count int) {
				solver := settlers[solver()]
				for range count {
					settle(solver)
				}
			})},
			share{3, func() { b.flashSwap(s, searchers[searcher()], tokens[2]) }},
			share{8, func() {
				if len(stakes) > openStakes || len(stakes) > 0 && s.chance(0.35) {
					b.exit(s, stakes[0])
					stakes = stakes[1:]
					return
				}
				t := traders[trader()]
				stakes = append(stakes, b.join(s, t))
			}},
		)
	}
}

func (b *balancer) route(r random, from, to *token) route {
	if b.stable[from] != b.stable[to] && from != b.dollar && to != b.dollar {
		return append(b.route(r, from, b.dollar), b.route(r, b.dollar, to)...)
	}
	return b.exchange.route(r, from, to)
}

// A leg is one trade of a batch. The amounts are in dollars.
type leg struct {
	route
	dollars, least float64
}

// The vault's structures.
type (
	funds struct {
		Sender, Recipient                      common.Address
		FromInternalBalance, ToInternalBalance bool
	}
	singleSwap struct {
		PoolId            common.Hash
		Kind              uint8
		AssetIn, AssetOut common.Address
		Amount            *big.Int
		UserData          []byte
	}
	swapStep struct {
		PoolId                              common.Hash
		AssetInIndex, AssetOutIndex, Amount *big.Int
		UserData                            []byte
	}
	balanceOperation struct {
		Kind                     uint8 // zero deposits
		Asset, Sender, Recipient common.Address
		Amount                   *big.Int
	}
)

const givenIn uint8 = 0 // a swap names the amount that it sells

func (b *balancer) funds(account int, internal bool) funds {
	return funds{b.address(account), b.address(account), internal, internal}
}

// call sends one to the vault. Its data is made later, since the encoder is slow on structures.
func (b *balancer) call(s *stream, account, hops int, method string, args ...any) {
	s.add(Call{From: account, To: &b.vault, Gas: balancerHopGas * uint64(1+hops), Encode: func() []byte { return b.vaultCode.Call(method, args...) }})
}

func (b *balancer) swap(s *stream, account int, l leg) {
	if len(l.route) > 1 {
		b.batchSwap(s, account, false, l)
		return
	}
	h := l.route[0]
	swap := singleSwap{b.byAddress[h.address].id, givenIn, h.sold().address, h.bought().address, h.sold().worth(l.dollars), nil}
	b.call(s, account, 1, "swap", swap, b.funds(account, false), h.bought().worth(l.least), never)
}

// batchSwap makes trades of which only the net amounts move: in the tokens, or in the account's balances inside the vault.
func (b *balancer) batchSwap(s *stream, account int, internal bool, legs ...leg) {
	var assets []common.Address
	var limits []*big.Int // the most that the account pays of each; negative for the least that it gets
	index := func(t *token) int {
		if !slices.Contains(assets, t.address) {
			assets, limits = append(assets, t.address), append(limits, new(big.Int))
		}
		return slices.Index(assets, t.address)
	}
	var steps []swapStep
	for _, l := range legs {
		sold, bought := l.route[0].sold(), l.route[len(l.route)-1].bought()
		amount := sold.worth(l.dollars)
		for _, h := range l.route {
			steps = append(steps, swapStep{b.byAddress[h.address].id, number(index(h.sold())), number(index(h.bought())), amount, nil})
			amount = zero // whatever the step before gave
		}
		limits[index(sold)].Add(limits[index(sold)], sold.worth(l.dollars))
		limits[index(bought)].Sub(limits[index(bought)], bought.worth(l.least))
	}
	b.call(s, account, len(steps), "batchSwap", givenIn, steps, assets, b.funds(account, internal), limits, never)
}

// flashSwap goes round a cycle of pools and pays nothing in. It reverts unless it ends with a profit.
func (b *balancer) flashSwap(s *stream, bot int, third *token) {
	way := slices.Concat(b.route(s.random, b.dollar, b.hub), b.route(s.random, b.hub, third), b.route(s.random, third, b.dollar))
	if s.chance(0.5) {
		way = way.reversed()
	}
	dollars := s.around(medianTrade / 5)
	b.batchSwap(s, bot, false, leg{way, dollars, dollars})
}

// A stake is what a provider has put into a pool.
type stake struct {
	account int
	pool    *balancerPool
	dollars float64
}

// join adds liquidity to the pool of the hub and one of the trader's other tokens.
func (b *balancer) join(s *stream, t trader) stake {
	other := t.tokens[2]
	if b.stable[other] || s.chance(0.3) {
		other = b.dollar
	}
	p := stake{t.account, b.byAddress[b.pools[sorted(b.hub, other)][0].address], s.around(medianTrade)}
	s.send(p.account, b.vault, 2*balancerHopGas, b.changeLiquidity(joinWithTokens, p.pool, b.address(p.account), p.dollars))
	return p
}

// exit takes most of a stake out again. What it leaves covers any change of the prices meanwhile.
func (b *balancer) exit(s *stream, p stake) {
	s.send(p.account, b.vault, 2*balancerHopGas, b.changeLiquidity(exitForTokens, p.pool, b.address(p.account), 0.9*p.dollars))
}
