package evm

import (
	"bytes"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

const chainID = 7

var key, _ = crypto.ToECDSA(bytes.Repeat([]byte{1}, 32))

func sign(signer types.Signer, data types.TxData) []byte {
	raw, _ := types.MustSignNewTx(key, signer, data).MarshalBinary()
	return raw
}

func signed(data types.TxData) []byte {
	return sign(types.LatestSignerForChainID(big.NewInt(chainID)), data)
}

func validTxs() [][]byte {
	list := types.AccessList{{Address: a, StorageKeys: []common.Hash{{1}, {2}}}, {Address: b}}
	return [][]byte{
		sign(types.HomesteadSigner{}, &types.LegacyTx{To: &a, Gas: 21000}),
		signed(&types.LegacyTx{Nonce: 300, Gas: MaxTxGas, Data: []byte{1}, Value: big.NewInt(5), GasPrice: big.NewInt(1e9)}),
		signed(&types.AccessListTx{To: &a, Gas: 50000, AccessList: list}),
		signed(&types.DynamicFeeTx{To: &b, Nonce: 1, Gas: 50000, GasFeeCap: big.NewInt(9), GasTipCap: big.NewInt(2), Data: []byte("data"), AccessList: list}),
		signed(&types.SetCodeTx{To: b, Gas: 90000, AccessList: list, AuthList: []types.SetCodeAuthorization{{Address: a, Nonce: 2}}}),
	}
}

func TestCheckRecoversTheSender(t *testing.T) {
	for _, raw := range validTxs() {
		if tx, err := Check(raw, chainID); err != nil || tx.From != crypto.PubkeyToAddress(key.PublicKey) {
			t.Errorf("%x: got %+v, %v", raw, tx, err)
		}
	}
}

func TestCheckRefuses(t *testing.T) {
	low := types.MustSignNewTx(key, types.HomesteadSigner{}, &types.LegacyTx{To: &a, Gas: 21000})
	v, r, s := low.RawSignatureValues()
	highS, _ := types.NewTx(&types.LegacyTx{To: &a, Gas: 21000, V: v.Sub(big.NewInt(27+28), v), R: r, S: s.Sub(crypto.S256().Params().N, s)}).MarshalBinary()

	for want, raw := range map[string][]byte{
		"typed transaction too short":           nil,
		"rlp:":                                  append(validTxs()[0], 0),
		"oversized data":                        signed(&types.LegacyTx{To: &a, Gas: MaxTxGas, Data: make([]byte, MaxTxBytes)}),
		"type not supported: type 3":            signed(&types.BlobTx{Gas: 21000}),
		"at least one authorization":            signed(&types.SetCodeTx{Gas: 21000}),
		"invalid transaction v, r, s":           highS,
		"invalid chain id":                      sign(types.LatestSignerForChainID(big.NewInt(1)), &types.LegacyTx{To: &a, Gas: 21000}),
		"intrinsic gas too low":                 signed(&types.LegacyTx{To: &a, Gas: 20999}),
		"insufficient gas for floor data":       signed(&types.LegacyTx{To: &a, Gas: 21016, Data: []byte{1}}),
		"gas limit too high":                    signed(&types.LegacyTx{To: &a, Gas: MaxTxGas + 1}),
		"max initcode size exceeded":            signed(&types.LegacyTx{Gas: MaxTxGas, Data: make([]byte, 49153)}),
		"max fee per gas higher than 2^128-1":   signed(&types.DynamicFeeTx{To: &a, Gas: 21000, GasFeeCap: new(big.Int).Lsh(common.Big1, 128)}),
		"higher than 2^128-1":                   signed(&types.LegacyTx{To: &a, Gas: 21000, GasPrice: new(big.Int).Lsh(common.Big1, 128)}),
		"nonce has max value":                   signed(&types.LegacyTx{To: &a, Gas: 21000, Nonce: math.MaxUint64}),
		"max priority fee per gas higher than ": signed(&types.DynamicFeeTx{To: &a, Gas: 21000, GasTipCap: big.NewInt(1)}),
	} {
		if _, err := Check(raw, chainID); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// FuzzCheck compares the fast decoder with go-ethereum's, and runs whatever is accepted.
func FuzzCheck(f *testing.F) {
	for _, raw := range validTxs() {
		f.Add(raw)
	}
	machine := NewMachine(chainID)
	f.Fuzz(func(t *testing.T, raw []byte) {
		_, _ = Decode(raw, sender)
		tx, err := Check(raw, chainID)
		if err != nil {
			return
		}
		want := new(types.Transaction)
		if err := want.UnmarshalBinary(raw); err != nil {
			t.Fatal(err)
		}
		sameTuple := func(x, y types.AccessTuple) bool {
			return x.Address == y.Address && slices.Equal(x.StorageKeys, y.StorageKeys)
		}
		if tx.Hash != want.Hash() || tx.Nonce != want.Nonce() || tx.Gas != want.Gas() || tx.Value.CmpBig(want.Value()) != 0 ||
			(tx.To == nil) != (want.To() == nil) || tx.To != nil && *tx.To != *want.To() ||
			!bytes.Equal(tx.Data, want.Data()) || !slices.EqualFunc(tx.AccessList, want.AccessList(), sameTuple) {
			t.Fatalf("decoded %+v from %x", tx.Message, raw)
		}
		if r := machine.Run(Env{}, &tx.WithAuthorities(chainID, NoLimit, unheardOf).Message, newMemory()); r.GasUsed == 0 {
			t.Fatalf("Check accepted what Run finds invalid: %v", r.Err)
		}
	})
}

func BenchmarkCheck(bench *testing.B) {
	raw := signed(&types.LegacyTx{To: &a, Gas: 300_000, Data: make([]byte, 260)})
	bench.ReportAllocs()
	for bench.Loop() {
		if _, err := Check(raw, chainID); err != nil {
			bench.Fatal(err)
		}
	}
}
