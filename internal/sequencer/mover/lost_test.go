package mover_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/known"
)

func TestARangeCanBeMovedElsewhereAfterItsNewGroupIsLost(t *testing.T) {
	known.Bug(t, 57)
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
