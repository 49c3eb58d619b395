package workload

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/ops/verify"
)

// A Guesser works out, without an EVM, what swaps do to the slots that they share: reserves, the pools' balances and
// the fee totals. That lets the oracle run a pool's swaps side by side. The oracle believes none of it.
type Guesser struct {
	plan     *Plan
	oracle   *verify.Oracle
	changed  map[slot]uint256.Int
	balances []common.Hash // by pool: the slot in which a token keeps what that pool has gained
	guesses  []verify.Guess
}

type slot struct {
	address common.Address
	index   common.Hash
}

// trade is what a transaction does to pools.
type trade struct {
	path   []int    // of tokens
	amount *big.Int // nil if it only looks at the pool, or has it note the time
	poke   bool     // a lean pool counts these where Uniswap's has the time
}

func (p *Plan) hotPoolOnly() *trade { return &trade{path: p.Pools[0].Tokens[:]} }

const reserveBits = 112 // a pool has both reserves in one slot, and a pair of Uniswap's the time above them

var (
	uniswapReserves = common.Hash{31: 8}
	uniswapPrices   = [2]common.Hash{{31: 9}, {31: 10}}
	reserveMask     = new(uint256.Int).Rsh(new(uint256.Int).SetAllOne(), 256-reserveBits)
)

// Guesser returns a guesser that starts from an oracle's state.
func (p *Plan) Guesser(oracle *verify.Oracle) *Guesser {
	g := &Guesser{plan: p, oracle: oracle, changed: map[slot]uint256.Int{}}
	for _, pool := range p.Pools {
		g.balances = append(g.balances, crypto.Keccak256Hash(common.LeftPadBytes(pool.Address[:], 32), make([]byte, 32)))
	}
	return g
}

// Restart goes back to the oracle's state, and takes back the memory of the guesses so far.
func (g *Guesser) Restart() {
	clear(g.changed)
	g.guesses = g.guesses[:0]
}

// Before guesses what tx will find after the transactions given since Restart. If tx commits, it joins them.
func (g *Guesser) Before(tx *Tx, commits bool, time uint64) []verify.Guess {
	if tx.trade == nil {
		return nil
	}
	p, first, path := g.plan, len(g.guesses), tx.trade.path
	update := func(s slot, change func(*uint256.Int)) {
		value, changed := g.changed[s]
		if changed {
			g.guesses = append(g.guesses, verify.Guess{Address: s.address, Slot: s.index, Value: value.Bytes32()})
		}
		if !commits {
			return
		}
		if !changed {
			value.SetBytes32(g.oracle.Slot(s.address, s.index).Bytes())
		}
		change(&value)
		g.changed[s] = value
	}

	var amount uint256.Int
	if tx.trade.amount != nil {
		amount.SetFromBig(tx.trade.amount)
	}
	update(slot{address: p.feesOf(path[0])}, func(total *uint256.Int) { total.Add(total, new(uint256.Int).Div(&amount, uint256.NewInt(1000))) })
	for i := 1; i < len(path); i++ {
		n, tokenIn, tokenOut := p.poolOf[[2]int{path[i-1], path[i]}], p.Tokens[path[i-1]], p.Tokens[path[i]]
		packed := slot{address: p.Pools[n].Address}
		if p.uniswap != nil {
			packed.index = uniswapReserves
		}
		var before reserves
		var out uint256.Int
		update(packed, func(word *uint256.Int) {
			before = unpack(word)
			after := before
			if out = after.swap(max(tokenIn.Cmp(tokenOut), 0), &amount); p.uniswap != nil {
				after.time = uint32(time)
			} else if tx.trade.poke {
				after.time++
			}
			*word = after.pack()
		})
		update(slot{tokenIn, g.balances[n]}, func(gained *uint256.Int) { gained.Add(gained, &amount) })
		update(slot{tokenOut, g.balances[n]}, func(gained *uint256.Int) { gained.Sub(gained, &out) })
		if p.uniswap != nil && before.time != uint32(time) {
			for side, index := range uniswapPrices {
				update(slot{packed.address, index}, func(sum *uint256.Int) { sum.Add(sum, before.priceSince(side, uint32(time))) })
			}
		}
		amount = out
	}
	return g.guesses[first:]
}

// Series says which earlier transactions one probably depends on, as a verify.Step does. On real bytecode those are
// its own part's: a protocol's transactions contend with each other, and seldom with another protocol's.
func (g *Guesser) Series(d *Drawn) int {
	if g.plan.protocols == nil || d.Attack || g.plan.protocols.Uncontended(d.Part) {
		return 0
	}
	return 1 + int(d.Part)
}

type reserves struct {
	of   [2]uint256.Int
	time uint32
}

func unpack(word *uint256.Int) (r reserves) {
	r.of[0].And(word, reserveMask)
	r.of[1].And(r.of[1].Rsh(word, reserveBits), reserveMask)
	r.time = uint32(word[3] >> 32)
	return r
}

func (r *reserves) pack() (word uint256.Int) {
	word.Or(word.Lsh(&r.of[1], reserveBits), &r.of[0])
	word[3] |= uint64(r.time) << 32
	return word
}

// swap pays amount into one side, at a fee of 0.3%, and returns what leaves the other.
func (r *reserves) swap(side int, amount *uint256.Int) (out uint256.Int) {
	var paid, all uint256.Int
	paid.Mul(amount, uint256.NewInt(997))
	all.Add(all.Mul(&r.of[side], uint256.NewInt(1000)), &paid)
	out.Div(out.Mul(&paid, &r.of[1-side]), &all)
	r.of[side].Add(&r.of[side], amount)
	r.of[1-side].Sub(&r.of[1-side], &out)
	return out
}

// priceSince returns one side's price times the seconds for which it has stood.
func (r *reserves) priceSince(side int, now uint32) *uint256.Int {
	price := new(uint256.Int).Lsh(&r.of[1-side], reserveBits)
	return price.Mul(price.Div(price, &r.of[side]), uint256.NewInt(uint64(now-r.time)))
}
