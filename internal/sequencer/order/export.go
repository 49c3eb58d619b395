package order

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
)

// ExportLedger answers protocol.ExportLedger.
func (m *Machine) ExportLedger(*protocol.None) *protocol.LedgerExport {
	export := &protocol.LedgerExport{Head: m.head, Placements: m.placement.Placements(), Moves: slices.Clone(m.moves)}
	for _, pending := range m.senders.pending.all() {
		for _, a := range pending {
			export.Pending = append(export.Pending, protocol.PendingAttempt{Entry: a.unpack(), Verdict: a.Verdict})
		}
	}
	return export
}

// AddToPage adds one of a Table's keys, as the nonce or the code that it stands for.
func AddToPage(page *protocol.TablePage, key common.Hash, value uint64) {
	if address := common.Address(key[:common.AddressLength]); nonceKey(address) == key {
		nonce, hasDelegated := splitNonce(value)
		page.Nonces = append(page.Nonces, protocol.AccountNonce{Address: address, Nonce: nonce, HasDelegated: hasDelegated})
	} else {
		page.Code = append(page.Code, key)
	}
}
