package logstore_test

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

var quiet = slog.New(slog.DiscardHandler)

func openUntilClosed(t *testing.T, disk vfs.FS, retention time.Duration, damaged func(error)) *logstore.Archive {
	t.Helper()
	a, err := logstore.Open(logstore.Options{FS: disk, Dir: "a", Retention: retention, Genesis: genesis.Listed(file), Log: quiet, Damaged: damaged})
	must(t, err)
	return a
}

func flush(t *testing.T, a *logstore.Archive) uint64 {
	t.Helper()
	seq, err := a.Flush(t.Context())
	must(t, err)
	return seq
}

func filesOf(t *testing.T, disk vfs.FS, suffix string) []string {
	names, err := disk.List("a")
	must(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

// crashAtEachWrite keeps what a loss of power would leave before each change of a disk. By turns none, half and all of what is not synced survives.
func crashAtEachWrite(memory *vfs.MemFS) (_ vfs.FS, crashes func() []*vfs.MemFS) {
	var mu sync.Mutex
	var all []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	disk := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			all = append(all, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(all) % 3 * 50, RNG: random}))
		}
		return nil
	}))
	return disk, func() []*vfs.MemFS {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(all)
	}
}

// The catalog also flushes by itself, whenever its memory is full. It must not name bytes then that the segments may lose.
func TestPowerMayFailAtAnyWrite(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Second
	log := logtest.New(file, 1)
	disk, crashes := crashAtEachWrite(vfs.NewCrashableMem())
	a := open(t, disk, "a", retention)
	opening := len(crashes())
	promised := make([]uint64, opening)
	for round, durable := 0, uint64(0); round < 8; round++ {
		grow(t, log, a, 15)
		before := durable
		if round%2 == 0 {
			must(t, a.DB().Flush())
		} else {
			durable = flush(t, a)
		}
		promised = append(promised, slices.Repeat([]uint64{before}, len(crashes())-len(promised))...)
	}
	if pruned, _ := a.Pruned(); pruned == 0 {
		t.Fatal("nothing was pruned")
	}
	for step := opening; step < len(promised); step++ {
		crashed := openUntilClosed(t, crashes()[step], retention, func(err error) { t.Errorf("step %d: %v", step, err) })
		if got := crashed.Head().Seq; got < promised[step] {
			t.Fatalf("after step %d it has %d of %d batches", step, got, promised[step])
		}
		must(t, crashed.Write(log.Batches[crashed.Head().Seq:]))
		if step%8 == 0 {
			check(t, log, crashed)
		}
		must(t, crashed.Read(func(v *logstore.View) error {
			checkBatches(t, log, v, v.OldestSeq()-1)
			return nil
		}))
		must(t, crashed.Close())
	}
}

func TestAFileThatIsMissingShortOrAnothersIsNamedAsDamaged(t *testing.T) {
	log, sound, other := logtest.New(file, 1), vfs.NewCrashableMem(), vfs.NewMem()
	a, twin := open(t, sound, "a", time.Hour), open(t, other, "a", time.Hour)
	grow(t, log, a, 60)
	must(t, errors.Join(twin.Write(log.Batches), twin.SealAll()))
	flush(t, a)
	flush(t, twin)
	all, indexes := questions(log), filesOf(t, sound, ".idx")
	want, segments := answers(a, all), filesOf(t, sound, ".seg")
	equal(t, "the unsealed segments", len(segments)-len(indexes), 1)
	for _, name := range []string{segments[0], indexes[0], segments[len(segments)-1]} {
		path := "a/" + name
		for fault, inflict := range map[string]func(vfs.FS) error{
			"missing": func(disk vfs.FS) error { return disk.Remove(path) },
			"short": func(disk vfs.FS) error {
				return errors.Join(vfs.LimitedCopy(disk, path, "short", 100), disk.Rename("short", path))
			},
			"another's": func(disk vfs.FS) error {
				return vfs.CopyAcrossFS(other, "a/"+filesOf(t, other, name[len(name)-4:])[0], disk, path)
			},
		} {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			must(t, inflict(disk))
			if err := logstore.Verify(t.Context(), disk, "a"); !errors.Is(err, database.ErrDamaged) || !strings.Contains(err.Error(), name) {
				t.Errorf("%s is %s, but Verify says %v", name, fault, err)
			}
			var damage error
			damaged := openUntilClosed(t, disk, time.Hour, func(err error) { damage = err })
			equal(t, "the head", damaged.Head(), log.Head())
			for i, got := range answers(damaged, all) {
				if got != "" && got != want[i] {
					t.Errorf("%s is %s, and answer %d is %.300s, not %.300s", name, fault, i, got, want[i])
				}
			}
			if damage == nil || !strings.Contains(damage.Error(), name) {
				t.Errorf("%s is %s, but the damage is %v", name, fault, damage)
			}
			must(t, damaged.Close())
		}
	}
}

func TestAViewAndACheckpointKeepWhatIsPrunedMeanwhile(t *testing.T) {
	const retention = 2 * time.Second
	log, disk := logtest.New(file, 1), vfs.NewMem()
	a := open(t, disk, "a", retention)
	grow(t, log, a, 50)
	must(t, a.Checkpoint("copy"))
	oldest := filesOf(t, disk, ".seg")[0]
	must(t, a.Read(func(v *logstore.View) error {
		grow(t, log, a, 200)
		flush(t, a)
		must(t, logstore.Verify(t.Context(), disk, "copy"))
		return open(t, disk, "copy", retention).Read(func(copied *logstore.View) error {
			equal(t, "the answers", digests(v), digests(copied))
			return nil
		})
	}))
	if flush(t, a); filesOf(t, disk, ".seg")[0] == oldest {
		t.Error("a pruned segment stays on the disk")
	}
}

// failSegments fails some operations on segments while the error is set.
func failSegments(memory vfs.FS, failure *atomic.Pointer[syscall.Errno], kinds ...errorfs.OpKind) vfs.FS {
	return errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if errno := failure.Load(); errno != nil && strings.HasSuffix(op.Path, ".seg") && slices.Contains(kinds, op.Kind) {
			return *errno
		}
		return nil
	}))
}

func TestOnAFullDiskTheArchiveAnswersAndItsFlushWaitsForRoom(t *testing.T) {
	t.Parallel()
	var failure atomic.Pointer[syscall.Errno]
	log, memory := logtest.New(file, 1), vfs.NewCrashableMem()
	a := open(t, failSegments(memory, &failure, errorfs.OpFileWriteAt), "a", time.Hour)
	failure.Store(new(syscall.ENOSPC))
	grow(t, log, a, 50)
	check(t, log, a)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := a.Flush(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the flush gives %v", err)
	}
	failure.Store(nil)
	flush(t, a)
	check(t, log, open(t, memory.CrashClone(vfs.CrashCloneCfg{}), "a", time.Hour))
}

// The kernel may have dropped the pages that it could not write, so a later sync would prove nothing.
func TestNoFlushSucceedsAfterAFailedSync(t *testing.T) {
	var failure atomic.Pointer[syscall.Errno]
	a := open(t, failSegments(vfs.NewMem(), &failure, errorfs.OpFileSync, errorfs.OpFileSyncData), "a", time.Hour)
	grow(t, logtest.New(file, 1), a, 5)
	for _, errno := range []*syscall.Errno{new(syscall.ENOSPC), nil} {
		failure.Store(errno)
		if seq, err := a.Flush(t.Context()); err == nil {
			t.Errorf("batch %d is called durable", seq)
		}
	}
}
