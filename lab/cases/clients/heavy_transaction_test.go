//go:build slow

package clients_test

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/lab/testnet"
)

// wrongProof is a well-formed input of the point evaluation precompile whose proof does not hold.
func wrongProof() []byte {
	_, _, g1, _ := bls.Generators()
	point := g1.Bytes()
	hash := sha256.Sum256(point[:])
	hash[0] = 1
	return slices.Concat(hash[:], slices.Repeat([]byte{0x11}, 32), slices.Repeat([]byte{0x22}, 32), point[:], point[:])
}

// restless returns the init code of a transaction that deploys nothing. It reads the block's number, counts
// which of some accounts have sent, reads a balance that depends on that count, and spends its other gas on proofs.
func restless(accounts []*ecdsa.PrivateKey) []byte {
	data := wrongProof()
	for _, key := range accounts {
		data = append(data, testnet.Address(key).Bytes()...)
	}
	return testnet.Assemble(
		vm.NUMBER, vm.POP,
		len(data), testnet.To("data"), 0, vm.CODECOPY,
		1<<32, 192, // the count, and the offset of an address
		testnet.Label("count"),
		vm.DUP1, vm.MLOAD, 96, vm.SHR, vm.EXTCODEHASH, vm.ISZERO, vm.ISZERO, vm.DUP3, vm.ADD, vm.SWAP2, vm.POP,
		20, vm.ADD, vm.DUP1, len(data), vm.GT, testnet.To("count"), vm.JUMPI,
		vm.POP, vm.BALANCE, vm.POP,
		testnet.Label("burn"),
		0, 0, 192, 0, 10, 50_000, vm.STATICCALL, vm.POP,
		60_000, vm.GAS, vm.GT, testnet.To("burn"), vm.JUMPI,
		vm.STOP, testnet.Mark("data"), data)
}

// One client without a key, funds or a contract sends one heavy transaction, and ten empty ones a second.
// Another client's calls of a busy contract, which have nothing to do with those, must not be held up for long.
func TestOneHeavyTransactionDoesNotStopTheLane(t *testing.T) {
	const lasts, allowed = 60 * time.Second, 5 * time.Second
	n := testnet.Init(t, "--gateways", "2", "--lanes", "1")
	team := n.ClientAt(0, bystanderHost, n.Operate("team", "add", "exchange"))
	// Like a Uniswap pool, it changes one slot in each call, and reads the block's time.
	pool := deploy(team, testnet.Assemble(0, vm.SLOAD, 1, vm.ADD, 0, vm.SSTORE, vm.TIMESTAMP, 1, vm.SSTORE))
	swaps := team.Stream(20*time.Millisecond, func() hexutil.Bytes { return testnet.Private.Sign(testnet.NewKey(), 0, &pool, 100_000, nil) })

	attacker := n.ClientAt(1, attackerHost, "")
	accounts := make([]*ecdsa.PrivateKey, 700)
	for i := range accounts {
		accounts[i] = testnet.NewKey()
	}
	time.Sleep(2 * time.Second)
	swaps.Take()
	time.Sleep(5 * time.Second)
	control, words := swaps.Take()
	t.Logf("before the attack, in 5 s: %s", words)

	light := n.ClientAt(0, attackerHost, "") // at the other gateway these don't queue behind the heavy one's runs
	go func() {
		for _, key := range accounts {
			go light.Send(t.Context(), testnet.Private.Sign(key, 0, new(testnet.Address(key)), 21_000, nil))
			time.Sleep(100 * time.Millisecond)
		}
	}()
	var heavy atomic.Int32
	go func() { // the first usually never ends
		for ; t.Context().Err() == nil; time.Sleep(2 * time.Second) {
			heavy.Add(1)
			_, _ = attacker.Send(t.Context(), testnet.Private.Sign(testnet.NewKey(), 0, nil, 9_000_000, restless(accounts)))
		}
	}()
	var worst time.Duration
	for began := time.Now(); time.Since(began) < lasts; {
		time.Sleep(5 * time.Second)
		longest, words := swaps.Take()
		worst = max(worst, longest)
		t.Logf("%2.0f s into the attack: %s", time.Since(began).Seconds(), words)
	}
	t.Logf("heavy transactions sent: %d", heavy.Load())
	if worst > allowed {
		t.Errorf("a call of another team's busy contract waited for %v; before the attack the longest wait was %v", worst.Round(time.Millisecond), control.Round(time.Millisecond))
	}
}
