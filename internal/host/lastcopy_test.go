package host_test

import (
	"cmp"
	"crypto/rand"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestRelaysKeepTheLogForAHostThatHasNothingDurable(t *testing.T) {
	if clocktest.Run(t, TestRelaysKeepTheLogForAHostThatHasNothingDurable) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	awaitRestart := func(fromGenesis bool) {
		r.Until("the relay knows where the group would restart", func() bool {
			reply, err := protocol.Restarts.Call(t.Context(), r.Operator.Relays()[0].Peer, &protocol.None{})
			return err == nil && slices.ContainsFunc(reply.Restarts, func(at protocol.Restart) bool { return at.Group == 0 && (at.Durable == 0) == fromGenesis })
		})
	}
	r.Run(100)
	for _, name := range replicas { // which makes them sync
		r.Stop(name)
		r.StartHost(name)
	}
	awaitRestart(false)
	for _, name := range replicas {
		r.Stop(name)
		r.SetFS(name, vfs.NewMem())
	}
	r.StartHost(first)
	awaitRestart(true)
}

// One client's question for a damaged block must not take the rest of its group's last store away.
func TestTheLastStoreOfAGroupOutlivesAReadOfItsDamage(t *testing.T) {
	if clocktest.Run(t, TestTheLastStoreOfAGroupOutlivesAReadOfItsDamage) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	readDamageOfTheLastStore(t, r)
	r.Outlast() // so that the others can catch up only by its results
	for _, name := range replicas[1:] {
		r.StartHost(name)
	}
	for _, name := range replicas {
		r.Ready(name)
	}
	r.Check()
	expectUndamaged(t, r, replicas...)
}

func TestTheLastStoreOfAGroupOutlivesAMissingBlobFile(t *testing.T) {
	if clocktest.Run(t, TestTheLastStoreOfAGroupOutlivesAMissingBlobFile) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	for _, name := range replicas {
		r.Stop(name)
	}
	before, err := r.FS(first).List(stateDir)
	noError(t, err)
	plantDamageAt(t, r, first, append([]byte("c"), make([]byte, 32)...))
	after, err := r.FS(first).List(stateDir)
	noError(t, err)
	isNewBlob := func(name string) bool { return strings.HasSuffix(name, ".blob") && !slices.Contains(before, name) }
	noError(t, r.FS(first).Remove(stateDir+"/"+after[slices.IndexFunc(after, isNewBlob)]))
	r.StartHost(first)
	goal := r.Last() + 100
	r.Until("it serves on", func() bool {
		if _, err := r.FS(first).Stat(nodetest.Dir + "/" + host.AsideFolder); err == nil {
			t.Fatal("it has set its group's last store aside")
		}
		_, err := protocol.Read.Call(t.Context(), r.Operator.Member(first).Peer, &protocol.ReadRequest{At: goal, Keys: r.Counters[:1]})
		return err == nil
	})
	if why := r.Env(first).NotReady(); why == "" {
		t.Error("it is ready")
	}
}

func readDamageOfTheLastStore(t *testing.T, r *hosttest.Rig) {
	for _, name := range replicas {
		r.Stop(name)
	}
	hash := common.Hash{0xc0, 0x1d}
	plantDamageAt(t, r, first, append([]byte("c"), hash[:]...))
	r.StartHost(first)
	r.Run(100)
	r.Until("a read meets the damage", func() bool {
		_, err := protocol.Code.Call(t.Context(), r.Operator.Member(first).Peer, &protocol.CodeRequest{Hash: hash})
		return err != nil && strings.Contains(err.Error(), store.ErrCorrupt.Error())
	})
	goal := r.Last() + 100
	r.Until("it serves on", func() bool {
		if _, err := r.FS(first).Stat(nodetest.Dir + "/" + host.AsideFolder); err == nil {
			t.Fatal("it has set its group's last store aside")
		}
		return r.Last() >= goal
	})
	if why := r.Env(first).NotReady(); why == "" {
		t.Error("it is ready")
	}
}

// History's first segments are there, but it could not take a new store past a later one.
func TestTheLastStoreIsNotGivenUpForAHistoryWithAGap(t *testing.T) {
	if clocktest.Run(t, TestTheLastStoreIsNotGivenUpForAHistoryWithAGap) {
		return
	}
	folder := t.TempDir()
	r := hosttest.NewWithHistory(t, 2, 0, shortRetention, folder)
	var segments []string
	r.Run(100)
	for _, later := range []int{1, 3} {
		goal := len(segments) + later
		r.Until("history has sealed more", func() bool {
			segments, _ = filepath.Glob(filepath.Join(folder, segment.Segments, "*"))
			segments = slices.DeleteFunc(segments, func(path string) bool {
				ref, ok := segment.ParseRef(segment.Segments+"/"+filepath.Base(path), 0)
				return !ok || ref.Last < 100
			})
			return len(segments) >= goal
		})
	}
	r.Pruned(0, r.Last())
	r.Stop("history-0")
	noError(t, os.Remove(segments[1]))
	r.Start("history-0", history.Run)
	r.Until("history gives the first results", func() bool {
		page, err := protocol.Replay.Call(t.Context(), r.Env(first).Network.History()[0].Peer, new(protocol.ReplayRequest))
		return err == nil && len(page.Results) > 0
	})
	readDamageOfTheLastStore(t, r)
}

// failReads restarts a host on a disk whose tables can't be read until it is mended.
func failReads(r *hosttest.Rig, name string) (mend func()) {
	var mended atomic.Bool
	r.Stop(name)
	disk := r.FS(name)
	old, _ := disk.List(stateDir)
	r.SetFS(name, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		_, rebuilt := disk.Stat(nodetest.Dir + "/" + host.AsideFolder)
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && slices.Contains(old, disk.PathBase(op.Path)) && rebuilt != nil && !mended.Load() {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})))
	r.StartHost(name)
	return func() { mended.Store(true) }
}

