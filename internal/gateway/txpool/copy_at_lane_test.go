package txpool_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// startSlowLane returns two gateways, with group 1 down and a lane that gets nothing saved. The first has no room left for a transaction that waits.
func startSlowLane(t *testing.T) (n *network, full, other *gateway) {
	n = startHot(t, setup{gateways: 2, waiting: 1})
	n.down[1] = true
	n.gateways[0].fill()
	n.heat(entry.Key{Address: hot})
	n.lane.holdsAttempts = true
	return n, n.gateways[0], n.gateways[1]
}

func TestACopyOfWhatIsAtTheLaneNeedsNoRoomToWait(t *testing.T) {
	for _, wait := range []time.Duration{1100 * ms, 1700 * ms, 3500 * ms} {
		t.Run(wait.String(), func(t *testing.T) {
			n, full, other := startSlowLane(t)
			tx := n.newAccount().call(0, hot, nil)
			original := other.take(tx)
			n.pass(promptly)
			copied := full.take(tx)
			if n.pass(wait); full.Counts().Returned == 0 {
				t.Fatal("the lane never returned the copy")
			}
			n.lane.holdsAttempts = false
			if first, second := original.runs(time.Second), copied.runs(time.Second); first != second {
				t.Errorf("it ran at %d and at %d", first, second)
			}
			n.down[1] = false
			n.isLeftEmpty()
		})
	}
}

func TestARivalOfWhatIsAtTheLaneLearnsThatItHasLost(t *testing.T) {
	n, full, other := startSlowLane(t)
	a := n.newAccount()
	winner := other.take(a.call(0, hot, nil))
	n.pass(promptly)
	loser := full.take(a.call(0, hot, []byte{1}))
	n.pass(shedWithin)
	n.lane.holdsAttempts = false
	winner.runs(time.Second)
	loser.isRefused(time.Second, "nonce too low")
	n.down[1] = false
	n.isLeftEmpty()
}

// The copy comes to wait for a core, so the lane no longer says that it has the other.
func TestACopyThatComesToWaitForSomethingElseIsShed(t *testing.T) {
	n, full, other := startSlowLane(t)
	tx := n.newAccount().call(0, hot, nil)
	other.take(tx)
	n.pass(promptly)
	copied := full.take(tx)
	if n.pass(shedWithin); copied.answered {
		t.Fatalf("it was turned away at once: %v", copied.err)
	}
	other.paused, full.holdAnswers[coreWork] = true, true
	for range 4 * cores {
		full.takeFrom("others", n.newAccount().into(0, 0))
		n.step()
	}
	copied.isRefused(2*time.Second+promptly, "the gateway is overloaded")
}

// The news that the nonce is taken overtakes the lane's word that it has the original. So no more news will end the copy's rest.
func TestACopyThatIsReturnedAfterItsOriginalHasRunRestsBriefly(t *testing.T) {
	n, full, other := startSlowLane(t)
	tx := n.newAccount().call(0, hot, nil)
	original := other.take(tx)
	n.pass(promptly)
	copied := full.take(tx)
	n.until("the lane has returned it", promptly, func() bool { return full.Counts().Returned > 0 })
	offers := full.Counts().Offers
	full.holdAnswers[reports] = true
	n.until("it is offered again", time.Second, func() bool { return full.Counts().Offers > offers })
	n.pass(promptly)
	n.lane.holdsAttempts = false
	original.runs(time.Second)
	n.pass(promptly)
	full.holdAnswers[reports] = false
	copied.runs(400 * ms)
}
