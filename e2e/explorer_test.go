//go:build slow

package e2e

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles/rolestest"
)

func TestTheExplorersMethodsAgreeWithAnvils(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, ".", "contracts", "tools")
	network := rolestest.Start(t, cluster.Shape{Gateways: 1, Groups: 3, History: 1})
	run(t, nil, "node", "explorer.js", network.File.URLs()[0])
}
