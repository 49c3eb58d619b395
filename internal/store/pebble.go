package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const defaultCacheBytes = 256 << 20

// tune returns Pebble's options. journal/store.md has the numbers behind them.
func tune(disk vfs.FS, options Options, corrupt func(error)) *pebble.Options {
	log := cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	cacheBytes := cmp.Or(options.CacheBytes, defaultCacheBytes)
	o := &pebble.Options{
		FS:                 blobGuard{disk, corrupt},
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

// A blobGuard finds a missing blob file or a damaged footer before Pebble does,
// because version 2.1 panics on those instead of reporting them.
type blobGuard struct {
	vfs.FS
	corrupt func(error)
}

func (g blobGuard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".blob") {
		if err := g.readFooter(name); pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
			g.corrupt(err)
			return nil, fmt.Errorf("%s: %w", name, errMalformed)
		}
	}
	return g.FS.Open(name, options...)
}

func (g blobGuard) readFooter(name string) error {
	file, err := g.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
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
