package database

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/lab/known"
)

// The blob file is so small that its only write is its last.
func TestAFailedLastWriteOfABlobFileIsTriedAgain(t *testing.T) {
	known.Bug(t, 320)
	var failed atomic.Bool
	options := quietOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".blob") && !failed.Swap(true) {
			return syscall.EFBIG
		}
		return nil
	})))
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100}
	}
	db, err := Open("db", compat.Store, options)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(db.Set([]byte("a"), make([]byte, 1000), pebble.NoSync), db.Flush(), db.Close()); err != nil {
		t.Error(err)
	}
}
