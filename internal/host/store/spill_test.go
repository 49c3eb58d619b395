package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// openSmall returns a store whose buffer has 32 KiB, so that a few dozen results make a large spill.
func openSmall(t testing.TB, fs vfs.FS) *store.Store {
	t.Helper()
	s, err := store.Open(fs, "state", store.Options{CacheBytes: 128 << 10})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// watchTables shows each creation of a large spill's table to a function, which may fail it.
func watchTables(fs vfs.FS, created func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		number, isTemporary := strings.CutPrefix(op.Path, "state/temporary.")
		if op.Kind == errorfs.OpCreate && isTemporary && len(number) < len("16777216.dbtmp") { // an opening's have higher numbers
			return created()
		}
		return nil
	}))
}

// A slowDisk keeps large spills from ending while it is held.
type slowDisk struct {
	vfs.FS
	released atomic.Pointer[chan struct{}]
	waiting  atomic.Bool
	failure  error // of the table that has waited
}

func newSlowDisk() *slowDisk {
	d := new(slowDisk)
	d.FS = watchTables(vfs.NewMem(), func() error {
		if released := d.released.Load(); released != nil {
			d.waiting.Store(true)
			<-*released
			d.waiting.Store(false)
			return d.failure
		}
		return nil
	})
	return d
}

// holdSpill begins a sync, and returns once its spill is waiting for the disk.
func (d *slowDisk) holdSpill(t *testing.T, s *store.Store) (release func()) {
	t.Helper()
	released, synced := make(chan struct{}), make(chan error, 1)
	d.released.Store(&released)
	go func() { synced <- s.Sync() }()
	if synctest.Wait(); !d.waiting.Load() {
		t.Fatal("the test is wrong: no large spill is under way")
	}
	return sync.OnceFunc(func() {
		d.released.Store(nil)
		close(released)
		must(t, <-synced)
	})
}

func (m *model) checkAllKeys(t *testing.T, s *store.Store, at entry.Position) {
	t.Helper()
	want := m.state(at)
	for range 100 {
		k := m.key()
		if got, err := s.Get(k, at); err != nil || got != want[k] {
			t.Fatalf("at %d, %v is %x and not %x: %v", at, k, got, want[k], err)
		}
	}
}

func TestAStoreGoesOnWhileASpillWaitsForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, disk := &model{Rand: rand.New(rand.NewPCG(1, 0))}, newSlowDisk()
		s := openSmall(t, disk)
		defer s.Close()
		must(t, errors.Join(s.Apply(m.grow(40), m.through), s.Sync()))
		for range 10 {
			durable := m.through
			must(t, s.Apply(m.grow(40), m.through))
			release := disk.holdSpill(t, s)
			defer release()
			must(t, s.Apply(m.grow(20), m.through))
			if s.Durable() > durable {
				t.Fatalf("%d is called durable, but only %d is", s.Durable(), durable)
			}
			for range 2 {
				for at := durable - 20; at <= m.through; at += 1 + entry.Position(m.IntN(8)) {
					m.checkAllKeys(t, s, at)
					m.checkResults(t, s, at, m.through)
				}
				m.checkSlots(t, s)
				release()
			}
			must(t, s.Sync())
			m.checkAllKeys(t, s, m.through)
		}
	})
}

// changing returns a result that takes so many slots from one value to another.
func changing(p entry.Position, slots, before, after uint64, payer uint16) []protocol.Result {
	o := &entry.Outcome{Position: p, Verdict: entry.Committed}
	for i := range slots {
		o.Changes = append(o.Changes, entry.Change{Key: entry.Key{Address: common.Address{1}, Slot: word(i)}, Before: word(before), After: word(after)})
	}
	return []protocol.Result{{Record: protocol.Record{Position: p}, Outcome: o, Payer: payer}}
}

func TestAKeyThatIsClearedDuringItsSpillIsCreditedToItsOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newSlowDisk()
		s := openSmall(t, disk)
		defer s.Close()
		must(t, errors.Join(s.Apply([]protocol.Result{{Outcome: new(entry.Outcome)}}, 0), s.Apply(changing(1, 1, 0, 1, 7), 1), s.Apply(changing(2, 1, 1, 0, 7), 2)))
		must(t, s.Apply(changing(3, 40, 0, 1, 8), 3))
		release := disk.holdSpill(t, s)
		defer release()
		must(t, s.Apply(changing(4, 40, 1, 0, 9), 4))
		release()
		if got := credits(s); len(got) != 2 || got["team 7"] != entry.KeyBytes || got["team 8"] != 40*entry.KeyBytes {
			t.Fatalf("the credits are %v", got)
		}
	})
}

