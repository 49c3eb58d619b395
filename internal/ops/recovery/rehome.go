package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/objects"
)

// Rehome gives a recovered network a store inside its new folder, if the old one had it inside its own: whoever deletes a dead network's folder must lose nothing.
// It comes after a recovery, and changes that network's cluster file. If it fails, the file names the old place, which works as long as that is kept.
//
// The store is moved and not copied, so that a later recovery still finds all that any of these logs has sealed in the one place that the backup names.
func Rehome(ctx context.Context, b *backup.Backup, next *cluster.File, dir string) error {
	var name string
	if err := b.Root().In(backup.InsideFile).ReadJSON(&name); errors.Is(err, fs.ErrNotExist) || !next.OnOneMachine() {
		return nil
	} else if err != nil {
		return err
	}
	id, err := b.Identity()
	home, other := filepath.Abs(filepath.Join(dir, name))
	if err := errors.Join(err, other); err != nil {
		return err
	}
	// Unless the recovery has taken it over, the store is lost, or another network's by now. A restore then makes a new one.
	if old := b.Cluster.HistoryStore(); id.CheckLabel(ctx, objects.Folder(b.FS, old)) == nil {
		if _, err := os.Readlink(old); err == nil && !isSame(old, home) {
			return followLink(b, next, old)
		}
		if err := moveStore(old, home); err != nil {
			return err
		}
	}
	saved := *next
	saved.History.Store = home
	if err := b.SaveCluster(&saved); err != nil {
		return err
	}
	next.History.Store = name
	return nil
}

// followLink names a store by the place that a link leads to, and always fails, so that the operator is told to keep that place.
// The link may be the operator's own, or that of a recovery which was killed just after its move.
func followLink(b *backup.Backup, next *cluster.File, link string) error {
	target, err := filepath.EvalSymlinks(link)
	if err != nil {
		return err
	}
	next.History.Store = target
	return errors.Join(fmt.Errorf("%s is a link", link), b.SaveCluster(next))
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
