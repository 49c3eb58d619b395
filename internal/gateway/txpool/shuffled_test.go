package txpool_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
)

// The client sends chains of five times the room, in any order, and each transaction again a while after it is refused.
// A round of its resends should bring in a roomful.
func TestShuffledChainsOfSeveralTimesTheRoomAreWorkedOff(t *testing.T) {
	const all, room, backOff = 2000, 400, 3 * time.Second
	for _, c := range []struct{ senders, gateways int }{{1, 1}, {10, 1}, {10, 3}} {
		t.Run(fmt.Sprint(c.senders, " senders, ", c.gateways, " gateways"), func(t *testing.T) {
			n := start(t, setup{waiting: room / c.gateways, gateways: c.gateways})
			random, left := rand.New(rand.NewPCG(1, 2)), all
			var send func(*evm.Tx)
			send = func(tx *evm.Tx) {
				s := n.gateways[random.IntN(c.gateways)].take(tx)
				done := s.request.Done
				s.request.Done = func(result txpool.Result, err error) {
					if done(result, err); err == nil {
						left--
					} else {
						n.send(backOff, nil, func() { send(tx) })
					}
				}
			}
			for range c.senders {
				a := n.newAccount()
				for nonce := range uint64(all / c.senders) {
					tx := a.into(0, nonce)
					n.send(time.Duration(random.Int64N(int64(backOff+time.Second))), nil, func() { send(tx) })
				}
			}
			for n.now < 30*time.Second && left > 0 {
				n.pass(time.Second)
				n.check()
				for _, g := range n.gateways {
					atMost(n, "the backlog", g.Status().Backlog, room/c.gateways*13/10) // the room is for larger ones
				}
			}
			if left > 0 {
				t.Fatalf("%d of %d have not run after %v", left, all, n.now)
			}
			n.isLeftEmpty()
		})
	}
}

// startFullBehindAGap has a client's room taken by one sender's nonces from 10 on. It returns those that stay, and one that was refused.
func startFullBehindAGap(t *testing.T) (n *network, a account, staying []*submission, refused *submission) {
	n = start(t, setup{waiting: 20})
	a = n.newAccount()
	for nonce := range uint64(40) {
		staying = append(staying, n.gateways[0].take(a.into(0, 10+nonce)))
		n.step()
	}
	refused = staying[len(staying)-1]
	refused.isRefused(shedWithin, "nearly full", "try again")
	return n, a, slices.DeleteFunc(staying, func(s *submission) bool { return s.answered }), refused
}

func TestAnEarlierNonceTakesTheRoomOfItsSendersFurthest(t *testing.T) {
	n, a, staying, _ := startFullBehindAGap(t)
	g, last := n.gateways[0], len(staying)-1
	earlier, stranger := g.take(a.into(0, 9)), g.take(n.newAccount().into(0, 1))
	stranger.isRefused(shedWithin, "nearly full", "try again")
	staying[last].isRefused(promptly, "nearly full", "try again")
	for nonce := range uint64(9) {
		g.take(a.into(0, nonce))
	}
	earlier.runs(time.Second)
	for _, s := range staying[:last-1] { // the one before the last may have had to go too, if that was the smaller
		s.runs(time.Second)
	}
	n.isLeftEmpty()
}

func TestAResendOfWhatWasRefusedBehindANonceNeedsNoCore(t *testing.T) {
	n, a, _, refused := startFullBehindAGap(t)
	g := n.gateways[0]
	skimmed, _ := evm.Skim(refused.request.Tx.Raw)
	skimmed.Hash = refused.request.Tx.Hash
	g.occupyCores()
	again := g.take(skimmed)
	if tx := g.Pending(skimmed.Hash); tx == nil || tx.From != a.address() {
		t.Fatalf("its sender is not known: %+v", tx)
	}
	again.isRefused(shedWithin, "nearly full", "try again")
	g.holdAnswers[coreWork] = false
	n.isLeftEmpty()
}
