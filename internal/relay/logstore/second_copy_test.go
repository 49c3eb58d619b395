package logstore_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

func openOnlyCopy(t *testing.T, disk vfs.FS, retention time.Duration, damaged func(error)) *logstore.Archive {
	t.Helper()
	a, err := logstore.Open(logstore.Options{
		FS: disk, Dir: "a", Retention: retention, Genesis: genesis.Listed(file), Log: quiet, Damaged: damaged, IsOnlyCopy: func() bool { return true },
	})
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	a.SetSegmentEntries(40)
	return a
}

// The index of a segment that a crash has left unsealed is built from its batches, so it needs them all.
func TestDamageInAnUnsealedSegmentOfTheOnlyArchiveCostsNothing(t *testing.T) {
	log, sound := logtest.New(file, 1), vfs.NewCrashableMem()
	a := openOnlyCopy(t, sound, time.Hour, func(err error) { t.Error(err) })
	grow(t, log, a, 60)
	flush(t, a)
	shorten := func(disk vfs.FS, path string) error {
		info, err := disk.Stat(path)
		must(t, err)
		return errors.Join(vfs.LimitedCopy(disk, path, "short", info.Size()-1), disk.Rename("short", path))
	}
	for _, harm := range []func(vfs.FS, string) error{shorten, vfs.FS.Remove} {
		for _, suffixes := range [][]string{{".seg"}, {".second"}, {".seg", ".second"}} {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			for _, suffix := range suffixes {
				if names := filesOf(t, disk, suffix); len(names) > 0 {
					must(t, harm(disk, "a/"+names[len(names)-1]))
				}
			}
			var damage error
			reopened := openOnlyCopy(t, disk, time.Hour, func(err error) { damage = err })
			if isLost := len(suffixes) == 2; errors.Is(damage, database.ErrDamaged) != isLost {
				t.Fatalf("with damage in %v, the archive reports %v", suffixes, damage)
			} else if !isLost {
				check(t, log, reopened)
				must(t, reopened.SealAll())
				flush(t, reopened)
				must(t, logstore.Verify(t.Context(), disk.CrashClone(vfs.CrashCloneCfg{}), "a"))
			}
		}
	}
}

func TestOnlyAnUnsealedSegmentKeepsItsSecondCopy(t *testing.T) {
	for _, retention := range []time.Duration{time.Hour, 2 * time.Second} {
		log, disk := logtest.New(file, 1), vfs.NewMem()
		a := openOnlyCopy(t, disk, retention, func(err error) { t.Error(err) })
		grow(t, log, a, 250)
		flush(t, a)
		equal(t, "second copies", len(filesOf(t, disk, ".second")), 1)
		must(t, a.SealAll())
		flush(t, a)
		equal(t, "second copies after the last seal", len(filesOf(t, disk, ".second")), 0)
	}
}

func TestASecondCopyIsWholeWheneverPowerFails(t *testing.T) {
	log, memory := logtest.New(file, 1), vfs.NewCrashableMem()
	disk, crashes := crashAtEachWrite(memory)
	a := openOnlyCopy(t, disk, time.Hour, func(err error) { t.Error(err) })
	before := len(crashes())
	for range 4 {
		grow(t, log, a, 15)
		flush(t, a)
	}
	for step, crashed := range crashes()[before:] {
		// Without its index, a segment is not sealed.
		for _, name := range filesOf(t, crashed, ".seg") {
			if _, err := crashed.Stat("a/" + strings.TrimSuffix(name, ".seg") + ".idx"); err != nil {
				must(t, crashed.Remove("a/"+name))
			}
		}
		openOnlyCopy(t, crashed, time.Hour, func(err error) { t.Errorf("after step %d: %v", step, err) })
	}
}
