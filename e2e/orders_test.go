//go:build slow

package e2e

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/mispredict"
	"weft.dev/weft/lab/testnet"
)

func TestOrdersExpireAndAreReplaced(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, ".", "tools")
	binary, err := devnet.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	n := testnet.Start(t, devnet.Config{Binary: binary, Shape: cluster.Shape{Groups: 2, Replicas: 1, Gateways: 2}})

	// No gateway can try this one again until its deadline has passed.
	const blocks = 10
	raw, client := testnet.Call(testnet.AddressIn(1, 2, "venue"), nil), n.Client(0)
	n.Do(launch.Pause, "group:1")
	n.Until("it is saved", func() bool {
		deadline := entry.Deadline{Block: testnet.Quantity(client.Call("eth_blockNumber")) + blocks}
		return mispredict.SubmitBy(t.Context(), n.ClusterFile, deadline, raw) == nil
	})
	n.Until("it has a receipt", func() bool { return client.Call("eth_sendRawTransactionSync", raw).IsObject() })
	n.Do(launch.Resume, "group:1")

	env := []string{"WEFT=" + binary, "WEFT_DIR=" + n.Dir, "WEFT_RPCS=" + strings.Join(n.URLs(), ","), "WEFT_EXPIRED=" + crypto.Keccak256Hash(raw).Hex()}
	run(t, env, "node", "--test-reporter=spec", "orders.test.js")
	n.Operate("verify")
}
