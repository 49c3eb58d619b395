package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
)

// inheritHistory gives the first history node whatever it lacks of the stores of those that a resumed network does without.
// It may have been down, or wiped, while the others sealed what the relays have since pruned.
func inheritHistory(dir string, file *cluster.File, before []cluster.Node) error {
	after := file.WithRole(cluster.History)
	if file.History.Store != "" || len(after) >= len(before) {
		return nil
	}
	storeOf := func(n cluster.Node) string { return filepath.Join(launch.NodeFolder(dir, n.Name), history.OwnStore) }
	for _, leaving := range before[len(after):] {
		if err := mergeStore(storeOf(after[0]), storeOf(leaving)); err != nil {
			return fmt.Errorf("giving the history of %s to %s: %w", leaving.Name, after[0].Name, err)
		}
	}
	return nil
}

func mergeStore(into, from string) error {
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	ctx, heir, old := context.Background(), objects.Folder(vfs.Default, into), objects.Folder(vfs.Default, from)
	if err := errors.Join(heir.Create(ctx), old.Create(ctx)); err != nil {
		return err
	}
	for _, directory := range []string{"network", catalog.EndsDirectory, segment.Segments, segment.Indexes} {
		has, err := heir.List(ctx, directory, "")
		offered, other := old.List(ctx, directory, "")
		if err = errors.Join(err, other); err != nil {
			return err
		}
		for _, object := range offered {
			if slices.ContainsFunc(has, func(o objects.Object) bool { return o.Name == object.Name }) {
				continue
			}
			data, err := os.Open(filepath.Join(from, object.Name))
			if err != nil {
				return err
			}
			if err := errors.Join(heir.Put(ctx, object.Name, data, object.Bytes), data.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}
