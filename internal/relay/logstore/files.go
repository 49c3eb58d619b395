package logstore

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/workers"
)

// checksAtOnce is how many segments Verify reads side by side.
const checksAtOnce = 4

// A pruning holds the segments that one Prune has dropped. Their files are deleted once the catalog
// is durable without them, and the views that were taken before this pruning, and before all earlier ones, have ended.
type pruning struct {
	segments []*segment
	views    *atomic.Int64
}

// recoverSegments deletes the files that the catalog does not name, and indexes the segments that were not sealed.
func (a *Archive) recoverSegments() error {
	named := map[string]bool{}
	for _, s := range a.segments {
		named[s.data.path], named[s.table.path], named[s.secondCopy.path] = true, s.indexBytes > 0, s.indexBytes == 0
		if s.indexBytes == 0 {
			s.hasSecondCopy.Store(true)
			if err := s.reindex(a.options.Log); err != nil {
				return err
			}
		}
		if err := s.checkSizes(); err != nil {
			a.options.Damaged(err)
		}
	}
	disk := a.options.FS
	names, err := disk.List(a.options.Dir)
	for _, name := range names {
		path := disk.PathJoin(a.options.Dir, name)
		if isOurs := slices.Contains([]string{segmentSuffix, indexSuffix, secondCopySuffix}, filepath.Ext(name)); isOurs && !named[path] && err == nil {
			err = disk.Remove(path)
		}
	}
	return err
}

