package txpool_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

// These tests are of backlogs in which most transactions only wait for their senders' earlier nonces.

// A chain is one sender's nonces from 1 on, which wait for its first.
type chain struct {
	account
	client string
	sent   []*submission
}

// pileUp has each sender send so many nonces, to the gateways in turn, and more slowly than the log could have taken them.
func (n *network) pileUp(lengths []int, clients int) (chains []*chain) {
	for i := range lengths {
		chains = append(chains, &chain{account: n.newAccount(), client: fmt.Sprint("client ", i%clients)})
	}
	for nonce, sends := 1, true; sends; nonce++ {
		sends = false
		for i, c := range chains {
			if nonce <= lengths[i] {
				c.sent, sends = append(c.sent, n.gateways[(i+nonce)%len(n.gateways)].takeFrom(c.client, c.into(1, uint64(nonce)))), true
			}
		}
		n.pass(35 * ms)
	}
	n.pass(1100 * ms)
	return chains
}

// release sends each chain's first nonce, and returns how many offers it took until all had run.
func (n *network) release(chains []*chain) (offers uint64) {
	before := n.counts().Offers
	for i, c := range chains {
		n.gateways[i%len(n.gateways)].takeFrom(c.client, c.into(1, 0))
	}
	for _, c := range chains {
		for _, s := range c.sent {
			s.runs(5 * time.Second)
		}
	}
	return n.counts().Offers - before
}

func TestABacklogOfManySendersLeavesTheLaneToItsLongestChains(t *testing.T) {
	const senders, short, long = 400, 8, 80
	for name, clients := range map[string]int{"of one client": 1, "each its own client": senders} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{gateways: 2})
			lengths := []int{long}
			for len(lengths) < senders {
				lengths = append(lengths, short)
			}
			chains := n.pileUp(lengths, clients)
			n.logTakes = 10 * ms
			began := n.now
			offers := n.release(chains)
			atMost(n, "offers", offers, senders*short/4)
			atMost(n, "trips to the log, one after another", int((n.now-began)/n.logTakes), long/2)
		})
	}
}

// A lane that is short of cores would carry less than these senders could by themselves.
func TestABacklogOfFewSendersLeavesTheLaneRoomToo(t *testing.T) {
	known.Bug(t, 640).FailsWith("that is more than")
	const senders, each = 100, 8
	n := start(t, setup{gateways: 2})
	chains := n.pileUp(slices.Repeat([]int{each}, senders), 1)
	n.logTakes = 10 * ms
	atMost(n, "offers", n.release(chains), senders*each/4)
}

func TestAnothersBacklogKeepsNoChainThatIsOnTimeFromTheLane(t *testing.T) {
	n := start(t, setup{})
	n.pileUp(slices.Repeat([]int{6}, 400), 1)
	n.logTakes = slowLog
	a := n.newAccount()
	var all []*submission
	for nonce := range uint64(7) {
		all = append(all, n.gateways[0].take(a.into(0, nonce)))
	}
	atMost(n, "trips to the log, one after another", int(longestOf(all)/slowLog), 3)
}

// Every other nonce comes late, at another gateway. So the senders move for 20 s, and the first gateway's earliest nonces are as a rule in the lane.
func TestCheapCallsThatWaitLongForTheirEarlierNoncesAreNotRefused(t *testing.T) {
	const senders, each = 4, 120
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{nearPool: {Code: counting()}}})
	n.heat(entry.Key{Address: nearPool})
	var accounts []account
	var all []*submission
	for range senders {
		accounts = append(accounts, n.newAccount())
	}
	for nonce := uint64(1); nonce < 2*each; nonce += 2 {
		for _, a := range accounts {
			all = append(all, n.gateways[0].take(a.call(nonce, nearPool, nil)))
		}
	}
	for nonce := uint64(0); nonce < 2*each; nonce += 2 {
		for _, a := range accounts {
			all = append(all, n.gateways[1].take(a.call(nonce, nearPool, nil)))
		}
		n.pass(170 * ms)
	}
	for _, s := range all {
		s.runs(time.Second)
	}
	n.isLeftEmpty()
}
