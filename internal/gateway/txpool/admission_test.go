package txpool_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// Each of these tests is the case that a rule of admission was made for. journal/switching-off.md has their figures without it.

func atMost[T cmp.Ordered](n *network, what string, got, limit T) {
	n.Helper()
	if n.Logf("%s: %v", what, got); got > limit {
		n.Errorf("that is more than %v", limit)
	}
}

// burst sends so many calls at once, each from a new account.
func (n *network) burst(client string, calls int, to common.Address, data []byte) (all []*submission) {
	for range calls {
		all = append(all, n.gateways[0].takeFrom(client, n.newAccount().call(0, to, data)))
	}
	return all
}

// longestOf demands receipts for all.
func longestOf(all []*submission) (longest time.Duration) {
	for _, s := range all {
		s.runs(30 * time.Second)
		longest = max(longest, s.took)
	}
	return longest
}

// runs counts the predictions of all gateways and lanes.
func (n *network) runs() (count int) {
	for _, g := range n.gateways {
		count += int(g.Counts().Runs)
	}
	for _, l := range n.lanes {
		count += int(l.Counts.Runs)
	}
	return count
}

func unanswered(all []*submission) (count int) {
	for _, s := range all {
		if !s.answered {
			count++
		}
	}
	return count
}

// At an idle address a run takes 0.4 ms. At the others it takes 2.3 ms, 20 ms, and 80 ms, which is over the budget of gas.
var idle, dear, dearer, dearest = addressIn(0, "idle"), addressIn(0, "dear"), addressIn(0, "dearer"), addressIn(0, "dearest")

func startShortOfCores(t *testing.T) *network {
	n := start(t, setup{contracts: map[common.Address]cluster.Account{
		dear:    {Code: program.New().Push(200_000).Op(vm.MLOAD).Bytes()},
		dearer:  {Code: program.New().Push(700_000).Op(vm.MLOAD).Bytes()},
		dearest: {Code: burn(program.New()).Bytes()},
	}})
	n.perGas = 20 * time.Nanosecond
	for _, to := range []common.Address{idle, dear, dearer, dearest} {
		longestOf(n.burst("first", 1, to, nil))
	}
	return n
}

// The flood's own later calls of the same contract wait their turn.
func TestAFloodLeavesCoresForOtherClientsAndOtherContracts(t *testing.T) {
	n := startShortOfCores(t)
	flood := n.burst("flood", 800, dear, nil)
	client, contract := n.burst("other", 1, dear, nil), n.burst("flood", 1, idle, nil)
	n.pass(250 * ms)
	if unanswered(flood) < 100 {
		t.Fatal("the flood is over")
	}
	laterClient, laterContract := n.burst("later", 10, dear, nil), n.burst("flood", 10, idle, nil)
	atMost(n, "another client's wait", longestOf(append(client, laterClient...)), promptly)
	atMost(n, "another contract's wait", longestOf(append(contract, laterContract...)), promptly)
}

// Until its code has come, each of the flood's calls looks as if it cost nothing.
func TestCallsThatTurnOutDearHoldUpNobodyInTheirBatch(t *testing.T) {
	n := start(t, setup{contracts: map[common.Address]cluster.Account{dearest: {Code: burn(program.New()).Bytes()}}})
	n.perGas = 20 * time.Nanosecond
	n.burst("flood", 400, dearest, nil)
	stop := n.stream(hop, idle, nil)
	n.pass(promptly)
	_, longest := stop()
	atMost(n, "a light call's wait", longest, 2*promptly)
}

func TestTheBacklogMovesThoughNewCallsFillTheCores(t *testing.T) {
	n := startShortOfCores(t)
	n.gateways[0].holdAnswers[coreWork] = true
	backlog := n.burst("client", 40, dear, nil)
	n.pass(250 * ms)
	n.gateways[0].holdAnswers[coreWork] = false
	for range 500 * ms / hop {
		n.burst("client", 1, dear, nil)
		n.step()
	}
	atMost(n, "left of the backlog", unanswered(backlog), 0)
}

func TestCoresAreSharedByTimeAndNotByCalls(t *testing.T) {
	n := startShortOfCores(t)
	n.burst("flood", 400, dear, nil)
	atMost(n, "the wait for cheap calls", longestOf(n.burst("other", 200, idle, nil)), 120*ms)
}

