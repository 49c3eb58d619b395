package relay_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay"
)

// A tailRig has a retention of 200 s, a sequencer that keeps 120 s, two relays, and a history node that claims to have everything.
type tailRig struct {
	*rig
	disk *fillingDisk // the sequencer's
}

const leader = "sequencer-0"

type fillingDisk struct {
	vfs.FS
	usedPercent atomic.Uint64
}

func (d *fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: (100 - d.usedPercent.Load()) << 30}, nil
}

func newTailRig(t *testing.T) *tailRig {
	r := &tailRig{newRigOf(t, cluster.Shape{Sequencers: 1, Relays: 2, History: 1, Groups: 1}, 200), &fillingDisk{FS: vfs.NewMem()}}
	r.log.StepMs = 100
	r.stop(leader)
	r.SetFS(leader, r.disk)
	r.startLeader()
	r.Start("history-0", func(ctx context.Context, env *node.Env) error {
		protocol.Sealed.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.SealedReply, error) {
			return &protocol.SealedReply{Confirmed: true, Block: math.MaxUint64, EndBlock: math.MaxUint64, Position: entry.Forever}, nil
		})
		protocol.ReadThrough.Handle(env.Server, func(_ context.Context, request *protocol.ReadThroughRequest) (*protocol.ReadThroughReply, error) {
			return &protocol.ReadThroughReply{Through: request.Last}, nil
		})
		<-ctx.Done()
		return nil
	})
	return r
}

func (r *tailRig) startLeader() {
	started := make(chan *relay.Relay, 1)
	r.Start(leader, func(ctx context.Context, env *node.Env) error {
		embedded, err := relay.Embed(ctx, env)
		if started <- embedded; err != nil {
			return err
		}
		protocol.Latest.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.Head, error) { return new(embedded.End()), nil })
		return embedded.Wait()
	})
	r.fed[leader] = <-started
}

// pass adds some seconds to the log, and waits until the given relays have them.
func (r *tailRig) pass(seconds int, relays ...string) {
	r.grow(10*seconds, 0)
	for _, name := range relays {
		if _, err := ask(r.rig, name, protocol.Find, &protocol.FindRequest{Seq: r.log.Head().Seq}); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *tailRig) hasPruned(name string, second uint64) bool {
	_, err := ask(r.rig, name, protocol.Block, &protocol.BlockRequest{Seq: r.log.Head().Seq, Number: 10 * second})
	if err != nil && rpc.CodeOf(err) != rpc.Pruned {
		r.t.Fatal(err)
	}
	return err != nil
}

func (r *tailRig) awaitPruning(name string, second uint64) {
	r.t.Helper()
	r.eventually(name+" has pruned", func() bool { return r.hasPruned(name, second) })
}

func TestASequencerKeepsTheRetentionWhileNoRelayDoes(t *testing.T) {
	for until, relieve := range map[string]func(*tailRig){
		"a relay is back": func(r *tailRig) {
			if r.Start("relay-1", relay.Run); r.hasPruned("relay-1", 1) {
				r.t.Error("the relay has not got the whole retention")
			}
		},
		"its disk is nearly full": func(r *tailRig) { r.disk.usedPercent.Store(97) },
		"the retention is over":   func(r *tailRig) { r.pass(60) },
	} {
		t.Run(until, func(t *testing.T) {
			r := newTailRig(t)
			r.pass(180)
			time.Sleep(3 * time.Second) // it would prune in each
			if r.hasPruned(leader, 1) {
				t.Fatal("only history has a block that is within the retention")
			}
			relieve(r)
			r.awaitPruning(leader, 1)
		})
	}
}

func TestARelayCopiesARelayRatherThanASequencersTail(t *testing.T) {
	for _, loss := range []string{"emptied", "damaged"} {
		t.Run(loss, func(t *testing.T) {
			r := newTailRig(t)
			r.Start("relay-0", relay.Run)
			r.Start("relay-1", relay.Run)
			for range 3 {
				r.pass(80, "relay-0", "relay-1")
			}
			r.awaitPruning("relay-0", 1)
			r.awaitPruning(leader, 60)
			r.stop("relay-0", "relay-1", leader) // or their memory would still have it all
			r.startLeader()
			keeper := r.Start("relay-0", relay.Run)
			r.eventually("the other relay is ready", func() bool { return keeper.NotReady() == "" })
			if loss == "emptied" {
				r.SetFS("relay-1", vfs.NewMem())
			} else {
				r.scribble("relay-1", ".seg")
			}
			r.Start("relay-1", relay.Run)
			r.eventually("a damaged archive is set aside", func() bool {
				_, err := r.FS("relay-1").Stat(nodetest.Dir + "/relay.damaged")
				return err == nil || loss == "emptied"
			})
			if r.hasPruned("relay-1", 60) {
				t.Error("the relay has less than the retention")
			}
		})
	}
}
