package ethapi

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// teams has the methods that are about the team whose API key the client shows.
type teams struct {
	meter   *quota.Meter
	network *peers.Network
}

// ServeTeams adds the methods with which a team sees its quota and sponsors its contracts and users.
func ServeTeams(api jsonrpc.API, meter *quota.Meter, n *peers.Network) error {
	return api.Reads.RegisterName("weft", teams{meter, n})
}

// Quota returns the team's quota, its use, and the contracts and senders that it sponsors.
func (t teams) Quota(ctx context.Context) (*quota.Statement, error) {
	const senderBytes = 128
	s, err := t.meter.Statement(identity.Of(ctx))
	if err != nil {
		return nil, err
	}
	return s, share.Reserve(ctx, senderBytes*len(s.Senders))
}

// Sponsor has the team pay for transactions without a key to a contract that it has deployed.
func (t teams) Sponsor(ctx context.Context, contract common.Address) (bool, error) {
	return true, t.meter.Sponsor(ctx, t.network, identity.Of(ctx), protocol.Sponsorship{Contract: contract})
}

// Unsponsor undoes Sponsor.
func (t teams) Unsponsor(ctx context.Context, contract common.Address) (bool, error) {
	return true, t.meter.Sponsor(ctx, t.network, identity.Of(ctx), protocol.Sponsorship{Contract: contract, Stop: true})
}

// SponsorSender has the team pay for so much gas of a sender's transactions without a key, until a time in Unix seconds. No gas ends that.
func (t teams) SponsorSender(ctx context.Context, sender common.Address, gas, until Count) (bool, error) {
	terms := &protocol.VoucherTerms{Sender: sender, Gas: int64(gas), Until: int64(until)}
	return true, t.meter.Sponsor(ctx, t.network, identity.Of(ctx), protocol.Sponsorship{Voucher: terms})
}