func TestSlowRunsLeaveCoresFree(t *testing.T) {
	for name, c := range map[string]struct {
		clients int
		to      common.Address
	}{"one client's, within the budget": {1, dearer}, "many clients', beyond it": {12, dearest}} {
		t.Run(name, func(t *testing.T) {
			n := startShortOfCores(t)
			for i := range c.clients {
				n.burst(fmt.Sprint("flood ", i), 240/c.clients, c.to, nil)
			}
			n.pass(500 * ms)
			stop := n.stream(5*ms, idle, nil)
			n.pass(400 * ms)
			_, longest := stop()
			atMost(n, "a light call's wait", longest, 10*ms)
		})
	}
}

func TestAClientRestsAfterASlowRun(t *testing.T) {
	n := startShortOfCores(t)
	n.burst("flood", 60, dearer, nil)
	n.pass(300 * ms)
	before := len(n.log)
	n.pass(400 * ms)
	atMost(n, "runs of 20 ms in 400 ms", len(n.log)-before, 11)
}

func TestABacklogDoesNotSwampTheHosts(t *testing.T) {
	n := start(t, setup{})
	n.down[1], n.hostsNeed = true, ms
	n.perGas = 25 * time.Nanosecond
	n.burst("crowd", 6000, addressIn(1, "idle"), nil)
	n.pass(time.Second)
	n.down[1] = false
	n.pass(3 * time.Second)
	stop := n.stream(20*ms, idle, nil)
	n.pass(2 * time.Second)
	median, _ := stop()
	atMost(n, "a new call's usual wait", median, 300*ms)
	n.until("the backlog is gone", 3*time.Second, func() bool { return n.gateways[0].Status().Jobs == 0 })
}

func TestAClientHasFewBytesUnderWay(t *testing.T) {
	const size = 64 << 10
	n := startHot(t, setup{})
	n.perGas, n.lane.holdAnswers[coreWork] = time.Nanosecond, true
	flood := n.burst("flood", 600, hot, make([]byte, size))
	n.pass(4 * promptly)
	atMost(n, "MiB of unfinished attempts", len(n.log)*size>>20, 16)
	n.gateways[0].takeFrom("other", n.newAccount().into(0, 0)).runs(promptly)
	n.lane.holdAnswers[coreWork] = false
	longestOf(flood)
}

func TestOneSenderCannotTakeAllItsClientsRoom(t *testing.T) {
	n := start(t, setup{})
	n.down[1], n.perGas = true, 0
	g, a := n.gateways[0], n.newAccount()
	for nonce := range uint64(txpool.MaxSenderJobs + 100) {
		g.take(a.call(nonce, addressIn(1, "idle"), nil))
	}
	n.pass(shedWithin)
	atMost(n, "waiting", g.Status().Jobs, txpool.MaxSenderJobs)
}

func TestASendersBoundHoldsThoughItsSignaturesAreCheckedLate(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	n.down[1], n.perGas, g.holdAnswers[coreWork] = true, 0, true
	for nonce := range uint64(txpool.MaxSenderJobs + 100) {
		g.take(a.call(nonce, addressIn(1, "idle"), nil))
	}
	n.pass(shedWithin)
	g.holdAnswers[coreWork] = false
	n.pass(shedWithin)
	if waiting := g.Status().Jobs; waiting != txpool.MaxSenderJobs {
		t.Errorf("%d wait, not %d", waiting, txpool.MaxSenderJobs)
	}
}

func TestASendersBoundHoldsForWhatOtherShardsHaveChecked(t *testing.T) {
	n := start(t, setup{gateways: 2, areShards: true})
	a := n.newAccount()
	n.down[1], n.perGas = true, 0
	for _, g := range n.gateways {
		g.holdAnswers[coreWork] = true
	}
	for nonce := range uint64(txpool.MaxSenderJobs + 100) {
		tx := a.call(nonce, addressIn(1, "idle"), nil)
		n.gateways[n.shards.Home(tx.Hash)].take(tx)
	}
	n.pass(shedWithin)
	for _, g := range n.gateways {
		g.holdAnswers[coreWork] = false
	}
	n.pass(shedWithin)
	if waiting := n.gateways[0].Status().Jobs + n.gateways[1].Status().Jobs; waiting != txpool.MaxSenderJobs {
		t.Errorf("%d wait, not %d", waiting, txpool.MaxSenderJobs)
	}
}

