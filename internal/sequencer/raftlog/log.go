// Package raftlog keeps a sequencer's Raft log and its latest snapshot on disk.
//
// Open returns some earlier state of the log, never a wrong one: the newest,
// unless the disk was damaged. Then it says so, at every start until a Write has
// CaughtUp. Damaged files are moved to the folder "damaged". That is all that
// package consensus needs. After any error the Log is useless.
//
// The log is a chain of numbered segments. A segment holds the checksum that the
// one before it ended with, and then records: a length, a checksum that
// continues the chain, and a body. Segments are reused, because overwriting a
// file syncs faster than growing one; the chain tells new records from old.
package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/consensus"
)

const (
	segmentBytes  = 16 << 20
	spareSegments = 16
	segmentFormat = "log-%016x-%016x"
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

// A Log is one folder. One goroutine may Write while others use the snapshots.
type Log struct {
	fs     vfs.FS
	dir    string
	folder vfs.File

	// What Open has found: see Lost.
	forgot bool
	lost   protocol.LogEnd

	endInDoubt atomic.Bool

	watermark, spareWatermark vfs.File

	file   vfs.File
	size   int
	limit  int // of a segment's size
	sum    uint32
	top    uint64          // the highest index ever written
	last   protocol.LogEnd // where the log ends. No write may leave a hole after it
	state  *pb.HardState
	buffer []byte

	saving wait.Mutex // one snapshot at a time; changing covered takes both locks

	mu           sync.Mutex
	segments     []segment
	needsUnknown bool // entries were lost, and needed with them
	needed       uint64
	covered      uint64 // the latest snapshot's index
	// newest is that snapshot's file, in parts. Peers get it from here: were the file damaged, the log might
	// stand still for lack of that peer, and then no later snapshot would come.
	newest   [][]byte
	servedAt map[uint64]time.Time // when a peer last read each snapshot
}

// A segment follows others that hold no index above after.
type segment struct{ number, after uint64 }

func (s segment) name() string { return fmt.Sprintf(segmentFormat, s.number, s.after) }

// seed begins a segment's checksums, so that those from a file's earlier use do not match.
func (s segment) seed(sum uint32) uint32 { return crc32.Update(sum, castagnoli, []byte(s.name())) }

func (l *Log) path(name string) string { return l.fs.PathJoin(l.dir, name) }

// Write makes the writes durable, as one record.
func (l *Log) Write(writes []*consensus.Write) error {
	var entries []*pb.Entry
	var changed, afresh bool
	for _, w := range writes {
		if err := l.advance(w.Stored); err != nil {
			return err
		}
		if w.CaughtUp {
			if err := l.clearForgot(); err != nil {
				return err
			}
		}
		changed = changed || w.Sync || w.Snapshot != nil || len(w.Entries) > 0
		if w.State != nil {
			changed = changed || w.State.GetTerm() != l.state.GetTerm() || w.State.GetVote() != l.state.GetVote()
			l.state = w.State
		}
		if w.Snapshot != nil {
			if err := l.restore(w.Snapshot); err != nil {
				return err
			}
			afresh, entries = true, nil
		}
		entries = append(entries, w.Entries...)
	}
	if !changed {
		return nil
	}
	l.buffer = l.buffer[:0]
	l.encode(afresh, entries)
	if err := l.flush(); err != nil || l.size < l.limit {
		return err
	}
	return l.rotate(false)
}

// restore saves a snapshot that replaces the log.
func (l *Log) restore(s *pb.Snapshot) error {
	if l.reached().covered == 0 { // the disk was empty, and still lacks what follows the snapshot
		if err := l.markForgot(); err != nil {
			return err
		}
	}
	return l.SaveSnapshot(s)
}

// advance refuses entries that would leave a hole: Open would take that for a new beginning, and drop all before it.
func (l *Log) advance(w consensus.Stored) error {
	if w.Snapshot != nil {
		l.last = protocol.LogEnd{Term: w.Snapshot.Metadata.GetTerm(), Index: w.Snapshot.Metadata.GetIndex()}
	}
	if n := len(w.Entries); n > 0 {
		if first := w.Entries[0].GetIndex(); first > l.last.Index+1 {
			return fmt.Errorf("record %d does not follow record %d", first, l.last.Index)
		}
		l.last = protocol.LogEnd{Term: w.Entries[n-1].GetTerm(), Index: w.Entries[n-1].GetIndex()}
	}
	return nil
}

// encode adds a record: whether the log starts afresh, the state, and the entries.
func (l *Log) encode(afresh bool, entries []*pb.Entry) {
	start := len(l.buffer)
	b := append(l.buffer, 0, 0, 0, 0, 0, 0, 0, 0, 0)
	if afresh {
		b[start+8] = 1
	}
	b = appendNumbers(b, l.state.GetTerm(), l.state.GetVote(), l.state.GetCommit())
	for _, e := range entries {
		b = append(appendNumbers(b, e.GetTerm(), e.GetIndex(), uint64(e.GetType()), uint64(len(e.Data))), e.Data...)
		l.top = max(l.top, e.GetIndex())
	}
	l.sum = crc32.Update(l.sum, castagnoli, b[start+8:])
	order.PutUint32(b[start:], uint32(len(b)-start-8))
	order.PutUint32(b[start+4:], l.sum)
	l.buffer = b
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = order.AppendUint64(b, n)
	}
	return b
}

func (l *Log) flush() error {
	if err := l.writeBuffer(); err != nil {
		return err
	}
	return l.writeWatermark()
}

func (l *Log) writeBuffer() error {
	if _, err := l.file.Write(l.buffer); err != nil {
		return err
	}
	l.size += len(l.buffer)
	return l.file.SyncData()
}

// rotate begins the next segment.
func (l *Log) rotate(afresh bool) (err error) {
	if l.file != nil {
		if err := l.file.Close(); err != nil {
			return err
		}
	}
	if l.file, err = l.nextFile(); err != nil {
		return err
	}
	if err := l.folder.Sync(); err != nil {
		return err
	}
	l.encode(afresh, nil) // the state must outlive the earlier segments
	return l.flush()
}

func (l *Log) nextFile() (vfs.File, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := segment{after: l.top}
	if len(l.segments) > 0 {
		next.number = l.segments[len(l.segments)-1].number + 1
	}
	l.size, l.buffer = 0, order.AppendUint32(l.buffer[:0], l.sum)
	l.sum = next.seed(l.sum)
	oldest, reuse := segment{}, l.spares() > 0
	if reuse {
		oldest, l.segments = l.segments[0], l.segments[1:]
	}
	l.segments = append(l.segments, next)
	if reuse {
		return l.fs.ReuseForWrite(l.path(oldest.name()), l.path(next.name()), vfs.WriteCategoryUnspecified)
	}
	return l.fs.Create(l.path(next.name()), vfs.WriteCategoryUnspecified)
}

// spares counts the oldest segments, which end before the snapshot's entry: that one
// shows whether the rest continue it. The newest two never count, as the last may be empty.
func (l *Log) spares() int {
	n := 0
	for n+2 < len(l.segments) && l.segments[n+1].after < l.covered {
		n++
	}
	return n
}

// Close releases the files.
func (l *Log) Close() {
	for _, f := range []vfs.File{l.file, l.watermark, l.spareWatermark, l.folder} {
		if f != nil {
			f.Close() // all that matters is synced
		}
	}
}
