package launch

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/ownership"
)

func TestNoFolderIsDeletedThatIsInUseOrNotANodes(t *testing.T) {
	l := &Launcher{config: Config{Dir: t.TempDir()}}
	folder := ownership.Folder{FS: vfs.Default, Dir: NodeFolder(l.config.Dir, "host-0-0")}
	if err := folder.Make(); err != nil {
		t.Fatal(err)
	}
	lock, err := folder.Lock()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"host-0-0", "", ".", "..", "../nodes"} {
		isGone, err := l.Delete(name)
		if _, missing := os.Stat(folder.Dir); isGone || err == nil || missing != nil {
			t.Fatalf("deleting %q gave %v, %v, and the folder %v", name, isGone, err, missing)
		}
	}
	lock.Close()
	for range 2 {
		isGone, err := l.Delete("host-0-0")
		if _, missing := os.Stat(folder.Dir); !isGone || err != nil || missing == nil {
			t.Fatalf("deleting a free folder gave %v, %v", isGone, err)
		}
	}
}

func TestAFolderThatWasGivenToAnotherNodeStaysWhileThatIsDown(t *testing.T) {
	l := &Launcher{config: Config{Dir: t.TempDir()}}
	folder, link := ownership.Folder{FS: vfs.Default, Dir: NodeFolder(l.config.Dir, "host-0-0")}, NodeFolder(l.config.Dir, "host-0-9")
	if err := errors.Join(folder.Make(), os.Symlink("host-0-0", link)); err != nil {
		t.Fatal(err)
	}
	isGone, err := l.Delete("host-0-0")
	if _, missing := os.Stat(link); isGone || err == nil || missing != nil {
		t.Fatalf("deleting it gave %v, %v, and the other node's folder %v", isGone, err, missing)
	}
}
