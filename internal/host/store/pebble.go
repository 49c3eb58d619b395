package store

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/database"
)

const defaultCacheBytes = 256 << 20

// tune returns Pebble's options. journal/store.md has the numbers behind them.
func tune(disk vfs.FS, options Options, isBusy *atomic.Bool, corrupt func(error)) *pebble.Options {
	o := database.Options(disk, options.Log, corrupt)
	o.Cache, o.LBaseMaxBytes = pebble.NewCache(options.CacheBytes), 256<<20
	// A batch of over half this size is flushed as it is, without entering a memtable.
	o.MemTableSize = uint64(max(options.CacheBytes/64, 256<<10))
	// Most reads never reach Pebble, so it can afford more tables between compactions.
	o.L0CompactionThreshold = 16
	// Random writes to a state of many gigabytes need more than one core's compactions. Pebble starts further ones only when it falls behind.
	o.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 3 }
	o.Experimental.L0CompactionConcurrency = o.L0CompactionThreshold
	o.TargetFileSizes[0] = 4 << 20
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Code, and the packs of small spills, are written once, to files that compactions leave alone.
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           2 << 10,
			MaxBlobReferenceDepth: 1 << 20,
			TargetGarbageRatio:    1,
		}
	}
	// Code, which stays, shares no such file with what expires. So none needs rewriting.
	o.Experimental.SpanPolicyFunc = func(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if len(start) == 0 || start[0] <= codeSpace {
			end = []byte{codeSpace + 1}
		} else if isBusy.Load() { // or one table would span those of later spills, and have them rewritten with it
			end = endOfPart(start)
		}
		return pebble.SpanPolicy{}, end, nil
	}
	return o
}

// endOfPart divides the records into those that a large spill writes as one table: history, the present, packs, and the rest.
func endOfPart(key []byte) []byte {
	for _, last := range [...]byte{historySpace, ownerSpace, packSpace} {
		if key[0] <= last {
			return []byte{last + 1}
		}
	}
	return nil
}

// layoutOfSpill compresses nothing: packs are compressed already, and the rest is mostly hashes. History and packs are read only by seeks, which use no filter.
func (s *Store) layoutOfSpill(first []byte) (_ sstable.WriterOptions, end []byte) {
	options := s.lastLevel
	if options.Compression = sstable.NoCompression; first[0] == historySpace || first[0] == packSpace {
		options.FilterPolicy = pebble.NoFilterPolicy
	}
	return options, endOfPart(first)
}

// lastLevelOf returns how a database writes the tables of its last level.
func lastLevelOf(db *pebble.DB, o *pebble.Options) sstable.WriterOptions {
	o = o.Clone()
	o.EnsureDefaults()
	return o.MakeWriterOptions(len(o.Levels)-1, db.TableFormat())
}

// classify marks a failure to open that is due to damage.
func classify(err error) error {
	if !database.IsDamage(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// records is a batch, or database.Tables.
type records interface {
	Set(key, value []byte, _ *pebble.WriteOptions) error
	Delete(key []byte, _ *pebble.WriteOptions) error
}

// put ignores errors: a batch has none unless it is indexed, and tables report theirs again at the end.
func put(to records, key, value []byte) { _ = to.Set(key, value, nil) }
