package backup

import (
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/model/ledger"
)

// Segments returns what a restore sees of the backup's store.
func (b *Backup) Segments() (objects.Store, error) {
	id, err := b.identity()
	if err != nil {
		return nil, err
	}
	return b.segments(id)
}

// ChangeLedger edits the backup's ledger.
func (b *Backup) ChangeLedger(change func(*ledger.Ledger)) error {
	l := b.readLedger(b.root().in(ledgerFile))
	change(l)
	return b.saveLedger(l)
}
