package raftlog

import (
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
	// forgotFormat names an empty file, which is there from when the disk is found to lack records until the node has caught up.
	// The name has the term and index of the last entry that is known to be lost.
	forgotFormat = "forgot-%016x-%016x"
)

// A watermark says how far the log has been synced. It is synced after the log, and before anything is acknowledged.
type watermark struct {
	segment, offset uint64
	covered         uint64
	last            protocol.LogEnd
}

const watermarkBytes = 5*8 + 4

func (w watermark) isBeyond(other watermark) bool {
	return w.covered > other.covered || cmp.Or(cmp.Compare(w.segment, other.segment), cmp.Compare(w.offset, other.offset)) > 0
}

// reached returns the watermark of what has been read or written.
func (l *Log) reached() watermark {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := watermark{offset: uint64(l.size), covered: l.covered, last: l.last}
	if n := len(l.segments); n > 0 {
		w.segment = l.segments[n-1].number
	}
	return w
}

func (l *Log) writeWatermark() error {
	w := l.reached()
	b := appendNumbers(make([]byte, 0, watermarkBytes), w.segment, w.offset, w.covered, w.last.Term, w.last.Index)
	if _, err := l.watermark.WriteAt(order.AppendUint32(b, crc32.Checksum(b, castagnoli)), 0); err != nil {
		return err
	}
	return l.watermark.SyncData()
}

// readWatermark returns zero if there is none, as in a folder of the second release, or if it is damaged.
func (l *Log) readWatermark(names []string) watermark {
	if !slices.Contains(names, watermarkFile) {
		return watermark{}
	}
	b, err := l.readSynced(watermarkFile)
	if end := watermarkBytes - 4; err != nil || len(b) < watermarkBytes || crc32.Checksum(b[:end], castagnoli) != order.Uint32(b[end:]) {
		l.noteLost(protocol.LogEnd{}) // nothing vouches for the log's end
		return watermark{}
	}
	return watermark{order.Uint64(b), order.Uint64(b[8:]), order.Uint64(b[16:]), protocol.LogEnd{Term: order.Uint64(b[24:]), Index: order.Uint64(b[32:])}}
}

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

// markForgot must come before any change after which the folder would look whole.
func (l *Log) markForgot() error {
	f, err := l.fs.Create(l.path(fmt.Sprintf(forgotFormat, l.lost.Term, l.lost.Index)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), l.folder.Sync())
}

func (l *Log) clearForgot() error {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		if _, ok := parseForgot(name); ok {
			err = errors.Join(err, l.fs.Remove(l.path(name)), l.folder.Sync())
		}
	}
	return err
}
