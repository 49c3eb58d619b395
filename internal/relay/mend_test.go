package relay_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/relay/logstore"
)

// embedReady is embed in a node that has nothing else against being ready.
func (r *rig) embedReady(name string) *node.Env {
	started := make(chan *relay.Relay, 1)
	env := r.Start(name, func(ctx context.Context, env *node.Env) error {
		embedded, err := relay.Embed(ctx, env)
		env.SetReady()
		if started <- embedded; err != nil {
			return err
		}
		return embedded.Wait()
	})
	r.fed[name] = <-started
	return env
}

func (r *rig) stop(names ...string) {
	for _, name := range names {
		r.Stop(name)
		delete(r.fed, name)
	}
}

func (r *rig) expectToSay(env *node.Env, words string) {
	r.t.Helper()
	r.eventually("it says "+words, func() bool { return strings.Contains(env.NotReady(), words) })
}

// expectWhole stops a relay and the others, and demands that its disk alone is undamaged and has the log.
func (r *rig) expectWhole(name string) {
	r.t.Helper()
	r.stop(r.sequencers...)
	if err := logstore.Verify(r.t.Context(), r.FS(name), nodetest.Dir+"/relay"); err != nil {
		r.t.Fatal(err)
	}
	r.embed(name)
	r.expectLog(name, 0)
}

func TestADamagedArchiveServesWhatItCanUntilAWholeOneArrives(t *testing.T) {
	if clocktest.Run(t, TestADamagedArchiveServesWhatItCanUntilAWholeOneArrives) {
		return
	}
	for damage, inflict := range map[string]func(*rig, string){
		"scribbled": func(r *rig, name string) { r.scribble(name, ".seg") },
		"missing": func(r *rig, name string) {
			files, _ := r.FS(name).List(nodetest.Dir + "/relay")
			for _, file := range files {
				if strings.HasSuffix(file, ".seg") {
					_ = r.FS(name).Remove(nodetest.Dir + "/relay/" + file)
				}
			}
		},
	} {
		t.Run(damage, func(t *testing.T) {
			r := newRig(t, 600)
			name, other := r.sequencers[0], r.sequencers[1]
			r.grow(300, 10)
			r.stop(r.sequencers...)
			inflict(r, name)
			env := r.embedReady(name)
			r.expectToSay(env, "damaged") // though nobody has asked for anything

			middle := r.log.Head().Position
			r.grow(100, 10) // which no other relay has
			r.stop(name)
			env = r.embedReady(name)
			r.expectToSay(env, "damaged")
			r.expectLog(name, middle)
			if _, err := ask(r, name, protocol.Block, &protocol.BlockRequest{Number: 1}); err != nil {
				t.Errorf("an old block: %v", err)
			}
			if _, err := protocol.TakeSnapshot.Call(t.Context(), r.client.Member(name).Peer, &protocol.None{}); err == nil {
				t.Error("it offers its damaged archive")
			}

			r.embed(other)
			r.eventually("it is ready", func() bool { return env.NotReady() == "" })
			r.expectWhole(name)
		})
	}
}

func TestADamagedArchiveIsNotGivenUpForOneThatHasLess(t *testing.T) {
	if clocktest.Run(t, TestADamagedArchiveIsNotGivenUpForOneThatHasLess) {
		return
	}
	r := newRig(t, 600)
	name, empty, whole := r.sequencers[0], r.sequencers[1], r.sequencers[2]
	r.grow(300, 10)
	r.stop(r.sequencers...)
	r.scribble(name, ".seg")
	copies := make(chan struct{}, 100)
	r.SetFS(name, errorfs.Wrap(r.FS(name), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, "/relay.copy.part") && len(copies) < cap(copies) {
			copies <- struct{}{}
		}
		return nil
	})))
	r.SetFS(empty, vfs.NewMem())
	r.embed(empty)
	env := r.embedReady(name)
	r.eventually("it has made two copies", func() bool { return len(copies) >= 2 })
	if got := r.fed[name].Durable(); got != r.log.Head().Seq || env.NotReady() == "" {
		t.Fatalf("it has %d of %d batches, and says %q", got, r.log.Head().Seq, env.NotReady())
	}
	r.embed(whole)
	r.eventually("it is ready", func() bool { return env.NotReady() == "" })
	r.expectWhole(name)
}

func TestARelayChecksItsFilesWhenACopyIsDoubted(t *testing.T) {
	if clocktest.Run(t, TestARelayChecksItsFilesWhenACopyIsDoubted) {
		return
	}
	r := newRig(t, 600)
	name := r.sequencers[0]
	r.grow(300, 10)
	r.stop(r.sequencers...)
	env := r.embedReady(name)
	r.scribble(name, ".seg")
	if _, err := ask(r, name, protocol.DoubtSnapshot, &protocol.None{}); err != nil {
		t.Fatal(err)
	}
	r.expectToSay(env, "damaged")
}

func TestARelayIsReadyOnlyWithADurableLog(t *testing.T) {
	if clocktest.Run(t, TestARelayIsReadyOnlyWithADurableLog) {
		return
	}
	for _, standalone := range []bool{false, true} {
		t.Run(map[bool]string{false: "embedded", true: "standalone"}[standalone], func(t *testing.T) {
			r := newRig(t, 600)
			r.grow(100, 10)
			head, name := r.log.Head(), r.standalone
			memory, held := vfs.NewCrashableMem(), make(chan struct{})
			release := sync.OnceFunc(func() { close(held) })
			defer release()
			disk := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
					<-held
				}
				return nil
			}))
			var env *node.Env
			if standalone {
				for _, sequencer := range r.sequencers {
					r.stop(sequencer)
					leader := r.embedReady(sequencer)
					confirmNoHistory(leader)
					protocol.Latest.Handle(leader.Server, func(context.Context, *protocol.None) (*protocol.Head, error) { return &head, nil })
				}
				r.SetFS(name, disk)
				env = r.Start(name, relay.Run)
			} else {
				name = r.sequencers[0]
				r.stop(name)
				r.SetFS(name, disk)
				env = r.embedReady(name)
				r.fed[name].Need(head.Seq) // and no batch is appended
			}
			r.expectLog(name, 0)
			r.expectToSay(env, "has saved 0 of")
			release()
			r.eventually("it is ready", func() bool { return env.NotReady() == "" })
			afterCrash := memory.CrashClone(vfs.CrashCloneCfg{})
			r.stop(r.sequencers...)
			if standalone {
				r.Stop(name)
			}
			r.SetFS(name, afterCrash)
			r.embed(name)
			if got := r.fed[name].Durable(); got != head.Seq {
				t.Errorf("after a loss of power it has %d of %d batches", got, head.Seq)
			}
			r.expectLog(name, 0)
		})
	}
}
