//go:build slow

package clients_test

import (
	"crypto/ecdsa"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// docs/promises.md: "One IP address can't use up the gas or the state of a quota that keyless clients share, through any number of gateways."
//
// The quota is that of weft init, with half the state: an idle machine fills all 64 MiB, and a busy one 60.
// One address without a key or funds sends calls behind nonce gaps. Each does nothing as it is
// predicted, so it passes the quota at 30,000 gas and no state. Then the client sets a flag and closes the gaps, and each
// adds 72 KiB without being asked again. The contract is in the genesis only for brevity: the test of deployments shows how to get it there.
func TestOneAddressCannotUseUpTheSharedQuotaOfState(t *testing.T) {
	for name, misleads := range map[string]bool{"control": false, "misleading": true} {
		t.Run(name, func(t *testing.T) { attackSharedQuota(t, misleads) })
	}
}

func attackSharedQuota(t *testing.T, misleads bool) {
	const gateways, sendersEach, nonces = 4, 8, 50
	flag, filler, somewhere := testnet.NewKey(), testnet.AddressIn(0, 2, "filler"), testnet.AddressIn(0, 2, "somewhere")
	// If the flag's account exists, it makes three contracts of 24 KiB with CREATE2. The salt is the calldata.
	code := slices.Concat([]byte{0x73}, testnet.Address(flag).Bytes(), common.FromHex("3f601a57005b"))
	for i := range byte(3) {
		constructor := []byte{0x61, 0x5f, 0xff - i, 0x5f, 0xf3} // returns so many zeros
		code = slices.Concat(code, []byte{0x64}, constructor, common.FromHex("5f52"+"5f356005601b5ff550"))
	}
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1, Gateways: gateways}, Genesis: map[common.Address]cluster.Account{filler: {Code: code}}}, testnet.WithLinks)
	clients := n.Clients(90 * time.Second)
	for gateway := range gateways {
		clients[gateway].Call("eth_sendRawTransactionSync", testnet.Sign(testnet.NewKey(), 0, &filler, nil))
	}
	n.Operate("team", "set", "anonymous", "--gas", "10M", "--state", "32MiB", "--deploy=false")
	time.Sleep(2 * time.Second)
	setFlag := func() { clients[0].Call("eth_sendRawTransactionSync", testnet.Sign(flag, 0, &somewhere, nil)) }
	if !misleads {
		setFlag()
	}

	var senders []*ecdsa.PrivateKey
	batches := make([][]rpc.BatchElem, gateways)
	for gateway := range gateways {
		for range sendersEach {
			senders = append(senders, testnet.NewKey())
		}
		for nonce := range uint64(nonces) {
			for _, sender := range senders[gateway*sendersEach:] {
				raw := testnet.Sign(sender, nonce+1, &filler, crypto.Keccak256(crypto.FromECDSA(sender), []byte{byte(nonce)}))
				batches[gateway] = append(batches[gateway], rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{raw, 200_000}, Result: new(json.RawMessage)})
			}
		}
	}
	var sends sync.WaitGroup
	var ran atomic.Int64
	for gateway, batch := range batches {
		sends.Go(func() {
			if err := clients[gateway].RPC.BatchCallContext(t.Context(), batch); err != nil {
				t.Error(err)
			}
			for _, call := range batch {
				if call.Error == nil {
					ran.Add(1)
				}
			}
		})
	}
	time.Sleep(3800 * time.Millisecond) // the gas that was predicted is paid off, and a gap is refused after 5 s
	if misleads {
		setFlag()
	}
	for i, sender := range senders {
		sends.Go(func() {
			_, _ = clients[i/sendersEach].Try("eth_sendRawTransactionSync", testnet.Sign(sender, 0, &somewhere, nil))
		})
	}
	sends.Wait()
	time.Sleep(2 * time.Second)
	t.Logf("%d of its calls ran\n%s", ran.Load(), n.Operate("team", "list"))

	if err := n.ClientAt(0, 2, "").RPC.Call(nil, "eth_sendRawTransactionSync", testnet.Sign(testnet.NewKey(), 0, &somewhere, nil)); err != nil && strings.Contains(err.Error(), "quota") {
		t.Errorf("a new wallet at another address is told: %v", err)
	} else {
		n.Must(err)
	}
}
