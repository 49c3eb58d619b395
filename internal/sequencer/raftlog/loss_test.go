package raftlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/sequencer/consensus"
)

func (m *model) must(err error) {
	if m.t.Helper(); err != nil {
		m.t.Fatal(err)
	}
}

// grow returns a write of one more entry.
func (m *model) grow() *consensus.Write {
	index := m.first + uint64(len(m.terms))
	m.terms = append(m.terms, m.term)
	return &consensus.Write{Stored: consensus.Stored{Entries: []*pb.Entry{{Index: &index, Term: new(m.term), Data: payload(index, m.term)}}}}
}

func TestDamageThatLosesEntriesIsRemembered(t *testing.T) {
	for _, harm := range []string{"flipped", "zeroed", "deleted"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			losses := 0
			for seed := range uint64(300) {
				m, fs := &model{t: t, rand: rand.New(rand.NewPCG(seed, 0))}, vfs.NewCrashableMem()
				m.open(fs)
				for range 100 {
					m.must(m.step())
				}
				whole := m.describe()
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				names := []string{snapshotName(m.first)}
				for _, s := range m.log.segments[m.log.spares():] {
					names = append(names, s.name())
				}
				path := dir + "/" + names[m.rand.IntN(len(names))]
				data, _ := fs.UnsafeGetFileDataBuffer(path)
				switch at := m.rand.IntN(len(data)); harm {
				case "zeroed":
					clear(data[at:])
				case "deleted":
					m.must(fs.Remove(path))
				default:
					data[at] ^= 1 << m.rand.IntN(8)
				}
				if m.open(fs); m.describe() == whole {
					continue
				}
				losses++
				for start := range 2 {
					if _, forgot := m.log.Lost(); !forgot {
						t.Fatalf("seed %d, start %d: with damage to %s, the log %s passes for %s", seed, start, path, m.describe(), whole)
					}
					fs = fs.CrashClone(vfs.CrashCloneCfg{})
					m.open(fs)
				}
				m.must(m.log.Write([]*consensus.Write{{CaughtUp: true}}))
				if m.open(fs); m.log.forgot {
					t.Fatalf("seed %d: it has caught up, and still does not count", seed)
				}
			}
			if losses < 50 {
				t.Errorf("only %d seeds lost entries", losses)
			}
		})
	}
}

// A disk may store the end of a write, and not its beginning.
func TestATornWriteIsNoDamage(t *testing.T) {
	m, fs := &model{t: t, rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewCrashableMem()
	m.open(fs)
	m.must(m.step())
	m.must(m.log.Write([]*consensus.Write{{CaughtUp: true}, m.grow()}))
	want, end := m.describe(), m.log.size
	before := fs.CrashClone(vfs.CrashCloneCfg{})
	m.must(m.log.Write([]*consensus.Write{m.grow(), m.grow(), m.grow()}))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	m.must(vfs.CopyAcrossFS(before, dir+"/"+watermarkFile, fs, dir+"/"+watermarkFile)) // the sync never ended
	data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + m.log.segments[0].name())
	clear(data[end:][:20])
	if m.open(fs); m.log.forgot || m.describe() != want {
		t.Errorf("the log was %s, and is %s; forgot: %t", want, m.describe(), m.log.forgot)
	}
}

func TestDamageThatTheSnapshotCoversLosesNothing(t *testing.T) {
	m, fs := &model{t: t, rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewCrashableMem()
	m.open(fs)
	m.log.limit = segmentBytes
	m.must(m.step())
	m.must(m.log.Write([]*consensus.Write{{CaughtUp: true}, m.grow()}))
	end := m.log.size
	for range 5 {
		m.must(m.log.Write([]*consensus.Write{m.grow()}))
	}
	m.first, m.terms = m.first+3, m.terms[3:]
	m.must(m.log.SaveSnapshot(m.snapshot()))
	want := m.describe()
	data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + m.log.segments[0].name())
	data[end-1] ^= 1
	for range 2 { // in the last segment, and then in an earlier one
		if m.open(fs); m.log.forgot || m.describe() != want {
			t.Fatalf("the log was %s, and is %s; forgot: %t", want, m.describe(), m.log.forgot)
		}
	}
}

