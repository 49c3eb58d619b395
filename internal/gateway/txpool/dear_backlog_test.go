package txpool_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

var dearMint = addressIn(0, "dear")

// Each call of dearMint takes about 24 ms, and follows the one before.
func startDear(t *testing.T, gateways int) *network {
	return startDearWith(t, setup{gateways: gateways})
}

func startDearWith(t *testing.T, s setup) *network {
	code := mint().Push(750_000).Op(vm.MLOAD, vm.POP).Bytes()
	s.contracts = map[common.Address]cluster.Account{dearMint: {Code: code}}
	n := start(t, s)
	n.perGas = 20 * time.Nanosecond
	n.heat(entry.Key{Address: dearMint})
	return n
}

// endIn45Seconds demands a receipt or a refusal for each, and that no fewer than least have run.
func (n *network) endIn45Seconds(all []*submission, least int) {
	n.Helper()
	n.pass(45 * time.Second)
	if left := unanswered(all); left > 0 {
		n.Fatalf("%d of %d are unfinished: %v", left, len(all), n.gateways[0].Status().InState)
	}
	ran, last := 0, time.Duration(0)
	for _, s := range all {
		if last = max(last, s.took); s.err == nil {
			ran++
		} else if r := s.refusal(); r == nil || !r.Retry || !strings.Contains(r.Message, "than can be run soon") {
			n.Fatalf("the answer is %v", s.err)
		}
	}
	n.Logf("%d ran, and the last answer took %v", ran, last)
	if ran < least {
		n.Errorf("only %d ran", ran)
	}
	n.isLeftEmpty()
}

func TestABacklogOfDearCallsOnOneKeyEndsIn45Seconds(t *testing.T) {
	n := startDear(t, 1)
	n.endIn45Seconds(n.burst("client", 2500, dearMint, nil), 200)
}

// No gateway knows what the others have, nor how many clients share the key.
func TestDearBacklogsOfManyClientsAndGatewaysEndIn45Seconds(t *testing.T) {
	n := startDear(t, 3)
	var all []*submission
	for i := range 2400 {
		all = append(all, n.gateways[i%3].takeFrom([]string{"a", "b"}[i%2], n.newAccount().call(0, dearMint, nil)))
	}
	n.endIn45Seconds(all, 200)
}

// burstOverShards gives each of eight shards so few very dear calls that it would keep them all, if it were alone.
func burstOverShards(t *testing.T) (*network, []*submission) {
	n := startDearWith(t, setup{gateways: 8, areShards: true})
	n.perGas *= 16
	var all []*submission
	for range 50 * len(n.shards) {
		tx := n.newAccount().call(0, dearMint, nil)
		all = append(all, n.gateways[n.shards.Home(tx.Hash)].take(tx))
	}
	return n, all
}

func TestShardsKeepNoMoreOfADearBacklogThanOnePool(t *testing.T) {
	n, _ := burstOverShards(t)
	n.pass(17 * time.Second)
	kept := 0
	for _, g := range n.gateways {
		kept += g.Status().Jobs - g.Status().InState["lane"]
	}
	atMost(n, "calls that wait at the gateway", kept, 64)
}

func TestAFewCallsOfASecondEachEndIn45Seconds(t *testing.T) {
	known.Bug(t, 288).FailsWith("are unfinished")
	n := startDear(t, 1)
	n.perGas *= 40
	n.endIn45Seconds(n.burst("client", 60, dearMint, nil), 1)
}

// The lane would take them faster than it runs them, and what it has can't be refused.
func TestADearBacklogThatIsSpreadOverShardsEndsIn45Seconds(t *testing.T) {
	n, all := burstOverShards(t)
	n.endIn45Seconds(all, 50)
}

// Sixty-four of these at each gateway would take over a minute.
func TestAFloodOfVeryDearCallsLeavesLittleBehind(t *testing.T) {
	n := startDear(t, 3)
	n.perGas *= 16
	var all []*submission
	for i := range 2000 {
		all = append(all, n.gateways[i%3].take(n.newAccount().call(0, dearMint, nil)))
		n.pass(10 * ms)
	}
	n.endIn45Seconds(all, 40)
}

