package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/naming"
)

// journalFormat has the Seq of a file's first batch, and a random number, so that no file is ever written over.
const journalFormat = "journal-%016x-%016x"

// A Journal has the batches that an archive has not flushed yet, in files of their own in its folder. It is not Pebble's
// write-ahead log, because that ends the process on a full disk. Hashes tell which batches continue the archive.
type Journal struct {
	FS  vfs.FS
	Dir string

	file    vfs.File // nil until the next Append
	records *record.Writer
	first   uint64 // of that file
}

// Append makes batches durable. They must follow the last call's, unless that failed or the journal was closed since.
func (j *Journal) Append(batches []*Batch) error {
	page := make(entry.CompressedBatches, len(batches))
	for i, b := range batches {
		page[i] = b.Compressed()
	}
	data, err := page.MarshalMsg(stored.Begin(nil))
	if err == nil && j.file == nil {
		err = j.begin(batches[0].Header.Seq)
	}
	if err == nil {
		_, err = j.records.WriteRecord(data)
	}
	if err == nil && slices.ContainsFunc(batches, (*Batch).HasNews) {
		err = j.file.SyncData()
	}
	if err != nil {
		j.Close()
	}
	return err
}

func (j *Journal) begin(first uint64) error {
	file, err := j.FS.Create(j.FS.PathJoin(j.Dir, fmt.Sprintf(journalFormat, first, rand.Uint64())), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	j.file, j.records, j.first = file, record.NewWriter(file), first
	return durable.SyncFolder(j.FS, j.Dir)
}

// Close ends the present file.
func (j *Journal) Close() {
	if j.file != nil {
		j.file.Close() // all that matters is synced
		j.file = nil
	}
}

type journalFile struct {
	path  string
	first uint64
}

func (j *Journal) files() (files []journalFile, _ error) {
	names, err := j.FS.List(j.Dir)
	slices.Sort(names)
	for _, name := range names {
		f := journalFile{path: j.FS.PathJoin(j.Dir, name)}
		if naming.Scan(name, journalFormat, &f.first, new(uint64)) {
			files = append(files, f)
		}
	}
	return files, err
}

// Trim deletes the files that a flush up to one Seq has made needless. last is the journal's end.
func (j *Journal) Trim(flushed, last uint64) error {
	if j.file != nil && j.first <= flushed {
		// The next file continues this one's last batches, which may be empty and so not synced.
		if err := j.file.SyncData(); err != nil {
			j.Close()
			return err
		}
		j.Close()
	}
	files, err := j.files()
	for i, f := range files {
		if last <= flushed || i+1 < len(files) && files[i+1].first <= flushed+1 {
			err = errors.Join(err, j.FS.Remove(f.path))
		}
	}
	return err
}

// After yields the batches that continue a head, a few at a time. A file ends at a torn write or at damage.
// An error is that of a file which can't be read or has an unknown form, and the others still follow.
func (j *Journal) After(head protocol.Head) iter.Seq2[[]*Batch, error] {
	return func(yield func([]*Batch, error) bool) {
		files, err := j.files()
		if err != nil && !yield(nil, err) {
			return
		}
		for _, f := range files {
			batches, err := j.read(f.path)
			batches = slices.DeleteFunc(batches, func(b *Batch) bool {
				if b.Header.Seq != head.Seq+1 || head.CheckNext(&b.Header) != nil {
					return true
				}
				head = Advance(head, b.PackedBatch)
				return false
			})
			if !yield(batches, err) {
				return
			}
		}
	}
}

func (j *Journal) read(path string) (batches []*Batch, _ error) {
	file, err := j.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	for records := record.NewReader(bytes.NewReader(content), 0); ; {
		r, end := records.Next()
		if end != nil {
			return batches, err
		}
		data, end := io.ReadAll(r)
		if end != nil {
			return batches, err
		}
		page, unknown := parseRecord(data)
		if unknown != nil {
			return batches, errors.Join(err, fmt.Errorf("%s: %w", path, unknown))
		}
		batches = append(batches, page...)
	}
}

// parseRecord takes one that has passed its checksum. Those of version 3 begin with no version.
func parseRecord(data []byte) ([]*Batch, error) {
	if !bytes.HasPrefix(data, stored.Begin(nil)) {
		whole, err := stored.Tail(data)
		if err != nil {
			return nil, err
		}
		return stored.Each(whole, func(b **entry.Batch) *Batch { return NewBatch((*b).Pack(), nil) }), nil
	}
	var page entry.CompressedBatches
	if err := stored.Whole(page.UnmarshalMsg(data[1:])); err != nil {
		return nil, err
	}
	return Parse(page)
}
