package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
)

// The chain of records ends at a write that a crash has torn, and it ends at damage. The first has lost nothing that was
// promised, and the second may have. Two things show that a record had been synced, and so was not torn:
//
//   - A later record, since each is synced before the next is written. Its entries' tags tell it from other bytes.
//   - The watermark, which also gives away a file that is cut short, zeroed or gone.

const (
	watermarkFile = "end"
	// forgotFormat names an empty file, which is there from when the disk is found to lack records until the node has caught up.
	// The name has the term and index of the last entry that is known to be lost.
	forgotFormat = "forgot-%016x-%016x"
)

// A watermark says how far the log has been synced, at least. It is written after each
// sync, but itself synced only with a new segment, so after a loss of power it may be behind.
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
	_, err := l.watermark.WriteAt(order.AppendUint32(b, crc32.Checksum(b, castagnoli)), 0)
	return err
}

// readWatermark returns zero if there is none that can be read, as in a folder of version 2. That is still a lower bound.
func (l *Log) readWatermark(names []string) watermark {
	if !slices.Contains(names, watermarkFile) {
		return watermark{}
	}
	b, err := l.readSynced(watermarkFile)
	if end := watermarkBytes - 4; err != nil || len(b) < watermarkBytes || crc32.Checksum(b[:end], castagnoli) != order.Uint32(b[end:]) {
		return watermark{}
	}
	return watermark{order.Uint64(b), order.Uint64(b[8:]), order.Uint64(b[16:]), endAt(b[24:])}
}

func endAt(b []byte) protocol.LogEnd {
	return protocol.LogEnd{Term: order.Uint64(b), Index: order.Uint64(b[8:])}
}

// tag ties an entry's term and index to a record at one offset of one use of a file.
// The seed depends on all of the log before it, so no client can put a tag in a transaction.
func tag(seed uint32, record int, entry []byte) uint32 {
	return crc32.Update(seed+uint32(record), castagnoli, entry[:16])
}

// lastTagged returns the last entry of the records that begin after an offset of a segment's file, or zero.
func (s segment) lastTagged(data []byte, after int) (last protocol.LogEnd) {
	if len(data) < 4 {
		return last
	}
	seed := s.seed(order.Uint32(data))
	for record := after + 1; record+headerBytes+stateBytes < len(data); record++ {
		for e := data[record+headerBytes+stateBytes:]; len(e) >= entryBytes; {
			size := order.Uint64(e[24:])
			plausible := size <= uint64(len(e)-entryBytes) && order.Uint32(e[16:]) <= uint32(pb.EntryConfChangeV2) && order.Uint32(e[20:]) != 0
			if !plausible || order.Uint32(e[20:]) != tag(seed, record, e) {
				break
			}
			last, e = endAt(e), e[entryBytes+size:]
		}
	}
	return last
}

// Lost returns consensus.Config's Lost and Forgot, as of Open.
func (l *Log) Lost() (last protocol.LogEnd, forgot bool) { return l.lost, l.forgot }

// noteLost takes proof that the log once had more than can be read now, up to an entry.
func (l *Log) noteLost(last protocol.LogEnd) {
	if l.forgot = true; l.lost.Behind(last) {
		l.lost = last
	}
}

// searchBeyond looks for records beyond the end of the chain.
func (l *Log) searchBeyond(s segment, data []byte, end int) {
	if last := s.lastTagged(data, end); last.Index > 0 {
		l.noteLost(last)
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
