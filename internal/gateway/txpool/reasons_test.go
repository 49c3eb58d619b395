package txpool_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/model/cluster"
)

// These tests are of the reason that a refusal gives when there is no room for its transaction to wait.

// reasonsOf waits for the answers, and counts the refusals by their words.
func reasonsOf(all []*submission) map[string]int {
	reasons := map[string]int{}
	for _, s := range all {
		if s.await(time.Minute); s.refusal() != nil {
			reasons[s.refusal().Message]++
		}
	}
	return reasons
}

// Hosts work without a break, but are given more than they can run.
func TestAGroupThatIsOnlySlowIsNotCalledDown(t *testing.T) {
	n := start(t, setup{waiting: 1})
	n.hostsNeed = 4 * ms
	var all []*submission
	for range 2500 {
		all = append(all, n.gateways[0].take(n.newAccount().into(1, 0)))
		n.pass(2 * ms)
	}
	reasons := reasonsOf(all)
	if len(reasons) == 0 {
		t.Fatal("none was refused")
	}
	for reason, times := range reasons {
		if strings.Contains(reason, "down") {
			t.Errorf("%d were told: %s", times, reason)
		}
	}
}

func TestAGroupThatHasReturnedIsNotCalledSilent(t *testing.T) {
	n := start(t, setup{waiting: 1})
	n.down[1] = true
	var all []*submission
	for range 2000 {
		all = append(all, n.gateways[0].take(n.newAccount().into(1, 0)))
	}
	n.pass(900 * ms)
	n.gateways[0].awaitWaiting(1, len(all))
	n.down[1], n.hostsNeed, n.perGas = false, ms, 100*time.Nanosecond
	reasons := reasonsOf(all)
	if reasons["group 1 is working off a backlog and too many transactions wait for it: try again later"] == 0 {
		t.Errorf("the refusals are %v", reasons)
	}
	for reason, times := range reasons {
		if strings.Contains(reason, "down") || strings.Contains(reason, "not answering") {
			t.Errorf("%d were told: %s", times, reason)
		}
	}
}

// The gateway is idle. The client's first transactions have all of its stake, and wait for the lane.
func TestAClientThatWaitsForItsStakeIsToldSo(t *testing.T) {
	n := startHot(t, setup{waiting: 1})
	g := n.gateways[0]
	g.meter, g.holdAnswers[reports] = quota.NewMeter(cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 1 << 20}), true
	var all []*submission
	for range 10 {
		all = append(all, g.takeFrom(keyless, n.newAccount().call(0, hot, nil)))
	}
	n.pass(shedWithin)
	g.holdAnswers[reports] = false
	if reasons := reasonsOf(all); reasons["too many of this client's transactions are unfinished: try again later"] == 0 {
		t.Errorf("the refusals are %v", reasons)
	}
}
