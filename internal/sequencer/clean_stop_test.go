package sequencer

import (
	"context"
	"errors"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
)

// These tests only decide when a sequencer's goroutines get their turn, as a busy machine would. They delay them where
// they read the clock or sync the disk. What is then left to chance is Go's choice among the ready cases of a select,
// so each test makes several tries.

// A loneSequencer is one sequencer, with hooks in its clock and in its Raft log's files.
type loneSequencer struct {
	*nodetest.Cluster
	t       *testing.T
	env     *node.Env
	gateway *peers.Network
	ended   chan struct{}
	onClock atomic.Pointer[func()]
	onSync  atomic.Pointer[func()]
	full    atomic.Bool
}

const loneName = "sequencer-0"

func newLoneSequencer(t *testing.T) *loneSequencer {
	r := &loneSequencer{Cluster: nodetest.New(t, cluster.Shape{Gateways: 1}), t: t}
	call := func(hook *atomic.Pointer[func()]) {
		if f := hook.Load(); f != nil {
			(*f)()
		}
	}
	r.ClockError = func(string) time.Duration { call(&r.onClock); return 0 }
	r.SetFS(loneName, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !strings.Contains(op.Path, "/raft/"):
		case op.Kind == errorfs.OpFileWrite && r.full.Load():
			return syscall.ENOSPC
		case op.Kind == errorfs.OpFileSyncData:
			call(&r.onSync)
		}
		return nil
	})))
	r.gateway = r.Dial("gateway-0")
	r.start()
	return r
}

func (r *loneSequencer) start() {
	ended := make(chan struct{})
	r.ended, r.env = ended, r.Start(loneName, func(ctx context.Context, env *node.Env) error {
		defer close(ended)
		if err := Run(ctx, env); !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		time.Sleep(20 * time.Millisecond) // closing real files takes a moment, in which the last replies leave
		return nil
	})
}

func (r *loneSequencer) request(n int) *protocol.SubmitRequest {
	return &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: *attempt(n)}}}
}

func (r *loneSequencer) save(n int) {
	ctx, cancel := context.WithTimeout(r.t.Context(), 30*time.Second)
	defer cancel()
	if _, _, err := peers.AskLeader(ctx, r.gateway, protocol.Submit, r.request(n)); err != nil {
		r.t.Fatal(err)
	}
}

// restart returns the end of the log afterwards.
func (r *loneSequencer) restart() (*protocol.Head, error) {
	r.Stop(loneName)
	r.onClock.Store(nil)
	r.onSync.Store(nil)
	r.full.Store(false)
	r.start()
	ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
	defer cancel()
	head, _, err := peers.AskLeader(ctx, r.gateway, protocol.Latest, &protocol.None{})
	return head, err
}

// A sequencer is asked to stop, as by SIGTERM or Ctrl-C, while its machine is slow. No disk fails.
func TestACleanStopKeepsTheLog(t *testing.T) {
	if clocktest.Run(t, TestACleanStopKeepsTheLog) {
		return
	}
	tryOften(t, func(t *testing.T) {
		r := newLoneSequencer(t)
		for n := range 5 {
			r.save(n)
		}
		r.onSync.Store(new(func() { time.Sleep(900 * time.Millisecond) }))
		r.onClock.Store(new(func() { time.Sleep(60 * time.Millisecond) }))
		time.Sleep(250 * time.Millisecond)
		if head, err := r.restart(); err != nil || head.Position != 5 {
			t.Errorf("five transactions were saved, but after a clean stop the log is %+v (%v). The sequencer says: %s", head, err, r.env.NotReady())
		}
	})
}

// tryOften makes up to 160 tries, eight at a time.
func tryOften(t *testing.T, try func(*testing.T)) {
	for round := 0; round < 20 && !t.Failed(); round++ {
		var tries sync.WaitGroup
		for range 8 {
			tries.Go(func() { t.Run("", try) })
		}
		tries.Wait()
	}
}

// The leader's disk fills up. Every position that it gives out before it ends must be the one that the log has.
func TestAFailingLeaderGivesNoWrongPosition(t *testing.T) {
	if clocktest.Run(t, TestAFailingLeaderGivesNoWrongPosition) {
		return
	}
	tryOften(t, failingLeader)
}

func failingLeader(t *testing.T) {
	r := newLoneSequencer(t)
	r.save(0)
	var mu sync.Mutex
	var calls sync.WaitGroup
	told := map[int]entry.Position{}
	submit := func(n int) {
		calls.Add(1)
		protocol.Submit.Go(r.gateway.Leader().Peer, r.request(n), func(reply *protocol.SubmitReply, err error) {
			defer calls.Done()
			if mu.Lock(); err == nil {
				told[n] = reply.Admissions[0].Place.Position
			}
			mu.Unlock()
		})
		time.Sleep(5 * time.Millisecond) // so that each has a record of its own
	}
	syncs, applier, loop := make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	var holdLoop atomic.Bool
	r.onSync.Store(new(func() { <-syncs }))
	r.onClock.Store(new(func() {
		if stack := string(debug.Stack()); strings.Contains(stack, "(*applier)") {
			<-applier
		} else if holdLoop.Load() {
			<-loop
		}
	}))
	const moment = 30 * time.Millisecond

	submit(10) // one sync is slow,
	for n := 1; n <= 8; n++ {
		submit(n) // so the next covers eight records
	}
	time.Sleep(600 * time.Millisecond)
	syncs <- struct{}{} // the applier is now busy with the first sync's record
	time.Sleep(moment)
	submit(9)
	holdLoop.Store(true) // the loop is busy too
	time.Sleep(moment)
	r.full.Store(true)
	close(syncs) // the eight are saved, and the write of the ninth fails
	time.Sleep(moment)
	close(loop)
	time.Sleep(moment)
	r.onClock.Store(new(func() {}))
	close(applier)
	<-r.ended
	calls.Wait()

	if _, err := r.restart(); err != nil {
		t.Fatalf("%v. The sequencer says: %s", err, r.env.NotReady())
	}
	relay := r.Dial(certs.Operator).Relays()
	for n, position := range told {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		found, err := peers.Ask(ctx, relay, protocol.Entries, &protocol.EntriesRequest{Positions: []entry.Position{position}}, time.Second)
		if cancel(); err != nil {
			t.Errorf("position %d: %v", position, err)
		} else if raw := found.Entries[0].Raw; found.Entries[0].Hash != attempt(n).Hash {
			t.Errorf("%q was told that it is saved at position %d, but the log has %q there", attempt(n).Raw, position, raw)
		}
	}
}
