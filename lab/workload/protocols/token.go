package protocols

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	openingDollars = 1e11 // a holder has at least this worth of a token, which lasts a bot for hours
	tooManyDollars = 1000 * openingDollars
	importGas      = 32_000
	importsPerStep = 500 // as many as one transaction has gas for
)

// A token is an ERC-20 token, and who holds it when the load starts.
type token struct {
	address  common.Address
	decimals int
	price    float64 // in dollars, at the start
	isDollar bool

	holders   []common.Address
	holds     map[common.Address]bool
	approvals []approval
}

type approval struct {
	spender common.Address
	holders []common.Address
}

func (t *token) ledger() Ledger { return Ledger{t.address, t.isDollar} }

// unit is the worth in dollars of the token's smallest amount.
func (t *token) unit() float64 { return t.price / math.Pow10(t.decimals) }

// worth returns the amount of the token that costs so many dollars.
func (t *token) worth(dollars float64) *big.Int { return whole(dollars / t.unit()) }

// feedPrice is a multiple of the token's price, as a PriceFeed gives it.
func (t *token) feedPrice(multiple float64) *big.Int { return whole(t.price * multiple * 1e8) }

// give makes an address a holder, who has approved the spenders.
func (t *token) give(holder common.Address, spenders ...common.Address) {
	if !t.holds[holder] {
		t.holds[holder], t.holders = true, append(t.holders, holder)
	}
	for _, spender := range spenders {
		i := slices.IndexFunc(t.approvals, func(a approval) bool { return a.spender == spender })
		if i < 0 {
			i, t.approvals = len(t.approvals), append(t.approvals, approval{spender: spender})
		}
		t.approvals[i].holders = append(t.approvals[i].holders, holder)
	}
}

// sorted returns two tokens in the order in which Uniswap keeps them.
func sorted(a, b *token) [2]*token {
	if a.address.Cmp(b.address) > 0 {
		return [2]*token{b, a}
	}
	return [2]*token{a, b}
}

func (w *world) addToken(address common.Address, decimals int, price float64) *token {
	t := &token{address: address, decimals: decimals, price: price, holds: map[common.Address]bool{}}
	w.allTokens = append(w.allTokens, t)
	return t
}

func (w *world) newToken(price float64) *token {
	return w.addToken(w.deploy(stageTokens, w.erc20.Deploy(fmt.Sprint("T", len(w.allTokens)), w.seeder)), 18, price)
}

func (w *world) newDollar() *token {
	issuer, coin := w.script(stageTokens), w.code.get("Stablecoin")
	logic := issuer.deploy(coin.Deploy())
	proxy := w.code.get("TransparentUpgradeableProxy").Deploy(logic, issuer.address, coin.Call("initialize", w.seeder))
	dollar := w.addToken(issuer.deploy(proxy), 6, 1)
	dollar.isDollar = true
	return dollar
}

// addDormantHolders makes up the old state with holders who never send.
func (w *world) addDormantHolders() {
	missing := w.OldSlots
	for _, t := range w.allTokens {
		missing -= len(t.holders)
		for _, a := range t.approvals {
			missing -= len(a.holders)
		}
	}
	for i := range missing {
		t := w.allTokens[i%len(w.allTokens)]
		t.holders = append(t.holders, common.BytesToAddress(crypto.Keccak256(binary.BigEndian.AppendUint64(nil, w.Uint64()))))
	}
}

func (w *world) importHolders(t *token) {
	importing := func(method string, holders []common.Address, argument any) step {
		return step{t.address, importGas * uint64(1+len(holders)), w.erc20.Call(method, holders, argument)}
	}
	least := t.worth(openingDollars)
	for some := range slices.Chunk(t.holders, importsPerStep) {
		call := w.pack([]step{importing("importHolders", some, least)})[0]
		call.Payment = &Payment{Token: t.ledger(), Amount: openingBalances(some, least), Minted: true}
		w.script(stageProtocols).add(call)
	}
	var steps []step
	for _, a := range t.approvals {
		for some := range slices.Chunk(a.holders, importsPerStep) {
			steps = append(steps, importing("importApprovals", some, a.spender))
		}
	}
	w.seed(stageProtocols, steps...)
}

// openingBalances returns the sum of what importHolders gives, as in source/Tokens.sol.
func openingBalances(holders []common.Address, least *big.Int) *big.Int {
	sum, extra := new(big.Int).Mul(least, number(len(holders))), new(big.Int)
	for _, holder := range holders {
		sum.Add(sum, extra.Mod(extra.SetBytes(holder[:]), least))
	}
	return sum
}

// transfer sends a token's transfer.
func (w *world) transfer(s *stream, from int, t *token, to common.Address, dollars float64) {
	paid := &Payment{Token: t.ledger(), To: to, Amount: t.worth(dollars)}
	s.add(Call{From: from, To: &t.address, Gas: 100_000, Data: w.erc20.Call("transfer", to, paid.Amount), Payment: paid})
}
