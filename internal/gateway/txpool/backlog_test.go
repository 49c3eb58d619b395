package txpool_test

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// These tests are of what could make a backlog feed itself: resends, early nonces, and work that is done twice.

// Each call is also sent to a gateway whose cores have a long queue. Half of the clients give up there.
func TestAResendElsewhereWaitsOnlyForItsOriginal(t *testing.T) {
	const queue, calls = 3000, 20
	n := start(t, setup{gateways: 2})
	first, second := n.gateways[0], n.gateways[1]
	n.perGas = 50 * time.Nanosecond
	tasks := 0
	second.onTask = func(task *draft.Task) {
		if _, checked := task.Gas(); checked {
			tasks++
		}
	}
	var all []*submission
	for range queue {
		all = append(all, second.take(n.newAccount().call(0, idle, nil)))
	}
	var copies []*submission
	for i := range calls {
		tx := n.newAccount().call(0, idle, nil)
		all = append(all, first.take(tx))
		if resent := second.take(tx); i%2 == 0 {
			second.Abandon(&resent.request, context.Canceled)
		} else {
			copies = append(copies, resent)
		}
	}
	atMost(n, "a resend's wait", longestOf(copies), promptly)
	if unanswered(all) < queue/2 {
		t.Fatal("there was no queue")
	}
	longestOf(all)
	atMost(n, "signatures that the second gateway checked", tasks, queue+len(copies))
	n.isLeftEmpty()
}

// Each sender has ten nonces waiting at one gateway when its next come to another, where its client has a backlog.
func TestNoncesFarAheadOfASenderThatStandsStillAreOfferedOnce(t *testing.T) {
	const senders, each = 50, 10
	n := startPools(t, setup{gateways: 2})
	n.down[1] = true
	all := []*submission{n.gateways[1].take(n.newAccount().into(1, 0))}
	n.pass(1100 * ms)
	for range senders {
		a := n.newAccount()
		for nonce := range uint64(each) {
			all = append(all, n.gateways[0].take(a.into(1, nonce)), n.gateways[1].take(a.call(each+nonce, nearPool, nil)))
		}
	}
	n.pass(time.Second)
	n.down[1] = false
	longestOf(all)
	atMost(n, "offers of the later nonces", n.gateways[1].Counts().Offers, senders*each*11/10)
	n.isLeftEmpty()
}

// The first of a sender's transactions is run again now and then, to see whether it still needs its group.
func TestNoncesBehindAGroupThatIsDownAreNotOfferedAgain(t *testing.T) {
	n := startPools(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	n.down[1] = true
	all := []*submission{g.take(a.into(1, 0))}
	for nonce := range uint64(100) {
		all = append(all, g.take(a.call(1+nonce, nearPool, nil)))
	}
	n.pass(time.Second)
	before := g.Counts()
	n.pass(2 * time.Second)
	if g.Counts().Runs == before.Runs {
		t.Fatal("the first was never run again")
	}
	atMost(n, "offers while the group was down", g.Counts().Offers-before.Offers, 0)
	n.down[1] = false
	longestOf(all)
	n.isLeftEmpty()
}

// The lane freezes with a long queue, which another then works off. It wakes to find itself named again.
func TestALaneThatWakesDoesNotSubmitWhatOthersHaveRun(t *testing.T) {
	n := startPools(t, setup{gateways: 2})
	n.lane.freeAt = n.now + time.Hour
	var all []*submission
	for client := range 20 {
		all = append(all, n.burst(string(rune('a'+client)), 50, nearPool, nil)...)
	}
	n.pass(promptly * 4)
	n.lane.paused, n.lane.holdAnswers[updates] = true, true
	longestOf(all)

	n.lane.paused = false
	n.until("it is named again", time.Second, func() bool { return n.gateways[0].Status().Lane.Node == n.lane.name })
	n.pass(promptly)
	n.lane.freeAt = n.now
	n.pass(time.Second)
	if n.lane.Counts.Offers < uint64(len(all))/2 {
		t.Fatalf("it had only %d offers", n.lane.Counts.Offers)
	}
	atMost(n, "attempts that were turned down", n.lane.Counts.TurnedDown, 10)
	n.lane.holdAnswers[updates] = false
	n.isLeftEmpty()
}

func TestNoncesBehindAGapLeaveTheirClientItsCores(t *testing.T) {
	book := addressIn(0, "book")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{book: {Code: tally(500)}}})
	n.perGas = 0
	g, a := n.gateways[0], n.newAccount()
	g.take(a.call(0, book, nil)).runs(promptly)
	for nonce := range uint64(200) {
		g.take(a.call(2+nonce, book, nil))
	}
	n.pass(130 * ms)
	if g.Status().InState["lane"] == 0 {
		t.Fatal("none went ahead")
	}
	atMost(n, "the longest wait", longestOf([]*submission{g.take(a.call(1, book, nil)), g.take(n.newAccount().into(0, 0))}), promptly)
}

