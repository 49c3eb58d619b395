package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A snapshot's file is its data, its metadata, that one's length, and a checksum of them all.
const (
	snapshotFormat = "snapshot-%016x"
	unfinished     = ".new"
	// A snapshot is synced piece by piece, so that the log's syncs never queue behind much.
	pieceBytes = 1 << 20
	// An old snapshot stays while a peer reads it: on a busy log, the next may come sooner than a slow link can finish.
	servingGrace = 20 * time.Second
)

// ErrDamaged means that a snapshot does not match its checksum.
var ErrDamaged = errors.New("the snapshot is damaged")

func snapshotName(index uint64) string { return fmt.Sprintf(snapshotFormat, index) }

func snapshotIndex(name string) (index uint64, finished bool) {
	_, err := fmt.Sscanf(name, snapshotFormat, &index)
	return index, err == nil && !strings.HasSuffix(name, unfinished)
}

// SaveSnapshot makes a snapshot durable, and drops what it makes needless.
func (l *Log) SaveSnapshot(s *pb.Snapshot) error {
	l.saving.Lock()
	defer l.saving.Unlock()
	index := s.Metadata.GetIndex()
	if index <= l.covered {
		return nil
	}
	trailer, err := proto.Marshal(s.Metadata)
	if err != nil {
		return err
	}
	trailer = order.AppendUint32(trailer, uint32(len(trailer)))
	trailer = order.AppendUint32(trailer, crc32.Update(crc32.Checksum(s.Data, castagnoli), castagnoli, trailer))
	if err := l.writeFile(l.path(snapshotName(index)), s.Data, trailer); err != nil {
		return fmt.Errorf("save a snapshot: %w", err)
	}
	return l.trim(index, [][]byte{s.Data, trailer})
}

func (l *Log) writeFile(path string, data, trailer []byte) error {
	f, err := l.fs.Create(path+unfinished, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer f.Close()
	var piece []byte // a vfs.File may change what it is given
	for _, part := range append(slices.Collect(slices.Chunk(data, pieceBytes)), trailer) {
		piece = append(piece[:0], part...)
		if _, err := f.Write(piece); err != nil {
			return err
		}
		if err := f.SyncData(); err != nil {
			return err
		}
	}
	if err := l.fs.Rename(path+unfinished, path); err != nil {
		return err
	}
	return l.folder.Sync()
}

func (l *Log) trim(index uint64, file [][]byte) error {
	l.mu.Lock()
	l.covered, l.newest = index, file
	var needless []string
	for n := l.spares(); n > spareSegments; n-- {
		needless, l.segments = append(needless, l.segments[0].name()), l.segments[1:]
	}
	maps.DeleteFunc(l.servedAt, func(_ uint64, at time.Time) bool { return time.Since(at) > servingGrace })
	served := maps.Clone(l.servedAt)
	l.mu.Unlock()
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		if other, _ := snapshotIndex(name); other > 0 && other != index && served[other].IsZero() {
			needless = append(needless, name)
		}
	}
	for _, name := range needless {
		err = errors.Join(err, l.fs.Remove(l.path(name)))
	}
	return err
}

// ReadSnapshot returns the next piece of a snapshot's file, for Decode: an
// empty one at its end, and os.ErrNotExist once a later snapshot has replaced it.
func (l *Log) ReadSnapshot(index uint64, offset int64) ([]byte, error) {
	if offset < 0 {
		return nil, os.ErrInvalid
	}
	l.mu.Lock()
	l.servedAt[index] = time.Now()
	covered, newest := l.covered, l.newest
	l.mu.Unlock()
	if index == covered && newest != nil {
		var piece []byte
		for _, part := range newest {
			skip := min(offset, int64(len(part)))
			part, offset = part[skip:], offset-skip
			piece = append(piece, part[:min(len(part), pieceBytes-len(piece))]...)
		}
		return piece, nil
	}
	f, err := l.fs.Open(l.path(snapshotName(index)))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	piece := make([]byte, pieceBytes)
	n, err := f.ReadAt(piece, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return piece[:n], err
}

func (l *Log) loadSnapshot(index uint64) (*pb.Snapshot, error) {
	file, err := l.readSynced(snapshotName(index))
	if err != nil {
		return nil, err
	}
	l.newest = [][]byte{file}
	return Decode(file)
}

// Decode checks a snapshot's file and returns its contents.
func Decode(file []byte) (*pb.Snapshot, error) {
	end := len(file) - 8
	if end < 0 || crc32.Checksum(file[:end+4], castagnoli) != order.Uint32(file[end+4:]) {
		return nil, ErrDamaged
	}
	s, start := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{}}, end-int(order.Uint32(file[end:]))
	if start < 0 || proto.Unmarshal(file[start:end], s.Metadata) != nil {
		return nil, ErrDamaged
	}
	s.Data = file[:start]
	return s, nil
}
