package peers

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
)

const (
	// codePatience is short, because the next node is as likely to have the code.
	codePatience = 5 * time.Millisecond
	codeWithin   = 100 * time.Millisecond
)

// ErrNoCode means that a contract's group is down, and that no relay has given its code.
var ErrNoCode = errors.New("the group that has the code does not answer")

// Code returns the code with a hash, which the address has. It rarely depends on the address's own group, since relays have all code that was ever called.
func (n *Network) Code(ctx context.Context, address common.Address, hash common.Hash) ([]byte, error) {
	g := n.Placement().GroupOf(address)
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	defer time.AfterFunc(codeWithin, func() {
		if n.AwaitDown(ctx, g) {
			giveUp(ErrNoCode)
		}
	}).Stop()
	for {
		try, cancel := context.WithTimeout(ctx, codeWithin)
		relays := n.Relays() // none once the network is closed
		members := slices.Concat(n.Hosts(g), relays[:min(len(relays), 1)])
		reply, err := Ask(try, members, protocol.Code, &protocol.CodeRequest{Hash: hash}, codePatience)
		cancel()
		switch {
		case err == nil:
			return reply.Code, nil
		case context.Cause(ctx) == ErrNoCode:
			return nil, ErrNoCode
		case ctx.Err() != nil || len(members) == 0:
			return nil, err
		case n.IsDown(g):
			return nil, ErrNoCode
		}
	}
}
