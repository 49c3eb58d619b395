package backup_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

// The test plays a recovery that computes wrongly, and has no settlement to compare with.
func TestNoHostIsRestoredOverAReceiptThatItComputesOtherwise(t *testing.T) {
	if clocktest.Run(t, TestNoHostIsRestoredOverAReceiptThatItComputesOtherwise) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	_, err := recovery.Run(t.Context(), b, recovery.Options{Logs: outrunHistory(t, r, b)})
	mustSucceed(t, err)
	restoreOverAWrongReceipt(t, b, r.Last(), compat.Rules.Newest)
}

func TestNoHostIsRestoredOverAWrongReceiptThatItsSnapshotHasPassed(t *testing.T) {
	if clocktest.Run(t, TestNoHostIsRestoredOverAWrongReceiptThatItsSnapshotHasPassed) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	early := r.Last()
	_, err := recovery.Run(t.Context(), b, recovery.Options{Logs: outrunHistory(t, r, b)})
	mustSucceed(t, err)
	restoreOverAWrongReceipt(t, b, early, compat.Rules.Newest)
}

// The test plays a history node of the first release that has computed wrongly. The hosts were right, so the restore goes on.
func TestAWrongReceiptOfTheFirstReleaseIsAnError(t *testing.T) {
	if clocktest.Run(t, TestAWrongReceiptOfTheFirstReleaseIsAnError) {
		return
	}
	const wrong, right = 1, 2
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	_, err := recovery.Run(t.Context(), b, recovery.Options{Logs: outrunHistory(t, r, b)})
	mustSucceed(t, err)
	falsifyReceipt(t, b, wrong, compat.Version1)
	bringBack(t, r, b)

	node := r.Dial(certs.Operator).History()[0].Peer
	r.Until("history gives the next receipt", func() bool {
		_, err := protocol.Await.Call(t.Context(), node, &protocol.AwaitRequest{Position: right})
		return err == nil
	})
	_, err = protocol.Await.Call(t.Context(), node, &protocol.AwaitRequest{Position: wrong})
	mustFail(t, err, "differs from the one given")
	_, err = protocol.Block.Call(t.Context(), node, &protocol.BlockRequest{At: wrong, List: true})
	mustFail(t, err, "differs from the one given")

	// The record may lack events, which no search would meet. So the node finds it unasked too.
	r.Stop("history-0")
	own := nodetest.Dir + "/" + history.OwnStore
	store := objects.Folder(r.FS("history-0"), own)
	mustSucceed(t, errors.Join(r.FS("history-0").RemoveAll(own+"/damaged"), r.FS("history-0").RemoveAll(nodetest.Dir+"/audit"), store.Create(t.Context())))
	r.Start("history-0", history.Run)
	r.Until("the dispute is noted again", func() bool {
		notes, _ := store.List(t.Context(), "damaged", "")
		return len(notes) == 1
	})
}

func restoreOverAWrongReceipt(t *testing.T, b *backup.Backup, at entry.Position, rules compat.Version) {
	changed := falsifyReceipt(t, b, at, rules)
	_, err := restore.Group(t.Context(), b, changed.Entry.Groups[0], vfs.NewMem(), nodetest.Dir)
	mustFail(t, err, "but this machine computes")
}

func falsifyReceipt(t *testing.T, b *backup.Backup, at entry.Position, rules compat.Version) *segment.Record {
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
	return changed
}
