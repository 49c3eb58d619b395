//go:build slow

package mover_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/keep"
)

const groups = 3

// A stage is a network of real processes, with clients that count without a break.
type stage struct {
	*testing.T
	ctx      context.Context
	dev      *devnet.Network
	net      *peers.Network
	gateway  *rpc.Client
	counters []*counter
	clients  sync.WaitGroup
	stop     atomic.Bool
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStage(t *testing.T, counters ...*counter) *stage {
	t.Parallel()
	keep.IfFailed(t)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	s := &stage{T: t, ctx: ctx}
	binary, err := devnet.Build(ctx, t.TempDir())
	must(t, err)
	config := devnet.Config{
		Dir: t.TempDir(), Binary: binary, Shape: cluster.Shape{Groups: groups, Replicas: 2}, Genesis: map[common.Address]cluster.Account{},
		OnCrash: func(p launch.Process) { t.Errorf("a node crashed: %+v", p) },
	}
	for _, c := range counters {
		config.Genesis[c.address] = c.account()
	}
	s.dev, err = devnet.Start(ctx, config)
	must(t, err)
	t.Cleanup(s.dev.Stop)
	s.net, err = node.Dial(devnet.ClusterFile(config.Dir))
	must(t, err)
	t.Cleanup(s.net.Close)
	s.gateway, err = rpc.Dial(s.dev.URLs()[0])
	must(t, err)
	t.Cleanup(func() { cancel(); s.clients.Wait() })
	for _, c := range counters {
		s.load(c)
	}
	return s
}

func (s *stage) load(c *counter) {
	s.counters = append(s.counters, c)
	for range 4 {
		s.clients.Go(func() {
			by := newClient(s.gateway)
			for last := false; !last; time.Sleep(5 * time.Millisecond) {
				last = s.stop.Load()
				if err := c.bump(s.ctx, by); err != nil {
					s.Error(err)
					return
				}
			}
		})
	}
}

func (s *stage) do(action launch.Action, target string) {
	s.Helper()
	_, err := s.dev.Do(s.ctx, action, target)
	must(s.T, err)
}

func (s *stage) begin(r entry.Range, to entry.Group) {
	s.Helper()
	must(s.T, mover.Request(s.ctx, s.net, &protocol.MoveRequest{Range: r, To: to}))
}

// until waits for the move to pass a test, or to end.
func (s *stage) until(r entry.Range, reached func(*protocol.MoveState) bool) {
	s.Helper()
	for ; ; time.Sleep(5 * time.Millisecond) {
		move, err := mover.Find(s.ctx, s.net, r)
		if must(s.T, err); move == nil || reached(move) {
			return
		}
	}
}

func (s *stage) expect(r entry.Range, in entry.Group) {
	s.Helper()
	s.until(r, func(*protocol.MoveState) bool { return false })
	if got := s.net.Placement().GroupsOf(r); !slices.Equal(got, []entry.Group{in}) {
		s.Fatalf("%v is in groups %v, want %d", r, got, in)
	}
}

// audit also proves that no group has state that it does not host, outside the moves under way.
func (s *stage) audit() {
	s.Helper()
	audit, err := verify.Network(s.ctx, s.dev.File, s.net)
	must(s.T, err)
	must(s.T, audit.Err())
}

func (s *stage) finish() {
	s.stop.Store(true)
	s.clients.Wait()
	for _, c := range s.counters {
		c.check(s.T, s.gateway)
	}
	s.audit()
}

func only(address common.Address) entry.Range { return entry.Range{First: address, Last: address} }

func (s *stage) next(address common.Address) (from, to entry.Group) {
	from = s.net.Placement().GroupOf(address)
	return from, (from + 1) % groups
}

func TestContractsMoveWhileTheyAreInUse(t *testing.T) {
	large, small := &counter{address: common.Address{0x10}, slots: 10_000}, &counter{address: common.Address{0x20}, slots: 10}
	s := newStage(t, large, small)
	for range groups + 1 { // also back to a group that had it before
		_, to := s.next(large.address)
		s.begin(only(large.address), to)
		s.expect(only(large.address), to)
		time.Sleep(200 * time.Millisecond)
		t.Logf("to group %d: the longest wait was %v, and %v elsewhere", to, large.longestWait(), small.longestWait())
	}

	team := newClient(s.gateway)
	planned := &counter{address: crypto.CreateAddress(team.from, 0)}
	_, chosen := s.next(planned.address)
	s.begin(only(planned.address), chosen)
	s.expect(only(planned.address), chosen)
	deploy := slices.Concat([]byte{0x60, byte(len(counterCode))}, common.FromHex("8060095f395ff3"), counterCode)
	_, err := team.send(s.ctx, nil, deploy)
	must(t, err)
	s.load(planned)

	everything := entry.Range{Last: common.MaxAddress}
	s.begin(everything, 1)
	s.audit()
	s.expect(everything, 1)
	s.finish()
}

func TestAMoveSurvivesKillsAtEachStep(t *testing.T) {
	c := &counter{address: common.Address{0x10}, slots: 20_000}
	s, r := newStage(t, c), only(c.address)
	for _, moment := range []func(*protocol.MoveState) bool{
		func(m *protocol.MoveState) bool { return m.Keys > 0 },
		func(m *protocol.MoveState) bool { return m.Phase == protocol.Dropping },
	} {
		for victim := range 4 {
			from, to := s.next(c.address)
			s.begin(r, to)
			s.until(r, moment)
			s.do(launch.Kill, []string{launch.Leader, launch.Group(from), launch.Group(to), launch.All}[victim])
			s.do(launch.Start, launch.All)
			s.expect(r, to)
		}
	}
	must(t, s.dev.WaitReady(s.ctx, launch.All))
	s.finish()
}

func TestAMoveToAStoppedGroupHoldsNothingUpAndCanBeCancelled(t *testing.T) {
	c := &counter{address: common.Address{0x10}, slots: 100}
	s, r := newStage(t, c), only(c.address)
	from, to := s.next(c.address)
	by := newClient(s.gateway)
	must(t, c.bump(s.ctx, by))
	s.do(launch.Pause, launch.Group(to))
	s.begin(r, to)
	for range 20 {
		must(t, c.bump(s.ctx, by))
	}
	for _, refused := range []*protocol.MoveRequest{
		{Range: entry.Range{Last: common.MaxAddress}, To: from},
		{Range: only(common.Address{0x11}), To: groups},
		{Range: only(common.Address{0x11}), Cancel: true},
		{Range: entry.Range{First: common.MaxAddress}},
	} {
		if mover.Request(s.ctx, s.net, refused) == nil {
			t.Errorf("%+v was not refused", refused)
		}
	}
	must(t, mover.Request(s.ctx, s.net, &protocol.MoveRequest{Range: r, Cancel: true}))
	s.do(launch.Resume, launch.Group(to))
	s.expect(r, from)
	s.finish()
}
