// Package store is a host's versioned state on disk: a fully executed prefix of
// its group's entries, readable as of any position that has not been pruned.
//
// One goroutine calls Apply. Every other method may be called from anywhere, at
// any time. After a crash the store holds some prefix no shorter than Durable.
// Once it has met damage it answers nothing more: see Broken.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/sector"
)

var (
	// ErrCorrupt means that the disk returned something that was not written.
	ErrCorrupt = errors.New("the store is corrupt")
	// ErrDiverged means that the store's owner has condemned it.
	ErrDiverged = errors.New("the state has diverged")

	errClosed = rpc.Errorf(rpc.NotReady, "the store is closed")
)

// Options may all be left out.
type Options struct {
	// Group says whose events Logs returns: an outcome also has those of other groups' contracts.
	Group entry.Group
	// Contradicted is called by Apply.
	Contradicted func(Contradiction)
	Log          *slog.Logger
	// CacheBytes bounds the memory for cached blocks. Cached keys and unflushed writes take up to as much again.
	// It is taken only as it is used.
	CacheBytes int64
	// Unfiltered is for a store that may be damaged. It does without the filter, for which all keys are read.
	Unfiltered bool
	// Uncompacted is for one whose damage has kept it from opening, or has been met by a compaction. That would break it again.
	Uncompacted bool
}

// A Store is an open folder.
type Store struct {
	fs             vfs.FS
	dir            string
	log            *slog.Logger
	db             *pebble.DB
	blocks         *pebble.Cache
	lastLevel      sstable.WriterOptions
	buffer         buffer
	maxBufferBytes int
	contradicted   func(Contradiction)
	group          entry.Group
	head           atomic.Pointer[head]
	durable        atomic.Uint64
	syncingSince   atomic.Pointer[time.Time] // nil unless a sync is under way
	gets           atomic.Uint64             // since idleness was last watched for
	isRead         atomic.Bool               // since the last spill
	reached        atomic.Pointer[protocol.Proof]
	checks         atomic.Pointer[Checks]
	idleness       atomic.Pointer[time.Timer]
	uncompactable  atomic.Bool
	isBusy         atomic.Bool // it has had a large spill
	broken         context.Context
	fail           context.CancelCauseFunc

	open   sync.RWMutex // read-held by every use of db
	closed bool
	spills sync.WaitGroup // which use db without open

	writing     sync.Mutex
	spilling    *spill // nil unless one is under way
	unsaved     bool   // head is ahead of the last spill
	savedChecks Checks
	run         checkedRun
	savedProof  protocol.Proof
	inEpoch     int // results since the epoch began, or the store was opened
	scratch     scratch
	owners      owners

	surveying    sync.Mutex
	surveyedKeys int
	unsurveyed   []byte // the first key that the filter has yet to be told of
}

// Open opens or creates the store in dir. Damage is ErrCorrupt.
func Open(fs vfs.FS, dir string, options Options) (*Store, error) {
	options.Log = cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	s := &Store{fs: fs, dir: dir, log: options.Log, group: options.Group, contradicted: options.Contradicted, owners: newOwners()}
	if s.contradicted == nil {
		s.contradicted = func(Contradiction) {}
	}
	s.buffer.active = new(generation)
	s.broken, s.fail = context.WithCancelCause(context.Background())
	if err := Inspect(fs, dir); err != nil {
		return nil, err
	}
	options.CacheBytes = cmp.Or(options.CacheBytes, defaultCacheBytes)
	var isOpen atomic.Bool
	tuned := tune(fs, options, &s.isBusy, func(err error) {
		if isOpen.Load() || !options.Uncompacted { // a blob file that is missing need not keep the rest from being read
			s.corrupt(err)
		}
	})
	defer tuned.Cache.Unref()
	compactionEnd := tuned.EventListener.CompactionEnd
	tuned.EventListener.CompactionEnd = func(info pebble.CompactionInfo) {
		if database.IsCorruption(info.Err) && !sector.IsBad(info.Err) { // a disk's errors may pass
			s.uncompactable.Store(true)
		}
		compactionEnd(info)
	}
	if options.Uncompacted {
		tuned.DisableAutomaticCompactions, tuned.L0StopWritesThreshold = true, 1<<30
	}
	s.blocks, s.maxBufferBytes = tuned.Cache, int(options.CacheBytes/4)
	s.buffer.cached.mostKeys = int(options.CacheBytes / 2 / cachedKeyBytes)
	db, err := database.Open(dir, compat.Store, tuned)
	if err != nil {
		return nil, classify(database.ConfirmBadSector(fs, dir, err))
	}
	isOpen.Store(true)
	s.db, s.buffer.filter.full = db, options.Unfiltered
	s.lastLevel = lastLevelOf(db, tuned)
	h := &head{epochs: []entry.Position{0}}
	err = s.loadHead(h)
	if err == nil {
		err = s.loadCredits()
	}
	if err == nil {
		err = s.survey()
	}
	if err := cmp.Or(s.Err(), err); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	s.head.Store(h)
	s.buffer.active.after = h.position
	s.durable.Store(uint64(h.position))
	return s, nil
}