func TestADearBacklogIsBoundedWhileAGroupThatItDoesNotNeedIsDown(t *testing.T) {
	n := startDear(t, 1)
	n.down[1] = true
	other := n.gateways[0].takeFrom("other", n.newAccount().into(1, 0))
	all := n.burst("client", 2500, dearMint, nil)
	n.send(44*time.Second, nil, func() { n.down[1] = false })
	n.endIn45Seconds(all, 200)
	other.runs(promptly)
}

// If a nonce were refused before a later one, that would be left with a gap.
func TestADearChainLosesItsFurthestNonces(t *testing.T) { dearChainEnds(t, 1000) }

// Some nonces beyond protocol.MaxPending reach the lane ahead of their turn. They are refused once it has returned them.
func TestAVeryLongDearChainEndsIn45Seconds(t *testing.T) {
	dearChainEnds(t, 1500)
}

func dearChainEnds(t *testing.T, length uint64) {
	n := startDear(t, 1)
	a := n.newAccount()
	var all []*submission
	for i := range length {
		all = append(all, n.gateways[0].take(a.call(i^1, dearMint, nil)))
	}
	n.endIn45Seconds(all, 200)
}

func TestAShortDearBacklogOutlastsAStall(t *testing.T) {
	n := startDear(t, 1)
	all := n.burst("client", 200, dearMint, nil)
	n.pass(2500 * ms)
	n.stalled = true
	n.pass(4 * time.Second)
	n.stalled = false
	n.endIn45Seconds(all, len(all))
}

func TestDearCallsThatWaitForAGroupAreOnlyDelayed(t *testing.T) {
	n := startDear(t, 1)
	n.gateways[0].take(n.newAccount().call(0, dearMint, nil)).runs(time.Second)
	n.down[0] = true
	n.pass(3 * time.Second)
	all := n.burst("client", 700, dearMint, nil)
	n.pass(5 * time.Second)
	n.down[0] = false
	for _, s := range all {
		s.runs(2 * time.Minute)
	}
}

// The calls grow late before the first of them is parked, and most have yet to run when the group returns.
func TestADearChainThatIsSentInAnOutageIsOnlyDelayed(t *testing.T) {
	n := startDear(t, 1)
	n.gateways[0].take(n.newAccount().call(0, dearMint, nil)).runs(time.Second)
	n.down[0] = true
	n.pass(3 * time.Second)
	a := n.newAccount()
	var all []*submission
	for nonce := range uint64(600) {
		all = append(all, n.gateways[0].take(a.call(nonce, dearMint, nil)))
	}
	n.pass(12 * time.Second)
	n.down[0] = false
	for _, s := range all {
		s.runs(2 * time.Minute)
	}
}

// The group returns before any of the chain has been parked.
func TestAShortOutageGetsNoneOfADearChainRefusedThatHasRoomToSpare(t *testing.T) {
	sendDearChainInShortOutage(t, 318)
}

// This chain is about as long as can be kept.
func TestAShortOutageGetsNoneOfADearChainRefused(t *testing.T) {
	known.Bug(t, 318).FailsWith("after an outage of 500ms")
	sendDearChainInShortOutage(t, 370)
}

func sendDearChainInShortOutage(t *testing.T, length uint64) {
	for _, outage := range []time.Duration{0, 500 * ms} {
		t.Run(outage.String(), func(t *testing.T) {
			n := startDear(t, 1)
			n.gateways[0].take(n.newAccount().call(0, dearMint, nil)).runs(time.Second)
			n.pass(3 * time.Second)
			n.down[0] = outage > 0
			a := n.newAccount()
			var all []*submission
			for nonce := range length {
				all = append(all, n.gateways[0].take(a.call(nonce, dearMint, nil)))
			}
			n.pass(outage)
			n.down[0] = false
			for _, s := range all {
				if s.await(2 * time.Minute); s.err != nil {
					t.Fatalf("after an outage of %v, a call got %v", outage, s.err)
				}
			}
		})
	}
}
