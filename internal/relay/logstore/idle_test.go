package logstore_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/sequencer/order/logtest"
)

// A relay flushes every 5 s. Each flush writes tables, which Pebble merges only if their keys overlap.
func TestAnIdleArchiveGainsNoFiles(t *testing.T) {
	for _, retention := range []time.Duration{0, time.Minute, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			log, disk := logtest.New(file, 1), vfs.NewMem()
			a, most := open(t, disk, "a", retention), 0
			for range 160 {
				for from := log.Head().Block; log.Head().Block < from+50; {
					log.Grow(0).Code = nil
				}
				must(t, a.Write(log.Batches[a.Head().Seq:]))
				for a.Due(math.MaxUint64) {
					must(t, a.Prune(nil))
				}
				flush(t, a)
				time.Sleep(5 * time.Second) // for compactions, and for deleting what they have replaced
				most = max(most, len(filesOf(t, disk, "")))
			}
			if t.Logf("with a retention of %v it has at most %d files", retention, most); most > 80 {
				t.Error("that is too many")
			}
		})
	}
}
