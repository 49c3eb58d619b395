package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/sequencer/consensus"
)

const dir = "/raft"

// A model makes random writes, and knows every state that the log has been in.
type model struct {
	t       *testing.T
	rand    *rand.Rand
	log     *Log
	first   uint64   // the snapshot's index
	terms   []uint64 // from first on
	term    uint64
	history []string
}

func payload(index, term uint64) []byte {
	return bytes.Repeat([]byte{byte(index), byte(term)}, int(index%50))
}

func (m *model) describe() string { return fmt.Sprint(m.first, m.terms) }

// open takes over whatever the disk holds.
func (m *model) open(fs vfs.FS) {
	log, stored, err := Open(fs, dir, slog.New(slog.DiscardHandler))
	if err != nil {
		m.t.Fatal(err)
	}
	meta := stored.Snapshot.GetMetadata()
	m.log, m.first, m.terms = log, meta.GetIndex(), []uint64{meta.GetTerm()}
	log.limit = 1000
	for i, e := range stored.Entries {
		if e.GetIndex() != m.first+1+uint64(i) || !bytes.Equal(e.Data, payload(e.GetIndex(), e.GetTerm())) {
			m.t.Fatalf("entry %d after %d is %v", i, m.first, e)
		}
		m.terms = append(m.terms, e.GetTerm())
	}
	if stored.State.GetTerm() < m.terms[len(m.terms)-1] {
		m.t.Fatalf("the state %v is behind the log", stored.State)
	}
}

func (m *model) snapshot() *pb.Snapshot {
	return &pb.Snapshot{Data: []byte("state"), Metadata: &pb.SnapshotMetadata{Index: new(m.first), Term: new(m.terms[0])}}
}

func (m *model) step() error {
	defer func() { m.history = append(m.history, m.describe()) }()
	w := &consensus.Write{CaughtUp: true}
	switch n := m.rand.IntN(30); {
	case n == 0 || m.first == 0: // a snapshot from the leader
		m.term++
		m.first, m.terms = m.first+1+m.rand.Uint64N(20), []uint64{m.term}
		w.Snapshot = m.snapshot()
	case n == 1:
		i := m.rand.IntN(len(m.terms))
		m.first, m.terms = m.first+uint64(i), m.terms[i:]
		return m.log.SaveSnapshot(m.snapshot())
	case n == 2: // a new leader overwrites the end
		m.term, m.terms = m.term+1, m.terms[:1+m.rand.IntN(len(m.terms))]
		fallthrough
	default:
		for range 1 + m.rand.IntN(3) {
			index := m.first + uint64(len(m.terms))
			w.Entries = append(w.Entries, &pb.Entry{Index: &index, Term: new(m.term), Data: payload(index, m.term)})
			m.terms = append(m.terms, m.term)
		}
	}
	w.State = &pb.HardState{Term: new(m.term)}
	return m.log.Write([]*consensus.Write{w})
}

// The disk fills at a random operation, and then the power fails.
func TestWhatWasWrittenSurvives(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, fs := &model{t: t, rand: rand.New(rand.NewPCG(seed, 0))}, vfs.NewCrashableMem()
			for range 30 {
				left, before := -1, m.history
				m.open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
					if left == 0 {
						return syscall.ENOSPC
					}
					left--
					return nil
				})))
				if before != nil && !slices.Contains(before[len(before)-2:], m.describe()) {
					t.Fatalf("seed %d: got %s, want one of %q", seed, m.describe(), before[len(before)-2:])
				}
				if lost, _ := m.log.Lost(); lost.Index > 0 {
					t.Fatalf("seed %d: a torn write is taken for damage", seed)
				}
				left, m.history = m.rand.IntN(500), []string{m.describe()}
				var err error
				for err == nil {
					err = m.step()
				}
				if !errors.Is(err, syscall.ENOSPC) {
					t.Fatal(err)
				}
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: m.rand.IntN(100), RNG: m.rand})
			}
		})
	}
}

func TestDamageNeverYieldsAWrongEntry(t *testing.T) {
	lost := 0
	for seed := range uint64(300) {
		m, fs := &model{t: t, rand: rand.New(rand.NewPCG(seed, 0))}, vfs.NewMem()
		m.open(fs)
		for range 100 {
			if err := m.step(); err != nil {
				t.Fatal(err)
			}
		}
		m.log.Close()
		names, _ := fs.List(dir)
		names = slices.DeleteFunc(names, func(name string) bool { return format.Parse(name) != 0 }) // that one has no bits
		slices.Sort(names)
		name := dir + "/" + names[m.rand.IntN(len(names))]
		data, _ := fs.UnsafeGetFileDataBuffer(name)
		data[m.rand.IntN(len(data))] ^= 1 << m.rand.IntN(8)
		want := m.describe()
		m.open(fs) // which checks each entry
		if m.describe() != want {
			lost++
		}
		if strings.Contains(name, "snapshot") && m.first != 0 {
			t.Fatalf("seed %d: a damaged snapshot was used", seed)
		}
		if err := m.step(); err != nil {
			t.Fatal(err)
		}
		want = m.describe()
		if m.open(fs); m.describe() != want {
			t.Fatalf("seed %d: after the damage, got %s, want %s", seed, m.describe(), want)
		}
	}
	if lost == 0 {
		t.Error("no damage was noticed")
	}
}

func TestDiskStaysBounded(t *testing.T) {
	m, fs := &model{t: t, rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewMem()
	m.open(fs)
	for range 10000 {
		if err := m.step(); err != nil {
			t.Fatal(err)
		}
	}
	if names, _ := fs.List(dir); len(names) > 4*spareSegments {
		t.Errorf("%d files remain", len(names))
	}
}
