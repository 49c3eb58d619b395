package store_test

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Any other failure of an Apply ends the host, and its next start would need the same block.
func TestABadSectorIsDamage(t *testing.T) {
	var bad atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if bad.Load() && op.Kind == errorfs.OpFileReadAt {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	code := make([]byte, 8<<10)
	change := entry.Change{Key: entry.Key{Kind: entry.Code}, After: crypto.Keccak256Hash(code)}
	s := open(t, disk)
	must(t, s.Apply([]protocol.Result{{Outcome: &entry.Outcome{Changes: []entry.Change{change}, Code: [][]byte{code}}}}, 0))
	must(t, s.Close())

	s = open(t, disk)
	bad.Store(true)
	if _, err := s.Code(change.After); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the test is wrong: the read gave %v", err)
	}
	if err := s.Err(); !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("after a read of a bad sector the store says %v", err)
	}
}