// Nothing is wrong with the store, but for a while its disk fails reads.
func TestTheLastStoreOutlivesReadErrorsAtItsStart(t *testing.T) {
	if clocktest.Run(t, TestTheLastStoreOutlivesReadErrorsAtItsStart) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	r.Stop(second)
	r.Stop(third)
	mend := failReads(r, first)
	r.Until("it waits for its disk", func() bool {
		if _, err := r.FS(first).Stat(nodetest.Dir + "/" + host.AsideFolder); err == nil {
			t.Fatal("it has set its group's last store aside")
		}
		return strings.Contains(r.Env(first).NotReady(), "opened again")
	})
	mend()
	r.Ready(first)
	r.Run(100)
}

func TestAStoreThatDoesNotOpenIsKeptUntilItCanBeReplaced(t *testing.T) {
	if clocktest.Run(t, TestAStoreThatDoesNotOpenIsKeptUntilItCanBeReplaced) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	for _, name := range replicas {
		r.Stop(name)
	}
	disk := r.FS(first)
	files, err := disk.List(stateDir)
	noError(t, err)
	for _, name := range slices.DeleteFunc(files, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
		emptied, err := disk.Create(stateDir+"/"+name, vfs.WriteCategoryUnspecified)
		noError(t, err)
		noError(t, emptied.Close())
	}
	var tries atomic.Int32
	r.SetFS(first, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpStat && strings.HasSuffix(op.Path, host.CopyFolder) { // as each try begins
			tries.Add(1)
		}
		return nil
	})))
	r.StartHost(first)
	r.Until("it has tried often", func() bool {
		if _, err := disk.Stat(nodetest.Dir + "/" + host.AsideFolder); err == nil {
			t.Fatal("it has set its store aside, and can get no other")
		}
		return tries.Load() > 6
	})
	for _, name := range replicas[1:] {
		r.StartHost(name)
	}
	for _, name := range replicas {
		r.Ready(name)
	}
	r.Check()
}

func TestAStoreThatCannotBeReadAtItsStartIsReplaced(t *testing.T) {
	if clocktest.Run(t, TestAStoreThatCannotBeReadAtItsStartIsReplaced) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	failReads(r, first)
	expectCounted(r, first, "corrupt")
	r.Ready(first)
	r.Check()
}

// A replica with known damage gives no copy, so it can't stand in.
func TestAStoreIsNotGivenUpForADamagedOne(t *testing.T) {
	if clocktest.Run(t, TestAStoreIsNotGivenUpForADamagedOne) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	for _, name := range replicas {
		r.Stop(name)
	}
	hash := common.Hash{0xc0, 0x1d}
	plantDamageAt(t, r, first, append([]byte("c"), hash[:]...))
	plantColdDamage(t, r, second)
	r.StartHost(second)
	r.Until("the second finds its damage", func() bool { return strings.Contains(r.Env(second).NotReady(), "damaged") })
	r.Run(100)
	r.StartHost(first)
	for range 3 { // each breaks the store, which is then opened again
		r.Until("a read meets the damage", func() bool {
			_, err := protocol.Code.Call(t.Context(), r.Operator.Member(first).Peer, &protocol.CodeRequest{Hash: hash})
			return err != nil && strings.Contains(err.Error(), store.ErrCorrupt.Error())
		})
		r.Until("its store is open again", func() bool {
			_, err := protocol.Stock.Call(t.Context(), r.Operator.Member(first).Peer, &protocol.StockRequest{})
			return err == nil
		})
		if _, err := r.FS(first).Stat(nodetest.Dir + "/" + host.AsideFolder); err == nil {
			t.Fatal("it has set its store aside, and can get no other")
		}
	}
}

