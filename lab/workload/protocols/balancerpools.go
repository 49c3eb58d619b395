package protocols

import (
	"encoding/binary"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/contracts"
)

// weights are each token's share of a pool's worth.
type weights map[*token]float64

// A balancerPool has two or more tokens.
type balancerPool struct {
	id      common.Hash
	tokens  []*token // sorted
	weights weights
}

// How the vault keeps a pool's balances. It is part of the pool's ID.
const (
	generalPool = iota
	minimalSwapInfoPool
	twoTokenPool
)

// deployBalancer returns the vault with its pools, and their tokens with the busiest first.
// Each token has a pool with ether that keeps a price history. The busiest share one of five tokens, and stablecoins have their own.
func deployBalancer(m market) (*balancer, []*token) {
	volatile := m.tokens(2 + max(m.contracts/100, 3))
	dollar, ether, stablecoins := volatile[0], volatile[1], []*token{m.newToken(1), m.newToken(1)}
	b := &balancer{
		market: m, exchange: exchange{ether, map[[2]*token][]*pool{}}, vaultCode: m.code.get("Vault"),
		byAddress: map[common.Address]*balancerPool{}, stable: map[*token]bool{stablecoins[0]: true, stablecoins[1]: true},
	}
	admin := m.script(stageProtocols) // the vault numbers its pools, so one script makes them all
	authorizer := admin.deploy(m.code.get("Authorizer").Deploy(admin.address))
	var none common.Address // no wrapped ether
	b.vault = admin.deploy(b.vaultCode.Deploy(authorizer, none, zero, zero))
	m.landmark("pool", b.vault)

	pairs := b.newFactory(admin, "WeightedPool2TokensFactory", twoTokenPool)
	pairs.create(weights{dollar: 0.5, ether: 0.5}, 8000*medianTrade, 500)
	for _, t := range volatile[2:] {
		pairs.create(weights{t: 0.8, ether: 0.2}, 6000*medianTrade, 3000)
	}
	index := weights{dollar: 0.25, ether: 0.35, volatile[2]: 0.2, volatile[3]: 0.1, volatile[4]: 0.1}
	b.newFactory(admin, "WeightedPoolFactory", minimalSwapInfoPool).create(index, 20_000*medianTrade, 1500)
	pegged := weights{dollar: 1. / 3, stablecoins[0]: 1. / 3, stablecoins[1]: 1. / 3}
	b.newFactory(admin, "StablePoolFactory", generalPool).create(pegged, 20_000*medianTrade, 100)

	tokens := slices.Concat(volatile[:3], stablecoins, volatile[3:])
	for _, t := range tokens {
		t.give(m.seeder, b.vault)
	}
	return b, tokens
}

// A poolFactory makes one kind of pool.
type poolFactory struct {
	*balancer
	admin   *script
	code    *contracts.Artifact
	factory common.Address
	kind    uint16
	made    uint64
}

func (b *balancer) newFactory(admin *script, name string, kind uint16) *poolFactory {
	code := b.code.get(name)
	return &poolFactory{balancer: b, admin: admin, code: code, factory: admin.deploy(code.Deploy(b.vault)), kind: kind}
}

// create makes a pool and puts so many dollars in. The fee is in millionths.
func (f *poolFactory) create(w weights, dollars float64, fee int) {
	const amplification, keepsPriceHistory = 200, true
	f.made++
	p := f.addPool(crypto.CreateAddress(f.factory, f.made), f.kind, w, dollars, fee)
	var fractions []*big.Int
	for _, t := range p.tokens {
		fractions = append(fractions, big.NewInt(int64(math.Round(100*w[t]))*1e16))
	}
	var owner common.Address // nobody can change the fee
	rate := big.NewInt(int64(fee) * 1e12)
	settings := map[uint16][]any{
		generalPool:         {number(amplification), rate, owner},
		minimalSwapInfoPool: {fractions, rate, owner},
		twoTokenPool:        {fractions, rate, keepsPriceHistory, owner},
	}
	f.admin.call(f.factory, f.code.Call("create", append([]any{"Pool", "BPT", p.assets()}, settings[f.kind]...)...))
	f.seed(stagePositions, step{f.vault, 1_000_000, f.changeLiquidity(firstJoin, p, f.seeder, dollars)})
}

// addPool notes the vault's next pool. For routes and prices, every two of its tokens count as a pool of their own.
func (b *balancer) addPool(address common.Address, kind uint16, w weights, dollars float64, fee int) *balancerPool {
	p := &balancerPool{weights: w}
	copy(p.id[:], address[:])
	binary.BigEndian.PutUint16(p.id[20:], kind)
	binary.BigEndian.PutUint64(p.id[24:], uint64(len(b.byAddress)))
	for t := range w {
		p.tokens = append(p.tokens, t)
	}
	slices.SortFunc(p.tokens, func(x, y *token) int { return x.address.Cmp(y.address) })
	for i, x := range p.tokens {
		for _, y := range p.tokens[i+1:] {
			b.add(&pool{address: address, tokens: [2]*token{x, y}, fee: fee, depth: 2 * dollars / (1/w[x] + 1/w[y])})
		}
	}
	b.byAddress[address] = p
	b.deployed++
	return p
}

func (p *balancerPool) assets() (assets []common.Address) {
	for _, t := range p.tokens {
		assets = append(assets, t.address)
	}
	return assets
}

// The changes of liquidity, as a pool numbers them.
const (
	firstJoin = iota
	joinWithTokens
	exitForTokens
)

// changeLiquidity is a call that moves so many dollars into a pool or out of it, in proportion to its weights.
func (b *balancer) changeLiquidity(change int, p *balancerPool, owner common.Address, dollars float64) []byte {
	var amounts []*big.Int
	for _, t := range p.tokens {
		amounts = append(amounts, t.worth(dollars*p.weights[t]))
	}
	method, shares := "joinPool", zero // the least to get, or the most to give up
	if change == exitForTokens {
		method, shares = "exitPool", common.MaxHash.Big()
	}
	var data []byte // the change, the amounts and the shares, as the ABI encodes them
	for _, word := range append([]*big.Int{number(change), number(3 * 32), shares, number(len(amounts))}, amounts...) {
		data = append(data, common.BigToHash(word).Bytes()...)
	}
	request := struct {
		Assets                                 []common.Address
		MaxAmountsIn, MinAmountsOut            []*big.Int
		UserData                               []byte
		FromInternalBalance, ToInternalBalance bool
	}{Assets: p.assets(), MaxAmountsIn: amounts, MinAmountsOut: amounts, UserData: data}
	return b.vaultCode.Call(method, p.id, owner, owner, request)
}