// Close syncs the store and waits for its readers. Later calls are rpc.NotReady.
func (s *Store) Close() error {
	var unsynced error
	if s.Err() == nil {
		unsynced = s.Sync()
	}
	s.open.Lock()
	defer s.open.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	s.spills.Wait()
	if timer := s.idleness.Load(); timer != nil {
		timer.Stop()
	}
	return errors.Join(unsynced, s.db.Close())
}

// Position returns the end of the stored prefix. started is false until the first Apply.
func (s *Store) Position() (p entry.Position, started bool) {
	h := s.head.Load()
	return h.position, h.started
}

// Count returns how many results were ever applied.
func (s *Store) Count() uint64 { return s.head.Load().tally.Results }

// LastResult returns the position of the last result, even if that is pruned. The genesis has 0.
func (s *Store) LastResult() entry.Position { return s.head.Load().lastResult }

// Oldest returns the first position that has not been pruned.
func (s *Store) Oldest() entry.Position { return s.head.Load().oldest }

// Durable returns a position that survives a power loss.
func (s *Store) Durable() entry.Position { return entry.Position(s.durable.Load()) }

// DiskBytes is the size of the store's files.
func (s *Store) DiskBytes() uint64 {
	if s.enter() != nil {
		return 0
	}
	defer s.leave()
	return database.DiskBytes(s.db)
}

// Broken is closed once the store has met damage, divergence or another version. Err says which.
func (s *Store) Broken() <-chan struct{} { return s.broken.Done() }

// Err is nil until the store is broken, and then wraps ErrCorrupt, ErrDiverged or compat.ErrUnknown.
func (s *Store) Err() error { return context.Cause(s.broken) }

// Uncompactable reports whether a compaction has met damage, as it would again after each opening. Ask after Close.
func (s *Store) Uncompactable() bool { return s.uncompactable.Load() }

// Condemn breaks the store because its owner has learned that it is wrong.
func (s *Store) Condemn(why error) { s.fail(fmt.Errorf("%w: %w", ErrDiverged, why)) }

// Sync makes everything applied so far durable. Apply does not wait for the disk meanwhile.
func (s *Store) Sync() error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	s.watchForIdleness()
	if s.syncingSince.CompareAndSwap(nil, new(time.Now())) {
		defer s.syncingSince.Store(nil)
	}
	position, _ := s.Position()
	if err := s.save(); err != nil {
		return err
	}
	if err := cmp.Or(s.flush(), s.survey()); err != nil {
		return err
	}
	for old := s.durable.Load(); old < uint64(position) && !s.durable.CompareAndSwap(old, uint64(position)); {
		old = s.durable.Load()
	}
	return nil
}

// SyncingFor returns how long the sync that is under way has taken, or 0.
func (s *Store) SyncingFor() time.Duration {
	if since := s.syncingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// RunScrubber has the store's files scrubbed until the context ends, which must be before Close.
func (s *Store) RunScrubber(ctx context.Context, scrubber *database.Scrubber) {
	scrubber.Run(ctx, s.db)
}

// save returns once the database has everything that was applied before the call.
func (s *Store) save() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.spillAll(false)
}

// Checkpoint makes dir, which must not exist, a store of its own that holds
// everything applied so far. The two share their files, so it is quick.
func (s *Store) Checkpoint(dir string) error {
	if err := s.Sync(); err != nil {
		return err
	}
	return s.CheckpointDurable(dir)
}

// CheckpointDurable is Checkpoint without a sync: the copy has what a loss of power would leave. It writes no table.
func (s *Store) CheckpointDurable(dir string) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	if err := s.db.Checkpoint(dir); err != nil {
		return err
	}
	return format.Copy(s.fs, s.dir, dir)
}