// The disk is copied, as a power loss would leave it, before each of its operations.
func TestAPowerLossAtAnyStepOfALargeSpillLosesNothingDurable(t *testing.T) {
	t.Parallel()
	type loss struct {
		disk    *vfs.MemFS
		durable entry.Position
	}
	var mu sync.Mutex
	var losses []loss
	var watched atomic.Pointer[store.Store]
	var tables atomic.Int64
	m, mem, random := &model{Rand: rand.New(rand.NewPCG(2, 0))}, vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 0))
	s := openSmall(t, errorfs.Wrap(watchTables(mem, func() error { tables.Add(1); return nil }), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if s := watched.Load(); s != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			durable := s.Durable()
			losses = append(losses, loss{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random}), durable})
		}
		return nil
	})))
	must(t, errors.Join(s.Apply(m.grow(1), m.through), s.Sync()))
	watched.Store(s)
	for round := range 3 {
		if must(t, s.Apply(m.grow(60), m.through)); round == 2 {
			must(t, s.Prune(m.through/4))
		}
		must(t, s.Sync())
	}
	watched.Store(nil)
	if must(t, s.Close()); tables.Load() < 8 {
		t.Fatalf("the test is wrong: large spills wrote %d tables", tables.Load())
	}
	for _, lost := range losses {
		s, kept := openSmall(t, lost.disk), *m
		if kept.through, _ = s.Position(); kept.through < lost.durable {
			t.Fatalf("came back at %d, but %d was durable", kept.through, lost.durable)
		}
		if kept.results = m.between(0, kept.through); kept.through > 1 {
			results, _, err := s.Results(s.Oldest(), 0, 1<<30) // with their code
			if must(t, err); !slices.Equal(encode(results), encode(kept.between(s.Oldest()+1, kept.through))) {
				t.Fatalf("wrong results up to %d", kept.through)
			}
			kept.checkState(t, s, kept.through/2)
			kept.checkState(t, s, kept.through)
		}
		must(t, s.Close())
		if names, _ := lost.disk.List("state"); strings.Contains(fmt.Sprint(names), "temporary") {
			t.Fatalf("the opening left %v", names)
		}
	}
}

func TestASpillWhoseTablesCannotBeWrittenLosesNothing(t *testing.T) {
	var tables atomic.Int64
	m, mem := &model{Rand: rand.New(rand.NewPCG(1, 0))}, vfs.NewCrashableMem()
	s := openSmall(t, watchTables(mem, func() error {
		if tables.Add(1)%7 == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	defer s.Close()
	for range 12 {
		must(t, errors.Join(s.Apply(m.grow(60), m.through), s.Sync()))
	}
	if names, _ := mem.List("state"); tables.Load() < 28 || strings.Contains(fmt.Sprint(names), "temporary") {
		t.Fatalf("%d tables have left %v", tables.Load(), names)
	}
	again := openSmall(t, mem.CrashClone(vfs.CrashCloneCfg{}))
	defer again.Close()
	for at := entry.Position(1); at <= m.through; at += 50 {
		m.checkState(t, again, at)
		m.checkResults(t, again, at, m.through)
	}
}

func TestLargeSpillsAgreeWithAModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		agreeWithAModel(t, seed, openSmall)
	}
}

func TestManyKeysThatAreClearedAtOnceAreCreditedToTheirOwners(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	steps := slices.Concat(changing(1, 1, 0, 1, 7), changing(2, 1, 1, 0, 7), changing(3, 100, 0, 1, 8))
	must(t, errors.Join(s.Apply([]protocol.Result{{Outcome: new(entry.Outcome)}}, 0), s.Apply(steps, 3), s.Sync()))
	// Some of the keys whose owners are read ahead get another owner in the same Apply, and keep it.
	steps = slices.Concat(changing(4, 100, 1, 0, 9), changing(5, 30, 0, 1, 7), changing(6, 20, 1, 0, 9))
	must(t, errors.Join(s.Apply(steps, 6), s.Sync()))
	owners, err := s.Owners([]entry.Key{{Address: common.Address{1}, Slot: word(25)}})
	if got := credits(s); err != nil || owners[0] != 7 || len(got) != 2 || got["team 7"] != 21*entry.KeyBytes || got["team 8"] != 100*entry.KeyBytes {
		t.Fatalf("the credits are %v, and a key is team %v's: %v", got, owners, err)
	}
}

// The spill reaches the database just after pruning has begun to look the key up.
func TestPruningKeepsAKeyThatASpillIsFillingAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var onRead atomic.Pointer[func()]
		disk := newSlowDisk()
		s := openSmall(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				if do := onRead.Swap(nil); do != nil {
					(*do)()
				}
			}
			return nil
		})))
		must(t, errors.Join(s.Apply(slices.Concat(changing(1, 1, 0, 1, 0), changing(2, 1, 1, 0, 0)), 2), s.Prune(2), s.Sync()))
		must(t, s.Apply(changing(3, 40, 0, 1, 0), 3))
		release := disk.holdSpill(t, s)
		defer release()
		before := store.Spills(s)
		disk.failure = syscall.ENOSPC // a batch, unlike a table, does not wait for the read that is held up
		onRead.Store(new(func() {
			go release()
			for store.Spills(s) == before {
				runtime.Gosched()
			}
		}))
		must(t, store.DropZero(s, entry.Key{Address: common.Address{1}}))
		onRead.Store(nil)
		release()
		if page, err := s.Scan(&protocol.ScanRequest{At: 3}); err != nil || len(page.Keys) != 40 {
			t.Fatalf("the state is %v: %v", page, err)
		}
	})
}

// The second spill is too large to be cached, so the cache must not get the first one's values.
func TestAFullBufferWaitsForTheLastSpillAndOverridesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newSlowDisk()
		s := openSmall(t, disk)
		must(t, s.Apply(changing(1, 40, 0, 1, 0), 1))
		release := disk.holdSpill(t, s)
		defer release()
		applied := make(chan error, 1)
		go func() { applied <- s.Apply(changing(2, 5000, 1, 2, 0), 2) }()
		if synctest.Wait(); len(applied) > 0 {
			t.Fatal("the buffer has no bound")
		}
		release()
		must(t, errors.Join(<-applied, s.Sync()))
		if value, err := s.Get(entry.Key{Address: common.Address{1}}, 2); err != nil || value != word(2) {
			t.Fatalf("%x, %v", value, err)
		}
	})
}
