package txpool_test

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// An overload comes from senders of which a few are far busier than the rest. Each call goes to any gateway, and so does each resend.
type overload struct {
	perSecond, seconds int
	to                 []common.Address // each call has any of these
	timeOut            time.Duration
}

// run returns the receipts of each second, until all calls have theirs.
func (o overload) run(n *network) (receipts []int) {
	const senders = 4000
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.01, 20, senders-1)
	accounts, nonces := make([]account, senders), make([]uint64, senders)
	for i := range accounts {
		accounts[i] = n.newAccount()
	}
	var open step.FIFO[*submission]
	send := func(tx *evm.Tx) { open.Push(n.gateways[random.IntN(len(n.gateways))].take(tx)) }
	began, sent := n.now, 0
	for left := o.perSecond * o.seconds; left > 0; left -= receipts[len(receipts)-1] {
		if len(receipts) > 4*o.seconds {
			n.Fatalf("%d calls are left, after these receipts: %v", left, receipts)
		}
		before := n.counts().Committed
		for range time.Second / hop {
			for due := min(int((n.now-began).Seconds()*float64(o.perSecond)), o.perSecond*o.seconds); sent < due; sent++ {
				i := zipf.Uint64()
				send(accounts[i].call(nonces[i], o.to[random.IntN(len(o.to))], nil))
				nonces[i]++
			}
			for open.Len() > 0 && n.now-open.Peek().sentAt >= o.timeOut {
				s := open.Pop()
				if s.gateway.Abandon(&s.request, context.DeadlineExceeded); s.err != nil {
					send(s.tx)
				}
			}
			n.step()
		}
		receipts = append(receipts, int(n.counts().Committed-before))
	}
	n.Logf("receipts in each second: %v; %+v", receipts, n.counts())
	return receipts
}

// The load is twice the ceiling. Most calls wait for longer than their clients do.
func TestResendsAtOtherGatewaysAddNoWork(t *testing.T) {
	for name, c := range map[string]struct {
		to      common.Address
		perGas  time.Duration
		ceiling int
	}{
		"the lane is the limit":   {nearPool, 20 * time.Nanosecond, 1900},
		"the cores are the limit": {idle, 200 * time.Nanosecond, 2600},
	} {
		t.Run(name, func(t *testing.T) {
			n := startPools(t, setup{gateways: 3})
			n.perGas = c.perGas
			checks := 0
			for _, g := range n.gateways {
				g.onTask = func(task *draft.Task) {
					if _, checked := task.Gas(); checked {
						checks++
					}
				}
			}
			load := overload{2 * c.ceiling, 4, []common.Address{c.to}, 1500 * ms}
			if least := slices.Min(load.run(n)[:2*load.seconds-1]); least < c.ceiling*9/10 {
				t.Errorf("a second had %d receipts, of %d at the ceiling", least, c.ceiling)
			}
			n.isLeftEmpty()
			calls := load.perSecond * load.seconds
			atMost(n, "signatures checked", checks, calls*21/20)
			atMost(n, "offers", int(n.counts().Offers), calls*21/20)
		})
	}
}

// A third of the calls need the lane, which can take half of those. Soon most senders have several calls of both kinds waiting.
func TestAnOverloadedLaneGetsLittleThatCouldDoWithoutIt(t *testing.T) {
	for name, waiting := range map[string]int{"with room for all": 0, "with room for half as jobs": 2000} {
		t.Run(name, func(t *testing.T) {
			n := startPools(t, setup{gateways: 2, waiting: waiting})
			n.perGas = 40 * time.Nanosecond
			load := overload{5700, 4, []common.Address{nearPool, idle, idle}, 1500 * ms}
			for _, g := range n.gateways {
				g.refusesOnlyWhenFull(cmp.Or(waiting, math.MaxInt))
			}
			seconds, counts := len(load.run(n)), n.counts()
			atMost(n, "seconds", seconds, 2*load.seconds+1)
			atMost(n, "offers to the named lane", int(counts.Offers-counts.Stayed), load.perSecond*load.seconds*2/5)
			if isFull := waiting != 0; isFull != (counts.Refused > 0) {
				t.Errorf("%d were refused", counts.Refused)
			}
			atMost(n, "refusals", int(counts.Refused), load.perSecond*load.seconds/50)
			n.isLeftEmpty()
		})
	}
}

