package table

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
)

// servingGrace is how long no file is deleted after a peer has read one: it may want the others next.
const servingGrace = 20 * time.Second

// Files are a whole table, newest run first.
type Files []File

const fileBytes = 24

// Append encodes the list.
func (files Files) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(files)))
	b, _ = binary.Append(b, binary.BigEndian, files) // a File has a fixed size
	return b
}

// CutFiles decodes the list that b begins with.
func CutFiles(b []byte) (files Files, rest []byte, err error) {
	if len(b) < 4 || int64(binary.BigEndian.Uint32(b)) > int64(len(b)-4)/fileBytes {
		return nil, nil, errors.New("the snapshot does not list its files")
	}
	files = make(Files, binary.BigEndian.Uint32(b))
	n, err := binary.Decode(b[4:], binary.BigEndian, files)
	return files, b[4+n:], err
}

// Freeze returns a function that makes the table, as it is now, durable.
func (t *Table) Freeze() (save func(context.Context) (Files, error)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	values, restores := t.young, t.restores
	t.frozen, t.young = values, newValues(values.Len())
	return func(ctx context.Context) (files Files, err error) {
		var fresh []*run
		if values.Len() > 0 {
			r, err := t.write(ctx, func(w *writer) error {
				sorted := make([]cached, 0, values.Len())
				for key, value := range values.All() {
					sorted = append(sorted, cached{key: *key, value: *value})
				}
				slices.SortFunc(sorted, func(a, b cached) int { return compareKeys(&a.key, &b.key) })
				for i := range sorted {
					if err := w.add(&sorted[i].key, sorted[i].value); err != nil {
						return err
					}
				}
				return nil
			})
			if err != nil {
				return nil, err
			}
			defer t.release(r.File)
			fresh = append(fresh, r)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.restores != restores {
			return nil, ErrSuperseded
		}
		t.frozen, t.runs = newValues(0), append(fresh, t.runs...)
		t.wakeMerger()
		return filesOf(t.runs), nil
	}
}

// compareKeys is common.Hash.Cmp, and quicker.
func compareKeys(a, b *common.Hash) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return a.Cmp(*b)
}

func filesOf(runs []*run) (files Files) {
	for _, r := range runs {
		files = append(files, r.File)
	}
	return files
}

// write makes a run and opens it. Unless it fails, the caller must release the run's file.
func (t *Table) write(ctx context.Context, fill func(*writer) error) (r *run, err error) {
	w := &writer{File: File{ID: rand.Uint64() | 1}}
	t.hold(w.File)
	if w.file, err = t.fs.Create(t.path(w.File), vfs.WriteCategoryUnspecified); err == nil {
		if err = fill(w); err == nil {
			err = w.flush()
		}
		err = errors.Join(err, w.file.Close())
	}
	if err == nil {
		r, err = t.adopt(ctx, w.File)
	}
	if err != nil {
		t.release(w.File)
		return nil, fmt.Errorf("write the nonce and code table: %w", err)
	}
	return r, nil
}

// adopt opens a file that the caller holds.
func (t *Table) adopt(ctx context.Context, f File) (*run, error) {
	r, err := t.load(ctx, f)
	if err == nil {
		t.mu.Lock()
		t.open[f.ID] = r
		t.mu.Unlock()
	}
	return r, err
}

// hold keeps Trim from files until they are released.
func (t *Table) hold(files ...File)    { t.count(files, 1) }
func (t *Table) release(files ...File) { t.count(files, -1) }

func (t *Table) count(files Files, change int) {
	t.folder.Lock()
	defer t.folder.Unlock()
	for _, f := range files {
		if t.busy[f.ID] += change; t.busy[f.ID] == 0 {
			delete(t.busy, f.ID)
		}
	}
}

// Trim deletes the files that nothing needs, now that the snapshot with this index and these files is saved.
func (t *Table) Trim(index uint64, saved Files) error {
	if at := t.servedAt.Load(); at != nil && time.Since(*at) < servingGrace {
		return nil
	}
	t.folder.Lock()
	defer t.folder.Unlock()
	maps.DeleteFunc(t.wanted, func(_, by uint64) bool { return by < index })
	names, err := t.fs.List(t.dir)
	for _, name := range names {
		var id uint64
		if _, err := fmt.Sscanf(name, nameFormat, &id); err != nil {
			continue
		}
		if _, wanted := t.wanted[id]; !wanted && t.busy[id] == 0 && !slices.ContainsFunc(saved, func(f File) bool { return f.ID == id }) && t.closeUnused(id) {
			err = errors.Join(err, t.fs.Remove(t.fs.PathJoin(t.dir, name)))
		}
	}
	return err
}

// closeUnused reports false if the run is part of the table.
func (t *Table) closeUnused(id uint64) bool {
	t.mu.Lock()
	r := t.open[id]
	if r != nil && slices.Contains(t.runs, r) {
		t.mu.Unlock()
		return false
	}
	delete(t.open, id)
	if t.mu.Unlock(); r != nil {
		r.close()
	}
	return true
}

// A Source returns the piece of a file that begins at an offset: see Read.
type Source func(id uint64, offset int64) ([]byte, error)

// Read returns a piece of a file for a peer, or os.ErrNotExist if the file has been merged away.
func (t *Table) Read(id uint64, offset int64) ([]byte, error) {
	t.servedAt.Store(new(time.Now()))
	t.hold(File{ID: id})
	defer t.release(File{ID: id})
	t.mu.RLock()
	r := t.open[id]
	t.mu.RUnlock()
	switch {
	case r == nil:
		return nil, os.ErrNotExist
	case offset < 0 || offset >= r.Bytes || offset%blockBytes != 0:
		return nil, os.ErrInvalid
	}
	piece := make([]byte, min(r.Bytes-offset, pieceBytes))
	err := r.read(piece, offset)
	if err != nil {
		t.fail(err) // or else the peer would ask for ever
	}
	return piece, err
}

// Fetch makes the files of the snapshot with an index durable and ready for Restore.
// Those that are missing or damaged come from the source; if that is nil, they are ErrDamaged.
// What it has fetched before it fails is not fetched again. One call at a time.
func (t *Table) Fetch(ctx context.Context, index uint64, files Files, source Source) error {
	t.hold(files...)
	defer t.release(files...)
	t.folder.Lock()
	for _, f := range files {
		t.wanted[f.ID] = max(t.wanted[f.ID], index)
	}
	t.folder.Unlock()
	for _, f := range files { // the newest first, since the source merges those away soonest
		t.mu.RLock()
		r := t.open[f.ID]
		t.mu.RUnlock()
		if r != nil {
			continue
		}
		_, err := t.adopt(ctx, f)
		if errors.Is(err, ErrDamaged) && source != nil {
			if err = t.download(f, source); err == nil {
				_, err = t.adopt(ctx, f)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) download(f File, source Source) error {
	file, err := t.fs.Create(t.path(f), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for offset := int64(0); offset < f.Bytes && err == nil; offset += pieceBytes {
		var piece []byte
		if piece, err = source(f.ID, offset); err == nil {
			err = writeSynced(file, piece)
		}
	}
	return errors.Join(err, file.Close())
}

// Restore replaces all that the table holds by files that have been fetched.
func (t *Table) Restore(files Files) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	runs := make([]*run, len(files))
	for i, f := range files {
		if runs[i] = t.open[f.ID]; runs[i] == nil {
			return fmt.Errorf("%s has not been fetched", f.name())
		}
	}
	t.young, t.frozen, t.runs = newValues(0), newValues(0), runs
	t.restores++
	clear(t.cache)
	return nil
}
