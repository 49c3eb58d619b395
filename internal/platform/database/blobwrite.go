package database

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// lastWriteBytes is the size of Pebble's buffer, so a file's last write is no longer.
	lastWriteBytes = 4096
	// blobMagic ends every blob file.
	blobMagic = "\xf0\x9f\xaa\xb3\xf0\x9f\xa6\x80"

	lastWriteTries = 5
	lastWritePause = 200 * time.Millisecond
)

// Create returns a blobWriter for a blob file.
func (g *blobGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".blob") {
		return file, err
	}
	w := &blobWriter{File: file, name: name, log: g.log}
	if err := w.reserve(lastWriteBytes); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, err), file.Close(), g.FS.Remove(name))
	}
	return w, nil
}

// A blobWriter never reports a failure of a blob file's last write, its sync or its closing, because Pebble 2.1 then
// follows a nil pointer. (If an earlier write fails, Pebble drops the file and begins again.)
//
// Room for the last write is always reserved, and that write is tried several times. Any other such failure ends the
// process with its cause. The file is not in the catalog yet, so nothing is lost.
type blobWriter struct {
	vfs.File
	name              string
	log               pebble.Logger
	written, reserved int64
	finished          bool // the last write is done, so Pebble is not dropping the file
}

func (w *blobWriter) Write(p []byte) (int, error) {
	if len(p) < lastWriteBytes || len(p) == lastWriteBytes && bytes.HasSuffix(p, []byte(blobMagic)) {
		w.writeLast(p)
		w.finished = true
		return len(p), nil
	}
	if end := w.written + int64(len(p)) + lastWriteBytes; end > w.reserved {
		if err := w.reserve(end + min(end/32, 1<<20)); err != nil { // with some more, to make few calls
			return 0, err
		}
	}
	n, err := w.File.Write(p)
	w.written += int64(n)
	return n, err
}

func (w *blobWriter) writeLast(p []byte) {
	for try := 1; ; try++ {
		n, err := w.File.Write(bytes.Clone(p)) // a file may overwrite what it is given
		if err == nil {
			return
		}
		if try == lastWriteTries {
			w.log.Fatalf("can't write %s: %v", w.name, err)
		}
		p = p[n:]
		time.Sleep(lastWritePause)
	}
}

// SyncData is not tried again: the kernel drops the pages that it could not write, and a second sync would succeed.
func (w *blobWriter) SyncData() error { return w.endIfFinished("sync", w.File.SyncData()) }

func (w *blobWriter) Close() error { return w.endIfFinished("close", w.File.Close()) }

func (w *blobWriter) endIfFinished(action string, err error) error {
	if err != nil && w.finished {
		w.log.Fatalf("can't %s %s: %v", action, w.name, err)
	}
	return err
}

func (w *blobWriter) reserve(end int64) error {
	if err := w.Preallocate(w.reserved, end-w.reserved); IsFull(err) { // some file systems can't reserve at all
		return err
	}
	w.reserved = end
	return nil
}