// A store's keys are all read when it opens, but only to make later reads quicker.
func TestTheLastStoreOutlivesDamageAmongItsKeys(t *testing.T) {
	if clocktest.Run(t, TestTheLastStoreOutlivesDamageAmongItsKeys) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	for _, name := range replicas {
		r.Stop(name)
	}
	disk := r.FS(first)
	options := database.Options(disk, slog.New(slog.DiscardHandler), func(error) {})
	options.DisableAutomaticCompactions = true
	db, err := database.Open(stateDir, compat.Store, options)
	noError(t, err)
	before, err := disk.List(stateDir)
	noError(t, err)
	for range 1000 { // that nobody uses
		noError(t, db.Set([]byte("n\xff\xff\xff\xff"+rand.Text()), []byte(rand.Text()), pebble.NoSync))
	}
	noError(t, db.Flush())
	noError(t, db.Close())
	after, err := disk.List(stateDir)
	noError(t, err)
	fresh := after[slices.IndexFunc(after, func(file string) bool { return strings.HasSuffix(file, ".sst") && !slices.Contains(before, file) })]
	file, err := disk.OpenReadWrite(stateDir+"/"+fresh, vfs.WriteCategoryUnspecified)
	noError(t, err)
	_, err = file.WriteAt([]byte("rotten"), 20_000)
	noError(t, err)
	noError(t, file.Close())

	r.StartHost(first)
	goal := r.Last() + 200
	r.Until("it serves on", func() bool {
		if _, err := disk.Stat(nodetest.Dir + "/" + host.AsideFolder); err == nil {
			t.Fatal("it has set its group's last store aside")
		}
		return r.Last() >= goal && strings.Contains(r.Env(first).NotReady(), "serves what it can")
	})
}

// Only a compaction reads the damaged block. It is due because of deleted keys, which Pebble counts just after each opening.
func TestTheLastStoreOutlivesDamageThatACompactionMeets(t *testing.T) {
	if clocktest.Run(t, TestTheLastStoreOutlivesDamageThatACompactionMeets) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	for _, name := range replicas {
		r.Stop(name)
	}
	disk := r.FS(first)
	options := database.Options(disk, slog.New(slog.DiscardHandler), func(error) {})
	options.DisableAutomaticCompactions = true
	db, err := database.Open(stateDir, compat.Store, options)
	noError(t, err)
	for range 2000 {
		noError(t, db.Set([]byte("\x01"+rand.Text()), []byte(rand.Text()), pebble.NoSync))
	}
	noError(t, db.Compact(t.Context(), []byte{1}, []byte{2}, false))
	files, err := disk.List(stateDir)
	noError(t, err)
	tables := slices.DeleteFunc(files, func(file string) bool { return !strings.HasSuffix(file, ".sst") })
	rotten := stateDir + "/" + slices.MaxFunc(tables, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }) // the newest
	for range 2000 {
		noError(t, db.Delete([]byte("\x01"+rand.Text()), pebble.NoSync))
	}
	noError(t, db.Flush())
	noError(t, db.Close())
	const at = 20_000
	file, err := disk.OpenReadWrite(rotten, vfs.WriteCategoryUnspecified)
	noError(t, err)
	_, err = file.WriteAt([]byte("rotten"), at)
	noError(t, err)
	noError(t, file.Close())
	r.SetFS(first, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == rotten && op.Offset > at-4096 && op.Offset <= at {
			time.Sleep(100 * time.Millisecond) // the store is open by then
		}
		return nil
	})))

	r.StartHost(first)
	openLooks, closings := 0, 0
	r.Until("its store stays open", func() bool {
		if strings.Contains(r.Env(first).NotReady(), "serves what it can") {
			openLooks++
		} else if openLooks > 0 {
			openLooks, closings = 0, closings+1
		}
		if closings > 3 {
			t.Fatal("it opens its store again and again")
		}
		return openLooks > 200
	})
	r.Run(100)
	if _, err := disk.Stat(nodetest.Dir + "/" + host.AsideFolder); err == nil {
		t.Fatal("it has set its group's last store aside")
	}
}
