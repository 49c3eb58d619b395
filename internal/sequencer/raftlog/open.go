package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/aside"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/sequencer/consensus"
)

// Open reads the folder, making it if need be.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Log, consensus.Stored, error) {
	return OpenChecked(fs, dir, log, func(*pb.Snapshot) error { return nil })
}

// OpenChecked is Open for snapshots that refer to other files. check returns ErrDamaged if those are not whole.
func OpenChecked(fs vfs.FS, dir string, log *slog.Logger, check func(*pb.Snapshot) error) (*Log, consensus.Stored, error) {
	l := &Log{fs: fs, dir: dir, limit: segmentBytes, servedAt: map[uint64]time.Time{}}
	stored, err := l.open(log, check)
	if err != nil {
		l.Close()
		return nil, stored, fmt.Errorf("open the Raft log in %s: %w", dir, err)
	}
	return l, stored, nil
}

func (l *Log) open(log *slog.Logger, check func(*pb.Snapshot) error) (stored consensus.Stored, err error) {
	if err := l.makeFolder(); err != nil {
		return stored, err
	}
	if err := format.Claim(l.fs, l.dir, compat.RaftLog); err != nil {
		return stored, err
	}
	stored, damaged, err := l.read(check)
	if err != nil {
		return stored, err
	}
	if l.forgot {
		log.Warn("the Raft log lacks records that it may have had, so this disk does not count until it has caught up", "upTo", l.lost.Index)
		if err := l.markForgot(); err != nil {
			return stored, err
		}
	}
	if l.EndIsInDoubt() {
		if err := l.mark(endInDoubtFile); err != nil {
			return stored, err
		}
	}
	if len(damaged) > 0 {
		log.Warn("part of the Raft log is damaged or unfinished; the other sequencers will supply it", "files", damaged, "movedTo", l.path(aside.RaftFiles))
		if err := l.setAside(damaged); err != nil {
			return stored, err
		}
	}
	if err := l.advance(stored); err != nil {
		return stored, err
	}
	if err := l.openWatermarks(); err != nil {
		return stored, err
	}
	// Entries that do not continue the snapshot must not be mixed with those to come.
	return stored, l.rotate(len(stored.Entries) == 0)
}

// Peek returns what Open would, and changes nothing.
func Peek(fs vfs.FS, dir string) (consensus.Stored, error) {
	if err := format.Check(fs, dir, compat.RaftLog); err != nil {
		return consensus.Stored{}, err
	}
	stored, _, err := (&Log{fs: fs, dir: dir}).read(func(*pb.Snapshot) error { return nil })
	return stored, err
}

// WouldLose reports whether OpenChecked would find that entries or the snapshot are lost. It changes nothing.
func WouldLose(fs vfs.FS, dir string, check func(*pb.Snapshot) error) (bool, error) {
	l := &Log{fs: fs, dir: dir}
	stored, damaged, err := l.read(check)
	return l.lost.Index > l.covered+uint64(len(stored.Entries)) || stored.Snapshot == nil && len(damaged) > 0, err
}

// read returns what is whole, and the names of the other files.
func (l *Log) read(check func(*pb.Snapshot) error) (stored consensus.Stored, damaged []string, err error) {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return stored, nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		var s segment
		if naming.Scan(name, segmentFormat, &s.number, &s.after) {
			l.segments = append(l.segments, s)
		} else if index, ok := snapshotIndex(name); ok {
			l.covered = index
		} else if lost, ok := parseForgot(name); ok {
			l.noteLost(lost)
		}
	}
	synced, isLast := l.readWatermark(names)
	if isLast {
		l.needed = synced.needed
	}
	l.endInDoubt.Store(!isLast && len(l.segments) > 0 || slices.Contains(names, endInDoubtFile))
	segments := l.segments[l.spares():]
	if l.covered > 0 {
		if stored.Snapshot, err = l.loadSnapshot(l.covered); err == nil {
			err = check(stored.Snapshot)
		}
	}
	switch {
	case errors.Is(err, ErrDamaged):
		damaged = slices.DeleteFunc(names, outlastsDamage)
		l.segments, l.covered, l.newest, stored.Snapshot = nil, 0, nil, nil
		err = nil
	case err == nil:
		damaged, err = l.replay(&stored, synced, isLast)
	}
	if synced.isBeyond(l.reached()) {
		l.noteLost(synced.last)
	}
	if err == nil && !isLast {
		err = l.seekLost(segments, stored)
	}
	l.needsUnknown = l.lost.Index > 0 && l.needed == 0
	return stored, damaged, err
}

// outlastsDamage reports whether a file stays when the whole log is set aside.
func outlastsDamage(name string) bool {
	return !strings.HasPrefix(name, "log-") && !strings.HasPrefix(name, "snapshot-")
}

func (l *Log) makeFolder() (err error) {
	if err := l.fs.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	if err := durable.SyncFolder(l.fs, l.fs.PathDir(l.dir)); err != nil {
		return err
	}
	l.folder, err = l.fs.OpenDir(l.dir)
	return err
}

