package workload

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/workload/protocols"
)

// A Guesser works out, without an EVM, what swaps and payments do to the slots that they share: reserves, balances, approvals
// and the fee totals. That lets the oracle run a pool's swaps side by side. The oracle believes none of it.
type Guesser struct {
	plan     *Plan
	oracle   *verify.Oracle
	changed  map[slot]change
	steps    int           // the calls of Before so far
	balances []common.Hash // by pool: the slot in which a token keeps what that pool has gained
	guesses  []verify.Guess
}

type slot struct {
	address common.Address
	index   common.Hash
}

// A change is the value that a step probably left in a slot.
type change struct {
	value uint256.Int
	step  int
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
	g := &Guesser{plan: p, oracle: oracle, changed: map[slot]change{}}
	for _, pool := range p.Pools {
		g.balances = append(g.balances, BalanceSlot(pool.Address))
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
	g.steps++
	first, step := len(g.guesses), guessedStep{g, commits, uint32(time)}
	if tx.trade != nil {
		step.trade(tx.trade)
	}
	if tx.payment != nil {
		step.pay(tx.From.Address, tx.payment)
	}
	return g.guesses[first:]
}

// guessedStep adds one transaction to a Guesser.
type guessedStep struct {
	*Guesser
	commits bool
	time    uint32
}

// update guesses what the step finds in a slot, and notes what it leaves there.
func (g guessedStep) update(s slot, apply func(*uint256.Int)) {
	last, changed := g.changed[s]
	// The oracle knows better what a finished step left, and what others have done to the slot since.
	unfinished := changed && g.steps-last.step <= verify.MaxInPipeline
	if unfinished {
		g.guesses = append(g.guesses, verify.Guess{Address: s.address, Slot: s.index, Value: last.value.Bytes32()})
	}
	if !g.commits {
		return
	}
	if !unfinished {
		last.value.SetBytes32(g.oracle.Slot(s.address, s.index).Bytes())
	}
	apply(&last.value)
	g.changed[s] = change{last.value, g.steps}
}

func (g guessedStep) add(s slot, amount *uint256.Int) {
	g.update(s, func(value *uint256.Int) { value.Add(value, amount) })
}

func (g guessedStep) subtract(s slot, amount *uint256.Int) { g.add(s, new(uint256.Int).Neg(amount)) }

func (g guessedStep) trade(t *trade) {
	p, path := g.plan, t.path
	var amount uint256.Int
	if t.amount != nil {
		amount.SetFromBig(t.amount)
	}
	g.add(slot{address: p.feesOf(path[0])}, new(uint256.Int).Div(&amount, uint256.NewInt(1000)))
	for i := 1; i < len(path); i++ {
		n, tokenIn, tokenOut := p.poolOf[[2]int{path[i-1], path[i]}], p.Tokens[path[i-1]], p.Tokens[path[i]]
		var out uint256.Int
		if side := sideOf(tokenIn, tokenOut); p.uniswap != nil {
			out = g.swapOnUniswap(p.Pools[n].Address, side, &amount)
		} else {
			out = g.swapOnLeanPool(p.Pools[n].Address, side, &amount, t.poke)
		}
		g.add(slot{tokenIn, g.balances[n]}, &amount)
		g.subtract(slot{tokenOut, g.balances[n]}, &out)
		amount = out
	}
}

func (g guessedStep) pay(sender common.Address, p *protocols.Payment) {
	amount := uint256.MustFromBig(p.Amount)
	if p.Minted {
		g.add(slot{p.Token.Address, p.Token.Supply()}, amount)
		return
	}
	g.transfer(p.Token, sender, p.To, amount)
	if p.Router == (common.Address{}) {
		return
	}
	if p.Token.Stablecoin {
		g.subtract(slot{p.Token.Address, p.Token.Approval(sender, p.Router)}, amount)
	}
	out := g.swapOnUniswap(p.To, sideOf(p.Token.Address, p.Bought.Address), amount)
	g.transfer(p.Bought, p.To, sender, &out)
}

func (g guessedStep) transfer(token protocols.Ledger, from, to common.Address, amount *uint256.Int) {
	g.subtract(slot{token.Address, token.Balance(from)}, amount)
	g.add(slot{token.Address, token.Balance(to)}, amount)
}

// sideOf returns which of a pool's two reserves is that of the token that is paid in.
func sideOf(tokenIn, tokenOut common.Address) int { return max(tokenIn.Cmp(tokenOut), 0) }

func (g guessedStep) swapOnLeanPool(pool common.Address, side int, amount *uint256.Int, poke bool) (out uint256.Int) {
	g.update(slot{address: pool}, func(word *uint256.Int) {
		r := unpack(word)
		if out = r.swap(side, amount); poke {
			r.time++
		}
		*word = r.pack()
	})
	return out
}

func (g guessedStep) swapOnUniswap(pair common.Address, side int, amount *uint256.Int) (out uint256.Int) {
	var before reserves
	g.update(slot{pair, uniswapReserves}, func(word *uint256.Int) {
		before = unpack(word)
		after := before
		out = after.swap(side, amount)
		after.time = g.time
		*word = after.pack()
	})
	if before.time != g.time {
		for side, index := range uniswapPrices {
			g.add(slot{pair, index}, before.priceSince(side, g.time))
		}
	}
	return out
}

// Series says which earlier transactions one probably depends on, as a verify.Step does. On real bytecode those are
// its own part's: a protocol's transactions contend with each other, and seldom with another protocol's.
func (g *Guesser) Series(d *Drawn) int {
	if g.plan.protocols == nil || d.Attack || d.Setup || protocols.Guessable(d.Part) {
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
