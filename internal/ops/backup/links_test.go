package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

func TestALinkToNowhereIsNotTakenForAnAbsentFile(t *testing.T) {
	if clocktest.Run(t, TestALinkToNowhereIsNotTakenForAnAbsentFile) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	survivor := outrunHistory(t, r, b)[0]

	// In real folders, since only those have links, each of these leads to a disk that is not mounted.
	for _, pattern := range []string{
		"machine/nodes/first", "machine/nodes/first/raft", "machine/nodes/first/relay",
		"store/segments", "store/segments/*", "store/network", "store/unsealed", "backup/history/segments", "host/state",
	} {
		t.Run(pattern, func(t *testing.T) {
			root := t.TempDir()
			place := func(disk vfs.FS, from, to string) {
				_, err := vfs.Clone(disk, vfs.Default, from, filepath.Join(root, to))
				mustSucceed(t, err)
			}
			place(survivor.FS, nodetest.Dir, "machine/nodes/first")
			place(survivor.FS, nodetest.Dir, "machine/nodes/second")
			place(b.FS, b.Dir, "backup")
			place(b.FS, b.Dir+"/"+history.OwnStore, "store")
			mustSucceed(t, os.Mkdir(root+"/host", 0o755))
			link := filepath.Join(root, pattern)
			if all, _ := filepath.Glob(link); all != nil {
				link = all[len(all)-1]
			}
			mustSucceed(t, os.RemoveAll(link))
			mustSucceed(t, os.Symlink(root+"/unmounted/data", link))

			onDisk := *b
			onDisk.FS, onDisk.Dir = vfs.Default, root+"/backup"
			var err error
			if pattern == "host/state" || pattern == "backup/history/segments" {
				_, err = restore.Group(t.Context(), &onDisk, 0, vfs.Default, root+"/host")
			} else {
				_, err = recovery.Run(t.Context(), &onDisk, recovery.Options{
					Logs:   []backup.NodeFolder{{FS: vfs.Default, Dir: root + "/machine"}},
					Stores: []objects.Store{objects.Folder(vfs.Default, root+"/store")},
				})
			}
			if err == nil || !strings.Contains(err.Error(), link+" is a link") {
				t.Errorf("it ends with %v", err)
			}
		})
	}
}
