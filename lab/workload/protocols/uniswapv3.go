package protocols

import (
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/contracts"
)

const (
	v3Observations = 120 // a pool's oracle writes the next of these slots in each second with a swap
	v3Ranges       = 24  // old ranges of liquidity in each pool, beside a wide one
	v3Providers    = 64  // the accounts that have positions as NFTs
)

// uniswapV3 is the factory, its pools, the SwapRouter and the NonfungiblePositionManager.
type uniswapV3 struct {
	market
	exchange
	factoryCode, poolCode, routerCode, managerCode *contracts.Artifact
	factory, router, manager                       common.Address
	all                                            []*pool // the busiest first
	positions                                      []position
}

// A position's NFT has its index in positions, plus one.
type position struct {
	owner int
	pool  *pool
}

func layUniswapV3(m market) traffic {
	tokens, v := m.tokens(2+max(m.contracts/100, 3)), newUniswapV3(m)
	v.addPool(m.dollar, v.hub, 500)
	v.addPool(m.dollar, v.hub, 3000)
	for i, t := range tokens[2:] {
		if v.addPool(t, v.hub, 3000); i%4 == 0 {
			v.addPool(t, m.dollar, 3000)
		}
	}
	traders, accounts := m.traders(tokens, v.router)
	v.addPositions(accounts)
	return func(s *stream) func() {
		return s.mix(share{93, v.swaps(s, traders, accounts)}, share{7, v.manage(s)})
	}
}

// layOneV3Pool has swaps in one pool, and nothing else.
func layOneV3Pool(m market) traffic {
	v := newUniswapV3(m)
	v.addPool(m.dollar, v.hub, 500)
	traders, accounts := m.traders(m.tokens(2), v.router)
	return func(s *stream) func() { return v.swaps(s, traders, accounts) }
}

func newUniswapV3(m market) *uniswapV3 {
	v := &uniswapV3{
		market: m, exchange: exchange{m.tokens(2)[1], map[[2]*token][]*pool{}},
		factoryCode: m.code.get("UniswapV3Factory"), poolCode: m.code.get("UniswapV3Pool"),
		routerCode: m.code.get("SwapRouter"), managerCode: m.code.get("NonfungiblePositionManager"),
	}
	var none common.Address // no wrapped ether, and no pictures for the NFTs
	v.factory = m.deploy(stageTokens, v.factoryCode.Deploy())
	v.router = m.deploy(stageTokens, v.routerCode.Deploy(v.factory, none))
	v.manager = m.deploy(stageTokens, v.managerCode.Deploy(v.factory, none, none))
	return v
}

func (p *pool) tickSpacing() int { return p.fee / 50 }

// ticksAround returns the ends of a range so many spacings below and above the pool's first price.
func (p *pool) ticksAround(below, above int) (lower, upper *big.Int) {
	tick := math.Log(p.tokens[0].unit()/p.tokens[1].unit()) / math.Log(1.0001)
	at := int(math.Floor(tick / float64(p.tickSpacing())))
	return number((at - below) * p.tickSpacing()), number((at + 1 + above) * p.tickSpacing())
}

// liquidity is what gives the pool a depth of so many dollars.
func (p *pool) liquidity(dollars float64) *big.Int {
	return whole(dollars / math.Sqrt(p.tokens[0].unit()*p.tokens[1].unit()))
}

// addPool makes a pool so deep that the median trade moves its price by an eighth of its tick spacing.
func (v *uniswapV3) addPool(a, b *token, fee int) {
	p := &pool{tokens: sorted(a, b), fee: fee}
	p.depth = 2e4 * medianTrade * 8 / float64(p.tickSpacing())
	salt := hashWords(p.tokens[0].address[:], p.tokens[1].address[:], number(fee).Bytes())
	p.address = crypto.CreateAddress2(v.factory, salt, crypto.Keccak256(v.poolCode.InitCode))
	v.add(p)
	v.all, v.deployed = append(v.all, p), v.deployed+1
	v.landmark("pool", p.address)

	price := whole(math.Sqrt(p.tokens[0].unit()/p.tokens[1].unit()) * (1 << 96))
	v.script(stageProtocols).seed(
		step{v.factory, 4_700_000, v.factoryCode.Call("createPool", a.address, b.address, number(fee))},
		step{p.address, 100_000, v.poolCode.Call("initialize", price)},
		step{p.address, 23_000 * v3Observations, v.poolCode.Call("increaseObservationCardinalityNext", uint16(v3Observations))},
	)
	mint := func(below, above int, dollars float64) step {
		lower, upper := p.ticksAround(below, above)
		return step{p.address, 350_000, v.poolCode.Call("mint", v.seeder, lower, upper, p.liquidity(dollars), []byte{})}
	}
	steps := []step{mint(2000, 2000, p.depth/2)}
	for i := range v3Ranges {
		steps = append(steps, mint(i, (i*7)%v3Ranges, p.depth/2/v3Ranges))
	}
	v.seed(stagePositions, steps...)
}