// Flush makes all that has been appended survive a crash, and returns its Seq. It then deletes what has been pruned, and the second copies of sealed segments.
// On a full disk it waits for room, or the end of the context.
func (a *Archive) Flush(ctx context.Context) (uint64, error) {
	a.mu.RLock()
	seq, pruned := a.head.Seq, a.prunings
	sealed := slices.DeleteFunc(slices.Clone(a.segments), func(s *segment) bool { return !s.hasSecondCopy.Load() || s.size().indexBytes == 0 })
	a.mu.RUnlock()
	if err := a.saver.save(true); err != nil && !database.IsFull(err) { // Pebble would try again for ever
		return 0, err
	}
	flushed, err := a.db.AsyncFlush()
	if err != nil {
		return 0, err
	}
	select {
	case <-flushed:
		a.deleteFiles(pruned)
		for _, s := range sealed {
			if err := s.dropSecondCopy(); err != nil {
				a.options.Log.Warn("can't delete a sealed segment's second copy", "error", err)
			}
		}
		return seq, nil
	case <-a.saver.failed:
		return 0, a.saver.save(true)
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// deleteFiles is for prunings that are durable.
func (a *Archive) deleteFiles(durable []*pruning) {
	for _, p := range durable {
		if p.views.Load() > 0 {
			return
		}
		for _, s := range p.segments {
			if err := errors.Join(s.data.remove(), s.table.remove(), s.dropSecondCopy()); err != nil {
				a.options.Log.Warn("can't delete a pruned segment", "error", err)
				return
			}
		}
		a.mu.Lock()
		a.prunings = slices.DeleteFunc(slices.Clone(a.prunings), func(other *pruning) bool { return other == p })
		a.mu.Unlock()
	}
}

// Seal moves the indexes of the segments that have ended from memory to files.
func (a *Archive) Seal() error {
	a.sealing.Lock()
	defer a.sealing.Unlock()
	a.mu.RLock()
	all, growing := a.segments, a.growing
	a.mu.RUnlock()
	for _, s := range all {
		s.mu.RLock()
		inMemory, ok := s.index.(*openIndex)
		s.mu.RUnlock()
		if ok && s != growing {
			if err := a.seal(s, inMemory); err != nil {
				return err
			}
		}
	}
	return nil
}

// SealAll also ends the open segment, so that the next start need not read it. Only the goroutine that appends may call it.
func (a *Archive) SealAll() error {
	a.mu.Lock()
	a.open, a.growing = nil, nil
	a.mu.Unlock()
	return a.Seal()
}

// seal never meets a pruned segment, because Prune drops only sealed ones.
func (a *Archive) seal(s *segment, inMemory *openIndex) error {
	workers.Spare()
	defer workers.EndSpare()
	sealed, e, err := writeIndex(s, inMemory)
	if err == nil {
		err = durable.SyncFolder(a.options.FS, a.options.Dir)
	}
	if err != nil {
		_ = s.table.remove() // or else the next start does
		return err
	}
	w := &writer{batch: a.db.NewBatch()}
	defer w.batch.Close()
	w.setSegment(s, e)
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index, s.extent = sealed, e
	return nil
}

// Checkpoint makes dir, which must not exist, an archive of its own that holds all that has been appended.
func (a *Archive) Checkpoint(dir string) error {
	a.sealing.Lock() // so that the copy's catalog names the same indexes as the segments do
	defer a.sealing.Unlock()
	disk := a.options.FS
	return a.Read(func(v *View) error { // which keeps files from being deleted
		if err := a.saver.save(true); err != nil {
			return err
		}
		if _, err := a.Flush(context.Background()); err != nil { // there is no write-ahead log to copy
			return err
		}
		if err := a.db.Checkpoint(dir); err != nil {
			return err
		}
		// The copy's catalog is of some moment between the view and now.
		a.mu.RLock()
		all := slices.Concat(v.segments, a.segments)
		a.mu.RUnlock()
		paths := map[string]bool{}
		for _, s := range all {
			paths[s.data.path], paths[s.table.path] = true, true
		}
		for path := range paths {
			// A file may not have been made yet. If one is lost, Verify says so.
			if err := vfs.LinkOrCopy(disk, path, disk.PathJoin(dir, disk.PathBase(path))); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return format.Copy(disk, a.options.Dir, dir)
	})
}

// DiskBytes is the size of the archive's files.
func (a *Archive) DiskBytes() uint64 {
	a.mu.RLock()
	all := a.segments
	a.mu.RUnlock()
	size := database.DiskBytes(a.db)
	for _, s := range all {
		e := s.size()
		if size += e.bytes + e.indexBytes; s.hasSecondCopy.Load() {
			size += e.bytes
		}
	}
	return size
}

// Scrub has a scrubber read all of the archive's files, again and again, until the context ends.
func (a *Archive) Scrub(ctx context.Context, scrubber *database.Scrubber) {
	live := func() []*segment {
		a.mu.RLock()
		defer a.mu.RUnlock()
		return a.segments
	}
	var bad *segment
	scrubber.Run(ctx, a.db, func(pace func(bytes int) error) (failure error) {
		// In random order, so that a node which restarts often still gets to each.
		all := slices.Clone(live())
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		if i := slices.Index(all, bad); i > 0 {
			all[0], all[i] = all[i], all[0]
		}
		for _, s := range all {
			switch err := s.check(pace); {
			case err == nil || !slices.Contains(live(), s): // pruned meanwhile
			case errors.Is(err, database.ErrDamaged) || ctx.Err() != nil:
				bad = s
				return err
			default:
				failure = err
			}
		}
		return failure
	})
}

// Verify reads a closed archive through, as database.Verify does. It changes nothing.
func Verify(ctx context.Context, disk vfs.FS, dir string) error {
	if err := database.Verify(ctx, disk, dir); err != nil {
		return err
	}
	db, err := database.OpenToRead(disk, dir)
	if err != nil {
		return err
	}
	a := newArchive(Options{FS: disk, Dir: dir, Damaged: func(error) {}}, db)
	if err := errors.Join(a.load(), db.Close()); err != nil {
		return err
	}
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(checksAtOnce)
	for _, s := range a.segments {
		checks.Go(func() error { return s.check(func(int) error { return checking.Err() }) })
	}
	return checks.Wait()
}
