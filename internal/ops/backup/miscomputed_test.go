package backup_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/lab/known"
)

// The test plays a recovery that computes wrongly, and has no settlement to compare with.
func TestNoHostIsRestoredOverAReceiptThatItComputesOtherwise(t *testing.T) {
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	_, err := b.RecoverWith(t.Context(), backup.RecoverOptions{Logs: outrunHistory(t, r, b)})
	mustSucceed(t, err)
	restoreOverAWrongReceipt(t, b, r.Last(), compat.Rules.Newest)
}

func TestNoHostIsRestoredOverAWrongReceiptThatItsSnapshotHasPassed(t *testing.T) {
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	early := r.Last()
	_, err := b.RecoverWith(t.Context(), backup.RecoverOptions{Logs: outrunHistory(t, r, b)})
	mustSucceed(t, err)
	restoreOverAWrongReceipt(t, b, early, compat.Rules.Newest)
}

// The test plays a history node of the first release that has computed wrongly.
func TestNoHostIsRestoredOverAWrongReceiptOfTheFirstRelease(t *testing.T) {
	known.Bug(t, 108).MayFailWith(`got <nil>, want "but this machine computes"`)
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	early := r.Last()
	backUp(t, r, b)
	_, err := b.RecoverWith(t.Context(), backup.RecoverOptions{Logs: outrunHistory(t, r, b)})
	mustSucceed(t, err)
	restoreOverAWrongReceipt(t, b, early/2, compat.Version1)
}

func restoreOverAWrongReceipt(t *testing.T, b *backup.Backup, at entry.Position, rules compat.Version) {
	c, builder := catalogOf(t, b), segment.NewBuilder()
	right := c.Segments(0)[slices.IndexFunc(c.Segments(0), func(ref segment.Ref) bool { return ref.Last >= at })]
	var changed *segment.Record
	for number := right.FirstBlock; number <= right.LastBlock; number++ {
		block, err := c.Block(t.Context(), number)
		mustSucceed(t, err)
		var records []*segment.Record
		mustSucceed(t, c.EachIn(t.Context(), block.First, block.Last, func(record *segment.Record) bool {
			if records = append(records, record); record.Entry.Position == at {
				changed, record.GasUsed, record.Entry.Rules = record, record.GasUsed+1, rules
			}
			return true
		}))
		builder.Add(block, records, nil)
	}
	wrong, data := builder.Finish()
	wrong.Log = right.Log
	mustSucceed(t, copyOfHistory(b).Put(t.Context(), wrong.Name(), bytes.NewReader(data), wrong.Bytes))
	mustSucceed(t, copyOfHistory(b).Delete(t.Context(), right.Name()))

	_, err := b.Restore(t.Context(), changed.Entry.Groups[0], vfs.NewMem(), nodetest.Dir)
	mustFail(t, err, "but this machine computes")
}