func TestASendersBoundHoldsThoughItsFurthestNoncesComeFirst(t *testing.T) {
	const half = txpool.MaxSenderJobs/2 + 50
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	n.down[1], n.perGas = true, 0
	for _, first := range []uint64{half, 0} {
		for i := range uint64(half) {
			g.take(a.call(first+i, addressIn(1, "idle"), nil))
		}
		n.pass(shedWithin)
	}
	if waiting := g.Status().Jobs; waiting != txpool.MaxSenderJobs {
		t.Errorf("%d wait, not %d", waiting, txpool.MaxSenderJobs)
	}
}

func TestASendersBoundCountsTransactionsAndNotTheNoncesBetweenThem(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	n.down[1] = true
	for _, nonce := range []uint64{0, txpool.MaxSenderJobs} {
		g.take(a.call(nonce, addressIn(1, "idle"), nil))
	}
	if n.pass(shedWithin); g.Status().Jobs != 2 {
		t.Errorf("%d of 2 wait", g.Status().Jobs)
	}
}

func TestManyClientsSharesOfTheRoomEndSomewhere(t *testing.T) {
	n := start(t, setup{waiting: 10})
	n.down[1] = true
	for i := range 200 {
		n.burst(fmt.Sprint("client ", i), 1, addressIn(1, "idle"), nil)
	}
	n.pass(shedWithin)
	atMost(n, "waiting", n.gateways[0].Status().Jobs, 30)
}

func TestATransactionThatWaitsForLongDropsItsKeys(t *testing.T) {
	const calls = 100
	reader := addressIn(1, "reader")
	code := program.New()
	for slot := range 120 {
		code.Push(slot).Op(vm.CALLER, vm.ADD, vm.SLOAD, vm.POP)
	}
	for _, forGroup := range []bool{false, true} {
		t.Run(fmt.Sprint("for a group: ", forGroup), func(t *testing.T) {
			n := start(t, setup{contracts: map[common.Address]cluster.Account{reader: {Code: code.Bytes()}}})
			g, nonce := n.gateways[0], uint64(1)
			longestOf(n.burst("client", 1, reader, nil))
			if n.down[1] = forGroup; forGroup {
				nonce = 0
			}
			for range calls {
				g.take(n.newAccount().call(nonce, reader, nil))
			}
			if n.pass(shedWithin); g.Status().Jobs != calls {
				t.Fatalf("%+v", g.Status())
			}
			atMost(n, "bytes of each", g.Status().Bytes/calls, 2000)
			atMost(n, "keys that each remembers", g.KeptKeys()/calls, 32)
		})
	}
}

// One fetch for each call is too few for its client to give way.
func TestAFetchInTheLaneCountsInItsQueue(t *testing.T) {
	n, nft, walker := startWalker(t, 1)
	stop := n.stream(hop, nft, nil)
	n.pass(promptly)
	for range 600 {
		n.burst("flood", 1, walker, nil)
		n.step()
	}
	n.pass(300 * ms)
	_, longest := stop()
	atMost(n, "a mint's wait", longest, 2*promptly)
}

func TestSlowWritersOfABusyKeyGoLast(t *testing.T) {
	nft, slow := addressIn(0, "nft"), addressIn(0, "slow")
	code := program.New().Call(nil, nft, 0, 0, 0, 0, 0).Push(700_000).Op(vm.MLOAD) // a million gas
	n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}, slow: {Code: code.Bytes()}}})
	n.perGas = 8 * time.Nanosecond
	var stop func() (median, longest time.Duration)
	for i := range 2 {
		stop = n.stream(ms, nft, nil)
		for range 60 {
			n.burst("flood", 1, slow, nil)
			n.burst("flood", 12, idle, nil) // which keep its average cost out of the slow class
			n.pass(6 * ms)
		}
		if i == 0 {
			stop()
		}
	}
	median, longest := stop()
	atMost(n, "a mint's longest wait", longest, promptly+2*8*ms)
	atMost(n, "a mint's usual wait", median, 13*ms)
}

