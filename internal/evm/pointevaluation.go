package evm

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	kzg "github.com/crate-crypto/go-eth-kzg"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
	"github.com/ethereum/go-ethereum/params"
)

// go-ethereum's point evaluation (EIP-4844) first loads the whole trusted setup, which takes 2.5 s in
// each process, for 50,000 gas. Checking a proof needs only one point of it.
type promptPointEvaluation struct{ vm.PrecompiledContract }

// tauG2 is that point: the second of the setup's g2_monomial.
var tauG2 = sync.OnceValue(func() (point bls.G2Affine) {
	_, err := point.SetBytes(common.FromHex("b5bfd7dd8cdeb128843bc287230af38926187075cbfbefa81009a2ce615ac53d2914e5870cb452d2afaaab24f3499f72" +
		"185cbfee53492714734429b7b38608e23926c911cceceac9a36851477ba4c60b087041de621000edc98edada20c1def2"))
	if err != nil {
		panic(err)
	}
	return point
})

var errBadProof = errors.New("error verifying kzg proof")

func (p promptPointEvaluation) Run(input []byte) ([]byte, error) {
	if len(input) != 192 || kzg4844.CalcBlobHashV1(sha256.New(), (*kzg4844.Commitment)(input[96:])) != [32]byte(input) {
		return p.PrecompiledContract.Run(input) // which refuses it before it loads anything
	}
	z, zErr := kzg.DeserializeScalar(kzg.Scalar(input[32:]))
	y, yErr := kzg.DeserializeScalar(kzg.Scalar(input[64:]))
	commitment, commitmentErr := kzg.DeserializeKZGCommitment(kzg.KZGCommitment(input[96:]))
	proof, proofErr := kzg.DeserializeKZGProof(kzg.KZGProof(input[144:]))
	if err := errors.Join(zErr, yErr, commitmentErr, proofErr); err != nil {
		return nil, fmt.Errorf("%w: %v", errBadProof, err)
	}
	// The proof holds if e(commitment - y*G1 + z*proof, G2) = e(proof, tau*G2).
	var left, term bls.G1Affine
	left.Sub(&commitment, term.ScalarMultiplicationBase(y.BigInt(new(big.Int))))
	left.Add(&left, term.ScalarMultiplication(&proof, z.BigInt(new(big.Int))))
	_, _, _, g2 := bls.Generators()
	if holds, err := bls.PairingCheck([]bls.G1Affine{left, *proof.Neg(&proof)}, []bls.G2Affine{g2, tauG2()}); err != nil || !holds {
		return nil, errBadProof
	}
	return append(common.BigToHash(big.NewInt(params.BlobTxFieldElementsPerBlob)).Bytes(), common.BigToHash(fr.Modulus()).Bytes()...), nil
}
