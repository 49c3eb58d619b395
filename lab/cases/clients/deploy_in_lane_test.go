//go:build slow

package clients_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// docs/operators.md: "Clients without an API key share a small quota, and may not deploy."
//
// The client has no key, no funds and no contract to help it. Its constructor reverts until another new account has sent a
// transaction. A gateway asks the quota on that prediction, and never again.
func TestAClientThatMayNotDeployDeploysNothing(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1, Gateways: 2}}, testnet.WithLinks)
	clients := n.Clients(90 * time.Second)
	n.Operate("team", "set", "anonymous", "--deploy=false")
	returnCode := common.FromHex("60fe5f5360015ff3") // the contract is the one byte 0xfe
	for gateway := range 2 {
		for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			_, err := clients[gateway].Try("eth_sendRawTransactionSync", testnet.Sign(testnet.NewKey(), 0, nil, returnCode))
			if err != nil && strings.Contains(err.Error(), "may not deploy") {
				break
			} else if time.Since(began) > 20*time.Second {
				t.Fatalf("a plain deployment is not refused: %v", err)
			}
		}
	}

	deployed, somewhere := 0, testnet.AddressIn(0, 2, "somewhere")
	const tries = 10
	for range tries {
		sender, flag := testnet.NewKey(), testnet.NewKey()
		from := testnet.Address(sender)
		// PUSH20 flag, EXTCODEHASH, PUSH1 28, JUMPI, PUSH0, PUSH0, REVERT, JUMPDEST
		constructor := slices.Concat([]byte{0x73}, testnet.Address(flag).Bytes(), common.FromHex("3f601c575f5ffd5b"), returnCode)
		clients[0].Call("eth_sendRawTransactionSync", testnet.Sign(sender, 0, &somewhere, nil))

		// Nonces 2 and 3 go ahead to the lane, and wait there for nonce 1.
		var sends sync.WaitGroup
		sends.Go(func() { _, _ = clients[0].Try("eth_sendRawTransactionSync", testnet.Sign(sender, 2, &somewhere, nil)) })
		sends.Go(func() { _, _ = clients[0].Try("eth_sendRawTransactionSync", testnet.Sign(sender, 3, nil, constructor)) })
		time.Sleep(150 * time.Millisecond)
		clients[0].Call("eth_sendRawTransactionSync", testnet.Sign(flag, 0, &somewhere, nil))
		clients[0].Call("eth_sendRawTransactionSync", testnet.Sign(sender, 1, &somewhere, nil))
		sends.Wait()
		if clients[1].Call("eth_getCode", crypto.CreateAddress(from, 3), "latest").Str != "0x" {
			deployed++
		}
	}
	if deployed > 0 {
		t.Errorf("a client that may not deploy has deployed %d contracts in %d tries", deployed, tries)
	}
}
