package raftlog

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/sequencer/consensus"
)

func TestAWriteThatWouldLeaveAHoleIsRefused(t *testing.T) {
	m, fs := &model{t: t, rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewMem()
	m.open(fs)
	for range 2 { // after a write, and after a start
		for len(m.terms) < 3 {
			if err := m.step(); err != nil {
				t.Fatal(err)
			}
		}
		want, index := m.describe(), m.first+uint64(len(m.terms))+1
		beyond := &pb.Entry{Index: &index, Term: &m.term, Data: payload(index, m.term)}
		if m.log.Write([]*consensus.Write{{Stored: consensus.Stored{Entries: []*pb.Entry{beyond}}}}) == nil {
			t.Error("it was written")
		}
		if m.open(fs); m.describe() != want {
			t.Fatalf("the log was %s, and is %s", want, m.describe())
		}
	}
}
