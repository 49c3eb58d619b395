package peers

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// codePatience is short, because the next node is as likely to have the code.
	codePatience = 5 * time.Millisecond
	codeWithin   = 100 * time.Millisecond
)

// ErrNoCode means that a contract's group is suspected to be down, and that no relay has given its code.
var ErrNoCode = errors.New("the group that has the code does not answer")

// Code returns the code with a hash, which the address has. It rarely depends on the address's own group, since relays have all code that was ever called.
func (n *Network) Code(ctx context.Context, address common.Address, hash common.Hash) ([]byte, error) {
	g := n.Placement().GroupOf(address)
	for {
		try, cancel := context.WithTimeout(ctx, codeWithin)
		relays := n.Relays() // none once the network is closed
		members := slices.Concat(n.Hosts(g), relays[:min(len(relays), 1)])
		reply, err := Ask(try, members, protocol.Code, &protocol.CodeRequest{Hash: hash}, codePatience)
		cancel()
		switch {
		case err == nil:
			return reply.Code, nil
		case ctx.Err() != nil || len(members) == 0:
			return nil, err
		case n.GroupSuspected(g):
			return nil, ErrNoCode
		}
	}
}

// OldCode returns code among an old entry's inputs, for which history has lost or dropped the block.
// Relays have it if it was ever witnessed, and the contract's hosts in any case.
func (n *Network) OldCode(ctx context.Context, w *entry.Work, hash common.Hash) ([]byte, error) {
	relays := n.Relays()
	members := slices.Clone(relays[:min(len(relays), maxAsked/2)])
	for i := range w.Entry.Claims {
		if c := &w.Entry.Claims[i]; c.Kind == entry.Code && w.Inputs[i] == hash {
			members = append(members, n.Hosts(n.Placement().GroupOf(c.Address))...)
			members = append(members, n.Hosts(c.Group)...) // not every node follows the moves
		}
	}
	reply, err := Ask(ctx, members, protocol.Code, &protocol.CodeRequest{Hash: hash}, Patience)
	if err != nil {
		return nil, err
	}
	return reply.Code, nil
}
