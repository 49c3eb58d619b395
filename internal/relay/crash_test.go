package relay_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

func TestPowerMayFailAtAnyStepOfReplacingAnArchive(t *testing.T) {
	if clocktest.Run(t, TestPowerMayFailAtAnyStepOfReplacingAnArchive) {
		return
	}
	r := newRig(t, 600)
	name, other := r.sequencers[0], r.sequencers[1]
	r.grow(100, 10)
	middle := r.log.Head().Position
	r.stop(r.sequencers[1:]...)
	r.stop(name)
	r.scribble(name, ".seg")
	env := r.embedReady(name)
	r.expectToSay(env, "damaged")
	r.grow(20, 10) // which no other relay has
	r.stop(name)

	memory := r.FS(name).(*vfs.MemFS)
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	r.SetFS(name, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// Before each step on a whole folder, and before each sync of the folder that holds those.
		if base := memory.PathBase(op.Path); strings.HasPrefix(base, "relay") && (op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll) ||
			op.Kind == errorfs.OpOpenDir && op.Path == env.Dir {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})))
	r.embed(other)
	env = r.embedReady(name)
	r.eventually("it is ready", func() bool { return env.NotReady() == "" })
	r.stop(r.sequencers...)

	if len(crashes) < 6 {
		t.Fatalf("only %d steps were seen", len(crashes))
	}
	for step, disk := range crashes {
		r.SetFS(name, disk)
		r.embed(name)
		if got := r.fed[name].Durable(); got != r.log.Head().Seq {
			t.Fatalf("after step %d it has %d of %d batches", step, got, r.log.Head().Seq)
		}
		r.expectLog(name, middle)
		r.stop(name)
	}
}

func TestTheOnlyArchiveMendsItsNewestSegmentAfterACrash(t *testing.T) {
	if clocktest.Run(t, TestTheOnlyArchiveMendsItsNewestSegmentAfterACrash) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 1, Groups: 4})
	name := c.File.WithRole(cluster.Sequencer)[0].Name
	r := &rig{Cluster: c, t: t, log: logtest.New(c.File, 1), client: c.Dial(certs.Operator), fed: map[string]*relay.Relay{}, sequencers: []string{name}}
	r.embed(name)
	r.grow(100, 10)
	r.eventually("the log is durable", func() bool { return r.fed[name].Durable() == r.log.Head().Seq })
	crashed := r.FS(name).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	r.stop(name)
	r.SetFS(name, crashed)
	r.scribble(name, ".seg")
	r.embed(name)
	r.expectLog(name, 0)
	r.expectWhole(name)
}
