package raftlog

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestAPeerGetsTheNewestSnapshotThoughItsFileIsDamaged(t *testing.T) {
	for _, restart := range []bool{false, true} {
		disk, data := vfs.NewMem(), bytes.Repeat([]byte("snapshot"), pieceBytes/4)[1:]
		l, _, err := Open(disk, "/raft", slog.New(slog.DiscardHandler))
		if err == nil {
			err = l.SaveSnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(7)), Term: new(uint64(1))}, Data: data})
		}
		if err == nil && restart {
			l.Close()
			l, _, err = Open(disk, "/raft", slog.New(slog.DiscardHandler))
		}
		if err != nil {
			t.Fatal(err)
		}
		stored, _ := disk.OpenReadWrite(l.path(snapshotName(7)), vfs.WriteCategoryUnspecified)
		stored.WriteAt([]byte("rot"), 20)
		stored.Close()
		var file []byte
		for more := true; more; {
			piece, err := l.ReadSnapshot(7, int64(len(file)))
			file, more = append(file, piece...), err == nil && len(piece) > 0
		}
		if got, err := Decode(file); err != nil || !bytes.Equal(got.Data, data) {
			t.Errorf("restarted: %t: %v", restart, err)
		}
		l.Close()
	}
}
