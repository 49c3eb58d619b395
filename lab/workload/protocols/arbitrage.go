package protocols

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/contracts"
)

const (
	searchers = 8
	v2Fee     = 3000
	v2Depth   = 2000 * medianTrade // so that about one trade in six moves a price by more than the fee
)

// uniswapV2 is a factory, its pairs and its router.
type uniswapV2 struct {
	exchange
	router     common.Address
	routerCode *contracts.Artifact
}

// swap sends a trade between two of a trader's tokens. Every two of them must have a pair.
func (v uniswapV2) swap(s *stream, t trader, recipient common.Address, moved prices) {
	dollars := s.around(medianTrade)
	a, b := t.pair(s.random)
	way := moved.choose(s.random, v.route(s.random, a, b), dollars, 100)
	sold, bought := way[0].sold(), way[0].bought()
	least, path := bought.worth(leastProceeds(s.random, way, dollars)), []common.Address{sold.address, bought.address}
	paid := &Payment{Token: sold.ledger(), To: way[0].address, Amount: sold.worth(dollars), Router: v.router, Bought: bought.ledger()}
	data := v.routerCode.Call("swapExactTokensForTokens", paid.Amount, least, path, recipient, never)
	s.add(Call{From: t.account, To: &v.router, Gas: 400_000, Data: data, Payment: paid})
}

// layArbitrage has traders on two copies of Uniswap V2, and bots that watch for prices that are out of line.
func layArbitrage(m market) traffic {
	tokens, searcherCode := m.tokens(2+max(m.contracts/100, 3)), m.code.get("Searcher")
	venues := [2]uniswapV2{newUniswapV2(m, tokens), newUniswapV2(m, tokens)}
	hub := venues[0].hub
	traders, accounts := m.traders(tokens, venues[0].router, venues[1].router)
	var bots []int
	var programs []common.Address
	for range searchers {
		bot := m.script(stageTokens)
		program := bot.deploy(searcherCode.Deploy())
		hub.give(program)
		bots, programs = append(bots, bot.account), append(programs, program)
	}
	return func(s *stream) func() {
		trader, bot, watched, moved := m.picker(s, accounts), m.picker(s, bots), s.zipf(len(tokens)-2, 2), prices{}
		trade := func() {
			t := traders[trader()]
			venues[s.IntN(2)].swap(s, t, m.address(t.account), moved)
		}
		// cycle goes from the hub through some tokens and back. Each hop is on the venue that the next bit names.
		cycle := func(on int, through ...*token) (hops []*big.Int) {
			from := hub
			for i, to := range append(through, hub) {
				h := venues[on>>i&1].route(s.random, from, to)[0]
				hop := new(big.Int).SetBytes(h.address[:])
				hops, from = append(hops, hop.SetBit(hop, 160, uint(h.sells))), to
			}
			return hops
		}
		search := func(bot int) { // it reads ten pairs' reserves
			t := tokens[2+watched()]
			cycles := [][]*big.Int{cycle(1, m.dollar), cycle(1, t), cycle(s.IntN(8), m.dollar, t), cycle(s.IntN(8), m.dollar, tokens[2+watched()])}
			s.send(bots[bot], programs[bot], 700_000, searcherCode.Call("search", hub.address, cycles, hub.worth(1)))
		}
		return s.mix(
			share{45, trade},
			share{40, func() { search(bot()) }},
			share{15, s.bursts(func(count int) {
				bot := bot()
				for range count {
					search(bot)
				}
			})},
		)
	}
}

// newUniswapV2 pairs every token with the first two. A factory numbers its pairs, so one script makes them all.
func newUniswapV2(m market, tokens []*token) uniswapV2 {
	var none common.Address // no fee setter, no wrapped ether
	factoryCode, pairCode, routerCode := m.code.get("UniswapV2Factory"), m.code.get("UniswapV2Pair"), m.code.get("UniswapV2Router02")
	factory := m.deploy(stageTokens, factoryCode.Deploy(none))
	v := uniswapV2{exchange{tokens[1], map[[2]*token][]*pool{}}, m.deploy(stageTokens, routerCode.Deploy(factory, none)), routerCode}
	var creations []step
	for i, a := range tokens[:2] {
		for _, b := range tokens[i+1:] {
			p := &pool{tokens: sorted(a, b), fee: v2Fee, depth: v2Depth}
			salt := crypto.Keccak256Hash(p.tokens[0].address[:], p.tokens[1].address[:])
			p.address = crypto.CreateAddress2(factory, salt, crypto.Keccak256(pairCode.InitCode))
			v.add(p)
			m.deployed++
			m.landmark("pool", p.address)
			creations = append(creations, step{factory, 2_600_000, factoryCode.Call("createPair", a.address, b.address)})
			m.script(stagePositions).seed(
				step{a.address, 80_000, m.erc20.Call("mint", p.address, a.worth(p.depth))},
				step{b.address, 80_000, m.erc20.Call("mint", p.address, b.worth(p.depth))},
				step{p.address, 200_000, pairCode.Call("mint", m.seeder)},
			)
		}
	}
	m.script(stageProtocols).seed(creations...)
	return v
}
