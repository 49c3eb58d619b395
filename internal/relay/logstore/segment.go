package logstore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/database"
)

const (
	segmentSuffix    = ".seg"
	indexSuffix      = ".idx"
	secondCopySuffix = ".second"

	// A segment ends with its era, or at either of these sizes. They bound the index in memory, and what a start after a crash reads.
	// Smaller segments would be more places in which to look up a hash or a sender.
	segmentBytes   = 256 << 20
	segmentEntries = 1 << 19
)

// A segment is a file of consecutive batches of one era, each compressed, in a frame of its own. Only the process
// that made the file appends to it, and no byte of it is ever changed. So a hard link is a true copy.
type segment struct {
	era   era
	seq   uint64         // of its first batch
	first entry.Position // of its first entry, or of the log's next if it has none
	data  frameFile
	table frameFile // its index, once it is sealed
	pages *pageCache
	// secondCopy has the same bytes as data, and is synced with it, from when the segment begins until its seal is durable. Until then
	// only the batches say which hashes and nonces the segment has, so one damaged batch would leave every look-up in doubt.
	secondCopy    frameFile
	hasSecondCopy atomic.Bool // or may have

	mu sync.RWMutex
	extent
	unsaved []byte // the end of its bytes, which the file lacks so far
	index   index  // nil if it has not been loaded, or is lost
	lost    error  // the damage that kept its index from being built
}

// An extent is how much of a segment's files the catalog vouches for. What follows is a torn tail, and what is missing is damage.
type extent struct {
	batches, bytes uint64
	// The index file has indexBytes, and ends with its directory. Both are 0 until the segment is sealed.
	indexBytes, directoryBytes uint64
}

func (a *Archive) newSegment(in era, seq uint64, first entry.Position, salt uint64) *segment {
	disk := a.options.FS
	path := disk.PathJoin(a.options.Dir, fmt.Sprintf("batches-%016d", seq))
	return &segment{
		era: in, seq: seq, first: first, pages: &a.pages,
		data:       frameFile{disk: disk, path: path + segmentSuffix, salt: salt},
		table:      frameFile{disk: disk, path: path + indexSuffix, salt: ^salt},
		secondCopy: frameFile{disk: disk, path: path + secondCopySuffix, salt: salt},
	}
}

// setSegment writes a segment's row of the catalog.
func (w *writer) setSegment(s *segment, e extent) {
	w.value = pack(stored.Begin(w.value[:0]), uint64(s.first), s.data.salt, e.batches, e.bytes, e.indexBytes, e.directoryBytes)
	w.set(s.era.tableIn(w.key[:], segments).number(s.seq), w.value)
}

// loadSegments reads what setSegment has written.
func (v *View) loadSegments(eras []era) (all []*segment) {
	for _, in := range eras {
		for k, value := range v.ascend(in.table(segments), prefixBytes) {
			v.fail(compat.Archive.Check(compat.Version(value[0])))
			var first, salt uint64
			var e extent
			unpack(value[1:], &first, &salt, &e.batches, &e.bytes, &e.indexBytes, &e.directoryBytes)
			s := v.archive.newSegment(in, k.lastNumber(), entry.Position(first), salt)
			s.extent = e
			all = append(all, s)
		}
	}
	return all
}

func (s *segment) size() extent {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.extent
}

// add appends a batch in memory, and returns its frame's offset.
func (s *segment) add(compressed entry.CompressedBatch) (offset uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	offset = s.bytes
	s.unsaved = s.data.appendFrame(s.unsaved, compressed, int64(offset))
	s.batches, s.bytes = s.batches+1, offset+uint64(frameHeaderBytes+len(compressed))
	return offset
}

// read returns the batch whose frame is at an offset.
func (s *segment) read(offset, length uint64) (entry.CompressedBatch, error) {
	s.mu.RLock()
	if saved := s.bytes - uint64(len(s.unsaved)); offset >= saved {
		defer s.mu.RUnlock()
		return slices.Clone(s.unsaved[offset-saved+frameHeaderBytes:][:length]), nil
	}
	s.mu.RUnlock()
	return s.data.read(int64(offset), int(length))
}

// loadIndex returns the segment's index.
func (s *segment) loadIndex() (index, error) {
	s.mu.RLock()
	loaded, lost, e := s.index, s.lost, s.extent
	s.mu.RUnlock()
	if loaded != nil || lost != nil {
		return loaded, lost
	}
	loaded, err := readIndex(s, e)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index = loaded
	return loaded, nil
}

// reindex builds the index of a segment that an earlier process did not seal. If its file is damaged, a whole second copy takes that one's place.
// Other damage leaves the segment without an index, and is no error.
func (s *segment) reindex(log *slog.Logger) error {
	built, err := s.indexOf(&s.data)
	if errors.Is(err, database.ErrDamaged) {
		damage := err
		if built, err = s.indexOf(&s.secondCopy); errors.Is(err, database.ErrDamaged) {
			s.lost = damage
			return nil
		} else if err == nil {
			log.Warn("the archive replaces a damaged segment with its second copy", "damage", damage)
			err = s.data.replaceWith(&s.secondCopy)
		}
	}
	if err == nil {
		s.index = built
	}
	return err
}

// indexOf reads one of the segment's files of batches through.
func (s *segment) indexOf(file *frameFile) (*openIndex, error) {
	built, batches := newOpenIndex(s.seq, s.first), uint64(0)
	err := file.readThrough(int64(s.bytes), func(content []byte) error {
		b, err := entry.CompressedBatch(content).Parse()
		if err != nil {
			return compat.UnknownShape(err)
		}
		built.add(b)
		batches++
		return nil
	})
	if err == nil && batches != s.batches {
		err = file.damage(fmt.Errorf("it has %d of %d batches", batches, s.batches))
	}
	return built, err
}

// dropSecondCopy is for a segment whose seal or pruning is durable.
func (s *segment) dropSecondCopy() error {
	if !s.hasSecondCopy.Load() {
		return nil
	}
	err := s.secondCopy.remove()
	s.hasSecondCopy.Store(err != nil)
	return err
}

// checkSizes returns the damage that shows without reading. It is for a segment that has just been loaded.
func (s *segment) checkSizes() error {
	if s.indexBytes == 0 { // reindex has read it through
		return s.lost
	}
	return errors.Join(s.data.checkSize(s.bytes), s.table.checkSize(s.indexBytes))
}

// check reads the segment's files through. It calls pace with the size of each frame.
func (s *segment) check(pace func(bytes int) error) error {
	s.mu.RLock()
	e, unsaved, lost := s.extent, len(s.unsaved), s.lost
	s.mu.RUnlock()
	if lost != nil {
		return lost
	}
	if e.bytes == 0 {
		return s.data.damage(errors.New("its batches were lost before it was written"))
	}
	each := func(content []byte) error { return pace(len(content)) }
	if err := s.data.readThrough(int64(e.bytes)-int64(unsaved), each); err != nil {
		return err
	}
	return s.table.readThrough(int64(e.indexBytes), each)
}
