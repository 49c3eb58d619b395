package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// farSlot is where a contract with namespaced storage might count. No gateway can tell it from an element of a mapping.
const farSlot = 1 << 40

// farMint is mint with its counter there, and its items behind that.
func farMint() []byte {
	p := program.New().Push(farSlot).Op(vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1).Push(farSlot).Op(vm.SSTORE)
	return p.Push(farSlot).Op(vm.ADD, vm.CALLER, vm.SWAP1, vm.SSTORE).Bytes()
}

// countInNamedSlot adds one to the slot that the call's data names.
func countInNamedSlot() *program.Program {
	return program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.CALLDATALOAD, vm.SSTORE)
}

// The second gateway has not heard that the drop has begun, and keeps a buyer's mints in its own lane.
func TestMintsThatStayedAtTheirGatewayJoinTheOthersAfterOneVoid(t *testing.T) {
	drop := addressIn(0, "drop")
	n := start(t, setup{gateways: 2, forerunners: true, contracts: map[common.Address]cluster.Account{drop: {Code: farMint()}}})
	late, buyer := n.gateways[1], n.newAccount()
	late.holdAnswers[updates] = true
	all := n.load("crowd", 2000, 200*ms, drop, firstGateway)
	for nonce := range uint64(4) {
		all = append(all, late.take(buyer.call(nonce, drop, nil)))
	}
	all = append(all, n.load("crowd", 2000, 500*ms, drop, firstGateway)...)
	atMost(n, "the longest wait", longestOf(all), 2*promptly)
	if late.Counts().Stayed == 0 {
		t.Error("none stayed")
	}
	atMost(n, "holds in the gateway's own lane", late.ownLane.Counts.Holds, 0)
}

// Each payee has just been paid through the second gateway, which is slow to settle that.
func TestABurstDoesNotWaitForEachPayeesBalanceInTurn(t *testing.T) {
	const payments = 40
	token := addressIn(0, "token")
	n := start(t, setup{gateways: 2, forerunners: true, contracts: map[common.Address]cluster.Account{token: {Code: countInNamedSlot().Bytes()}}})
	slow, exchange := n.gateways[1], n.newAccount()
	slow.take(n.newAccount().call(0, token, word(farSlot-1).Bytes())).runs(promptly)
	slow.holdAnswers[submissions], n.logReachesHosts = true, time.Second
	for i := range payments {
		slow.take(n.newAccount().call(0, token, word(farSlot+i).Bytes()))
	}
	n.until("they are saved", promptly, func() bool { return len(n.log) == 1+payments })
	n.pass(4 * hop)

	var burst []*submission
	for i := range payments {
		burst = append(burst, n.gateways[0].take(exchange.call(uint64(i), token, word(farSlot+i).Bytes())))
	}
	atMost(n, "the longest wait", longestOf(burst), promptly)
	atMost(n, "voids", n.voids(), 0)
}

// A buyer's count of items names the slot of its next. The gateway's witness of that count is older than its last write.
func TestTheLaneTakesAValueThatItsCacheLacksFromTheOffer(t *testing.T) {
	shop := addressIn(0, "shop")
	code := countInNamedSlot().Op(vm.CALLER, vm.SWAP1, vm.SSTORE)
	n := start(t, setup{contracts: map[common.Address]cluster.Account{shop: {Code: code.Bytes()}}})
	buy := func() { n.gateways[0].take(n.newAccount().call(0, shop, word(farSlot).Bytes())).runs(time.Second) }
	buy()
	n.heat(entry.Key{Address: shop, Kind: entry.Code})
	n.pass(promptly)
	n.lane.cache = cache.New(n.lane.cache.Seed, lru.NewSizeConstrainedCache[common.Hash, []byte](1<<20))
	n.lane.restartWith(3)
	n.pass(200 * ms) // until it has heard the sequencers
	buy()
	if n.lane.Counts.Finished != 1 || n.voids() > 0 {
		t.Errorf("%d voids, and the lane's counts are %+v", n.voids(), n.lane.Counts)
	}
}

// Each mint's slot is taken by the time that its gateway has the witness.
func TestAGatewayRunsAContendedMintOnce(t *testing.T) {
	n := startHot(t, setup{gateways: 2, logTakes: 4 * ms})
	all := n.load("client", 4000, 200*ms, hot, inTurn)
	longestOf(all)
	atMost(n, "the gateways' runs", int(n.counts().Runs), len(all)*11/10)
}

