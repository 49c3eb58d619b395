package database

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncEveryBytes has the disk write a table while it grows, so that no other file's sync waits behind the whole of it.
const syncEveryBytes = 512 << 10

// TablesCategory tells a disk the files of Tables from Pebble's own temporary files, which have the same kind of name.
const TablesCategory vfs.DiskWriteCategory = "tables"

// temporaries numbers the tables that are being written. Pebble deletes such files as it opens, and its own have higher numbers.
var temporaries atomic.Uint64

// Tables is like a batch, for many records that come in the order of their keys. It writes them straight to tables,
// which Ingest adds to a database. A table that overlaps no other goes to the last level, and is never written again.
//
// After a failure it takes no more records, and Ingest returns that failure.
type Tables struct {
	FS  vfs.FS
	Dir string // the database's
	// Layout says how to write the table that begins with a key, and before which key it ends. A nil end is none.
	Layout func(first []byte) (_ sstable.WriterOptions, end []byte)

	open  *sstable.Writer
	end   []byte
	paths []string
	err   error
}

// Set is as for a batch.
func (t *Tables) Set(key, value []byte, _ *pebble.WriteOptions) error {
	if t.turnTo(key); t.err == nil {
		t.err = t.open.Set(key, value)
	}
	return t.err
}

// Delete is as for a batch.
func (t *Tables) Delete(key []byte, _ *pebble.WriteOptions) error {
	if t.turnTo(key); t.err == nil {
		t.err = t.open.Delete(key)
	}
	return t.err
}

// turnTo opens the table for a key, unless that is open.
func (t *Tables) turnTo(key []byte) {
	if t.open != nil && (t.end == nil || string(key) < string(t.end)) {
		return
	}
	if t.closeTable(); t.err != nil {
		return
	}
	path := t.FS.PathJoin(t.Dir, fmt.Sprintf("temporary.%d.dbtmp", temporaries.Add(1)%skippedNumbers))
	var file vfs.File
	if file, t.err = t.FS.Create(path, TablesCategory); t.err != nil {
		return
	}
	options, end := t.Layout(key)
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncEveryBytes})
	t.open, t.end, t.paths = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), end, append(t.paths, path)
}

func (t *Tables) closeTable() {
	if t.open != nil {
		t.err, t.open = cmp.Or(t.err, t.open.Close()), nil
	}
}

// Ingest adds all the records to the database, or none. It must be called, once.
//
// They may become durable before earlier batches do, so flush any that they depend on first.
func (t *Tables) Ingest(ctx context.Context, db *pebble.DB) error {
	if t.closeTable(); t.err == nil {
		t.err = db.Ingest(ctx, t.paths)
	}
	if t.err != nil {
		for _, path := range t.paths {
			_ = t.FS.Remove(path) // or else the next opening does
		}
	}
	return t.err
}