// Prune forgets the positions before the given one: from now on they are
// rpc.Pruned. Each call also starts an epoch, the unit in which old versions
// leave the disk, so call it about ten times in a retention period.
func (s *Store) Prune(before entry.Position) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	expired, err := s.expire(before)
	if err != nil || expired == nil {
		return err
	}
	if err := s.dropZeros(expired); err != nil {
		return err
	}
	return s.db.DeleteRange(expired.LowerBound, expired.UpperBound, pebble.NoSync)
}

// expire moves the head on, and returns the span of the epochs that it no longer lists.
func (s *Store) expire(before entry.Position) (*pebble.IterOptions, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if h := s.head.Load(); h.lastResult > h.epoch() {
		if err := s.spillAll(true); err != nil {
			return nil, err
		}
	}
	h := *s.head.Load()
	h.oldest = max(h.oldest, min(before, h.position))
	var expired *pebble.IterOptions
	for len(h.epochs) > 1 && h.epochs[1] < h.oldest {
		h.epochs = h.epochs[1:]
		expired = &pebble.IterOptions{LowerBound: epochKey(nil, 0), UpperBound: epochKey(nil, h.epochs[0])}
	}
	s.head.Store(&h) // first, so that a reader who misses a record learns why
	if s.unsaved = h.started; expired == nil {
		return nil, nil
	}
	if err := s.spillAll(false); err != nil { // and so that one who comes after a crash does
		return nil, err
	}
	return expired, s.db.DeleteRange(packKey(nil, 0), packKey(nil, h.oldest), pebble.NoSync)
}

// dropZeros removes the keys that became zero in the expired epochs and stayed
// so. Until now their records told readers of the past to look in the history.
func (s *Store) dropZeros(expired *pebble.IterOptions) error {
	return s.iterate(expired.LowerBound, expired.UpperBound, func(it *pebble.Iterator) error {
		for ok := it.First(); ok; {
			epoch, space, rest := splitHistoryKey(it.Key())
			if space != zeroSpace {
				ok = it.SeekGE(append(epochKey(nil, epoch), zeroSpace))
				continue
			}
			if err := s.dropZero(append([]byte{newestSpace}, rest...)); err != nil {
				return err
			}
			ok = it.Next()
		}
		return nil
	})
}

func (s *Store) dropZero(key []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.buffer.isChanged(new(parseKey(key[1:]))) { // a spill may write it between the look-up and the deletion
		return nil
	}
	var v version
	found, err := s.lookup(key, v.decode)
	if err != nil || !found || v.value != zero || v.position > s.head.Load().oldest {
		return err
	}
	return s.db.Delete(key, pebble.NoSync)
}

// enter admits a use of the database, which leave ends.
func (s *Store) enter() error {
	s.open.RLock()
	select {
	case <-s.Broken():
		s.leave()
		return s.Err()
	default:
	}
	if s.closed {
		s.leave()
		return errClosed
	}
	return nil
}

func (s *Store) leave() { s.open.RUnlock() }

// lookup lends a record to decode, if there is one.
func (s *Store) lookup(key []byte, decode func([]byte) error) (found bool, err error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, s.check(err)
	}
	// A value that lives in a blob file and can't be read shows only on closing.
	err = decode(value)
	if unread := closer.Close(); unread != nil {
		err = unread
	}
	return true, s.check(err)
}

// iterate lends visit an iterator over the keys from lower up to, but without, upper.
func (s *Store) iterate(lower, upper []byte, visit func(*pebble.Iterator) error) error {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return s.check(err)
	}
	err = visit(it)
	if unread := it.Close(); unread != nil {
		err = unread
	}
	return s.check(err)
}

// check breaks the store if err is a sign of damage, or of another version.
func (s *Store) check(err error) error {
	if errors.Is(err, compat.ErrUnknown) {
		s.fail(fmt.Errorf("the host's store: %w", err))
		return s.Err()
	}
	if err != nil && (database.IsCorruption(err) || errors.Is(err, errMalformed)) {
		return s.corrupt(err)
	}
	return err
}

func (s *Store) corrupt(err error) error {
	s.fail(fmt.Errorf("%w: %w", ErrCorrupt, err))
	return s.Err()
}

// retained says whether what was just read about position p can be trusted.
// Asked after the read, it also covers a Prune that ran meanwhile.
func (s *Store) retained(p entry.Position) error {
	if oldest := s.Oldest(); p < oldest {
		return protocol.PrunedState(p, oldest)
	}
	return nil
}

// holds is an error unless the prefix reaches position p.
func (h *head) holds(p entry.Position) error {
	if !h.started || p > h.position {
		return rpc.Errorf(rpc.NotReady, "position %d is not stored yet: the store ends at %d", p, h.position)
	}
	return nil
}
