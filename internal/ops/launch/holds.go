package launch

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/durable"
)

// holdsFolder has an empty file for each hold, named NODE.kill or NODE.pause. A full disk still takes one.
const holdsFolder = "held"

// holds are the operator's wishes that nodes stay as they are. While a node has one, Keep does not start it, Unready does not name it, and Delete leaves its folder.
// A hold belongs to the node's name, so it outlasts the node's process, and a machine's launcher too.
type holds struct {
	dir string // empty if they end with the launcher

	mu  sync.Mutex // is never held during a wait for the disk
	all map[hold]bool
}

// A hold is made by Kill or Pause.
type hold struct {
	node string
	by   Action
}

func (h hold) fileName() string { return h.node + "." + string(h.by) }

// load takes up the holds that are saved in a folder, and saves later ones there.
func (h *holds) load(dir string) error {
	h.dir = dir
	_ = durable.MkdirAll(dir, 0o755) // while there may be room. A disk without any must not keep the nodes from starting
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if suffix := filepath.Ext(file.Name()); suffix == "."+string(Kill) || suffix == "."+string(Pause) {
			h.note(hold{strings.TrimSuffix(file.Name(), suffix), Action(suffix[1:])}, true)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (h *holds) note(which hold, isHeld bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.all == nil {
		h.all = map[hold]bool{}
	}
	if delete(h.all, which); isHeld {
		h.all[which] = true
	}
}

func (h *holds) has(which hold) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.all[which]
}

func (h *holds) isHeld(node string) bool { return h.has(hold{node, Kill}) || h.has(hold{node, Pause}) }

// nodes returns the names that have a hold.
func (h *holds) nodes() (names []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for which := range maps.Keys(h.all) {
		names = append(names, which.node)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// save makes a hold durable that has been noted.
func (h *holds) save(which hold) error {
	if h.dir == "" {
		return nil
	}
	return errors.Join(durable.MkdirAll(h.dir, 0o755), os.WriteFile(filepath.Join(h.dir, which.fileName()), nil, 0o644), durable.SyncFolder(vfs.Default, h.dir))
}

// release ends a node's holds of some kinds.
func (h *holds) release(node string, kinds ...Action) error {
	for _, by := range kinds {
		which := hold{node, by}
		if h.dir != "" && h.has(which) {
			if err := durable.Remove(filepath.Join(h.dir, which.fileName())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		h.note(which, false)
	}
	return nil
}
