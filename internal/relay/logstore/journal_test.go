package logstore_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/relay/logstore"
)

func packAll(batches ...*entry.Batch) (packed []*logstore.Batch) {
	for _, b := range batches {
		packed = append(packed, logstore.NewBatch(b.Pack(), nil))
	}
	return packed
}

// An empty batch ends one file, and the next file has one that matters.
func TestAJournalHasNoGapAfterALossOfPower(t *testing.T) {
	disk := vfs.NewCrashableMem()
	journal := &logstore.Journal{FS: disk, Dir: "/"}
	err := errors.Join(
		journal.Append(packAll(&entry.Batch{Seq: 1}, &entry.Batch{Seq: 2})),
		journal.Trim(1, 2),
		journal.Append(packAll(&entry.Batch{Seq: 3, Settled: []entry.Settlement{{}}})),
	)
	var last uint64
	for batches, unread := range (&logstore.Journal{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "/"}).After(protocol.Head{Seq: 1}) {
		if err = errors.Join(err, unread); len(batches) > 0 {
			last = batches[len(batches)-1].Header.Seq
		}
	}
	if last != 3 || err != nil {
		t.Errorf("the journal ends at batch %d of 3: %v", last, err)
	}
}