func TestOneClientsLateNoncesDoNotDelayAnothersRefusal(t *testing.T) {
	n := start(t, setup{})
	g := n.gateways[0]
	gap := g.takeFrom("victim", n.newAccount().into(0, 5))
	for range 2 {
		a := n.newAccount()
		g.takeFrom("other", a.into(0, 1))
		n.pass(1200 * ms)
		g.takeFrom("other", a.into(0, 0))
		n.pass(2 * time.Second)
	}
	gap.isRefused(promptly, "nonce too high")
}

// The wait in the lane's queue is long then, but a smaller window would not shorten it.
func TestOneClientsHoldsDoNotCloseAnothersWindow(t *testing.T) {
	n, nft, walker := startWalker(t, 64)
	n.heat(entry.Key{Address: nft})
	stop := n.stream(ms, nft, nil)
	for range 200 {
		n.burst("flood", 1, walker, nil)
		n.pass(10 * ms)
	}
	if n.lane.Counts.Holds < 20 {
		t.Fatalf("the lane held only %d times", n.lane.Counts.Holds)
	}
	_, longest := stop()
	atMost(n, "a mint's wait", longest, 4*promptly)
}

// The client has given up, and its transaction ends before it sends the same bytes again. By then the cores have a long queue.
func TestAResendOfWhatHasJustEndedCostsNothing(t *testing.T) {
	n := start(t, setup{})
	g, tx := n.gateways[0], n.newAccount().into(0, 0)
	first := g.take(tx)
	g.Abandon(&first.request, context.DeadlineExceeded)
	n.pass(3 * time.Second)
	for _, about := range []topic{coreWork, nonces, outcomes, others} {
		g.holdAnswers[about] = true
	}
	if position := g.take(tx).runs(0); position != first.attempts()[0].Position {
		t.Errorf("its receipt has position %d", position)
	}

	g.holdAnswers = [topics]bool{}
	n.pass(10 * time.Second)
	late := g.take(tx)
	if late.answered {
		t.Error("its result is kept for good")
	}
	late.runs(promptly)
}

// Each client gives up after 100 ms, and its resend takes 50 ms to arrive. So a third of the outcomes find no request.
func TestResendsAddNoWorkToABacklog(t *testing.T) {
	const burst = 2000
	n := start(t, setup{})
	n.perGas = 100 * time.Nanosecond
	g, checks, receipts := n.gateways[0], 0, 0
	g.onTask = func(task *draft.Task) {
		if _, checked := task.Gas(); checked {
			checks++
		}
	}
	var send func(tx *evm.Tx)
	send = func(tx *evm.Tx) {
		s := g.take(tx)
		n.send(100*ms, nil, func() {
			if g.Abandon(&s.request, context.DeadlineExceeded); s.err == nil {
				receipts++
			} else {
				n.send(50*ms, nil, func() { send(tx) })
			}
		})
	}
	for range burst {
		send(n.newAccount().into(0, 0))
	}
	n.until("all have receipts", 10*time.Second, func() bool { return receipts == burst })
	if g.Counts().Unknown < burst {
		t.Fatal("there was no backlog")
	}
	atMost(n, "signature checks", checks, burst)
}
