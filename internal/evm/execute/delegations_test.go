package execute_test

import (
	"crypto/ecdsa"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
)

func keyOf(n byte) *ecdsa.PrivateKey { return crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{n})) }

func authorization(t *testing.T, key *ecdsa.PrivateKey, chain uint64, delegate common.Address, nonce uint64) types.SetCodeAuthorization {
	signed, err := types.SignSetCode(key, types.SetCodeAuthorization{ChainID: *uint256.NewInt(chain), Address: delegate, Nonce: nonce})
	must(t, err)
	return signed
}

func checked(t *testing.T, key *ecdsa.PrivateKey, inner *types.SetCodeTx) *evm.Tx {
	inner.ChainID = uint256.NewInt(chainID)
	raw, err := types.MustSignNewTx(key, signer, inner).MarshalBinary()
	must(t, err)
	tx, err := evm.Check(raw, chainID)
	must(t, err)
	return tx
}

// Each of Ethereum's cases runs as an account that has delegated to the case's recipient: by turns the sender itself, and another.
func TestStateTestsAsDelegatedAccounts(t *testing.T) {
	cases := 0
	for name, test := range loadStateTests(t) {
		for i, c := range test.Post.Cancun {
			var old types.Transaction
			if old.UnmarshalBinary(c.TxBytes) != nil || old.To() == nil {
				continue
			}
			sender := crypto.ToECDSAUnsafe(test.Transaction.SecretKey)
			key, nonce, pre := sender, old.Nonce()+1, maps.Clone(test.Pre)
			if (len(name)+i)%2 == 0 {
				key, nonce = keyOf(1), 0
			}
			wallet := crypto.PubkeyToAddress(key.PublicKey)
			account, recipient := pre[wallet], pre[*old.To()]
			if account.Storage = recipient.Storage; key != sender {
				account.Balance = big.NewInt(1e18)
			}
			pre[wallet] = account
			tx := checked(t, sender, &types.SetCodeTx{
				Nonce: old.Nonce(), To: wallet, Value: uint256.MustFromBig(old.Value()), Data: old.Data(), AccessList: old.AccessList(),
				Gas: min(old.Gas(), 2_000_000) + 25_000, AuthList: []types.SetCodeAuthorization{authorization(t, key, chainID, *old.To(), nonce)},
			})
			if _, err := compare(pre, tx); err != nil {
				t.Errorf("%s, case %d: %v", name, i, err)
			}
			cases++
		}
	}
	t.Logf("%d cases", cases)
}

func TestRandomAuthorizationsAsOnEthereum(t *testing.T) {
	keys := []*ecdsa.PrivateKey{keyOf(0), keyOf(1), keyOf(2), keyOf(3), keyOf(4)} // the sender, a new account, a funded, a used, and a contract
	var accounts []common.Address
	probe, creator, reverter := common.Address{'p'}, common.Address{'c'}, common.Address{'r'}
	probing := program.New()
	for i, key := range keys {
		address := crypto.PubkeyToAddress(key.PublicKey)
		accounts = append(accounts, address)
		probing.Push(address).Op(vm.EXTCODEHASH).Push(4 * i).Op(vm.SSTORE)
		probing.ExtcodeCopy(address, 0, 0, 32).Op(vm.PUSH0, vm.MLOAD).Push(4*i + 1).Op(vm.SSTORE)
		probing.Call(uint256.NewInt(150_000), address, 0, 0, 0, 0, 0).Push(4*i + 2).Op(vm.SSTORE)
	}
	child := program.New().ReturnData([]byte{0}).Bytes()
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		nonce := r.Uint64N(2)
		pre := types.GenesisAlloc{
			accounts[0]: {Balance: big.NewInt(5), Nonce: nonce}, accounts[2]: {Balance: big.NewInt(1)}, accounts[3]: {Nonce: 1}, accounts[4]: {Code: []byte{0}},
			probe:    {Code: probing.Bytes()},
			creator:  {Code: program.New().Create2(child, 1).Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.CREATE).Bytes()},
			reverter: {Code: program.New().Sstore(1, 1).Op(vm.PUSH0, vm.PUSH0, vm.REVERT).Bytes()},
		}
		all := append([]common.Address{probe, probe, creator, reverter, {}, {19: 4}}, accounts...)
		inner := &types.SetCodeTx{Nonce: nonce, To: all[r.IntN(len(all))], Value: uint256.NewInt(r.Uint64N(7)), Gas: 2_000_000}
		for range 1 + r.IntN(8) {
			chain, nonce := []uint64{0, chainID, chainID, 2}[r.IntN(4)], []uint64{0, 0, 1, 1, 2, math.MaxUint64}[r.IntN(6)]
			signed := authorization(t, keys[r.IntN(len(keys))], chain, all[r.IntN(len(all))], nonce)
			if r.IntN(10) == 0 {
				signed.V += uint8(1 + r.IntN(2))
			}
			inner.AuthList = append(inner.AuthList, signed)
		}
		if _, err := compare(pre, checked(t, keys[0], inner)); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
