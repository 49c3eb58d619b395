package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// startStranded returns two gateways, with group 1 down. The client's transactions for that have all its room at the first.
func startStranded(t *testing.T) (n *network, full, other *gateway) {
	n = startHot(t, setup{gateways: 2, waiting: 40})
	n.down[1], full, other = true, n.gateways[0], n.gateways[1]
	var last *submission
	for range 60 {
		last = full.take(n.newAccount().into(1, 0))
	}
	last.isRefused(shedWithin, "group 1", "try again")
	n.heat(entry.Key{Address: hot})
	return n, full, other
}

// occupyCores keeps a gateway's cores from finishing anything, until its hold on their answers ends.
func (g *gateway) occupyCores() {
	g.holdAnswers[coreWork] = true
	for range 4 * cores {
		g.takeFrom("others", g.n.newAccount().into(0, 0))
		g.n.step()
	}
}

func TestACopyThatIsSlowToReachTheLaneIsNotShedForWhatWaitsForAGroup(t *testing.T) {
	n, full, other := startStranded(t)
	n.lane.holdsAttempts = true
	tx := n.newAccount().call(0, hot, nil)
	original := other.take(tx)
	full.occupyCores()
	copied := full.take(tx)
	n.pass(2500 * ms)
	n.lane.holdsAttempts, full.holdAnswers[coreWork] = false, false
	if first, second := original.runs(time.Second), copied.runs(time.Second); first != second {
		t.Errorf("it ran at %d and at %d", first, second)
	}
	n.down[1] = false
	n.isLeftEmpty()
}

func TestNorAreTheLaterNoncesOfACopy(t *testing.T) {
	n, full, other := startStranded(t)
	n.lane.holdsAttempts = true
	a := n.newAccount()
	tx := a.call(0, hot, nil)
	other.take(tx)
	n.pass(promptly)
	all := []*submission{full.take(tx)}
	n.pass(promptly)
	all = append(all, full.take(a.into(0, 1)), full.take(a.into(0, 2)))
	n.pass(2500 * ms)
	n.lane.holdsAttempts = false
	longestOf(all)
	n.down[1] = false
	n.isLeftEmpty()
}

func TestSpareRoomIsBoundedAndNotKeptByWhatComesToWaitForAGroup(t *testing.T) {
	n, full, _ := startStranded(t)
	for range 3 {
		full.occupyCores()
		var all []*submission
		for range 30 {
			all = append(all, full.take(n.newAccount().into(1, 0)))
		}
		n.pass(shedWithin)
		spared := 0
		for _, s := range all {
			if !s.answered {
				spared++
			}
		}
		if spared < 10 || spared > 15 { // the room is for larger ones
			t.Fatalf("%d were spared", spared)
		}
		full.holdAnswers[coreWork] = false
		for _, s := range all {
			if s.await(2 * time.Second); s.err == nil {
				t.Fatal("it has run")
			}
		}
	}
	n.down[1] = false
	n.isLeftEmpty()
}

func TestNorIsAnotherClientsTransactionShedForWhatWaitsForAGroup(t *testing.T) {
	n, full, _ := startStranded(t)
	for client := range 10 { // each takes half of what is left
		var last *submission
		for range 60 {
			last = full.takeFrom(fmt.Sprint("client ", client), n.newAccount().into(1, 0))
		}
		last.isRefused(shedWithin, "group 1", "try again")
	}
	full.occupyCores()
	slow := full.takeFrom("newcomer", n.newAccount().into(0, 0))
	n.pass(2500 * ms)
	full.holdAnswers[coreWork] = false
	slow.runs(time.Second)
	n.down[1] = false
	n.isLeftEmpty()
}

func TestAFewAddressesLeaveANewcomerSomeSpareRoom(t *testing.T) {
	n, full, _ := startStranded(t)
	for _, group := range []entry.Group{1, 0} { // the first round takes the ordinary room, and the second the spare room
		if group == 0 {
			full.occupyCores()
		}
		for client := range 10 {
			for range 60 {
				full.takeFrom(fmt.Sprint("client ", client), n.newAccount().into(group, 0))
			}
			n.pass(shedWithin)
		}
	}
	slow := full.takeFrom("newcomer", n.newAccount().into(0, 0))
	n.pass(2500 * ms)
	full.holdAnswers[coreWork] = false
	slow.runs(time.Second)
}
