//go:build slow

package mover_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/sequencer/mover"
)

func TestARangeCanBeMovedElsewhereAfterItsNewGroupIsLost(t *testing.T) {
	c := &counter{address: common.Address{0x10}, slots: 100}
	s, r := newStage(t, c), only(c.address)
	_, lost := s.next(c.address)
	other := (lost + 1) % groups
	s.do(launch.Kill, launch.Group(lost))
	s.begin(r, lost)
	must(t, mover.Request(s.ctx, s.net, &protocol.MoveRequest{Range: r, Cancel: true}))

	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		err := mover.Request(s.ctx, s.net, &protocol.MoveRequest{Range: r, To: other})
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the range never was in the lost group, but can't be moved: %v", err)
		}
	}
	s.expect(r, other)
	s.stop.Store(true)
	s.clients.Wait()
	c.check(t, s.gateway)
}

func TestAGroupThatReturnsDropsWhatASupersededMoveGaveIt(t *testing.T) {
	c := &counter{address: common.Address{0x10}, slots: 100}
	s, r := newStage(t, c), only(c.address)
	_, away := s.next(c.address)
	other, by := (away+1)%groups, newClient(s.gateway)
	s.do(launch.Kill, launch.Group(away))
	s.begin(r, away)
	for range 20 { // the group will keep these writes when it replays them
		must(t, c.bump(s.ctx, by))
	}
	must(t, mover.Request(s.ctx, s.net, &protocol.MoveRequest{Range: r, Cancel: true}))
	s.begin(r, other)
	s.expect(r, other)

	s.do(launch.Start, launch.All)
	must(t, s.dev.WaitReady(s.ctx, launch.All))
	for ; ; time.Sleep(5 * time.Millisecond) {
		moves, err := s.net.Moves(s.ctx)
		if must(t, err); len(moves) == 0 {
			break
		}
	}
	s.audit()
	s.begin(r, away)
	s.expect(r, away)
	s.finish()
}
