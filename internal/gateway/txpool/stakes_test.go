package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A sponsor's stake has room for so many more transactions.
type sponsor struct{ room int }

func (s *sponsor) admit() (func(*entry.Outcome), *protocol.Refusal) {
	if s.room == 0 {
		return nil, protocol.Postponed
	}
	s.room--
	return func(*entry.Outcome) { s.room++ }, nil
}

func (g *gateway) sponsorOf(tx *evm.Tx) *sponsor {
	if tx.To == nil {
		return nil
	}
	return g.sponsors[*tx.To]
}

// takeSponsored has a client without a key send so many calls into a group.
func (g *gateway) takeSponsored(s *sponsor, group entry.Group, calls int) (all []*submission) {
	if g.sponsors == nil {
		g.sponsors = map[common.Address]*sponsor{}
	}
	to := addressIn(group, "sponsored")
	g.sponsors[to] = s
	for range calls {
		all = append(all, g.takeFrom(keyless, g.n.newAccount().call(0, to, nil)))
	}
	return all
}

func TestAFullStakeHoldsUpNoOtherSponsors(t *testing.T) {
	n := start(t, setup{})
	g, full := n.gateways[0], &sponsor{}
	waiting := g.takeSponsored(full, 1, 400)
	n.pass(4 * promptly)
	atMost(n, "the longest wait for another sponsor", longestOf(g.takeSponsored(&sponsor{room: 5}, 0, 20)), 4*promptly)
	full.room = 5
	longestOf(waiting)
	n.isLeftEmpty()
}

// They had all that they needed from their group, and waited only for the stake, when it went down (P5).
func TestThoseThatNowWaitForAGroupPassTheirTurnAtTheStakeOn(t *testing.T) {
	n := start(t, setup{})
	g, s := n.gateways[0], &sponsor{}
	waiting := g.takeSponsored(s, 1, 400)
	n.pass(4 * promptly)
	others := g.takeSponsored(s, 0, 1)
	n.down[1] = true
	waiting = append(waiting, g.take(n.newAccount().into(1, 0)))
	n.pass(time.Second)
	s.room = 1000
	others[0].runs(4 * promptly)
	n.down[1] = false
	longestOf(waiting)
	n.isLeftEmpty()
}

func TestAJobThatAwaitsAnInquiryDoesNotQueueBehindThoseThatLackRoom(t *testing.T) {
	n := start(t, setup{})
	g := n.gateways[0]
	g.quota = protocol.Postponed
	for range 200 {
		g.take(n.newAccount().into(0, 0))
	}
	n.pass(promptly)
	g.inquiry.tx, g.inquiry.endsAt = n.newAccount().into(0, 0), n.now+10*ms
	g.take(g.inquiry.tx).runs(100 * ms)
}
