// Package table keeps the part of a sequencer's state that only ever grows, each
// sender's nonce and the hash of all code, on disk. It is an order.Table.
//
// What was set since the last snapshot is in memory. Each snapshot writes that
// out as a run, a sorted file that never changes, and small runs are merged into
// larger ones in the background. Memory holds a Bloom filter and an index of each
// run, under 2 bytes a key, so a sender that is new costs no read from the disk.
//
// The table has no log or manifest of its own. The Raft log is its log, and a Raft
// snapshot lists its files. So the two can't disagree after a crash, and a sequencer
// that is behind fetches only the files that it lacks. That is what lets it catch up
// when one whole copy takes longer than the leader keeps its log.
//
// The caller's duties:
//
//   - One goroutine calls Get, Set, Prefetch, Freeze and Restore. It defers Recover.
//   - To take a snapshot: Freeze; from any goroutine, call the function that it returns;
//     save a snapshot with those files; then Trim. One at a time.
//   - To take in a snapshot, from the disk or from a peer: Fetch, and later Restore.
package table

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/flat"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// The cache grows eightfold whenever it has lost as many keys as it has lines, until it holds most of a million senders.
	leastCacheLines = 1 << 14
	mostCacheLines  = 1 << 20
	// A key may be in any of so many neighbouring lines.
	cacheWays = 4
	// readsAtOnce is how many lookups Prefetch has the disk work on.
	readsAtOnce = 16
)

// A Table maps keys to numbers. A key that was never set has 0.
type Table struct {
	// Base, if set before the first Get, gives the keys that were never set their values. It may read the disk, and must be safe for concurrent use.
	Base func(key common.Hash) (uint64, error)

	fs            vfs.FS
	dir           string
	residentBytes int64
	broken        context.Context
	fail          context.CancelCauseFunc
	mergeDue      chan struct{}
	servedAt      atomic.Pointer[time.Time] // when a peer last read a file

	// These belong to the goroutine that calls Get.
	young   values
	cache   []cached // always up to date, and has no key twice
	evicted int      // keys that have lost their lines in this cache
	block   []byte
	hashes  []uint64 // of the keys that Prefetch has been given
	touched uint64   // keeps the compiler from dropping its loads

	// mu is held for writing only briefly, and never across I/O.
	mu       sync.RWMutex
	frozen   values // on its way into a run
	runs     []*run // newest first
	restores int
	open     map[uint64]*run // by ID: those in runs, and any that a snapshot may need

	// folder is held while files are deleted, and guards what must not be.
	folder wait.Mutex
	busy   map[uint64]int    // being written, merged or fetched
	wanted map[uint64]uint64 // by the snapshot with this index, which was fetched
}

type values = flat.Table[common.Hash, uint64]

func newValues(keys int) values { return flat.New[common.Hash, uint64](keys) }

type cached struct {
	key   common.Hash
	value uint64
	valid bool
}

// Open returns an empty table that keeps its files in a folder.
func Open(fs vfs.FS, dir string) (*Table, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	t := &Table{
		fs: fs, dir: dir, residentBytes: residentBytes, mergeDue: make(chan struct{}, 1),
		young: newValues(0), cache: make([]cached, leastCacheLines), block: make([]byte, blockBytes),
		open: map[uint64]*run{}, busy: map[uint64]int{}, wanted: map[uint64]uint64{},
	}
	t.broken, t.fail = context.WithCancelCause(context.Background())
	return t, durable.SyncFolder(fs, fs.PathDir(dir))
}

// Close releases the files, once nothing else uses the table.
func (t *Table) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.open {
		r.close()
	}
	clear(t.open)
}

// Err is nil until the disk has failed the table.
func (t *Table) Err() error { return context.Cause(t.broken) }

// A fault unwinds the caller of a Get that has no answer: any value might let a nonce run twice.
type fault struct{ err error }

// Recover, if deferred, turns the failure of a Get into an error. What called Get must not be used again.
func Recover(err *error) {
	switch crash := recover().(type) {
	case nil:
	case fault:
		*err = crash.err
	default:
		panic(crash)
	}
}

func (t *Table) path(f File) string { return t.fs.PathJoin(t.dir, f.name()) }

func (t *Table) lines(hash uint64) []cached {
	return t.cache[min(int(hash)&(len(t.cache)-1), len(t.cache)-cacheWays):][:cacheWays]
}