// The plain calls are ready at once, while the mints between them wait for their witnesses.
func TestABurstWithSomeHotCallsGoesThroughOneLane(t *testing.T) {
	n := startHot(t, setup{logTakes: 4 * ms})
	g, a, plain := n.gateways[0], n.newAccount(), addressIn(1, "plain")
	g.take(a.call(0, plain, nil)).runs(promptly)
	var burst []*submission
	for nonce := uint64(1); nonce < 60; nonce += 2 {
		burst = append(burst, g.take(a.call(nonce, hot, nil)), g.take(a.call(nonce+1, plain, nil)))
	}
	atMost(n, "the longest wait", longestOf(burst), promptly)
}

// Each sender's nonces are at both gateways, and come far faster than the lane can take them.
func TestChainsThatWaitForCreditAreNotRunAgainAndAgain(t *testing.T) {
	const senders, each = 8, 200
	n := startHot(t, setup{gateways: 2})
	n.perGas = 2 * time.Nanosecond
	var bots []account
	for range senders {
		bots = append(bots, n.newAccount())
		n.gateways[0].take(bots[len(bots)-1].call(0, hot, nil)).runs(promptly)
	}
	n.pass(promptly)
	var all []*submission
	for i := range senders * each {
		all = append(all, n.gateways[i/senders%2].take(bots[i%senders].call(uint64(1+i/senders), hot, nil)))
	}
	longestOf(all)
	atMost(n, "the gateways' runs", int(n.counts().Runs), 5*len(all)/2)
}

// The second gateway is slow to offer its nonce, and the first gateway's later ones wait for that in the lane.
func TestTheLaneSaysWhatABurstHasWaitedFor(t *testing.T) {
	const later, late = 10, 300 * ms
	n := startHot(t, setup{gateways: 2})
	a := n.newAccount()
	n.gateways[0].take(a.call(0, hot, nil)).runs(promptly)
	n.pass(promptly)
	before := n.lane.Waited
	n.gateways[1].holdQuestions[offers] = true
	burst := []*submission{n.gateways[1].take(a.call(1, hot, nil))}
	for i := range uint64(later) {
		burst = append(burst, n.gateways[0].take(a.call(2+i, hot, nil)))
	}
	n.pass(late)
	n.gateways[1].holdQuestions[offers] = false
	longestOf(burst)
	for i, name := range serial.WaitNames {
		each := (n.lane.Waited[i] - before[i]) / later
		if name == "nonce" {
			each = (each - late).Abs()
		}
		atMost(n, "the error in the wait for "+name, each, promptly)
	}
}

// startTwoDrops returns a network with a hot drop in each group. Those of the second are slow to give witnesses.
func startTwoDrops(t *testing.T, slowBy time.Duration) (n *network, slow common.Address) {
	slow = addressIn(1, "slow drop")
	n = startWithHot(t, map[common.Address][]byte{nearPool: mint().Bytes(), slow: mint().Bytes()})
	longestOf(append(n.load("client", 100, 100*ms, slow, inTurn), n.load("client", 100, 100*ms, nearPool, inTurn)...))
	n.farBy[1] = slowBy
	return n, slow
}

func TestAnAttemptPassesAGuessThatItDoesNotDependOn(t *testing.T) {
	n, slow := startTwoDrops(t, 15*ms)
	stopSlow, stop := n.stream(ms, slow, nil), n.stream(3*ms, nearPool, nil)
	n.pass(500 * ms)
	stopSlow()
	median, _ := stop()
	atMost(n, "the others' median wait", median, 12*ms)
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

// Each mint's witness is overdue. If it were withdrawn, the next would need the same.
func TestMintsGoOnGuessingWhileTheirGroupIsSlow(t *testing.T) {
	const slowBy = 40 * ms
	n, slow := startTwoDrops(t, slowBy)
	all := n.load("client", 1000, 500*ms, slow, inTurn)
	atMost(n, "the longest wait", longestOf(all), 5*slowBy)
	atMost(n, "holds", n.lane.Counts.Holds, 0)
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}
