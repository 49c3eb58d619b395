package txpool_test

import "testing"

func TestAChainThatTouchesNothingHotNeedsNoOtherNodesLane(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	g.holdQuestions[offers] = true
	var all []*submission
	for nonce := range uint64(100) {
		all = append(all, g.take(a.into(0, nonce)))
	}
	atMost(n, "the longest wait", longestOf(all), promptly)
	if counts := g.Counts(); counts.Stayed == 0 || counts.Stayed != counts.Offers {
		t.Errorf("%d of %d offers stayed", counts.Stayed, counts.Offers)
	}
	n.isLeftEmpty()
}
