package raftlog

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/sequencer/consensus"
)

// The other tests keep their files to a thousand bytes.
func TestTheEndOfALongFileSurvivesALossOfPower(t *testing.T) {
	m, fs := &model{t: t, rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewCrashableMem()
	m.open(fs)
	m.log.limit = 1 << 30
	err := m.step() // the first snapshot
	for err == nil && m.log.size < 1<<19 {
		index := m.first + uint64(len(m.terms))
		m.terms = append(m.terms, m.term)
		w := &consensus.Write{CaughtUp: true}
		w.Entries = []*pb.Entry{{Index: &index, Term: new(m.term), Data: payload(index, m.term)}}
		err = m.log.Write([]*consensus.Write{w})
	}
	if err != nil {
		t.Fatal(err)
	}
	written := len(m.terms)
	if m.open(fs.CrashClone(vfs.CrashCloneCfg{})); len(m.terms) != written {
		t.Fatalf("%d of %d acknowledged entries are left", len(m.terms), written)
	}
}
