//go:build slow

package clients_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/lab/testnet"
)

func TestAGatewayThatHearsNeitherTheLogNorTheOperatorRefusesARevokedKey(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 1, Replicas: 1}}, testnet.WithLinks)
	key := teamadmin.NewKey()
	digests := []common.Hash{protocol.KeyDigest(key)}
	_, err := teamadmin.Change(t.Context(), n.Operator, &protocol.TeamChange{Name: "a", Add: true, NewKeys: digests})
	n.Must(err)
	served := func() bool {
		_, err := n.ClientAt(1, attackerHost, key).Try("eth_chainId")
		return err == nil
	}
	n.Until("the key works", served)

	mend := n.Links.Part([]string{"gateway-1"}, n.Role(cluster.Sequencer))
	operator := n.Dial()
	n.Do(launch.Pause, "gateway-1")
	unconfirmed, err := teamadmin.Revoke(t.Context(), operator, "a", digests)
	if n.Must(err); !slices.Contains(unconfirmed, "gateway-1") {
		t.Fatalf("the operator is told of %v", unconfirmed)
	}
	operator.Close()
	n.Do(launch.Resume, "gateway-1")
	if served() {
		t.Error("the gateway serves the revoked key")
	}
	mend()
	n.Until("the key is refused", func() bool { return !served() })
}