// line returns the key's line of the cache. If it has none, it returns the line that the key should take.
func (t *Table) line(hash uint64, key *common.Hash) (_ *cached, found bool) {
	lines := t.lines(hash)
	for i := range lines {
		if line := &lines[i]; !line.valid || line.key == *key { // no line becomes invalid, so the key can't be further on
			return line, line.valid
		}
	}
	if t.evicted++; t.evicted > len(t.cache) && len(t.cache) < mostCacheLines {
		t.cache, t.evicted = make([]cached, 8*len(t.cache)), 0
		return t.line(hash, key)
	}
	return &lines[rand.IntN(cacheWays)], false
}

func (t *Table) remember(hash uint64, key *common.Hash, value uint64) {
	line, _ := t.line(hash, key)
	*line = cached{*key, value, true}
}

// Set gives a key a value.
func (t *Table) Set(key common.Hash, value uint64) {
	hash := hashOf(&key)
	*t.young.Add(hash, &key) = value
	t.remember(hash, &key, value)
}

// Get returns a key's value.
func (t *Table) Get(key common.Hash) uint64 {
	hash := hashOf(&key)
	line, found := t.line(hash, &key)
	if !found {
		value, sure := t.find(&key, hash, t.block)
		if !sure {
			panic(fault{t.Err()})
		}
		*line = cached{key, value, true}
	}
	return line.value
}

// find looks past the cache. It gives up if a read fails, or if it needs the disk and has no block to read into.
func (t *Table) find(key *common.Hash, hash uint64, block []byte) (value uint64, sure bool) {
	if value := t.young.Find(hash, key); value != nil {
		return *value, true
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if value := t.frozen.Find(hash, key); value != nil {
		return *value, true
	}
	for _, r := range t.runs {
		if !r.filter.MayHave(hash) {
			continue
		}
		into := block
		if into == nil && r.file != nil {
			return 0, false
		} else if into == nil {
			into = t.block
		}
		value, found, err := r.get(key, into)
		if err != nil {
			t.fail(err)
			return 0, false
		}
		if found {
			return value, true
		}
	}
	if t.Base == nil || block == nil {
		return 0, t.Base == nil
	}
	value, err := t.Base(*key)
	if err != nil {
		t.fail(err)
	}
	return value, err == nil
}

// Prefetch brings keys into the cache. Those that need the disk are read together, not one after another.
func (t *Table) Prefetch(keys []common.Hash) {
	t.touch(keys)
	var cold []cached
	for i, key := range keys {
		hash := t.hashes[i]
		if line, found := t.line(hash, &key); found {
			continue
		} else if value, sure := t.find(&key, hash, nil); sure {
			*line = cached{key, value, true}
		} else {
			cold = append(cold, cached{key: key})
		}
	}
	if len(cold) < 2 {
		return
	}
	var readers sync.WaitGroup
	for first := range min(len(cold), readsAtOnce) {
		readers.Go(func() {
			block := make([]byte, blockBytes)
			for i := first; i < len(cold); i += readsAtOnce {
				cold[i].value, cold[i].valid = t.find(&cold[i].key, hashOf(&cold[i].key), block)
			}
		})
	}
	readers.Wait()
	for _, c := range cold {
		if c.valid {
			t.remember(hashOf(&c.key), &c.key, c.value)
		}
	}
}

// touch fills hashes, and loads the keys' lines in a loop without branches, so that the processor waits for them all at once.
func (t *Table) touch(keys []common.Hash) {
	t.hashes = t.hashes[:0]
	for i := range keys {
		t.hashes = append(t.hashes, hashOf(&keys[i]))
	}
	var sum uint64
	for _, hash := range t.hashes {
		lines := t.lines(hash)
		sum += uint64(lines[0].key[0]) + lines[0].value + lines[1].value
	}
	t.touched = sum
	t.young.Touch(t.hashes)
}

// Size returns the number of runs and their bytes.
func (t *Table) Size() (runs int, bytes int64) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, r := range t.runs {
		bytes += r.Bytes
	}
	return len(t.runs), bytes
}

// ErrSuperseded means that the table was restored after it was frozen, so that snapshot is of no use.
var ErrSuperseded = errors.New("a later snapshot has replaced the table")
