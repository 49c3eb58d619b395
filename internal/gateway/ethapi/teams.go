package ethapi

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/platform/peers"
)

// teams has the methods that are about the team whose API key the client shows.
type teams struct {
	meter   *quota.Meter
	network *peers.Network
}

// ServeTeams adds the methods with which a team sees its quota and sponsors its contracts.
func ServeTeams(api jsonrpc.API, meter *quota.Meter, n *peers.Network) error {
	return api.Reads.RegisterName("weft", teams{meter, n})
}

// Quota returns the team's quota, its use, and the contracts that it sponsors.
func (t teams) Quota(ctx context.Context) (*quota.Statement, error) {
	return t.meter.Statement(identity.Of(ctx))
}

// Sponsor has the team pay for transactions without a key to a contract that it has deployed.
func (t teams) Sponsor(ctx context.Context, contract common.Address) (bool, error) {
	return true, t.meter.Sponsor(ctx, t.network, identity.Of(ctx), contract, false)
}

// Unsponsor undoes Sponsor.
func (t teams) Unsponsor(ctx context.Context, contract common.Address) (bool, error) {
	return true, t.meter.Sponsor(ctx, t.network, identity.Of(ctx), contract, true)
}
