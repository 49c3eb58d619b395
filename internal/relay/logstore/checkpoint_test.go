package logstore_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

func TestCheckpointsAreWholeThoughTheArchiveGrowsSealsAndPrunesMeanwhile(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Second
	log, disk := logtest.New(file, 1), vfs.NewMem()
	a := open(t, disk, "a", retention)
	for round := range 20 {
		dir, before := fmt.Sprint("copy-", round), a.Head().Seq
		var others sync.WaitGroup
		var copying, flushing error
		others.Go(func() { copying = a.Checkpoint(dir) })
		others.Go(func() { _, flushing = a.Flush(t.Context()) })
		grow(t, log, a, 30)
		others.Wait()
		must(t, errors.Join(copying, flushing, logstore.Verify(t.Context(), disk, dir)))
		must(t, open(t, disk, dir, retention).Read(func(v *logstore.View) error {
			if v.Head.Seq < before {
				t.Errorf("%s has %d of %d batches", dir, v.Head.Seq, before)
			}
			_, err := v.Batches(v.OldestSeq() - 1)
			return err
		}))
	}
	if pruned, _ := a.Pruned(); pruned == 0 {
		t.Fatal("nothing was pruned")
	}
}

// A relay whose disk has failed can't stop while a checkpoint is under way.
func TestACheckpointEndsIfASyncFailsDuringIt(t *testing.T) {
	log := logtest.New(file, 1)
	var a *logstore.Archive
	var syncs atomic.Int32
	a = open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSyncData || !strings.HasSuffix(op.Path, ".seg") {
			return nil
		}
		if syncs.Add(1) > 1 {
			return syscall.EIO
		}
		log.Grow(1) // so that the catalog's flush needs another sync
		return a.Write(log.Batches[a.Head().Seq:])
	})), "a", time.Hour)
	grow(t, log, a, 3)
	if err := a.Checkpoint("copy"); !errors.Is(err, syscall.EIO) {
		t.Errorf("it gives %v", err)
	}
}
