// Package logstore keeps the stamped log on disk, with the indexes that relays
// answer from: by position, group, block, hash and sender.
//
// Batches are appended to segment files as they came, compressed, and are never written again. A segment's index
// of groups, hashes, senders and settlements is in memory while the segment grows, and is then sealed into a file.
//
// A small Pebble database, the catalog, says how far the segments reach and where each batch is. It has no key for an entry.
// The log is cut into eras, and every key starts with its era, so pruning an era is one range deletion and the removal of
// its segments. Code, placements, each sender's nonce and what stopped groups need to restart outlive their era, in the catalog.
//
// There is no write-ahead log: the log is one already. A crash loses what Flush
// has not covered, and leaves a whole prefix of the batches.
//
// One goroutine may Append, one may Prune, and any number may Seal, Flush and Read.
package logstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/database"
)

// erasPerRetention sets the disk's excess over the retention.
const erasPerRetention = 8

// Options say where an archive lives and what it keeps.
type Options struct {
	FS        vfs.FS
	Dir       string
	Retention time.Duration  // 0 keeps everything
	Genesis   genesis.Shared // needed only to count a sender's transactions
	Log       *slog.Logger
	// GenesisBlock is the cluster file's. The first era is named 0 all the same, since nothing before it has been pruned.
	GenesisBlock uint64
	// IsOnlyCopy, if set, reports whether no other archive could replace this one. A segment then has a second copy until it is sealed.
	IsOnlyCopy func() bool
	// Damaged is told, from any goroutine, that some of the files are damaged. Reads of those parts fail.
	Damaged func(error)
	// Unknown, if set, is told of a record that is intact but of another version: compat.ErrUnknown. Its read fails too.
	Unknown func(error)
	// Converting, if set, is told how far Open has got with an earlier release's archive: the next batch, and the last.
	Converting func(seq, last uint64)
}

// An Archive is a prefix of the log, less what has been pruned.
type Archive struct {
	options    Options
	db         *pebble.DB
	placements []entry.Placement
	saver      *saver
	cache      *batchCache
	pages      pageCache
	sealing    sync.Mutex

	// These belong to the goroutine that appends.
	open           *segment // nil if the next batch begins a segment
	segmentEntries entry.Position

	mu       sync.RWMutex // makes these change together with the catalog
	head     protocol.Head
	layout   layout
	segments []*segment    // of the layout's eras, oldest first; the slice is replaced, never changed
	growing  *segment      // the only one of them that may still grow, or nil
	views    *atomic.Int64 // how many are in use, of those taken since the last pruning
	prunings []*pruning    // whose files are not deleted yet, oldest first
}

// A layout says what is where. Its slices and maps are replaced, never changed.
type layout struct {
	Eras []era // oldest first; the last is being written
	// Dropped has each group's last entry that was pruned. It can follow the log from there,
	// however long ago that is: a new group, from the genesis.
	Dropped map[entry.Group]entry.Position
	// Spared is the last position that may have been spared from pruning.
	Spared entry.Position
}

// An era is a run of whole blocks, named by where it starts.
type era struct {
	Block uint64
	Seq   uint64
	First entry.Position
}

// find returns the index of the last era that is not after what is sought, or -1.
func (l *layout) find(after func(era) bool) int {
	return sort.Search(len(l.Eras), func(i int) bool { return after(l.Eras[i]) }) - 1
}

func (l *layout) eraOf(p entry.Position) int {
	return l.find(func(e era) bool { return e.First > p })
}

// Pruned returns the last block and position that have been pruned.
func (l *layout) Pruned() (uint64, entry.Position) {
	return max(l.Eras[0].Block, 1) - 1, l.Eras[0].First - 1
}

// Open opens the archive in a folder, or starts an empty one.
func Open(options Options) (*Archive, error) {
	if err := Inspect(options.FS, options.Dir); err != nil {
		return nil, err
	}
	disk := &saver{FS: options.FS, dir: options.Dir, failed: make(chan struct{})}
	tuning := database.Options(disk, options.Log, options.Damaged)
	tuning.CacheSize, tuning.MemTableSize = 64<<20, 16<<20 // memtables count against the cache
	separateValues(tuning)
	// A damaged archive stays in use, though a compaction may fail for ever. Its writes must not wait for that.
	tuning.L0StopWritesThreshold = math.MaxInt32
	db, err := database.Open(options.Dir, compat.Archive, tuning)
	if err != nil {
		return nil, err
	}
	a := newArchive(options, db)
	a.saver = disk
	for _, step := range []func() error{a.load, a.recoverSegments, a.migrate} {
		if err := step(); err != nil {
			return nil, errors.Join(err, a.Close())
		}
	}
	return a, nil
}

func newArchive(options Options, db *pebble.DB) *Archive {
	return &Archive{
		options: options, db: db, cache: newBatchCache(), segmentEntries: segmentEntries,
		layout: layout{Eras: []era{{Seq: 1, First: 1}}}, views: new(atomic.Int64),
	}
}

// separateValues has code and spared entries written once, to blob files, so that compactions move only their keys.
func separateValues(tuning *pebble.Options) {
	// A compaction whose keys point into too many blob files merges those. If one can't be read it would fail
	// for ever, and what was pruned would stay on the disk. So after such a failure none are merged.
	var unreadable atomic.Bool
	tuning.AddEventListener(pebble.EventListener{BackgroundError: func(err error) {
		if database.IsCorruption(err) {
			unreadable.Store(true)
		}
	}})
	tuning.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		// That ratio turns off the rewriting of single blob files, in which Pebble 2.1 panics if a read fails.
		policy := pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 1}
		if unreadable.Load() {
			policy.MaxBlobReferenceDepth = math.MaxInt32
		}
		return policy
	}
	// None needs it, because what stays shares no file with what expires. The head and the layout are soon replaced, so they count as that.
	stays := lasting.table(code)
	tuning.Experimental.SpanPolicyFunc = func(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if bytes.Compare(start, stays) < 0 {
			end = stays
		}
		return pebble.SpanPolicy{}, end, nil
	}
}

func (a *Archive) load() error {
	return a.Read(func(v *View) error {
		a.placements = v.Placements()
		if b, ok := v.get(headKey); ok {
			if err := stored.Head(b, &a.head); err != nil {
				return err
			}
			if err := compat.Rules.Check(a.head.Rules); err != nil {
				return err
			}
		}
		if b, ok := v.get(layoutKey); ok {
			if err := json.Unmarshal(b, &a.layout); err != nil {
				return compat.UnknownShape(err)
			}
		}
		a.segments = v.loadSegments(a.layout.Eras)
		return nil
	})
}

// Placements returns those that the archive had when it was opened.
func (a *Archive) Placements() []entry.Placement { return a.placements }

// Head returns the end of what has been written.
func (a *Archive) Head() protocol.Head {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.head
}

// Pruned returns the last block and position that have been pruned.
func (a *Archive) Pruned() (uint64, entry.Position) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.layout.Pruned()
}

// Spared returns the last position whose entry must be read from the archive, and not from a copy in memory.
func (a *Archive) Spared() entry.Position {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.layout.Spared
}

// Close ends the use of the archive, without flushing it.
func (a *Archive) Close() error {
	err := a.db.Close()
	a.saver.close()
	all := slices.Clone(a.segments)
	for _, p := range a.prunings {
		all = append(all, p.segments...)
	}
	for _, s := range all {
		s.data.close()
		s.table.close()
	}
	return err
}
