//go:build slow

// Package hosts_test shows that groups and relays come back after damage and outages.
package hosts_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

type network struct {
	*testnet.Net
	client *testnet.Client
}

func start(t *testing.T, config devnet.Config, options ...testnet.Option) *network {
	t.Helper()
	n := testnet.Start(t, config, append(options, testnet.NodesMayExit)...)
	return &network{n, n.Client(0).Within(15 * time.Second)}
}

// send sends a transaction from a new account, and demands that it succeeds.
func (n *network) send(to *common.Address, data []byte, gas uint64) (receipt testnet.Receipt) {
	n.T.Helper()
	if err := n.client.Get(&receipt, "eth_sendRawTransactionSync", testnet.Dev.Sign(testnet.NewKey(), 0, to, gas, data)); err != nil || receipt.Status != 1 {
		n.T.Fatalf("a transaction failed: %v, %+v", err, receipt)
	}
	return receipt
}

func (n *network) deploy(code []byte) common.Address {
	n.T.Helper()
	return *n.send(nil, testnet.Creation(code), 8_000_000).ContractAddress
}

// counterCode adds one to slot 0. It then calls the address in its input's first word, if any, with the rest.
var counterCode = common.FromHex("5f546001015f5536600c57005b365f5f375f5f6020360360205f5f355af100")

// deployIn deploys the code until a copy lands in the group.
func (n *network) deployIn(group int, code []byte) common.Address {
	for {
		address, g := n.deploy(code), 0
		n.Must(n.client.Get(&g, "weft_groupOf", address))
		if g == group {
			return address
		}
	}
}
