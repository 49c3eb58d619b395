package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const defaultCacheBytes = 256 << 20

// tune returns Pebble's options. journal/store.md has the numbers behind them.
func tune(disk vfs.FS, options Options, corrupt func(error)) *pebble.Options {
	log := cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	cacheBytes := cmp.Or(options.CacheBytes, defaultCacheBytes)
	o := &pebble.Options{
		FS:                 disk,
		Logger:             logger{log},
		FormatMajorVersion: pebble.FormatValueSeparation,
		// The network's log is the write-ahead log.
		DisableWAL:                  true,
		CacheSize:                   cacheBytes,
		MemTableSize:                uint64(cacheBytes / 8),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       200,
		LBaseMaxBytes:               256 << 20,
		MaxManifestFileSize:         4 << 20,
		MaxOpenFiles:                4096,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { corrupt(info.Details) },
			BackgroundError: func(err error) {
				if pebble.IsCorruptionError(err) {
					corrupt(err)
				}
				log.Error("the store can't flush or compact", "error", err)
			},
		},
	}
	o.TargetFileSizes[0] = 4 << 20
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// The usual scheduler wakes ten times a second, in case the allowed number of
	// compactions has changed. Here it is always one.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	// Code and packs of results are written once, to files that compactions leave alone.
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           2 << 10,
			MaxBlobReferenceDepth: 1 << 20,
			RewriteMinimumAge:     time.Minute,
			TargetGarbageRatio:    0.2,
		}
	}
	return o
}

// classify tells the troubles of a machine, which pass, from damage to the
// folder. Pebble marks only some of the latter, and opening meets all kinds.
func classify(err error) error {
	if _, ok := errors.AsType[syscall.Errno](err); ok && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l logger) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }
func (l logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

// put adds a record to a batch, which can fail only if the batch is indexed.
func put(batch *pebble.Batch, key, value []byte) { _ = batch.Set(key, value, nil) }
