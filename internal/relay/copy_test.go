package relay_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/known"
)

const unfinishedCopy = nodetest.Dir + "/relay.copy.part"

// newPair returns a rig with two relays and a retention of 4 s.
func newPair(t *testing.T) (_ *rig, source, other string) {
	r := newRigOf(t, cluster.Shape{Sequencers: 2, Relays: 1, Groups: 1}, 4)
	r.log.StepMs = 100
	return r, r.sequencers[0], r.sequencers[1]
}

// run has the log grow at its real pace, with hosts that keep up.
func (r *rig) run(seconds int) {
	for range seconds {
		r.grow(10, 20)
		last := r.log.Head().Position
		for g := range entry.Group(r.File.Groups) {
			if _, err := ask(r, r.sequencers[0], protocol.Follow, &protocol.FollowRequest{Group: g, After: last, Need: last, Durable: last}); err != nil {
				r.t.Fatal(err)
			}
		}
		time.Sleep(time.Second)
	}
}

// restart leaves a relay only its archive. Its memory would still have all of a small log.
func (r *rig) restart(name string) {
	r.stop(name)
	r.embed(name)
}

func (r *rig) hasEnd(name string) bool { return r.fed[name].Has(new(r.log.Head())) }

// Bug 629.
func TestACopyThatOutlastsTheRetentionIsMadeOnce(t *testing.T) {
	if clocktest.Run(t, TestACopyThatOutlastsTheRetentionIsMadeOnce) {
		return
	}
	r, source, slow := newPair(t)
	r.stop(slow)
	r.run(10)
	r.restart(source)
	var copies atomic.Int32
	copied := make(chan struct{})
	r.SetFS(slow, errorfs.Wrap(r.FS(slow), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && op.Path == unfinishedCopy && copies.Add(1) == 1 {
			<-copied
		}
		return nil
	})))
	r.embed(slow)
	receiver := r.fed[slow]
	delete(r.fed, slow) // or it would keep the new batches in memory
	receiver.Need(r.log.Head().Seq)
	r.run(12)
	r.restart(source)
	r.run(2)
	receiver.Need(r.log.Head().Seq)
	close(copied)
	r.fed[slow] = receiver
	r.run(3)
	if n := copies.Load(); n != 1 || !r.hasEnd(slow) {
		t.Errorf("it has made %d copies, and has the log's end: %v", n, r.hasEnd(slow))
	}
	block := r.log.Head().Block
	r.run(20)
	if _, err := ask(r, source, protocol.Block, &protocol.BlockRequest{Number: block}); rpc.CodeOf(err) != rpc.Pruned {
		t.Errorf("the source prunes no more: %v", err)
	}
}

// leaveBehind stops a relay for longer than the retention. Its disk has room for an archive and a half.
func leaveBehind(t *testing.T) (_ *rig, name string, _ *nodetest.SmallDisk) {
	r, source, name := newPair(t)
	r.run(8)
	r.stop(name)
	disk := &nodetest.SmallDisk{FS: r.FS(name)}
	t.Cleanup(func() { disk.Resize(nodetest.DiskBytes) })
	r.SetFS(name, disk)
	r.run(10)
	r.restart(source)
	disk.Resize(disk.Bytes(nodetest.Dir) * 3 / 2)
	return r, name, disk
}

// Bug 627.
func TestARelayBeginsNoCopyThatCannotFit(t *testing.T) {
	if clocktest.Run(t, TestARelayBeginsNoCopyThatCannotFit) {
		return
	}
	r, name, disk := leaveBehind(t)
	nodetest.Fill(disk, unfinishedCopy+"/000001.sst", 4<<20) // as an earlier release has left it
	env := r.embedReady(name)
	if r.fed[name] == nil {
		t.Fatal("the relay does not start")
	}
	r.run(5)
	if why, left := env.NotReady(), disk.Bytes(unfinishedCopy); !strings.Contains(why, "no room") || left > 0 {
		t.Fatalf("it keeps %d bytes of a copy, and says %q", left, why)
	}
	disk.Resize(nodetest.DiskBytes)
	if r.run(20); !r.hasEnd(name) || env.NotReady() != "" {
		t.Errorf("with room, it says %q", env.NotReady())
	}
}

func TestARelayThatWasAwayNeedsDiskForOnlyOneArchive(t *testing.T) {
	known.Bug(t, 627).FailsWith("the relay does not come back")
	if clocktest.Run(t, TestARelayThatWasAwayNeedsDiskForOnlyOneArchive) {
		return
	}
	r, name, _ := leaveBehind(t)
	env := r.embedReady(name)
	if r.run(20); !r.hasEnd(name) {
		t.Errorf("the relay does not come back: %s", env.NotReady())
	}
}
