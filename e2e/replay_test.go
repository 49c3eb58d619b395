//go:build slow

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/mispredict"
)

// Foundry replays a transaction's block up to it, so it has to get past both kinds of system transaction.
func TestFoundryReplaysATransaction(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, ".", "contracts", "tools")
	_, network := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1}})
	url, payee := network.URLs()[0], common.Address{1}
	a := (&traffic{t: t, clients: []*ethclient.Client{dial(t, url)}}).newAccount(0)
	address := a.send(nil, token.Deploy(common.Address{}, [3]common.Address{})).ContractAddress
	data := token.Call("transfer", payee, common.Big1)

	var transfer *types.Receipt
	paid := 0
	await(t, "a transfer follows a void in its block", func() bool {
		raw, _ := a.sign(&address, data).MarshalBinary()
		if err := mispredict.Submit(t.Context(), network.ClusterFile, raw); err != nil {
			t.Fatal(err)
		}
		transfer, paid = a.send(&address, data), paid+1
		return transfer.TransactionIndex > 1 // nobody else sends, so the one before is void
	})
	output := run(t, nil, "node", "replay.js", url, transfer.TxHash.Hex(), address.Hex(), payee.Hex(), tokensAfter(paid-1).String(), t.TempDir())
	for _, want := range []string{"Transaction successfully executed", fmt.Sprintf("Gas used: %d\n", transfer.GasUsed), "[PASS] testRollFork"} {
		if !strings.Contains(output, want) {
			t.Errorf("Foundry did not say %q", want)
		}
	}
}
