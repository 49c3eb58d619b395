package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
)

// keepRest saves the batches that history has not sealed, for a recovery. If it succeeds, the backup has at least all up to one.
func (k *keeper) keepRest(ctx context.Context, through uint64) (err error) {
	for {
		end, last := new(segment.Block), k.sealed.End()
		if last.LastBlock > 0 {
			if end, err = k.sealed.EndOf(ctx, last); err != nil {
				return err
			}
		}
		err = k.rest.Save(ctx, k.net, k.LocalStore(), k.id.Log, end, through)
		if !errors.Is(err, history.ErrRestPruned) {
			return err
		}
		if failure := k.follow(ctx); failure != nil || k.sealed.End() == last {
			return errors.Join(err, failure)
		}
	}
}

// keepRestIfDue is keepRest, unless each round brings new segments. Those are then as recent, and far smaller.
func (k *keeper) keepRestIfDue(ctx context.Context) error {
	end, before := k.sealed.End(), k.lastSealed
	k.lastSealed = [2]segment.Ref{end, before[0]}
	if end != before[0] && before[0] != before[1] || !k.followed.Load() {
		return nil
	}
	return k.keepRest(ctx, 0)
}

// furnish gives the folder what it lacks of the parts that make it a backup of the log, and that no round renews.
func (k *keeper) furnish(ctx context.Context) error {
	root := k.Root()
	var lacking []Folder
	for _, f := range []Folder{root.In(identityFile), root.In(identityFile).Spare()} {
		switch id, err := f.readIdentity(); {
		case err == nil && id.Log != k.id.Log && f == root.In(identityFile):
			return fmt.Errorf("%s has become the backup of another log, %016x", k.Dir, id.Log)
		case err != nil || id.checksum() != k.id.checksum():
			lacking = append(lacking, f)
		}
	}
	if err := k.MarkVersion(); err != nil {
		return err
	}
	for _, f := range lacking {
		if err := f.writeIdentity(k.id); err != nil {
			return err
		}
	}
	if mark := root.Numbered(MarkPrefix, k.id.Log); !mark.Exists() {
		err := mark.write(func(w io.Writer) error {
			_, err := fmt.Fprintf(w, "%016x\n", k.id.Log) // some tools copy no empty file
			return err
		})
		if err != nil {
			return err
		}
	}
	store := k.LocalStore()
	if err := errors.Join(k.work.Make(), store.Create(ctx)); err != nil {
		return err
	}
	if logs, err := history.Labels(ctx, store); err != nil || slices.Contains(logs, k.id.Log) {
		return err
	}
	return history.AddLabel(ctx, store, k.id.Log)
}

// keepFolder mends the folder if it has been harmed or emptied, and then reads its identity as a recovery would.
func (k *keeper) keepFolder(ctx context.Context) error {
	if !k.Root().In(LockFile).Exists() {
		k.Log.Error("the backup's folder has been emptied, or its disk is no longer mounted; it is being filled again", "folder", k.Dir)
		if err := k.Root().Make(); err != nil {
			return err
		}
		k.unlock()
	}
	if k.held == nil {
		lock, err := k.Lock()
		if err != nil {
			return err
		}
		k.held = lock
	}
	if err := k.furnish(ctx); err != nil {
		return err
	}
	_, err := k.Identity()
	return err
}

func (k *keeper) unlock() {
	if k.held != nil {
		k.held.Close() // it has no content
		k.held = nil
	}
}
