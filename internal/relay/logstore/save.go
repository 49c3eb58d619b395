package logstore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// Frames go to their file in the background, once saveBytes have gathered. Appending waits for the disk only beyond mostUnsavedBytes.
	saveBytes        = 1 << 20
	mostUnsavedBytes = 64 << 20
)

// A saver moves the segments' frames from memory to their files.
//
// It is also the catalog's disk, and so keeps the rule on which recovery rests: the durable catalog names only
// durable bytes. Pebble makes its writes durable only by creating a table, and Create first syncs the segments.
type saver struct {
	vfs.FS
	dir string

	unsavedBytes atomic.Int64
	isRunning    atomic.Bool
	running      sync.WaitGroup

	mu      sync.Mutex
	outputs []*output // all but the last are of segments that have ended

	writing sync.Mutex // guards failure, and the outputs' fields
	// failure is for good, since a sync that follows a failed sync may pass without having saved anything.
	failure error
	failed  chan struct{} // closed once there is a failure
}

// An output is a segment whose files may lack bytes, or a sync.
type output struct {
	segment       *segment
	paths         []string   // its own and any second copy's
	files         []vfs.File // those that have been made
	saved, synced int64
}

// Create implements vfs.FS.
func (s *saver) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		if err := s.save(true); err != nil {
			return nil, err
		}
	}
	return s.FS.Create(name, category)
}

// begin notes a new segment. The one before it has ended.
func (s *saver) begin(next *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &output{segment: next, paths: []string{next.data.path}}
	if next.hasSecondCopy.Load() {
		o.paths = append(o.paths, next.secondCopy.path)
	}
	s.outputs = append(s.outputs, o)
}

// grew notes new frames.
func (s *saver) grew(bytes int) {
	if s.unsavedBytes.Add(int64(bytes)) >= saveBytes && s.isRunning.CompareAndSwap(false, true) {
		s.running.Go(func() {
			defer s.isRunning.Store(false)
			_ = s.save(false) // the next Flush meets the same error
		})
	}
}

// makeRoom waits for the disk if that is far behind.
func (s *saver) makeRoom() error {
	if s.unsavedBytes.Load() < mostUnsavedBytes {
		return nil
	}
	return s.save(false)
}

// save writes all frames so far. A write that found the disk full is tried again by the next call.
func (s *saver) save(durably bool) error {
	workers.Spare()
	defer workers.EndSpare()
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	outputs := slices.Clone(s.outputs)
	s.mu.Unlock()
	for i := 0; i < len(outputs) && s.failure == nil; i++ {
		o, hasEnded := outputs[i], i < len(outputs)-1
		err := s.write(o)
		if database.IsFull(err) {
			return err
		}
		if err == nil && (durably || hasEnded) {
			err = s.sync(o)
		} else if err == nil {
			// The disk gets the bytes bit by bit. All at once, they would hold up the syncs of a Raft log beside them.
			err = o.each(func(file vfs.File) error {
				_, err := file.SyncTo(o.saved)
				return err
			})
		}
		if err != nil {
			s.failure = fmt.Errorf("can't save the log: %w", err)
			close(s.failed)
		} else if hasEnded {
			o.close()
			s.mu.Lock()
			s.outputs = slices.Delete(s.outputs, 0, 1)
			s.mu.Unlock()
		}
	}
	return s.failure
}

func (s *saver) write(o *output) error {
	from := o.segment
	from.mu.RLock()
	frames := from.unsaved // others only append to it
	from.mu.RUnlock()
	if len(frames) == 0 {
		return nil
	}
	for _, path := range o.paths[len(o.files):] {
		file, err := s.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		o.files = append(o.files, file)
	}
	for _, file := range o.files {
		if _, err := file.WriteAt(frames, o.saved); err != nil {
			return err
		}
	}
	o.saved += int64(len(frames))
	s.unsavedBytes.Add(-int64(len(frames)))
	from.mu.Lock()
	defer from.mu.Unlock()
	if rest := from.unsaved[len(frames):]; cap(from.unsaved) > 4*saveBytes {
		from.unsaved = append([]byte(nil), rest...)
	} else {
		from.unsaved = append(from.unsaved[:0], rest...)
	}
	return nil
}

func (s *saver) sync(o *output) error {
	if o.synced == o.saved {
		return nil
	}
	err := o.each(vfs.File.SyncData)
	if err == nil && o.synced == 0 {
		err = durable.SyncFolder(s.FS, s.dir)
	}
	o.synced = o.saved
	return err
}

func (o *output) each(do func(vfs.File) error) (err error) {
	for _, file := range o.files {
		err = errors.Join(err, do(file))
	}
	return err
}

func (o *output) close() {
	_ = o.each(vfs.File.Close) // only what was synced counts
	o.segment.mu.Lock()
	defer o.segment.mu.Unlock()
	if len(o.segment.unsaved) == 0 {
		o.segment.unsaved = nil
	}
}

// close saves nothing more.
func (s *saver) close() {
	s.running.Wait()
	for _, o := range s.outputs {
		o.close()
	}
}
