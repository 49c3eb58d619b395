package devnet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/checkpoint"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/objects"
)

// inheritHistory gives a resumed network's store whatever it lacks of the stores that the network had before, and does without.
// If the nodes have their own, the first inherits: it may have been down, or wiped, while the others sealed what the relays have since pruned.
func inheritHistory(dir string, before, after *cluster.File) error {
	stores := storesOf(dir, after)
	for _, leaving := range storesOf(dir, before) {
		if len(stores) == 0 || slices.Contains(stores, leaving) {
			continue
		}
		if err := mergeStore(stores[0], leaving); err != nil {
			return fmt.Errorf("copying the history in %s to %s: %w; to do without it, make the change in the cluster file", leaving, stores[0], err)
		}
	}
	return nil
}

// storesOf returns the address of the shared store, or those of the nodes' own.
func storesOf(dir string, file *cluster.File) (stores []string) {
	if file.History.Store != "" {
		return []string{file.HistoryStore()}
	}
	for _, n := range file.WithRole(cluster.History) {
		stores = append(stores, filepath.Join(launch.NodeFolder(dir, n.Name), history.OwnStore))
	}
	return stores
}

func mergeStore(into, from string) error {
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) && !strings.Contains(from, "://") {
		return nil
	}
	ctx := context.Background()
	heir, err := objects.Open(into)
	old, other := objects.Open(from)
	if err = errors.Join(err, other); err != nil {
		return err
	}
	heir, old = objects.WithDeadlines(heir), objects.WithDeadlines(old)
	if err := errors.Join(heir.Create(ctx), old.Create(ctx)); err != nil {
		return err
	}
	labels, err := history.Labels(ctx, heir)
	oldLabels, other := history.Labels(ctx, old)
	if err = errors.Join(err, other); err != nil {
		return err
	}
	if len(labels) > 0 && len(oldLabels) > 0 && !slices.Equal(labels, oldLabels) {
		return errors.New("they hold the histories of different networks")
	}
	if err := catalog.CopyDisputes(ctx, old, heir); err != nil {
		return err
	}
	for _, directory := range []string{history.LabelsDirectory, history.EndedDirectory, catalog.DropNotes, checkpoint.VowsDirectory, segment.Segments, segment.Indexes} {
		listed, err := heir.List(ctx, directory, "")
		offered, other := old.List(ctx, directory, "")
		if err = errors.Join(err, other); err != nil {
			return err
		}
		has := map[string]bool{}
		for _, object := range listed {
			has[object.Name] = true
		}
		for _, object := range offered {
			if has[object.Name] {
				continue
			}
			data := bufio.NewReaderSize(io.NewSectionReader(stored{old, object.Name}, 0, object.Bytes), int(min(object.Bytes, pieceBytes)))
			if err := heir.Put(ctx, object.Name, data, object.Bytes); err != nil {
				return err
			}
		}
	}
	return nil
}

// pieceBytes is how much of an object is read at once. An index may be too large for memory.
const pieceBytes = 4 << 20

// stored is an object as an io.ReaderAt, for ranges that lie within it.
type stored struct {
	store objects.Store
	name  string
}

func (s stored) ReadAt(into []byte, offset int64) (int, error) {
	data, err := s.store.Read(context.Background(), s.name, offset, len(into))
	if err != nil {
		return 0, err
	}
	return copy(into, data), nil
}