// setAside keeps the latest damaged files for the operator.
func (l *Log) setAside(names []string) error {
	return aside.Files(l.fs, l.dir, names, l.path(aside.RaftFiles), l.fs.Rename)
}

// replay follows the chain of records as far as it holds, and returns the segments beyond.
func (l *Log) replay(stored *consensus.Stored, synced watermark, isLast bool) (broken []string, err error) {
	var entries []*pb.Entry
	var newest []byte // the last segment of the chain so far
	goOnWhile := func(endsEarly func() bool) {
		for newest != nil && endsEarly() && l.skipCovered(newest, l.size) {
			entries = l.replaySegment(newest, nil)
		}
	}
	first := l.spares()
	for i := first; i < len(l.segments); i++ {
		data, err := l.readSynced(l.segments[i].name())
		if err != nil {
			return nil, err
		}
		goOnWhile(func() bool {
			return l.segments[i].number <= synced.segment && len(data) >= 4 && order.Uint32(data) != l.sum
		})
		if len(data) < 4 || i > first && order.Uint32(data) != l.sum {
			if l.top = max(l.top, l.segments[i].after); l.segments[i].number <= synced.segment && l.skipCovered(data, 0) {
				newest, entries = data, l.replaySegment(data, nil)
				continue
			}
			for _, s := range l.segments[i:] {
				broken = append(broken, s.name())
			}
			l.segments = l.segments[:i]
			break
		}
		l.sum, l.top = l.segments[i].seed(order.Uint32(data)), max(l.top, l.segments[i].after)
		l.size, newest = 4, data
		entries = l.replaySegment(data, entries)
	}
	goOnWhile(func() bool { at := l.reached(); return at.segment == synced.segment && at.offset < synced.offset })
	if !isLast {
		l.noteFlipped(newest)
	}
	if n := len(entries); n > 0 && entries[0].GetIndex() > l.covered+1 { // a segment or a snapshot before them is gone
		l.noteLost(protocol.LogEnd{Term: entries[n-1].GetTerm(), Index: entries[n-1].GetIndex()})
	}
	if stored.Snapshot == nil {
		return broken, nil
	}
	meta := stored.Snapshot.Metadata
	stored.Entries = following(entries, meta)
	stored.State = &pb.HardState{
		Term:   new(max(l.state.GetTerm(), meta.GetTerm())),
		Vote:   new(l.state.GetVote()),
		Commit: new(min(max(l.state.GetCommit(), l.covered), l.covered+uint64(len(stored.Entries)))),
	}
	l.state = stored.State
	return broken, nil
}

const (
	headerBytes = 2 * 4
	stateBytes  = 1 + 3*8
	entryBytes  = 4 * 8
)

// replaySegment goes on from l.size, and leaves that at the end of the last record that continues the chain.
func (l *Log) replaySegment(data []byte, entries []*pb.Entry) []*pb.Entry {
	for data = data[l.size:]; len(data) >= headerBytes; {
		size := int(order.Uint32(data))
		if size < stateBytes || size > len(data)-headerBytes {
			break
		}
		body, sum := data[headerBytes:][:size], order.Uint32(data[4:])
		if crc32.Update(l.sum, castagnoli, body) != sum {
			break
		}
		l.sum, l.size, data = sum, l.size+headerBytes+size, data[headerBytes+size:]
		if body[0] == 1 {
			entries = nil
		}
		l.state = &pb.HardState{Term: new(order.Uint64(body[1:])), Vote: new(order.Uint64(body[9:])), Commit: new(order.Uint64(body[17:]))}
		for body = body[stateBytes:]; len(body) > 0; {
			e := &pb.Entry{Term: new(order.Uint64(body)), Index: new(order.Uint64(body[8:])), Type: pb.EntryType(order.Uint64(body[16:])).Enum()}
			end := entryBytes + order.Uint64(body[24:])
			if e.GetIndex() > l.covered {
				e.Data = bytes.Clone(body[entryBytes:end])
			}
			entries, body = overwrite(entries, e), body[end:]
			l.top = max(l.top, e.GetIndex())
		}
	}
	return entries
}

// overwrite puts e in its place among consecutive entries, and drops those after it.
func overwrite(entries []*pb.Entry, e *pb.Entry) []*pb.Entry {
	if len(entries) > 0 {
		if i := e.GetIndex() - entries[0].GetIndex(); i <= uint64(len(entries)) {
			return append(entries[:i], e)
		}
	}
	return []*pb.Entry{e}
}

// following returns the entries that continue a snapshot.
func following(entries []*pb.Entry, meta *pb.SnapshotMetadata) []*pb.Entry {
	if len(entries) == 0 {
		return nil
	}
	i := meta.GetIndex() + 1 - entries[0].GetIndex()
	if i > uint64(len(entries)) || i > 0 && entries[i-1].GetTerm() != meta.GetTerm() {
		return nil
	}
	return entries[i:]
}

// readSynced reads a whole file. It syncs it first, because after a crash of
// the process alone the file may hold more than a loss of power would leave.
func (l *Log) readSynced(name string) ([]byte, error) {
	f, err := l.fs.OpenReadWrite(l.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err = errors.Join(err, f.Sync()); err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(f, data)
	return data, err
}
