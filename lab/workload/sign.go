package workload

import (
	"encoding/binary"
	"math/big"
	"slices"
	"sync"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
)

// SignAll returns each transaction's bytes as Sign would, but for another valid signature, in a fraction of the time.
// Its secret nonces are consecutive and follow from the transactions, so THE SIGNATURES GIVE THE KEYS AWAY.
// It is for accounts that follow from a seed, and no others.
func SignAll(txs []*Drawn, chainID uint64, gasPrice *big.Int) [][]byte {
	unsigned := make([]common.Hash, len(txs))
	var scratch []byte
	for i, tx := range txs {
		scratch = tx.appendRLP(scratch[:0], gasPrice, chainID, nil, nil)
		unsigned[i] = crypto.Keccak256Hash(scratch)
	}
	var k secp256k1.ModNScalar
	k.SetByteSlice(crypto.Keccak256(binary.BigEndian.AppendUint64(unsigned[0][:], uint64(txs[0].Index))))
	inverses, points := series(k, len(txs))
	invertAll(inverses, (*secp256k1.ModNScalar).InverseNonConst)

	raws := make([][]byte, len(txs))
	for i, tx := range txs {
		r, s, parity := tx.From.sign(unsigned[i], &inverses[i], &points[i])
		raws[i] = tx.appendRLP(make([]byte, 0, len(tx.Data)+128), gasPrice, 35+2*chainID+uint64(parity), r[:], s[:])
	}
	return raws
}

// sign signs with a secret nonce k, given its inverse and its affine point.
func (a *Account) sign(digest common.Hash, inverse *secp256k1.ModNScalar, point *secp256k1.JacobianPoint) (_, _ [32]byte, parity byte) {
	var r, s, z secp256k1.ModNScalar // s = (z + r·key) / k
	r.SetBytes(point.X.Bytes())
	z.SetByteSlice(digest[:])
	s.SetBytes(&a.Key)
	s.Mul(&r).Add(&z).Mul(inverse)
	parity = byte(point.Y.IsOddBit())
	if s.IsOverHalfOrder() {
		s.Negate()
		parity ^= 1
	}
	return r.Bytes(), s.Bytes(), parity
}

// signDigest returns r, s and v for a contract to check. Its secret nonce is always one, so it too gives the key away.
func (a *Account) signDigest(digest common.Hash) []byte {
	r, s, parity := a.sign(digest, new(secp256k1.ModNScalar).SetInt(1), generator())
	return slices.Concat(r[:], s[:], []byte{27 + parity})
}

// appendRLP encodes a legacy transaction.
func (tx *Tx) appendRLP(b []byte, gasPrice *big.Int, v uint64, r, s []byte) []byte {
	w := rlp.NewEncoderBuffer(nil)
	defer w.Flush()
	number := func(n *big.Int) {
		if n == nil {
			n = zero
		}
		w.WriteBigInt(n)
	}
	var to []byte
	if tx.To != nil {
		to = tx.To[:]
	}
	list := w.List()
	w.WriteUint64(tx.Nonce)
	number(gasPrice)
	w.WriteUint64(tx.Gas)
	w.WriteBytes(to)
	number(tx.Value)
	w.WriteBytes(tx.Data)
	w.WriteUint64(v)
	w.WriteBytes(common.TrimLeftZeroes(r))
	w.WriteBytes(common.TrimLeftZeroes(s))
	w.ListEnd(list)
	return w.AppendToBytes(b)
}

// generator is not computed at the start, because that would leave a table of 640 KB in every node.
var generator = sync.OnceValue(func() *secp256k1.JacobianPoint {
	g := new(secp256k1.JacobianPoint)
	secp256k1.ScalarBaseMultNonConst(new(secp256k1.ModNScalar).SetInt(1), g)
	g.ToAffine()
	return g
})

// series returns n consecutive scalars and their affine points, each for an addition and not a multiplication.
func series(first secp256k1.ModNScalar, n int) ([]secp256k1.ModNScalar, []secp256k1.JacobianPoint) {
	scalars, points, zs := make([]secp256k1.ModNScalar, n), make([]secp256k1.JacobianPoint, n), make([]secp256k1.FieldVal, n)
	scalars[0] = first
	secp256k1.ScalarBaseMultNonConst(&first, &points[0])
	for i := range n {
		if zs[i] = points[i].Z; i+1 < n {
			scalars[i+1].SetInt(1).Add(&scalars[i])
			secp256k1.AddNonConst(&points[i], generator(), &points[i+1])
		}
	}
	invertAll(zs, (*secp256k1.FieldVal).Inverse)
	for i := range points {
		var square secp256k1.FieldVal
		square.SquareVal(&zs[i])
		points[i].X.Mul(&square).Normalize()
		points[i].Y.Mul(square.Mul(&zs[i])).Normalize()
		points[i].Z.SetInt(1)
	}
	return scalars, points
}

// invertAll inverts each value, with one inversion of their product.
func invertAll[T any, P interface {
	*T
	Mul(*T) *T
}](values []T, invert func(*T) *T) {
	products := slices.Clone(values)
	for i := 1; i < len(values); i++ {
		P(&products[i]).Mul(&products[i-1])
	}
	inverse := invert(&products[len(values)-1]) // of the product of values[:i+1]
	for i := len(values) - 1; i > 0; i-- {
		P(&products[i-1]).Mul(inverse)
		P(inverse).Mul(&values[i])
		values[i] = products[i-1]
	}
	values[0] = *inverse
}