// arrangeVoid sends a mint that follows a slot which the first gateway has cached, and the second has set since.
func (n *network) arrangeVoid(client string, slot int) *submission {
	data := func(words int) []byte { return append(word(1000+slot).Bytes(), make([]byte, 32*(words-1))...) }
	longestOf(n.burst("setter", 1, trap, data(3)))
	n.gateways[1].takeFrom("setter", n.newAccount().call(0, trap, data(2))).runs(time.Second)
	return n.burst(client, 1, trap, data(1))[0]
}

func TestAClientThatLeavesBetweenItsVoidsStillPaysForThem(t *testing.T) {
	n, stop := startTrap(t, true)
	for slot := range 40 {
		n.arrangeVoid("flood", slot).runs(10 * time.Second)
	}
	stop()
	atMost(n, "voids", n.voids(), 100)
}

func TestABusyClientMayHaveAFewVoids(t *testing.T) {
	n, stop := startTrap(t, true)
	var mints []*submission
	for slot := range 16 {
		n.arrangeVoid("busy", slot)
		for range 125 {
			mints = append(mints, n.burst("busy", 1, addressIn(0, "nft"), nil)...)
			n.pass(2 * ms)
		}
	}
	stop()
	atMost(n, "its longest wait", longestOf(mints), 2*promptly)
}

func (n *network) voids() (count int) {
	for _, e := range n.log {
		if e.outcome.Verdict == entry.Void {
			count++
		}
	}
	return count
}

func TestSharingAKeyWithAnOverloadedContractIsNoReasonToWaitBehindItsCalls(t *testing.T) {
	fees, pool := addressIn(0, "fees"), addressIn(0, "pool")
	code := program.New().Call(nil, fees, 0, 0, 32, 0, 0).Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE)
	n := start(t, setup{contracts: map[common.Address]cluster.Account{fees: {Code: tally(0)}, pool: {Code: code.Bytes()}}})
	longestOf(n.burst("client", 1, pool, nil))
	n.perGas = 10 * time.Nanosecond
	flood := n.burst("client", 900, pool, nil)
	n.pass(90 * ms)
	atMost(n, "the wait", longestOf(n.burst("client", 1, fees, word(0).Bytes())), promptly)
	if unanswered(flood) < 300 {
		t.Error("the contract was not overloaded")
	}
}

func TestReadersOfABusyKeyHoldUpNoWriter(t *testing.T) {
	pool, reader := addressIn(0, "pool"), addressIn(0, "reader")
	code := program.New().Call(nil, pool, 0, 0, 1, 0, 0).Push(200_000).Op(vm.MLOAD)
	n := start(t, setup{contracts: map[common.Address]cluster.Account{pool: {Code: readable()}, reader: {Code: code.Bytes()}}})
	n.perGas = 10 * time.Nanosecond
	stop := n.stream(5*ms, pool, nil)
	n.pass(promptly)
	longestOf(n.burst("readers", 300, reader, nil))
	_, longest := stop()
	atMost(n, "a mint's wait", longest, promptly)
}

// Calls come twice as fast as the key can take them, so the last waits for at least 300 ms.
func TestSendersThatStepAsideWasteLittleOfABusyKeysTime(t *testing.T) {
	nft := addressIn(0, "nft")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}}})
	n.perGas, n.noPages, n.hostsTake = 6*time.Nanosecond, true, 5*ms
	senders := []account{n.newAccount(), n.newAccount(), n.newAccount(), n.newAccount()}
	var all []*submission
	for i := range 1200 {
		all = append(all, n.gateways[0].take(senders[i%4].call(uint64(i/4), nft, word(5000+i).Bytes())))
		if i%2 == 0 {
			n.step()
		}
	}
	atMost(n, "the longest wait", longestOf(all), 330*ms)
}

// A relayer's users make more mistakes than its good transactions make up for. A lane that held for each would never catch up.
func TestAClientWithSteadyVoidsIsNotSlowedForGood(t *testing.T) {
	n, stop := startTrap(t, true)
	var mints []*submission
	for slot := range 60 {
		n.arrangeVoid("relayer", slot)
		for range 60 {
			mints = append(mints, n.burst("relayer", 1, addressIn(0, "nft"), nil)...)
			n.pass(ms)
		}
	}
	stop()
	atMost(n, "its longest wait", longestOf(mints), 4*promptly)
}
