package teamadmin_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/clocktest"
)

// The gateway may hear of a network's first team only after its key has been handed out.
func TestASocketWhoseKeyWasIgnoredEndsWithTheFirstTeam(t *testing.T) {
	if clocktest.Run(t, TestASocketWhoseKeyWasIgnoredEndsWithTheFirstTeam) {
		return
	}
	n, key := start(t), teamadmin.NewKey()
	n.eventually("the gateway ignores keys", func() bool { return n.dial("http", 0, key).Call(nil, "eth_chainId") == nil })
	socket := n.dial("ws", 0, key)
	n.change(protocol.TeamChange{Name: "first", Add: true, NewKeys: []common.Hash{protocol.KeyDigest(key)}})
	n.eventually("the client has connected again, as its team", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return socket.CallContext(ctx, nil, "weft_quota") == nil
	})
}

func TestASponsorshipThatArrivesAfterItsKeysRevocationIsRefused(t *testing.T) {
	if clocktest.Run(t, TestASponsorshipThatArrivesAfterItsKeysRevocationIsRefused) {
		return
	}
	n, contract := start(t), common.Address{1}
	digest := protocol.KeyDigest(n.addTeam(protocol.TeamChange{Name: "a", Sponsor: []common.Address{contract}}))
	n.change(protocol.TeamChange{Name: "a", RevokedKeys: []common.Hash{digest}})
	request := identity.WithGrant(t.Context(), &identity.Grant{Key: protocol.APIKeyIDOf(digest)})
	meter := quota.NewMeter(cluster.NoQuota) // of a gateway that knows the team, and not the revocation
	meter.Charged("a", new(evm.Tx))
	n.eventually("the log answers", func() bool {
		err := meter.Sponsor(request, n.Dial("gateway-0"), "a", protocol.Sponsorship{Contract: contract, Stop: true})
		if err == nil {
			t.Fatal("the revoked key has ended a sponsorship")
		}
		return strings.Contains(err.Error(), "revoked")
	})
}