// refusesOnlyWhenFull demands from now on that the gateway has had so large a backlog just before each refusal.
func (g *gateway) refusesOnlyWhenFull(waiting int) {
	n, refused, fullAt := g.n, g.Counts().Refused, -time.Hour
	var look func()
	look = func() {
		if g.Status().Backlog >= waiting {
			fullAt = n.now
		}
		if g.Counts().Refused > refused && n.now-fullAt > 10*ms {
			n.Fatalf("%s has refused a transaction with a backlog of %d", g.name, g.Status().Backlog)
		}
		refused = g.Counts().Refused
		n.send(hop, nil, look)
	}
	look()
}

// L4. The client's senders wait for the lane, and their later nonces take much of its room. Its calls are mixed, so they make no streak.
func TestAClientsQuietCallsPassItsSendersBacklogs(t *testing.T) {
	n := startPools(t, setup{gateways: 2, waiting: 2000})
	n.perGas = 20 * time.Nanosecond
	load := overload{5000, 2, []common.Address{nearPool, nearPool, nearPool, idle}, 1500 * ms}
	var quiet []*submission
	for i := range 10 * load.seconds {
		n.send(time.Duration(i)*100*ms, nil, func() {
			quiet = append(quiet, n.gateways[0].take(n.newAccount().call(0, idle, nil)), n.gateways[1].take(n.newAccount().call(0, farPool, nil)))
		})
	}
	if seconds := len(load.run(n)); seconds <= load.seconds+1 {
		t.Fatal("there was no backlog")
	}
	atMost(n, "the quiet calls' longest wait", longestOf(quiet), promptly)
	n.isLeftEmpty()
}

func (n *network) counts() (sum txpool.Counts) {
	for _, g := range n.gateways {
		sum.Add(g.Counts())
	}
	return sum
}

// startBacklogs gives each of two gateways a backlog. The last call of the first has timed out.
func startBacklogs(t *testing.T) (n *network, all []*submission, last *submission) {
	n = startPools(t, setup{gateways: 2})
	n.perGas = 40 * time.Nanosecond
	all = n.load("client", 20_000, 150*ms, nearPool, func(call int) int { return call % 2 })
	last = n.gateways[0].take(n.newAccount().call(0, nearPool, nil))
	n.pass(1200 * ms)
	n.gateways[0].Abandon(&last.request, context.DeadlineExceeded)
	return n, all, last
}

// A client hangs up after each resend. The original's gateway is not told of that, so it must stop taking them.
func TestResendsThatWereGivenUpDoNotPileUpAtTheirOriginal(t *testing.T) {
	n, _, last := startBacklogs(t)
	second := n.gateways[1]
	for range 100 {
		second.Abandon(&second.take(last.tx).request, context.Canceled)
	}
	resend := second.take(last.tx)
	n.until("the second gateway makes a job of it", 4*promptly, func() bool { return second.Pending(last.tx.Hash) != nil })
	resend.runs(10 * time.Second)
	n.isLeftEmpty()
}

// The last call of the first gateway is sent again to the second, and waits for its original.
func TestAResendOutlivesTroubleAtTheGatewayOfItsOriginal(t *testing.T) {
	for name, trouble := range map[string]func(first, second *gateway){
		"none":              nil,
		"that gateway dies": func(first, _ *gateway) { first.killed = true },
		"its news is lost":  func(_, second *gateway) { second.holdAnswers[backlogs] = true },
		"it hears nothing":  func(first, _ *gateway) { first.holdAnswers[backlogs] = true },
		"it refuses":        func(first, _ *gateway) { first.quota = &protocol.Refusal{Message: "over quota"} },
	} {
		t.Run(name, func(t *testing.T) {
			n, all, last := startBacklogs(t)
			first, second := n.gateways[0], n.gateways[1]
			resend := second.take(last.request.Tx)
			if n.step(); resend.answered || second.Pending(last.request.Tx.Hash) != nil {
				t.Fatal("the resend does not wait for its original")
			}
			if trouble != nil {
				trouble(first, second)
			}
			all[len(all)-1].runs(10 * time.Second)
			resend.runs(4 * promptly)
			n.isLeftEmpty()
		})
	}
}
