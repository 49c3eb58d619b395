package table

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/wait"
)

// Scrub reads each run's file from the disk, and pauses after each piece. Otherwise most are read only at a start, and when
// every sequencer starts at once it is too late. A run that is in memory is written again if need be; any other is ErrDamaged.
func (t *Table) Scrub(ctx context.Context, pause time.Duration) (failure error) {
	t.mu.RLock()
	runs := slices.Clone(t.runs)
	t.mu.RUnlock()
	for _, r := range runs {
		failure = errors.Join(failure, t.scrubRun(ctx, r, pause))
	}
	return failure
}

func (t *Table) scrubRun(ctx context.Context, r *run, pause time.Duration) error {
	t.hold(r.File)
	defer t.release(r.File)
	t.mu.RLock()
	inUse := slices.Contains(t.runs, r)
	t.mu.RUnlock()
	if !inUse {
		return nil
	}
	err := t.reread(ctx, r.File, pause)
	if errors.Is(err, os.ErrNotExist) || sector.IsBad(err) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if errors.Is(err, ErrDamaged) && r.file == nil {
		if failure := t.rewrite(r); failure != nil {
			return errors.Join(err, failure)
		}
		return nil
	}
	return err
}

func (t *Table) reread(ctx context.Context, f File, pause time.Duration) error {
	file, err := t.fs.Open(t.path(f))
	if err != nil {
		return err
	}
	defer file.Close()
	onDisk, piece := &run{File: f, data: file}, make([]byte, min(f.Bytes, pieceBytes))
	for offset := int64(0); offset < f.Bytes && wait.For(ctx, pause); offset += pieceBytes {
		if err := onDisk.read(piece[:min(f.Bytes-offset, pieceBytes)], offset); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// rewrite replaces the file of a run that is in memory.
func (t *Table) rewrite(r *run) error {
	fresh := t.path(r.File) + ".new" // Trim takes it for the run's own
	file, err := t.fs.Create(fresh, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for offset := int64(0); offset < r.Bytes && err == nil; offset += pieceBytes {
		piece := make([]byte, min(r.Bytes-offset, pieceBytes))
		if err = r.read(piece, offset); err == nil {
			err = writeSynced(file, piece)
		}
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := t.fs.Rename(fresh, t.path(r.File)); err != nil {
		return err
	}
	return durable.SyncFolder(t.fs, t.dir)
}
