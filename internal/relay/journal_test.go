package relay_test

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/relay"
)

const archiveFolder = nodetest.Dir + "/relay/"

func TestARelayKeepsWhatItHadNotFlushed(t *testing.T) {
	if clocktest.Run(t, TestARelayKeepsWhatItHadNotFlushed) {
		return
	}
	r, disk := newRig(t, 600), vfs.NewCrashableMem()
	var flushes atomic.Bool
	defer flushes.Store(true) // or else the relay would never stop
	r.SetFS(r.standalone, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && !flushes.Load() {
			return syscall.EMFILE
		}
		return nil
	})))
	r.Start(r.standalone, relay.Run)
	r.grow(20, 10)
	r.grow(1, 0)
	end := r.log.Batches[len(r.log.Batches)-1].Pack().Compress()
	var crashed *vfs.MemFS
	r.eventually("the disk has the last batch", func() bool {
		crashed = disk.CrashClone(vfs.CrashCloneCfg{})
		names, _ := crashed.List(archiveFolder)
		return slices.ContainsFunc(names, func(name string) bool {
			data, _ := crashed.UnsafeGetFileDataBuffer(archiveFolder + name)
			return bytes.Contains(data, end)
		})
	})
	flushes.Store(true)
	r.stop(append(r.sequencers, r.standalone)...)
	r.SetFS(r.standalone, crashed)
	r.Start(r.standalone, relay.Run)
	r.expectLog(r.standalone, 0)
	r.eventually("the journal goes once the archive has it", func() bool {
		names, _ := crashed.List(archiveFolder)
		return !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "journal-") })
	})
}