// addPositions mints from one script, so that each NFT's number is known. The providers are among the busiest users.
func (v *uniswapV3) addPositions(users []int) {
	var steps []step
	busy := v.zipf(len(v.all), 2)
	for i := range min(v3Providers, len(users)) {
		p := position{users[i], v.all[busy()]}
		for _, t := range p.pool.tokens {
			t.give(v.address(p.owner), v.manager)
			t.give(v.seeder, v.manager)
		}
		v.positions = append(v.positions, p)
		steps = append(steps, step{v.manager, 650_000, v.mint(v.random, p, p.pool.depth/20_000)})
	}
	v.script(stagePositions).seed(steps...)
}

// mint is a call that opens a position like p, in a new range.
func (v *uniswapV3) mint(r random, p position, dollars float64) []byte {
	tokens := p.pool.tokens
	lower, upper := p.pool.ticksAround(5+r.IntN(40), 5+r.IntN(40))
	return v.managerCode.Call("mint", struct {
		Token0, Token1                                         common.Address
		Fee, TickLower, TickUpper                              *big.Int
		Amount0Desired, Amount1Desired, Amount0Min, Amount1Min *big.Int
		Recipient                                              common.Address
		Deadline                                               *big.Int
	}{
		tokens[0].address, tokens[1].address, number(p.pool.fee), lower, upper,
		tokens[0].worth(dollars), tokens[1].worth(dollars), zero, zero, v.address(p.owner), never,
	})
}

// manage has providers open positions, add to their old ones, and take a little out of those with the fees.
// The amounts are small, so that an hour of this leaves the pools about as deep as they were.
func (v *uniswapV3) manage(s *stream) func() {
	return func() {
		i := s.IntN(len(v.positions))
		p, id := v.positions[i], number(i+1)
		dollars := p.pool.depth / 1e9
		switch x := s.Float64(); {
		case x < 0.3:
			s.send(p.owner, v.manager, 900_000, v.mint(s.random, p, dollars))
		case x < 0.65:
			s.send(p.owner, v.manager, 500_000, v.managerCode.Call("increaseLiquidity", struct {
				TokenId, Amount0Desired, Amount1Desired, Amount0Min, Amount1Min, Deadline *big.Int
			}{id, p.pool.tokens[0].worth(dollars), p.pool.tokens[1].worth(dollars), zero, zero, never}))
		default:
			decrease := v.managerCode.Call("decreaseLiquidity", struct {
				TokenId, Liquidity, Amount0Min, Amount1Min, Deadline *big.Int
			}{id, p.pool.liquidity(dollars), zero, zero, never})
			collect := v.managerCode.Call("collect", struct {
				TokenId                *big.Int
				Recipient              common.Address
				Amount0Max, Amount1Max *big.Int
			}{id, v.address(p.owner), everything, everything})
			s.send(p.owner, v.manager, 600_000, v.managerCode.Call("multicall", [][]byte{decrease, collect}))
		}
	}
}

var everything = new(big.Int).Lsh(big.NewInt(1), 127)

func (v *uniswapV3) swaps(s *stream, traders []trader, accounts []int) func() {
	pick, moved := v.picker(s, accounts), prices{}
	return func() {
		t, dollars := traders[pick()], s.around(medianTrade)
		a, b := t.pair(s.random)
		way := moved.choose(s.random, v.route(s.random, a, b), dollars, 300)
		sold, bought := way[0].sold(), way[len(way)-1].bought()
		amount, least := sold.worth(dollars), bought.worth(leastProceeds(s.random, way, dollars))
		var data []byte
		if len(way) == 1 {
			data = v.routerCode.Call("exactInputSingle", struct {
				TokenIn, TokenOut                                       common.Address
				Fee                                                     *big.Int
				Recipient                                               common.Address
				Deadline, AmountIn, AmountOutMinimum, SqrtPriceLimitX96 *big.Int
			}{sold.address, bought.address, number(way[0].fee), v.address(t.account), never, amount, least, zero})
		} else {
			path := slices.Clone(sold.address[:])
			for _, h := range way {
				path = append(append(path, byte(h.fee>>16), byte(h.fee>>8), byte(h.fee)), h.bought().address[:]...)
			}
			data = v.routerCode.Call("exactInput", struct {
				Path                                 []byte
				Recipient                            common.Address
				Deadline, AmountIn, AmountOutMinimum *big.Int
			}{path, v.address(t.account), never, amount, least})
		}
		s.send(t.account, v.router, 1_500_000, data)
	}
}

// hashWords hashes values as abi.encode lays them out, each in a word of its own.
func hashWords(values ...[]byte) common.Hash {
	words := make([]byte, 32*len(values))
	for i, value := range values {
		copy(words[32*(i+1)-len(value):], value)
	}
	return crypto.Keccak256Hash(words)
}