// steady returns a log in one segment, with a write for each entry. Each write knows the one before it to be committed.
func steady(t *testing.T, entries int) (*model, *vfs.MemFS) {
	m, fs := &model{t: t, rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewCrashableMem()
	m.open(fs)
	m.log.limit = segmentBytes
	m.must(m.step())
	for range entries {
		w := m.grow()
		w.CaughtUp, w.State = true, &pb.HardState{Term: new(m.term), Commit: new(w.Entries[0].GetIndex() - 1)}
		m.must(m.log.Write([]*consensus.Write{w}))
	}
	return m, fs
}

func TestDamageIsNoticedThoughTheWatermarkIsLostToo(t *testing.T) {
	for name, c := range map[string]struct {
		lost []string
		harm func(segment []byte)
	}{
		"the last record":      {[]string{"end"}, func(b []byte) { b[len(b)-1] ^= 1 }},
		"the second half":      {[]string{"end"}, func(b []byte) { clear(b[len(b)/2:]) }},
		"a bit, with no spare": {[]string{"end", "spare-end"}, func(b []byte) { b[len(b)/2] ^= 1 }},
		"a page, likewise":     {[]string{"end", "spare-end"}, func(b []byte) { clear(b[:4096]) }},
	} {
		t.Run(name, func(t *testing.T) {
			m, fs := steady(t, 200)
			want := m.log.last
			for _, name := range c.lost {
				m.must(fs.RemoveAll(dir + "/" + name))
			}
			data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + m.log.segments[0].name())
			c.harm(data)
			m.open(fs)
			if lost, forgot := m.log.Lost(); !forgot || lost != want {
				t.Errorf("it has lost up to %+v (%t), want %+v", lost, forgot, want)
			}
		})
	}
}

func TestAPageThatTheSnapshotCoversLosesNothing(t *testing.T) {
	for page := range 3 {
		m, fs := steady(t, 200)
		m.first, m.terms = m.first+190, m.terms[190:]
		m.must(m.log.SaveSnapshot(m.snapshot()))
		want := m.describe()
		data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + m.log.segments[0].name())
		clear(data[page*4096:][:4096])
		for range 2 {
			if m.open(fs); m.log.forgot || m.describe() != want {
				t.Fatalf("page %d: the log was %s, and is %s; forgot: %t", page, want, m.describe(), m.log.forgot)
			}
		}
	}
}

// An earlier release wrote no watermark.
func TestDamageToAnEarlierReleasesLastRecordIsNoticed(t *testing.T) {
	m, fs := steady(t, 10)
	m.must(errors.Join(fs.Remove(dir+"/"+watermarkFile), fs.Remove(dir+"/"+spareWatermarkFile)))
	data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + m.log.segments[0].name())
	data[len(data)-1] ^= 1
	if m.open(fs); !m.log.forgot {
		t.Error("the log lacks its last entry, and passes for whole")
	}
}

// leftByEarlierRelease returns a log without a true watermark, and where its last record begins. With goneBack, this release has run on it before.
func leftByEarlierRelease(t *testing.T, goneBack bool, lastBytes int) (m *model, fs *vfs.MemFS, segment string, last int) {
	m, fs = steady(t, 3)
	before := fs.CrashClone(vfs.CrashCloneCfg{})
	m.must(m.log.rotate(false))
	w, last := m.grow(), m.log.size
	w.Entries[0].Data = bytes.Repeat([]byte{0xa5}, lastBytes)
	m.must(m.log.Write([]*consensus.Write{w}))
	m.must(errors.Join(fs.Remove(dir+"/"+watermarkFile), fs.Remove(dir+"/"+spareWatermarkFile)))
	if goneBack {
		m.must(vfs.CopyAcrossFS(before, dir+"/"+watermarkFile, fs, dir+"/"+watermarkFile))
	}
	return m, fs, dir + "/" + m.log.segments[1].name(), last
}

func (m *model) wouldLose(fs vfs.FS) bool {
	loses, err := WouldLose(fs, dir, func(*pb.Snapshot) error { return nil })
	m.must(err)
	return loses
}

