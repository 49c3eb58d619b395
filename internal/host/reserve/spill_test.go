package reserve

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// Bug 631. Pebble's own temporary files are named like a spill's, and it can't open without one.
func TestALargeSpillStopsAtTheFloorAndAnOpeningDoesNot(t *testing.T) {
	disk := &nodetest.SmallDisk{FS: vfs.NewMem()}
	disk.Leave(floorBytes - 1)
	log := slog.New(slog.DiscardHandler)
	guarded := New(&node.Env{FS: disk, Dir: nodetest.Dir, Log: log}, nodetest.Dir).FS()
	db, err := database.Open(nodetest.Dir, compat.Store, database.Options(guarded, log, func(error) {}))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	disk.Leave(floorBytes * 5 / 4)
	tables := &database.Tables{FS: guarded, Dir: nodetest.Dir, Layout: func([]byte) (sstable.WriterOptions, []byte) {
		return sstable.WriterOptions{TableFormat: db.TableFormat()}, nil
	}}
	for i, value := 0, make([]byte, floorBytes/128); i < 64; i++ {
		rand.Read(value)
		_ = tables.Set(fmt.Appendf(nil, "%02d", i), value, nil) // Ingest says it again
	}
	if err := tables.Ingest(t.Context(), db); !database.IsFull(err) || disk.Bytes(nodetest.Dir) > floorBytes/8 {
		t.Errorf("the spill has taken %d bytes: %v", disk.Bytes(nodetest.Dir), err)
	}
}
