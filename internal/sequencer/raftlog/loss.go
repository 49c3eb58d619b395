package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/protocol"
)

// The chain of records ends at a write that a crash has torn, and it ends at damage. The first has lost nothing that was
// promised, and the second may have. The watermark tells them apart.

const (
	watermarkFile = "end"
	// spareWatermarkFile is never synced, so after a loss of power it may have an earlier watermark.
	spareWatermarkFile = "spare-end"
	// forgotFormat names an empty file, which is there from when the disk is found to lack records until the node has caught up.
	// The name has the term and index of the last entry that is known to be lost.
	forgotFormat = "forgot-%016x-%016x"
	// endInDoubtFile is empty too. It is there from when the log is found without a true watermark until TrustEnd.
	endInDoubtFile = "end-in-doubt"
)

// A watermark says how far the log has been synced. It is synced after the log, and before anything is acknowledged.
type watermark struct {
	segment, offset uint64
	covered         uint64
	last            protocol.LogEnd
	needed          uint64 // see Log.Need
}

const watermarkBytes = 6*8 + 4

func (w watermark) isBeyond(other watermark) bool {
	return w.covered > other.covered || cmp.Or(cmp.Compare(w.segment, other.segment), cmp.Compare(w.offset, other.offset)) > 0
}

// reached returns the watermark of what has been read or written.
func (l *Log) reached() watermark {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := watermark{offset: uint64(l.size), covered: l.covered, last: l.last, needed: l.needed}
	if n := len(l.segments); n > 0 {
		w.segment = l.segments[n-1].number
	}
	return w
}

func (l *Log) writeWatermark() error {
	w := l.reached()
	b := appendNumbers(make([]byte, 0, watermarkBytes), w.segment, w.offset, w.covered, w.last.Term, w.last.Index, w.needed)
	b = order.AppendUint32(b, crc32.Checksum(b, castagnoli))
	for _, file := range []vfs.File{l.spareWatermark, l.watermark} {
		if _, err := file.WriteAt(bytes.Clone(b), 0); err != nil { // a vfs.File may change what it is given
			return err
		}
	}
	return l.watermark.SyncData()
}

// openWatermarks makes a damaged file anew, since its sector may be bad.
func (l *Log) openWatermarks() (err error) {
	open := func(name string) (vfs.File, error) {
		if _, whole := l.readWatermarkIn(name); !whole {
			return l.fs.Create(l.path(name), vfs.WriteCategoryUnspecified)
		}
		return l.fs.OpenReadWrite(l.path(name), vfs.WriteCategoryUnspecified)
	}
	if l.watermark, err = open(watermarkFile); err == nil {
		l.spareWatermark, err = open(spareWatermarkFile)
	}
	return err
}

// readWatermark returns the last, or else an earlier one. That is zero in a folder of the second release.
func (l *Log) readWatermark(names []string) (w watermark, isLast bool) {
	if slices.Contains(names, watermarkFile) {
		if w, isLast = l.readWatermarkIn(watermarkFile); isLast {
			// An earlier release leaves the watermark as it is, but begins a segment at each start.
			return w, !slices.ContainsFunc(l.segments, func(s segment) bool { return s.number > w.segment })
		}
		l.noteLost(protocol.LogEnd{}) // nothing vouches for the log's end
	}
	if slices.Contains(names, spareWatermarkFile) {
		l.noteLost(protocol.LogEnd{})
		w, _ = l.readWatermarkIn(spareWatermarkFile)
	}
	return w, false
}

func (l *Log) readWatermarkIn(name string) (_ watermark, whole bool) {
	b, err := l.readSynced(name)
	if end := watermarkBytes - 4; err != nil || len(b) < watermarkBytes || crc32.Checksum(b[:end], castagnoli) != order.Uint32(b[end:]) {
		return watermark{}, false
	}
	number := func(i int) uint64 { return order.Uint64(b[8*i:]) }
	return watermark{number(0), number(1), number(2), protocol.LogEnd{Term: number(3), Index: number(4)}, number(5)}, true
}

// Need notes that the batches up to seq may hold requests. It is durable with the next Write, and outlasts damage to the log and the snapshot.
func (l *Log) Need(seq uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.needsUnknown {
		l.needed = max(l.needed, seq)
	}
}

// Needed returns the highest that Need was given, in any life. It is 0 if that is not known.
func (l *Log) Needed() uint64 { return l.reached().needed }

// Lost returns consensus.Config's Lost and Forgot, as of Open.
func (l *Log) Lost() (last protocol.LogEnd, forgot bool) { return l.lost, l.forgot }

// noteLost takes a sign that the log once had more than can be read now, up to an entry if that is known.
func (l *Log) noteLost(last protocol.LogEnd) {
	if l.forgot = true; l.lost.Behind(last) {
		l.lost = last
	}
}

func parseForgot(name string) (lost protocol.LogEnd, ok bool) {
	_, err := fmt.Sscanf(name, forgotFormat, &lost.Term, &lost.Index)
	return lost, err == nil
}

// EndIsInDoubt reports whether the log was found without a true watermark, at this start or an earlier one, as the first two releases leave it.
// Damage to its last records may then look just like a torn write.
func (l *Log) EndIsInDoubt() bool { return l.endInDoubt.Load() }

// TrustEnd ends that doubt, if there is one. It is for the goroutine that writes.
func (l *Log) TrustEnd() error {
	if !l.endInDoubt.Swap(false) {
		return nil
	}
	return errors.Join(l.fs.Remove(l.path(endInDoubtFile)), l.folder.Sync())
}

func (l *Log) markForgot() error { return l.mark(fmt.Sprintf(forgotFormat, l.lost.Term, l.lost.Index)) }

// mark must come before any change after which the folder would look whole.
func (l *Log) mark(name string) error {
	f, err := l.fs.Create(l.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), l.folder.Sync())
}

func (l *Log) clearForgot() error {
	l.mu.Lock()
	l.needsUnknown = false
	l.mu.Unlock()
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		if _, ok := parseForgot(name); ok {
			err = errors.Join(err, l.fs.Remove(l.path(name)), l.folder.Sync())
		}
	}
	return err
}