func TestAnyFlippedBitOfAnEarlierReleasesLastRecordIsNoticed(t *testing.T) {
	for _, goneBack := range []bool{false, true} {
		m, fs, segment, last := leftByEarlierRelease(t, goneBack, 100)
		data, _ := fs.UnsafeGetFileDataBuffer(segment)
		for bit := 8 * last; bit < 8*len(data); bit++ {
			if data[bit/8] ^= 1 << (bit % 8); !m.wouldLose(fs) {
				t.Fatalf("bit %d of the record is wrong, and the log passes for whole", bit-8*last)
			}
			data[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestAnyWrongByteOfAnEarlierReleasesLastRecordIsNoticed(t *testing.T) {
	for size, stride := range map[int]int{100: 1, 32000: 101} {
		m, fs, segment, last := leftByEarlierRelease(t, false, size)
		data, _ := fs.UnsafeGetFileDataBuffer(segment)
		for at := last; at < len(data); at += stride {
			for _, flipped := range []byte{0x03, 0x5a, 0xff} {
				if data[at] ^= flipped; !m.wouldLose(fs) {
					t.Fatalf("byte %d of %d is wrong by %#x, and the log passes for whole", at-last, len(data)-last, flipped)
				}
				data[at] ^= flipped
			}
		}
	}
}

// In a file that is used again, a sector that was not written has its old bytes.
func TestAWriteThatIsTornBeforeItsLastByteIsNoDamage(t *testing.T) {
	empty, _, _, _ := leftByEarlierRelease(t, false, 0)
	m, fs, segment, _ := leftByEarlierRelease(t, false, 513-empty.log.size)
	data, _ := fs.UnsafeGetFileDataBuffer(segment)
	if data[512] ^= 0x5a; m.wouldLose(fs) {
		t.Error("a torn write passes for damage")
	}
}

func TestAnEarlierReleasesTornWriteIsNoDamage(t *testing.T) {
	m, fs, segment, last := leftByEarlierRelease(t, false, 2000)
	data, _ := fs.UnsafeGetFileDataBuffer(segment)
	for end := len(data); end >= last; end-- {
		if clear(data[end:]); m.wouldLose(fs) {
			t.Fatalf("a write that was torn after %d bytes passes for damage", end-last)
		}
	}
}

// Any damage to the last record may have the very bytes of a torn write.
func TestAnEarlierReleasesLogIsInDoubtUntilItIsTrusted(t *testing.T) {
	for harm, do := range map[string]func([]byte){
		"a flipped bit":     func(b []byte) { b[len(b)-1] ^= 1 },
		"a sector of zeros": func(b []byte) { clear(b[len(b)&^511:]) },
	} {
		for _, goneBack := range []bool{false, true} {
			m, fs, segment, _ := leftByEarlierRelease(t, goneBack, 2000)
			data, _ := fs.UnsafeGetFileDataBuffer(segment)
			do(data)
			for start := range 2 {
				if m.open(fs); !m.log.EndIsInDoubt() {
					t.Fatalf("with %s, the log passes for whole at start %d", harm, start)
				}
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
			}
			m.open(fs)
			m.must(m.log.TrustEnd())
			if m.open(fs.CrashClone(vfs.CrashCloneCfg{})); m.log.EndIsInDoubt() {
				t.Errorf("with %s, the doubt has no end", harm)
			}
		}
	}
}

func TestThisReleasesLogIsNeverInDoubt(t *testing.T) {
	m, fs := steady(t, 3)
	inDoubt := m.log.EndIsInDoubt()
	if m.open(fs.CrashClone(vfs.CrashCloneCfg{})); inDoubt || m.log.EndIsInDoubt() {
		t.Error("a new log, or one with a watermark, is in doubt")
	}
}

// An earlier release leaves the watermark as it finds it.
func TestDamageIsNoticedAfterAReturnToAnEarlierRelease(t *testing.T) {
	for _, at := range []int{0, 20, 2000} {
		m, fs := steady(t, 3)
		before := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: m.rand})
		m.must(m.log.rotate(false))
		for range 200 {
			w := m.grow()
			w.State = &pb.HardState{Term: new(m.term), Commit: new(w.Entries[0].GetIndex() - 1)}
			m.must(m.log.Write([]*consensus.Write{w}))
		}
		for _, name := range []string{watermarkFile, spareWatermarkFile} {
			m.must(vfs.CopyAcrossFS(before, dir+"/"+name, fs, dir+"/"+name))
		}
		if m.wouldLose(fs) {
			t.Fatal("a whole log passes for damaged")
		}
		data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + m.log.segments[1].name())
		if data[at] ^= 0xff; !m.wouldLose(fs) {
			t.Errorf("byte %d is wrong, and the log passes for whole", at)
		}
	}
}
