package logstore

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

// Seed gives an empty archive all that would be left of a log if it had been pruned up to the end of a ledger.
// The archive must then be flushed and opened again.
func (a *Archive) Seed(l *ledger.Ledger) error {
	w := &writer{batch: a.db.NewBatch(), era: lasting}
	defer w.batch.Close()
	setCount := func(sender common.Address) {
		next, untried := l.Nonces[sender], l.Nonces[sender]
		if unfinished := l.Unfinished[sender]; len(unfinished) > 0 {
			next = max(next, unfinished[0].Nonce) // the ledger lacks imported nonces
			untried = unfinished[len(unfinished)-1].NextNonce(sender)
		}
		w.set(w.table(nonces).address(sender), pack(nil, next, untried))
	}
	for sender, next := range l.Nonces {
		if next != protocol.ContractNonce {
			setCount(sender)
		}
	}
	for sender := range l.Unfinished { // its first transaction may be among them
		setCount(sender)
	}
	for hash, c := range l.Code {
		w.set(w.table(code).bytes(hash[:]), c)
	}
	for _, p := range l.Placements {
		w.value, _ = p.MarshalMsg(stored.Begin(w.value[:0]))
		w.set(w.table(placements).position(p.Since), w.value)
	}
	for _, t := range l.Tenures {
		w.set(w.table(tenures).number(t.Seq), pack(nil, t.ID))
	}
	w.set(w.table(links).number(l.Head.Seq), pack(nil, l.Head.Proof().Hash)) // a host that follows before the next batch has this one as its proof
	w.value, _ = l.Head.MarshalMsg(stored.Begin(w.value[:0]))
	w.set(headKey, w.value)
	next := era{Block: l.Head.Block + 1, Seq: l.Head.Seq + 1, First: l.Head.Position + 1}
	w.setLayout(layout{Eras: []era{next}, Dropped: l.LastEntries})
	return w.batch.Commit(pebble.NoSync)
}
