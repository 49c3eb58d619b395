package table

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open returns a table that merges, and that keeps only its smallest runs in memory.
func open(t testing.TB, fs vfs.FS) *Table {
	table, err := Open(fs, "/table")
	must(t, err)
	table.residentBytes = 4 * blockBytes
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- table.Merge(ctx) }()
	t.Cleanup(func() {
		stop()
		<-done
		table.Close()
	})
	return table
}

// keyOf gives keys of every length, the empty one too.
func keyOf(n int) (key common.Hash) {
	copy(key[:n%33], crypto.Keccak256(binary.AppendUvarint(nil, uint64(n))))
	return key
}

type model map[common.Hash]uint64

func (m model) check(t *testing.T, table *Table, keys int, prefetch bool) {
	t.Helper()
	clear(table.cache)
	if prefetch {
		table.Prefetch(slices.Collect(maps.Keys(m)))
	}
	for n := range keys {
		if key := keyOf(n); table.Get(key) != m[key] {
			t.Fatalf("key %x has %d, want %d", key, table.Get(key), m[key])
		}
	}
}

func TestATableIsAMapThroughMergesCrashesAndCopies(t *testing.T) {
	const keys = 6000
	var (
		random      = rand.New(rand.NewPCG(1, 2))
		fs          = vfs.NewCrashableMem()
		table, peer = open(t, fs), open(t, vfs.NewMem())
		now, saved  = model{}, model{}
		files       Files
		merged      bool
	)
	write := func() {
		for range random.IntN(400) {
			key, value := keyOf(random.IntN(keys)), random.Uint64()>>random.IntN(65)
			now[key] = value
			table.Set(key, value)
		}
	}
	for index := range uint64(60) {
		write()
		save, frozen := table.Freeze(), maps.Clone(now)
		write()
		now.check(t, table, keys, index%2 == 0)
		next, err := save(t.Context())
		must(t, err)
		if random.IntN(6) > 0 { // or else the snapshot itself was never saved
			merged = merged || len(next) < len(files)
			files, saved = next, frozen
			must(t, table.Trim(index, files))
		}
		switch random.IntN(8) {
		case 0:
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			table, now = open(t, fs), maps.Clone(saved)
			must(t, table.Fetch(t.Context(), index, files, nil))
			must(t, table.Restore(files))
		case 1:
			must(t, peer.Fetch(t.Context(), index, files, table.Read))
			must(t, peer.Restore(files))
			saved.check(t, peer, keys, false)
			table.servedAt.Store(nil)
		}
	}
	if names, _ := fs.List("/table"); !merged || len(names) > 30 {
		t.Errorf("merged: %v; %d files are left", merged, len(names))
	}
}

// filled returns a table with one run on the disk, and no merge due.
func filled(t *testing.T, fs vfs.FS) (*Table, Files) {
	table := open(t, fs)
	for n := range 2000 {
		table.Set(keyOf(n), 1)
	}
	files, err := table.Freeze()(t.Context())
	must(t, err)
	return table, files
}

func TestTrimKeepsTheSavedSnapshotThoughItsRunsAreMergedAway(t *testing.T) {
	fs := vfs.NewMem()
	table, saved := filled(t, fs)
	for merged := false; !merged; { // later snapshots are taken, but not saved
		for n := range 2000 {
			table.Set(keyOf(n), 2)
		}
		files, err := table.Freeze()(t.Context())
		must(t, err)
		table.folder.Lock()
		merged = !slices.Contains(files, saved[0]) && table.busy[saved[0].ID] == 0
		table.folder.Unlock()
	}
	must(t, table.Trim(1, saved))

	restarted := open(t, fs)
	must(t, restarted.Fetch(t.Context(), 1, saved, nil))
	must(t, restarted.Restore(saved))
	if got := restarted.Get(keyOf(40)); got != 1 {
		t.Errorf("the saved snapshot has %d", got)
	}
}

func TestDamageIsNeverAnAnswer(t *testing.T) {
	fs := vfs.NewMem()
	table, files := filled(t, fs)
	file, err := fs.OpenReadWrite(table.path(files[0]), vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("rot"), 3*blockBytes+100)
	must(t, errors.Join(err, file.Close()))

	clear(table.cache)
	func() {
		defer Recover(&err)
		table.Prefetch([]common.Hash{table.runs[0].firstKey[3], table.runs[0].firstKey[4]})
		t.Errorf("got %d", table.Get(table.runs[0].firstKey[3]))
	}()
	_, served := table.Read(files[0].ID, 0)
	for what, err := range map[string]error{
		"Get": err, "Read": served,
		"a restart":      open(t, fs).Fetch(t.Context(), 1, files, nil),
		"a missing file": open(t, vfs.NewMem()).Fetch(t.Context(), 1, files, nil),
	} {
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestAPeerFetchesOnlyWhatItLacksAndKeepsIt(t *testing.T) {
	table, first := filled(t, vfs.NewMem())
	peer, own := filled(t, vfs.NewMem())
	peer.Set(keyOf(5000), 1)
	superseded := peer.Freeze()
	var fetched []uint64
	source := func(id uint64, offset int64) ([]byte, error) {
		fetched = append(fetched, id)
		return table.Read(id, offset)
	}
	must(t, peer.Fetch(t.Context(), 10, first, source))
	must(t, peer.Trim(5, own)) // an older snapshot of its own was on its way
	table.Set(keyOf(5001), 7)
	second, err := table.Freeze()(t.Context())
	must(t, err)
	must(t, peer.Fetch(t.Context(), 20, second, source))
	must(t, peer.Restore(second))
	if !slices.Equal(fetched, []uint64{first[0].ID, second[0].ID}) || peer.Get(keyOf(5001)) != 7 || peer.Get(keyOf(5000)) != 0 {
		t.Errorf("fetched %x of %+v", fetched, second)
	}
	if _, err := superseded(t.Context()); !errors.Is(err, ErrSuperseded) {
		t.Errorf("a table that was frozen before the restore: %v", err)
	}
}
