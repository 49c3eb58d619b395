package backup

import (
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/platform/objects"
)

// Segments returns what a restore sees of the backup's store.
func (b *Backup) Segments() (objects.Store, error) {
	id, err := b.Identity()
	if err != nil {
		return nil, err
	}
	return b.SegmentsOf(id)
}

// ChangeLedger edits the backup's ledger.
func (b *Backup) ChangeLedger(change func(*ledger.Ledger)) error {
	l := b.ReadLedger(b.Root().In(LedgerFile))
	change(l)
	return b.saveLedger(l)
}
