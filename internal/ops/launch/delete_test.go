package launch

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/ownership"
)

func always() bool { return true }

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
		isGone, err := l.Delete(name, always)
		if _, missing := os.Stat(folder.Dir); isGone || err == nil || missing != nil {
			t.Fatalf("deleting %q gave %v, %v, and the folder %v", name, isGone, err, missing)
		}
	}
	lock.Close()
	for range 2 {
		isGone, err := l.Delete("host-0-0", always)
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
	isGone, err := l.Delete("host-0-0", always)
	if _, missing := os.Stat(link); isGone || err == nil || missing != nil {
		t.Fatalf("deleting it gave %v, %v, and the other node's folder %v", isGone, err, missing)
	}
}

// The order expires at each of the points at which Delete looks at it, as it would in a freeze just before.
func TestNoFileGoesOnceTheOrderHasExpired(t *testing.T) {
	for looks, isGone := 0, false; !isGone; looks++ {
		l := &Launcher{config: Config{Dir: t.TempDir()}}
		dir := NodeFolder(l.config.Dir, "host-0-0")
		for _, name := range []string{"a/1", "a/2", "b/1"} {
			if err := errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755), os.WriteFile(filepath.Join(dir, name), nil, 0o644)); err != nil {
				t.Fatal(err)
			}
		}
		count := func(dir string) int {
			files, _ := filepath.Glob(filepath.Join(dir, "[ab]", "*"))
			return len(files)
		}
		left, atExpiry := looks, -1
		var err error
		isGone, err = l.Delete("host-0-0", func() bool {
			if left--; left == -1 {
				atExpiry = count(dir + "*")
			}
			return left >= 0
		})
		switch now := count(dir + "*"); {
		case err != nil || isGone != (atExpiry < 0) || isGone && looks <= 3:
			t.Fatalf("with an order that held for %d looks, deleting gave %v, %v", looks, isGone, err)
		case !isGone && now != atExpiry:
			t.Fatalf("there were %d files when the order expired, and there are %d", atExpiry, now)
		case now == 3 && count(dir) != 3:
			t.Fatal("a whole folder has lost its name")
		case now < 3 && count(dir) > 0:
			t.Fatal("part of a folder still has the node's name")
		}
		isGoneNow, err := l.Delete("host-0-0", always)
		if remains, _ := os.ReadDir(filepath.Dir(dir)); !isGoneNow || err != nil || len(remains) > 0 {
			t.Fatalf("the next order gave %v, %v, and left %v", isGoneNow, err, remains)
		}
	}
}
