package logstore_test

import (
	"archive/zip"
	"errors"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/relay/logstore"
)

// version1 returns an archive that the first release wrote, and that release's digests of it. It has several eras, and entries spared for a stopped group.
func version1(t *testing.T) (*vfs.MemFS, string) {
	packed, err := zip.OpenReader("testdata/version1.zip")
	must(t, err)
	defer packed.Close()
	disk := vfs.NewCrashableMem()
	must(t, disk.MkdirAll("a", 0o755))
	for _, f := range packed.File {
		content, err := f.Open()
		must(t, err)
		must(t, snapshot.WriteFile(disk, "a/"+f.Name, func(w io.Writer) error { _, err := io.Copy(w, content); return err }))
	}
	must(t, errors.Join(durable.SyncFolder(disk, "a"), durable.SyncFolder(disk, "")))
	want, err := os.ReadFile("testdata/version1.txt")
	must(t, err)
	return disk, string(want)
}

func TestTheFirstReleasesArchiveOpensWholeThoughPowerFailsAtAnyStep(t *testing.T) {
	t.Parallel()
	memory, want := version1(t)
	expectWhole := func(disk vfs.FS) {
		a := openUntilClosed(t, disk, 3*time.Second, func(err error) { t.Error(err) })
		must(t, a.Read(func(v *logstore.View) error {
			equal(t, "the answers", digests(v), want)
			return nil
		}))
		must(t, a.Close())
	}
	disk, crashes := crashAtEachWrite(memory)
	expectWhole(disk)
	must(t, logstore.Verify(t.Context(), memory, "a"))
	if len(crashes()) < 50 {
		t.Fatalf("only %d steps were seen", len(crashes()))
	}
	for _, crashed := range append(crashes(), memory) {
		expectWhole(crashed)
	}
}

// A relay then serves the rest until it has another's copy, and a recovery reads the rest.
func TestADamagedBatchOfTheFirstReleaseCostsNoOther(t *testing.T) {
	disk, _ := version1(t)
	const lost = 75
	db, err := database.Open("a", compat.Archive, database.Options(disk, quiet, func(error) {}))
	must(t, err)
	keys, err := db.NewIter(nil)
	must(t, err)
	for keys.First(); keys.Valid(); keys.Next() {
		if strings.HasSuffix(string(keys.Key()), "a\x00\x00\x00\x00\x00\x00\x00"+string(rune(lost))) {
			must(t, db.Delete(keys.Key(), pebble.NoSync))
		}
	}
	must(t, errors.Join(keys.Close(), db.Flush(), db.Close()))

	for _, start := range []string{"first", "second"} {
		var damage error
		a := openUntilClosed(t, disk, 3*time.Second, func(err error) { damage = err })
		if damage == nil {
			t.Errorf("the %s start reports no damage", start)
		}
		for seq := uint64(lost - 10); seq <= a.Head().Seq; seq++ {
			err := a.Read(func(v *logstore.View) error { _, err := v.Proof(seq); return err })
			if errors.Is(err, database.ErrDamaged) != (seq == lost) || err != nil && seq != lost {
				t.Errorf("after the %s start batch %d gives %v", start, seq, err)
			}
		}
		must(t, a.Close())
	}
	if err := logstore.Verify(t.Context(), disk, "a"); !errors.Is(err, database.ErrDamaged) {
		t.Errorf("a copy of it would pass: %v", err)
	}
}

// A relay would set a damaged archive aside.
func TestADiskThatFailsDuringTheConversionIsNoDamage(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		disk, want := version1(t)
		var failure atomic.Pointer[syscall.Errno]
		failure.Store(new(syscall.ENOSPC))
		noDamage := func(err error) { t.Error(err) }
		_, err := logstore.Open(logstore.Options{FS: failSegments(disk, &failure, kind), Dir: "a", Log: quiet, Damaged: noDamage})
		if !errors.Is(err, syscall.ENOSPC) || database.IsDamage(err) {
			t.Fatalf("the opening gives %v", err)
		}
		must(t, open(t, disk, "a", 3*time.Second).Read(func(v *logstore.View) error {
			equal(t, "the answers", digests(v), want)
			return nil
		}))
	}
}

// The conversion deletes what it has read. So it must not give up batches that a later read would have found.
func TestAReadErrorThatPassesCostsTheConversionNoBatch(t *testing.T) {
	t.Parallel()
	for first := int64(1); ; first++ {
		disk, want := version1(t)
		var reads atomic.Int64
		flaky := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && reads.Add(1) == first {
				return syscall.EIO
			}
			return nil
		}))
		if a, err := logstore.Open(logstore.Options{FS: flaky, Dir: "a", Log: quiet, Damaged: func(error) {}}); err == nil {
			must(t, a.Close())
		} else if database.IsDamage(err) {
			t.Errorf("if read %d fails, a relay sets its archive aside: %v", first, err)
		}
		a := openUntilClosed(t, disk, 3*time.Second, func(err error) { t.Errorf("if read %d fails: %v", first, err) })
		must(t, a.Read(func(v *logstore.View) error {
			equal(t, "the answers", digests(v), want)
			return nil
		}))
		must(t, a.Close())
		if reads.Load() < first {
			return
		}
	}
}
