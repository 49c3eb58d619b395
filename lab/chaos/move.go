package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/checker"
)

// move takes a busy contract to another group and home again, each time amid
// mishaps. Other scripts can then still tell a contract's group by its hash.
func (s *stage) move(r *rand.Rand) {
	operator, err := node.Dial(s.ClusterFile)
	if s.check(err); err != nil {
		return
	}
	defer operator.Close()
	busy := []common.Address{pick(r, s.knots), pick(r, s.knots), s.plan.Tokens[0], s.plan.Pools[0].Address}
	address := pick(r, busy)
	moved := entry.Range{First: address, Last: address}
	if r.IntN(2) == 0 { // with its neighbours, which every group has to be searched for
		moved.First[19], moved.Last[19] = 0, 0xff
	}
	home := int(operator.Placement().GroupOf(address))
	for _, to := range []int{home + 1 + r.IntN(len(s.knots)-1), home} {
		s.moveOnce(r, operator, &protocol.MoveRequest{Range: moved, To: entry.Group(to % len(s.knots))})
	}
	s.record.Placements = operator.Placement().Placements()
}

func (s *stage) moveOnce(r *rand.Rand, operator *peers.Network, request *protocol.MoveRequest) {
	defer s.note(&checker.Fault{}, "%v moves to group %d", request.Range, request.To)()
	ctx, cancel := context.WithTimeout(s.ctx, 2*patience)
	defer cancel()
	s.check(mover.Request(ctx, operator, request))
	if r.IntN(4) > 0 {
		s.disturb(r, allowed(mishaps, nil), allowed(troubles, nil))
	}
	for s.awaitReady(); ; s.sleep(20 * time.Millisecond) {
		move, err := mover.Find(ctx, operator, request.Range)
		if err != nil {
			s.fail(fmt.Errorf("the move of %v never ended: %w", request.Range, err))
		}
		if move == nil {
			return
		}
	}
}
