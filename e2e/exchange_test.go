//go:build slow

package e2e

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

func TestAnExchangeFollowsDepositsAndSponsorsUsers(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, ".", "tools")
	binary, err := devnet.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	n := testnet.Start(t, devnet.Config{Binary: binary, Shape: cluster.Shape{Groups: 2, Replicas: 1, Gateways: 2}})
	run(t, []string{"WEFT=" + binary, "WEFT_DIR=" + n.Dir, "WEFT_RPCS=" + strings.Join(n.URLs(), ",")}, "node", "--test-reporter=spec", "exchange.test.js")
}
