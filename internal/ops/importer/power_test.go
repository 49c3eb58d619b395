package importer_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/ops/importer"
)

func TestAStoreThatLosesPowerWhileItLoadsEndsUpWhole(t *testing.T) {
	const slots = 150_000 // more than one batch of the store's
	text := new(strings.Builder)
	fmt.Fprintf(text, `{"alloc":{"%x":{"balance":"0x1","code":"0x00","storage":{"%x":"0x01"`, large[:], word(0))
	for i := 1; i < slots; i++ {
		fmt.Fprintf(text, `,"%x":"%x"`, word(i), word(i+1))
	}
	text.WriteString("}}}}")
	file := &cluster.File{Groups: 1}
	folder := genesis.In(vfs.Default, t.TempDir(), file)
	file.Import = must(importer.Import(t.Context(), strings.NewReader(text.String()), folder, importer.Options{RunBytes: 16 << 20})).Hash
	folder.Hash = file.Import

	disk, random, options := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), store.Options{CacheBytes: 2 << 20}
	var mu sync.Mutex
	var crashed []*vfs.MemFS
	s := must(store.Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData; isSync && (crashed != nil || strings.HasSuffix(op.Path, ".sst")) {
			crashed = append(crashed, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), "state", options))
	check(s.Begin(t.Context(), file, 0, folder))
	want := must(s.Tally(0))
	check(s.Close())

	for i, disk := range append(crashed, disk.CrashClone(vfs.CrashCloneCfg{})) {
		s := must(store.Open(disk, "state", options))
		_, started := s.Position()
		if t.Logf("crash %d leaves %d bytes, and started is %v", i, s.DiskBytes(), started); !started {
			check(s.Begin(t.Context(), file, 0, folder))
		}
		if got := must(s.Tally(0)); got != want {
			t.Errorf("the tally is %+v, not %+v", got, want)
		}
		for n := slots - 1; n >= 0; n -= 97 {
			if got := must(s.Get(entry.Key{Address: large, Slot: word(n)}, 0)); got != word(n+1) {
				t.Fatalf("slot %d has %s", n, got)
			}
		}
		check(s.Close())
	}
}
