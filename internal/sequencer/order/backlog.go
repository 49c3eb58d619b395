package order

import (
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// sampledSenders bounds the time that Backlog takes from the log.
const sampledSenders = 20_000

// Backlog describes the unfinished transactions to an operator. It looks at each sender's
// first, for which the others wait. Of very many senders it sees only a part.
func (m *Machine) Backlog() (b protocol.Backlog) {
	var oldest, mostVoid *attempt
	seen := 0
	for _, pending := range m.senders.pending.all() {
		a := pending[0]
		if oldest == nil || a.SavedMs < oldest.SavedMs {
			oldest = a
		}
		if mostVoid == nil || a.voids() > mostVoid.voids() {
			mostVoid = a
		}
		b.Count += len(pending)
		if seen++; seen == sampledSenders {
			b.Count = b.Count * m.senders.pending.count / seen
			break
		}
	}
	if oldest != nil {
		b.Oldest, b.MostVoid = m.describe(oldest), m.describe(mostVoid)
	}
	return b
}

func (a *attempt) voids() int {
	if a.Verdict == entry.Void {
		return a.Retries + 1
	}
	return a.Retries
}

func (m *Machine) describe(a *attempt) protocol.Unfinished {
	e := a.unpack()
	u := protocol.Unfinished{Hash: e.Hash, AgeMs: m.clockMs - a.SavedMs, Voids: a.voids(), Position: e.Position, Groups: e.Groups, Void: a.Verdict == entry.Void}
	if tx := new(types.Transaction); tx.UnmarshalBinary(e.Raw) == nil && tx.To() != nil {
		u.To = *tx.To()
	}
	return u
}
