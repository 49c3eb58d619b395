//go:build slow

package e2e

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/ports"
)

// It is not parallel, since it shares forge's folder with TestRealClients.
func TestWallets(t *testing.T) {
	needClients(t)
	dependOn(t, ".", "contracts", "scenarios", "tools")
	config, network := start(t, devnet.Config{Shape: cluster.Shape{Groups: 4, Replicas: 1}})
	var ports ports.Reservation
	defer ports.Release()
	alto, err := ports.Next()
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := strings.Cut(alto, ":")
	run(t, []string{"WEFT=" + config.Binary, "WEFT_RPC=" + network.URLs()[0], "ALTO_PORT=" + port}, "node", "--test-reporter=spec", "wallets.test.js")
	run(t, nil, config.Binary, "verify", "--dir", config.Dir)
}
