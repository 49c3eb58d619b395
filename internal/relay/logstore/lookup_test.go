package logstore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// The log has voids and retries, and several eras, of which the first are pruned.
func TestAnOldNonceIsFoundWithoutWalkingOverTheLaterOnes(t *testing.T) {
	t.Parallel()
	log, a := logtest.New(file, 1), open(t, vfs.NewMem(), "a", 160*time.Second)
	log.Senders = 1
	a.SetSegmentEntries(1000) // so that the sender's attempts fill several pages of a table
	grow(t, log, a, 5500)
	sender := logtest.Address(0)
	_, pruned := a.Pruned()
	if pruned == 0 {
		t.Fatal("nothing was pruned")
	}
	var pending uint64
	for _, e := range log.Entries {
		pending = max(pending, e.Nonce+1)
	}
	nonce, unsettled := file.GenesisNonces()[sender], []entry.Position(nil)
	for _, e := range log.Entries {
		switch log.Verdicts[e.Position] {
		case 0:
			unsettled = append(unsettled, e.Position)
		case entry.Committed, entry.Reverted:
			nonce, unsettled = e.Nonce+1, nil
		}
		if e.Position <= pruned {
			continue
		}
		must(t, a.Read(func(v *logstore.View) error {
			reply, err := v.Sender(sender, e.Position)
			must(t, err)
			var listed []entry.Position
			for _, s := range reply.Unsettled {
				listed = append(listed, s.Place.Position)
			}
			slices.Sort(listed)
			equal(t, "nonce and pending", []uint64{reply.Nonce, reply.Pending}, []uint64{nonce, pending})
			equal(t, "unsettled", listed, unsettled)
			if v.Visited() > 300 {
				t.Fatalf("the nonce at position %d took %d keys", e.Position, v.Visited())
			}
			block, err := v.BlockOf(e.Position)
			equal(t, "the block", block, e.Block)
			return err
		}))
	}
}
