//go:build slow

package clients_test

import (
	"crypto/ecdsa"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/testnet"
)

// dormantUntil returns init code that does nothing before a time, and from then on runs the rest.
func dormantUntil(at time.Time, rest ...any) []byte {
	return testnet.Assemble(append([]any{int(at.Unix()) - 1, vm.TIMESTAMP, vm.GT, testnet.To("go"), vm.JUMPI, vm.STOP, testnet.Label("go")}, rest...)...)
}

// "One IP address can't use up the gas or the state of a quota that keyless clients share" (docs/promises.md).
//
// One address, without a key or funds, leaves transactions waiting behind nonce gaps. They are empty when the gateway
// first runs them, and fill 740 slots each once a time has passed. None of them is in the log before that time.
func TestOneAddressCannotUseUpTheSharedState(t *testing.T) {
	const senders, fillers, gap, each = 24, 16, 3, 50
	n := testnet.Init(t)
	attacker, bystander := n.ClientAt(0, attackerHost, ""), n.ClientAt(0, bystanderHost, "")
	wallet := testnet.NewKey()
	if _, err := bystander.Send(t.Context(), testnet.Private.Sign(wallet, 0, &common.Address{0xee}, 21_000, nil)); err != nil {
		t.Fatalf("before the attack: %v", err)
	}

	const pace = 400 * time.Millisecond // between senders, which keeps within the address's share of gas
	began := time.Now()
	at := began.Add(senders*pace + 1500*time.Millisecond).Truncate(time.Second)
	fill := dormantUntil(at, 740, testnet.Label("loop"), vm.DUP1, vm.DUP1, vm.SSTORE, 1, vm.SWAP1, vm.SUB, vm.DUP1, testnet.To("loop"), vm.JUMPI)
	empty := func(key *ecdsa.PrivateKey, nonce int) {
		go attacker.Send(t.Context(), testnet.Private.Sign(key, uint64(nonce), &common.Address{0xee}, 21_000, nil))
	}
	var sending sync.WaitGroup
	var ran, gas atomic.Uint64
	for i := range senders {
		sending.Go(func() {
			key := testnet.NewKey()
			time.Sleep(time.Duration(i) * pace)
			for j := range each {
				raw := testnet.Private.Sign(key, uint64(fillers+gap+j), nil, 1<<24, fill)
				sending.Go(func() {
					if receipt, err := attacker.Send(t.Context(), raw); err == nil {
						ran.Add(1)
						gas.Add(uint64(receipt.GasUsed))
					}
				})
			}
			// While a sender's nonces move, its later ones go ahead to the lane. They come back, since the gap remains.
			time.Sleep(100 * time.Millisecond)
			for nonce := range fillers {
				empty(key, nonce)
			}
			// A nonce now and then keeps them from being refused for the gap, and the last one closes it.
			for step, left := 0, time.Until(at.Add(300*time.Millisecond)); step < gap; step++ {
				time.Sleep(left / gap)
				empty(key, fillers+step)
			}
		})
	}
	sending.Wait()
	t.Logf("%d of the %d transactions ran, and used %d gas, in %v", ran.Load(), senders*each, gas.Load(), time.Since(began).Round(time.Second))
	time.Sleep(3 * time.Second)
	t.Log("\n" + n.Operate("team", "list"))

	if _, err := bystander.Send(t.Context(), plainCall()); err != nil {
		t.Errorf("a new wallet at another address is refused: %v", err)
	}
	if _, err := bystander.Send(t.Context(), testnet.Private.Sign(wallet, 1, &common.Address{0xee}, 21_000, nil)); err != nil {
		t.Errorf("an old wallet at another address, whose transaction adds no state, is refused: %v", err)
	}
}

// Clients without a key "may not deploy" (docs/operators.md). This one's transaction is not in the log until it would.
func TestAClientWithoutAKeyCannotDeploy(t *testing.T) {
	n := testnet.Init(t)
	attacker, key := n.ClientAt(0, attackerHost, ""), testnet.NewKey()
	at := time.Now().Add(3 * time.Second).Truncate(time.Second)
	creation := dormantUntil(at, 0xfe, 0, vm.MSTORE8, 1, 0, vm.RETURN)
	ended := make(chan error, 1)
	go func() {
		_, err := attacker.Send(t.Context(), testnet.Private.Sign(key, 1, nil, 200_000, creation))
		ended <- err
	}()
	time.Sleep(time.Until(at.Add(300 * time.Millisecond)))
	attacker.MustSend(testnet.Private.Sign(key, 0, &common.Address{0xee}, 21_000, nil))
	t.Logf("the creation's error: %v", <-ended)
	if _, err := attacker.Send(t.Context(), testnet.Private.Sign(testnet.NewKey(), 0, nil, 200_000, creation)); err == nil {
		t.Fatal("control: the same creation, without a wait, was not refused")
	}

	var code hexutil.Bytes
	contract := crypto.CreateAddress(testnet.Address(key), 1)
	n.Must(attacker.Get(&code, "eth_getCode", contract, "latest"))
	if len(code) > 0 {
		t.Errorf("a client without a key has deployed %v, with the code %v", contract, code)
	}
}
