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

func (f folder) parityFolder() folder { return f.in("parity") }

func (f folder) parityFile() folder { return f.parityFolder().in("blocks") }

func (f folder) spareIndex() folder { return folder{f.fs, f.path + parity.SpareSuffix} }

// writeParity writes that of a snapshot to a file, and the spare index beside it.
func (f folder) writeParity(ctx context.Context, to folder) error {
	return to.spareIndex().write(func(spare io.Writer) error {
		return to.write(func(w io.Writer) error { return parity.Write(ctx, f.fs, f.path, w, spare) })
	})
}

// protect gives parity to a snapshot that has just been read through, and that nobody else uses yet.
func (f folder) protect(ctx context.Context) error {
	err := f.parityFolder().make()
	if err == nil {
		err = f.writeParity(ctx, f.parityFile())
	}
	if err != nil {
		return errors.Join(fmt.Errorf("writing a snapshot's parity: %w", err), f.parityFolder().remove())
	}
	return nil
}

func (f folder) withParity(use func(*parity.File) error) error {
	file, err := parity.Open(f.fs, f.parityFile().path)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

// renewParity gives a whole snapshot new parity if its own is damaged, or if it has none, as an earlier release's.
func (k *keeper) renewParity(ctx context.Context, snapshot folder) error {
	if snapshot.withParity(func(p *parity.File) error { return p.Check(snapshot.path) }) == nil {
		return nil
	}
	made := k.work.in("parity")
	defer made.remove()
	from, to := made.in("new"), snapshot.parityFile()
	err := errors.Join(made.make(), snapshot.writeParity(ctx, from))
	k.changing.Lock()
	defer k.changing.Unlock()
	if !snapshot.exists() { // it has been published or removed meanwhile
		return nil
	}
	if err != nil {
		return fmt.Errorf("writing the parity of %s: %w", snapshot.path, err)
	}
	return errors.Join(snapshot.parityFolder().make(), from.moveTo(to), from.spareIndex().moveTo(to.spareIndex()))
}

// copyMended makes a copy of a damaged snapshot with its parity or else by its checksums, and reports whether the copy is whole.
func (b *Backup) copyMended(ctx context.Context, snapshot, to folder) (bool, error) {
	if err := errors.Join(to.remove(), to.make()); err != nil {
		return false, err
	}
	err := snapshot.withParity(func(p *parity.File) error { return p.Mend(ctx, snapshot.path, to.fs, to.path) })
	if err == nil {
		err = readThrough(ctx, to)
	}
	if isDamagedSnapshot(ctx, err) {
		b.Log.Warn("a snapshot has no parity that mends it, so it is searched for flipped bits", "folder", snapshot.path, "error", err)
		err = snapshot.copyUnflipped(ctx, to)
	}
	if isDamagedSnapshot(ctx, err) {
		b.Log.Warn("a snapshot can't be mended", "folder", snapshot.path, "error", err)
		return false, nil
	}
	if err == nil {
		b.Log.Info("a snapshot's damage is mended", "folder", snapshot.path)
	}
	return err == nil, err
}

// copyOrMend is copyWhole, and then copyMended if need be.
func (b *Backup) copyOrMend(ctx context.Context, snapshot, to folder) (bool, error) {
	if whole, err := b.copyWhole(ctx, snapshot, to); whole || err != nil {
		return whole, err
	}
	return b.copyMended(ctx, snapshot, to)
}

// replace sets a damaged snapshot aside, and puts its mended copy in its place.
func (f folder) replace(g entry.Group, position uint64, mended folder) error {
	damaged, waiting := f.snapshot(g, position), f.in(workFolder).numbered(groupPrefix(g), position)
	if damaged != waiting { // so that a crash leaves one of the two in use. A waiting snapshot has the one before it.
		if err := errors.Join(waiting.remove(), mended.moveTo(waiting)); err != nil {
			return err
		}
		mended = waiting
	}
	if err := f.setAside(g, position, damagedPrefix); err != nil {
		return err
	}
	return mended.moveTo(damaged)
}
