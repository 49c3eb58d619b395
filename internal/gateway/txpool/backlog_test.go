package txpool_test

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/txpool"
)

// These tests are of what could make a backlog feed itself: resends, early nonces, and work that is done twice.

// Each call is also sent to a gateway whose cores have a long queue. Half of the clients give up there.
func TestAResendElsewhereWaitsOnlyForItsOriginal(t *testing.T) {
	const queue, calls = 3000, 20
	n := start(t, setup{gateways: 2})
	first, second := n.gateways[0], n.gateways[1]
	n.perGas = 50 * time.Nanosecond
	tasks := 0
	second.onTask = func(task *txpool.Task) {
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
	if n.lane.Counts.Taken < uint64(len(all))/2 {
		t.Fatalf("it had only %d offers", n.lane.Counts.Taken)
	}
	atMost(n, "attempts that were turned down", n.lane.Counts.TurnedDown, 10)
	n.lane.holdAnswers[updates] = false
	n.isLeftEmpty()
}
