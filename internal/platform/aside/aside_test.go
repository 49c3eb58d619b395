package aside_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/aside"
	"weft.dev/weft/internal/platform/durable"
)

func TestWhatIsSetAsideOutlastsALossOfPower(t *testing.T) {
	disk := vfs.NewCrashableMem()
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	for _, path := range []string{"/log/bad", "/log/good", "/state/new", "/state.aside/old"} {
		must(disk.MkdirAll(disk.PathDir(path), 0o700))
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		must(err)
		must(file.Close(), durable.SyncFolder(disk, disk.PathDir(path)), durable.SyncFolder(disk, "/"))
	}
	free, err := aside.FreeName(disk, "/state.aside")
	must(err, aside.Files(disk, "/log", []string{"bad"}, "/log/damaged", disk.Rename))
	must(aside.Folder(disk, "/state", free), aside.Folder(disk, "/state", free)) // as after a crash

	after := disk.CrashClone(vfs.CrashCloneCfg{})
	for dir, want := range map[string][]string{
		"/": {"log", "state.aside", "state.aside-2"}, "/log": {"damaged", "good"}, "/log/damaged": {"bad"}, "/state.aside": {"old"}, "/state.aside-2": {"new"},
	} {
		got, err := after.List(dir)
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s has %v (%v), not %v", dir, got, err, want)
		}
	}
}
