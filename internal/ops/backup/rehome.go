package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/model/cluster"
)

// insideFile is there if history's store lies inside the network's own folder, as a dev network's does. It has the store's name in that folder.
// The backup's cluster file has the whole path instead, so that a recovery finds the store.
const insideFile = "store-inside"

func (b *Backup) saveInside(file *cluster.File) error {
	store := file.History.Store
	if filepath.IsLocal(store) && store == filepath.Base(store) && file.OnOneMachine() && file.Nodes[0].Machine() == "127.0.0.1" {
		return b.root().in(insideFile).writeJSON(store)
	}
	return b.root().in(insideFile).remove()
}

// Rehome gives a recovered network a store inside its new folder, if the old one had it inside its own: whoever deletes a dead network's folder must lose nothing.
// It comes after a recovery, and changes that network's cluster file. If it fails, the file names the old place, which works as long as that is kept.
//
// The store is moved and not copied, so that a later recovery still finds all that any of these logs has sealed in the one place that the backup names.
func (b *Backup) Rehome(ctx context.Context, next *cluster.File, dir string) error {
	var name string
	if err := b.root().in(insideFile).readJSON(&name); errors.Is(err, fs.ErrNotExist) || !next.OnOneMachine() {
		return nil
	} else if err != nil {
		return err
	}
	id, err := b.identity()
	home, other := filepath.Abs(filepath.Join(dir, name))
	if err := errors.Join(err, other); err != nil {
		return err
	}
	// Unless the recovery has taken it over, the store is lost, or another network's by now. A restore then makes a new one.
	if old := b.Cluster.HistoryStore(); id.checkLabel(ctx, objects.Folder(b.FS, old)) == nil {
		if _, err := os.Readlink(old); err == nil && !isSame(old, home) {
			return b.followLink(next, old)
		}
		if err := moveStore(old, home); err != nil {
			return err
		}
	}
	saved := *next
	saved.History.Store = home
	if err := b.saveCluster(&saved); err != nil {
		return err
	}
	next.History.Store = name
	return nil
}

// followLink names a store by the place that a link leads to, and always fails, so that the operator is told to keep that place.
// The link may be the operator's own, or that of a recovery which was killed just after its move.
func (b *Backup) followLink(next *cluster.File, link string) error {
	target, err := filepath.EvalSymlinks(link)
	if err != nil {
		return err
	}
	next.History.Store = target
	return errors.Join(fmt.Errorf("%s is a link", link), b.saveCluster(next))
}

func isSame(a, b string) bool {
	first, err := os.Stat(a)
	second, other := os.Stat(b)
	return err == nil && other == nil && os.SameFile(first, second)
}

// moveStore leaves a link behind, for other copies of the backup.
func moveStore(from, to string) error {
	if isSame(from, to) {
		return nil
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return os.Symlink(to, from)
}
