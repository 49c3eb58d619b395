package dryrun

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

var hot, cold = entry.Key{Address: common.Address{1}}, entry.Key{Address: common.Address{2}}

// A rig's runner has a clock that stands still, and hosts on which a key's value is the position asked for.
type rig struct {
	*Runner
	t   *testing.T
	now atomic.Int64
}

// newRig returns one whose snapshot is at position 10, and has the hot key.
func newRig(t *testing.T) *rig {
	c := nodetest.New(t, cluster.Shape{Groups: 2})
	c.StartAll(cluster.Host, func(ctx context.Context, env *node.Env) error {
		protocol.Witness.Handle(env.Server, func(_ context.Context, request *protocol.WitnessRequest) (*protocol.WitnessReply, error) {
			reply := &protocol.WitnessReply{}
			for _, want := range request.Wants {
				reply.Witnesses = append(reply.Witnesses, entry.Witness{Value: common.Hash{byte(want.Near)}, AsOf: want.Near})
			}
			return reply, nil
		})
		<-ctx.Done()
		return nil
	})
	r := &rig{Runner: New(c.Dial(certs.Operator), 1), t: t}
	r.Clock = func() time.Duration { return time.Duration(r.now.Load()) }
	go r.Track(t.Context())

	r.advance(5, func(*snapshot) bool { return true })
	for sender := range uint32(2) {
		v := r.Recent(nil)
		v.sender = 1 + sender
		r.read(v, hot)
	}
	r.advance(10, func(s *snapshot) bool { return len(s.hot) == 1 })
	return r
}

// advance waits for a snapshot at p of which something holds.
func (r *rig) advance(p entry.Position, holds func(*snapshot) bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(snapshotLag) {
		if s := r.tracker.current.Load(); s != nil && s.at == p && holds(s) {
			return
		}
		r.tracker.finished.Store(0)
		r.Finished(p)
	}
	r.t.Fatalf("no such snapshot at %d: %+v", p, r.tracker.current.Load())
}

// read returns the position at which a view reads a key.
func (r *rig) read(v *View, k entry.Key) entry.Position {
	for {
		value, err := v.Get(r.t.Context(), k)
		if blocked, ok := err.(Blocked); ok { // the machine is busy
			r.t.Log(blocked)
			time.Sleep(probeEvery)
		} else if err != nil {
			r.t.Fatal(err)
		} else {
			return entry.Position(value[0])
		}
	}
}

func TestAViewReadsOnePositionUnlessItSaysOtherwise(t *testing.T) {
	r := newRig(t)
	expect := func(what string, v *View, hotAt, coldAt entry.Position) {
		t.Helper()
		both := &evm.Result{Accesses: []evm.Access{{Key: hot}, {Key: cold}}}
		if h, c := r.read(v, hot), r.read(v, cold); h != hotAt || c != coldAt || v.Torn(both) != (h != c) {
			t.Errorf("%s: the hot key at %d, the cold one at %d, torn: %v", what, h, c, v.Torn(both))
		}
	}
	expect("plain", r.Recent(nil), 10, 10)
	expect("after an older write", r.Recent(nil).Since(7), 10, 10)
	expect("after a newer write", r.Recent(map[entry.Key]entry.Position{cold: 12}), 10, 12)
	expect("whole", r.Recent(nil).Since(12).Whole(), 12, 12)
	r.now.Add(int64(time.Hour))
	if v := r.Recent(nil); v.at != 0 || len(v.hot) > 0 {
		t.Errorf("a view uses an old snapshot, at %d", v.at)
	}
}

func TestAHotKeyFollowsTheLogUntilItIsUnused(t *testing.T) {
	r := newRig(t)
	r.advance(20, func(s *snapshot) bool { return s.hot[hot].AsOf == 20 })
	r.now.Add(int64(2 * hotWithin))
	r.advance(30, func(s *snapshot) bool { return len(s.hot) == 0 })
}
