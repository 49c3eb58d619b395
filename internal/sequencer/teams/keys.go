package teams

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
)

// Revoked reports whether a payer has shown a key that its team no longer has.
func (r *Registry) Revoked(payer *protocol.Payer) bool {
	if payer.Key == 0 {
		return false
	}
	i, known := r.byName[payer.Team]
	return !known || !slices.ContainsFunc(r.state.Teams[i].Team.Keys, func(digest common.Hash) bool { return protocol.APIKeyIDOf(digest) == payer.Key })
}
