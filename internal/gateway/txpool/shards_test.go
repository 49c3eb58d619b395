package txpool_test

import "testing"

// Each transaction follows a gap that is beyond its sender's reach, and first waits for most of a second at a shard that does not own its sender.
func TestAHandOverDoesNotPutOffARefusal(t *testing.T) {
	n := start(t, setup{gateways: 2, areShards: true, waiting: 2})
	a := n.newAccount()
	home := n.gateways[1-n.shards.Owner(a.address())]
	home.holdAnswers[coreWork] = true
	var all []*submission
	for nonce := range uint64(20) {
		all = append(all, home.take(a.into(0, 400+nonce)))
	}
	n.pass(800 * ms)
	home.holdAnswers[coreWork] = false
	n.pass(400 * ms)
	atMost(n, "transactions that still wait", unanswered(all), 2)
}
