package store

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/database"
)

const defaultCacheBytes = 256 << 20

// tune returns Pebble's options. journal/store.md has the numbers behind them.
func tune(disk vfs.FS, options Options, corrupt func(error)) *pebble.Options {
	log := cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	o := database.Options(disk, log, corrupt)
	o.Cache, o.LBaseMaxBytes = pebble.NewCache(options.CacheBytes), 256<<20
	// A spill of over half this size is flushed as it is, without entering a memtable.
	o.MemTableSize = uint64(max(options.CacheBytes/64, 256<<10))
	// Most reads never reach Pebble, so it can afford more tables between compactions.
	o.L0CompactionThreshold = 16
	// Random writes to a state of many gigabytes need more than one core's compactions. Pebble starts further ones only when it falls behind.
	o.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 3 }
	o.Experimental.L0CompactionConcurrency = o.L0CompactionThreshold
	o.TargetFileSizes[0] = 4 << 20
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Code and packs of results are written once, to files that compactions leave alone.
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
		}
		return pebble.SpanPolicy{}, end, nil
	}
	return o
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

// put adds a record to a batch, which can fail only if the batch is indexed.
func put(batch *pebble.Batch, key, value []byte) { _ = batch.Set(key, value, nil) }
