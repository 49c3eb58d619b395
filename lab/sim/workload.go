package sim

import (
	"crypto/ecdsa"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/contracts"
)

const (
	// Senders have so little that some payments bounce, depending on the order.
	startingWei = 1000
	txGas       = 2_000_000
)

var signer = types.LatestSignerForChainID(big.NewInt(chainID))

// The cast is the same for every seed.
type cast struct {
	knot    *contracts.Artifact
	bud     *contracts.Artifact
	code    []byte // a deployed Knot's
	knots   []common.Address
	keys    []*ecdsa.PrivateKey
	senders []common.Address
}

var theCast = sync.OnceValue(func() *cast {
	c := &cast{knot: contracts.Get("Knot"), bud: contracts.Get("Bud")}
	var err error
	c.code, err = verify.New(chainID).Call(messageOf(&evm.Message{Gas: evm.MaxTxGas, Data: c.knot.Deploy()}), verify.Block{})
	must(err)
	for i := range byte(8) {
		key, err := crypto.ToECDSA(crypto.Keccak256([]byte{i}))
		must(err)
		c.keys, c.senders = append(c.keys, key), append(c.senders, crypto.PubkeyToAddress(key.PublicKey))
		c.knots = append(c.knots, common.Address{0xc0, 19: i})
	}
	return c
})

// genesis leaves the last senders without an account.
func genesis() map[common.Address]cluster.Account {
	c, accounts := theCast(), map[common.Address]cluster.Account{}
	for _, knot := range c.knots {
		accounts[knot] = cluster.Account{Nonce: 1, Code: c.code}
	}
	for _, sender := range c.senders[:6] {
		accounts[sender] = cluster.Account{Balance: (*hexutil.Big)(big.NewInt(startingWei))}
	}
	return accounts
}

// A mix makes transactions. Each seed leaves out some kinds, so that the others meet more often.
type mix struct {
	w     *world
	knots []common.Address
	kinds []func(*types.LegacyTx)
	made  int64
}

func newMix(w *world) *mix {
	c := theCast()
	m := &mix{w: w, knots: c.knots[:2+w.rand.IntN(len(c.knots)-1)]}
	number := func(below int) *big.Int { return big.NewInt(w.rand.Int64N(int64(below))) }
	call := func(method string, args func() []any) func(*types.LegacyTx) {
		return func(tx *types.LegacyTx) { tx.Data = c.knot.Call(method, args()...) }
	}
	none, other := func() []any { return nil }, func() []any { return []any{m.knot()} }
	stir := call("stir", func() []any { return []any{number(1000)} })
	m.kinds = append(m.kinds, stir)
	for _, kind := range []func(*types.LegacyTx){
		stir,
		call("hop", func() []any { return []any{m.path(), number(8)} }),
		func(tx *types.LegacyTx) { tx.Data, tx.Value = c.knot.Call("hop", m.path(), number(8)), number(200) },
		call("mint", none),
		call("dispatch", func() []any { return []any{m.knots} }),
		call("tick", none),
		call("copy", other),
		call("herald", other),
		call("probe", func() []any { return []any{pick(w, c.senders)} }),
		call("spawn", none),
		call("water", none),
		func(tx *types.LegacyTx) { tx.To, tx.Value = new(pick(w, c.senders)), number(startingWei) },
		func(tx *types.LegacyTx) { tx.To, tx.Data = nil, c.bud.Deploy() },
	} {
		if w.chance(0.6) {
			m.kinds = append(m.kinds, kind)
		}
	}
	return m
}

// knot favours the first ones.
func (m *mix) knot() common.Address {
	return m.knots[min(m.w.rand.IntN(len(m.knots)), m.w.rand.IntN(len(m.knots)))]
}

func (m *mix) path() (path []common.Address) {
	for range 1 + m.w.rand.IntN(4) {
		path = append(path, m.knot())
	}
	return path
}

// next returns a transaction of any kind or, from a loyal sender, a call of the busiest contract alone.
func (m *mix) next(sender int, nonce uint64, loyal bool) *evm.Tx {
	m.made++ // as the price, it makes rivals differ
	data := &types.LegacyTx{Nonce: nonce, To: new(m.knot()), Gas: txGas, GasPrice: big.NewInt(m.made)}
	kinds := m.kinds
	if loyal {
		data.To, kinds = &m.knots[0], kinds[:1]
	}
	pick(m.w, kinds)(data)
	raw, err := types.MustSignNewTx(theCast().keys[sender], signer, data).MarshalBinary()
	must(err)
	tx, err := evm.Check(raw, chainID)
	must(err)
	return tx
}

// key returns one that transactions are likely to change.
func (m *mix) key() entry.Key {
	if m.w.chance(0.3) {
		return entry.Key{Address: pick(m.w, theCast().senders), Kind: entry.Balance}
	}
	return entry.Key{Address: m.knot(), Slot: common.Hash{31: byte(m.w.rand.IntN(3))}}
}
