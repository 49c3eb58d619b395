package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/parity"
)

// Once history is dropped, a snapshot is the backup's only copy of its group. So each has a parity file. That lies in
// a folder inside the snapshot, which is renamed with it, and which no release copies when it restores.

func (f Folder) parityFolder() Folder { return f.In("parity") }

func (f Folder) parityFile() Folder { return f.parityFolder().In("blocks") }

func (f Folder) spareIndex() Folder { return Folder{f.FS, f.Path + parity.SpareSuffix} }

// writeParity writes that of a snapshot to a file, and the spare index beside it.
func (f Folder) writeParity(ctx context.Context, to Folder) error {
	return to.spareIndex().write(func(spare io.Writer) error {
		return to.write(func(w io.Writer) error { return parity.Write(ctx, f.FS, f.Path, w, spare) })
	})
}

// Protect gives parity to a snapshot that has just been read through, and that nobody else uses yet.
func (f Folder) Protect(ctx context.Context) error {
	err := f.parityFolder().Make()
	if err == nil {
		err = f.writeParity(ctx, f.parityFile())
	}
	if err != nil {
		return errors.Join(fmt.Errorf("writing a snapshot's parity: %w", err), f.parityFolder().Remove())
	}
	return nil
}

func (f Folder) withParity(use func(*parity.File) error) error {
	file, err := parity.Open(f.FS, f.parityFile().Path)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

// renewParity gives a whole snapshot new parity if its own is damaged, or if it has none, as an earlier release's.
func (k *keeper) renewParity(ctx context.Context, snapshot Folder) error {
	if snapshot.withParity(func(p *parity.File) error { return p.Check(snapshot.Path) }) == nil {
		return nil
	}
	made := k.work.In("parity")
	defer made.Remove()
	from, to := made.In("new"), snapshot.parityFile()
	err := errors.Join(made.Make(), snapshot.writeParity(ctx, from))
	k.changing.Lock()
	defer k.changing.Unlock()
	if !snapshot.Exists() { // it has been published or removed meanwhile
		return nil
	}
	if err != nil {
		return fmt.Errorf("writing the parity of %s: %w", snapshot.Path, err)
	}
	return errors.Join(snapshot.parityFolder().Make(), from.MoveTo(to), from.spareIndex().MoveTo(to.spareIndex()))
}

// copyMended makes a copy of a damaged snapshot with its parity or else by its checksums, and reports whether the copy is whole.
func (b *Backup) copyMended(ctx context.Context, snapshot, to Folder) (bool, error) {
	if err := errors.Join(to.Remove(), to.Make()); err != nil {
		return false, err
	}
	err := snapshot.withParity(func(p *parity.File) error { return p.Mend(ctx, snapshot.Path, to.FS, to.Path) })
	if err == nil {
		err = ReadStoreThrough(ctx, to)
	}
	if IsDamagedSnapshot(ctx, err) {
		b.Log.Warn("a snapshot has no parity that mends it, so it is searched for flipped bits", "folder", snapshot.Path, "error", err)
		err = snapshot.copyUnflipped(ctx, to)
	}
	if IsDamagedSnapshot(ctx, err) {
		b.Log.Warn("a snapshot can't be mended", "folder", snapshot.Path, "error", err)
		return false, nil
	}
	if err == nil {
		b.Log.Info("a snapshot's damage is mended", "folder", snapshot.Path)
	}
	return err == nil, err
}

// CopyOrMend is copyWhole, and then copyMended if need be.
func (b *Backup) CopyOrMend(ctx context.Context, snapshot, to Folder) (bool, error) {
	if whole, err := b.copyWhole(ctx, snapshot, to); whole || err != nil || snapshot.IsUploaded() {
		return whole, err
	}
	return b.copyMended(ctx, snapshot, to)
}

// replace sets a damaged snapshot aside, and puts its mended copy in its place.
func (f Folder) replace(g entry.Group, position uint64, mended Folder) error {
	damaged, waiting := f.Snapshot(g, position), f.In(WorkFolder).Numbered(GroupPrefix(g), position)
	if damaged != waiting { // so that a crash leaves one of the two in use. A waiting snapshot has the one before it.
		if err := errors.Join(waiting.Remove(), mended.MoveTo(waiting)); err != nil {
			return err
		}
		mended = waiting
	}
	if err := f.SetAside(g, position, DamagedPrefix); err != nil {
		return err
	}
	return mended.MoveTo(damaged)
}
