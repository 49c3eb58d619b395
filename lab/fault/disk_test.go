package fault

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyWhatWasSyncedOutlastsThePower(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	must(os.WriteFile(filepath.Join(dir, "old"), []byte("from an earlier life"), 0o644))
	d, err := newDisk(dir)
	must(err)
	create := func(name, text string) vfs.File {
		f, err := d.Create(filepath.Join(dir, name), vfs.WriteCategoryUnspecified)
		must(err)
		_, err = f.Write([]byte(text))
		must(errors.Join(err, f.Sync()))
		return f
	}
	log := create("log", "synced")
	folder, err := d.OpenDir(dir)
	must(err)
	must(folder.Sync())
	create("unlisted", "synced, but not its folder")
	_, err = log.Write([]byte(" and not"))
	must(err)

	d.condition.Store(&Condition{DiskFull: true})
	if n, err := log.Write([]byte("1234")); n != 2 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("on a full disk, a write gave %d, %v", n, err)
	}
	must(d.powerOff(0))
	for name, want := range map[string]string{"old": "from an earlier life", "log": "synced", "unlisted": ""} {
		if got, _ := os.ReadFile(filepath.Join(dir, name)); string(got) != want {
			t.Errorf("%s holds %q, want %q", name, got, want)
		}
	}
}
