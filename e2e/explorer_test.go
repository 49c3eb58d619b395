//go:build slow

package e2e

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

func TestTheExplorersMethodsAgreeWithAnvils(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, ".", "contracts", "tools")
	_, network := start(t, devnet.Config{Shape: cluster.Shape{Gateways: 1, Groups: 3, History: 1}})
	run(t, nil, "node", "explorer.js", network.File.URLs()[0])
}
