package table

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAScrubMendsWhatIsInMemoryAndReportsTheRest(t *testing.T) {
	for keys, inMemory := range map[int]bool{100: true, 3000: false} {
		fs := vfs.NewCrashableMem()
		table := open(t, fs)
		for n := range keys {
			table.Set(keyOf(n), 1)
		}
		files, err := table.Freeze()(t.Context())
		must(t, err)
		must(t, table.Scrub(t.Context(), 0))
		file, err := fs.OpenReadWrite(table.path(files[0]), vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.WriteAt([]byte("rot"), files[0].Bytes-20)
		must(t, errors.Join(err, file.Sync(), file.Close()))

		if err := table.Scrub(t.Context(), 0); inMemory {
			must(t, err)
			must(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})).Fetch(t.Context(), 1, files, nil))
		} else if !errors.Is(err, ErrDamaged) {
			t.Errorf("a damaged file that is not in memory: %v", err)
		}
	}
}
