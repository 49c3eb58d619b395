package sim

import (
	"crypto/ecdsa"
	"encoding/binary"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/contracts"
)

const (
	// Senders have so little that some payments bounce, depending on the order.
	startingWei = 1000
	txGas       = 2_000_000

	// The regulars are the first accounts. The others start with nothing.
	regulars, accounts = 8, 512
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
	for i := range accounts {
		key, err := crypto.ToECDSA(crypto.Keccak256(binary.BigEndian.AppendUint16(nil, uint16(i))))
		must(err)
		c.keys, c.senders = append(c.keys, key), append(c.senders, crypto.PubkeyToAddress(key.PublicKey))
	}
	for i := range byte(8) {
		c.knots = append(c.knots, common.Address{0xc0, 19: i})
	}
	return c
})

// The tally adds its call's first byte to a sum, and logs that. Unlike a knot's, its keys and hashes never depend on
// the calls before, so its runs can be replayed. About one sum in sixteen takes another branch, and so fails a replay.
var tally = common.Address{0xc1}

func tallyCode() []byte {
	p := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.PUSH0, vm.BYTE, vm.PUSH0, vm.SLOAD, vm.ADD, vm.PUSH1, 1, vm.ADD)
	p.Op(vm.DUP1, vm.PUSH0, vm.SSTORE, vm.DUP1, vm.PUSH0, vm.MSTORE, vm.PUSH1, 32, vm.PUSH0, vm.LOG0, vm.PUSH1, 15, vm.AND)
	return p.Push(p.Size()+4).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST).Bytes()
}

// genesis leaves the last senders without an account.
func genesis() map[common.Address]cluster.Account {
	c, all := theCast(), map[common.Address]cluster.Account{}
	for _, knot := range c.knots {
		all[knot] = cluster.Account{Nonce: 1, Code: c.code}
	}
	all[tally] = cluster.Account{Nonce: 1, Code: tallyCode()}
	for _, sender := range c.senders[:6] {
		all[sender] = cluster.Account{Balance: (*hexutil.Big)(big.NewInt(startingWei))}
	}
	return all
}

// A kind fills in a transaction, which is addressed to some knot already.
type kind func(*types.LegacyTx)

// A mix makes transactions. Each seed leaves out some kinds, so that the others meet more often.
type mix struct {
	w        *world
	knots    []common.Address
	stir     kind
	kinds    []kind
	slow     float64 // how many outlast a block
	accounts int     // in use
	made     int64
}

func newMix(w *world) *mix {
	c := theCast()
	m := &mix{w: w, knots: c.knots[:2+w.rand.IntN(len(c.knots)-1)], slow: pick(w, []float64{0, 0, 0.03})}
	number := func(below int) *big.Int { return big.NewInt(w.rand.Int64N(int64(below))) }
	call := func(method string, args func() []any) kind {
		return func(tx *types.LegacyTx) { tx.Data = c.knot.Call(method, args()...) }
	}
	upTo := func(n int) func() []any { return func() []any { return []any{number(n)} } }
	none, other := func() []any { return nil }, func() []any { return []any{m.knot()} }
	m.stir = call("stir", upTo(1000))
	m.kinds = append(m.kinds, m.stir)
	for _, kind := range []kind{
		m.stir,
		call("hop", func() []any { return []any{m.path(), number(8)} }),
		func(tx *types.LegacyTx) { tx.Data, tx.Value = c.knot.Call("hop", m.path(), number(8)), number(200) },
		call("mint", none),
		call("dispatch", func() []any { return []any{m.knots} }),
		call("tick", none),
		call("drop", none),
		call("stamp", none),
		call("lurk", none),
		call("chase", upTo(6)),
		func(tx *types.LegacyTx) { tx.Data = c.knot.Call("census", number(pick(w, []int{10, 10, 10, 250}))) },
		call("copy", other),
		call("herald", other),
		call("probe", func() []any { return []any{pick(w, c.senders[:regulars])} }),
		call("spawn", none),
		call("water", none),
		call("sprout", none),
		call("chatter", func() []any { return []any{big.NewInt(pick(w, []int64{1, 1, 1, 682}))} }),
		func(tx *types.LegacyTx) { tx.To, tx.Value = new(pick(w, c.senders[:regulars])), number(startingWei) },
		func(tx *types.LegacyTx) { tx.To, tx.Data = nil, c.bud.Deploy() },
	} {
		if w.chance(0.5) {
			m.kinds = append(m.kinds, kind)
		}
	}
	return m
}

// toil takes a gateway's core for about that long, as far as the limit on gas allows.
func (m *mix) toil(lasts time.Duration, drops bool) kind {
	gas := min(uint64(lasts/m.w.gasTime), evm.MaxTxGas-txGas)
	return func(tx *types.LegacyTx) {
		tx.Data, tx.Gas = theCast().knot.Call("toil", new(big.Int).SetUint64(gas), drops), gas+txGas
	}
}

// shout may emit more logs than a payer's inexact attempts may claim in a block. It is too slow to be a flood's favourite.
func shout(tx *types.LegacyTx) {
	tx.Data, tx.Gas = theCast().knot.Call("chatter", big.NewInt(limits.InexactLogs/4+limits.OrdinaryLogs)), 3*txGas
}

func (m *mix) any() kind {
	if m.w.chance(m.slow) {
		return shout
	}
	if m.w.chance(m.slow) {
		return m.toil(m.w.between(20*ms, 2*entry.BlockInterval), m.w.chance(0.7))
	}
	return pick(m.w, m.kinds)
}

// favourites chooses among a few kinds of call to one contract.
func (m *mix) favourites() func() kind {
	to, kinds := m.knot(), []kind{pick(m.w, m.kinds), pick(m.w, m.kinds), m.stir}[:1+m.w.rand.IntN(3)]
	return func() kind {
		return func(tx *types.LegacyTx) {
			tx.To = &to
			pick(m.w, kinds)(tx)
		}
	}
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

func (m *mix) sign(sender int, nonce uint64, fill kind, authorizations ...types.SetCodeAuthorization) *evm.Tx {
	m.made++ // as the price, it makes rivals differ
	data := &types.LegacyTx{Nonce: nonce, To: new(m.knot()), Gas: txGas, GasPrice: big.NewInt(m.made)}
	fill(data)
	raw, err := types.MustSignNewTx(theCast().keys[sender], signer, withAuthorizations(data, authorizations)).MarshalBinary()
	must(err)
	tx, err := evm.Decode(raw, theCast().senders[sender])
	must(err)
	tx.Hash = crypto.Keccak256Hash(raw)
	return tx
}

// key returns one that transactions are likely to change.
func (m *mix) key() entry.Key {
	if m.w.chance(0.3) {
		return entry.Key{Address: pick(m.w, theCast().senders[:regulars]), Kind: entry.Balance}
	}
	return entry.Key{Address: m.knot(), Slot: common.Hash{31: byte(m.w.rand.IntN(3))}}
}
