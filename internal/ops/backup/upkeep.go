package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"weft.dev/weft/internal/history"
)

// furnish gives the folder what it lacks of the parts that make it a backup of the log, and that no round renews.
func (k *keeper) furnish(ctx context.Context) error {
	root := k.root()
	var lacking []folder
	for _, f := range []folder{root.in(identityFile), root.in(identityFile).spare()} {
		switch id, err := f.readIdentity(); {
		case err == nil && id.Log != k.id.Log && f == root.in(identityFile):
			return fmt.Errorf("%s has become the backup of another log, %016x", k.Dir, id.Log)
		case err != nil || id.checksum() != k.id.checksum():
			lacking = append(lacking, f)
		}
	}
	if err := k.markVersion(); err != nil {
		return err
	}
	for _, f := range lacking {
		if err := f.writeIdentity(k.id); err != nil {
			return err
		}
	}
	if mark := root.numbered(markPrefix, k.id.Log); !mark.exists() {
		err := mark.write(func(w io.Writer) error {
			_, err := fmt.Fprintf(w, "%016x\n", k.id.Log) // some tools copy no empty file
			return err
		})
		if err != nil {
			return err
		}
	}
	store := k.localStore()
	if err := errors.Join(k.work.make(), store.Create(ctx)); err != nil {
		return err
	}
	if logs, err := history.Labels(ctx, store); err != nil || slices.Contains(logs, k.id.Log) {
		return err
	}
	return history.AddLabel(ctx, store, k.id.Log)
}

// keepFolder mends the folder if it has been harmed or emptied, and then reads its identity as a recovery would.
func (k *keeper) keepFolder(ctx context.Context) error {
	if !k.root().in(lockFile).exists() {
		k.Log.Error("the backup's folder has been emptied, or its disk is no longer mounted; it is being filled again", "folder", k.Dir)
		if err := k.root().make(); err != nil {
			return err
		}
		k.unlock()
	}
	if k.held == nil {
		lock, err := k.lock()
		if err != nil {
			return err
		}
		k.held = lock
	}
	if err := k.furnish(ctx); err != nil {
		return err
	}
	_, err := k.identity()
	return err
}

func (k *keeper) unlock() {
	if k.held != nil {
		k.held.Close() // it has no content
		k.held = nil
	}
}
