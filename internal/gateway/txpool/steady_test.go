package txpool_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// These tests are of which calls skip the lane.

// startWithHot returns a network in which slot 0 of each contract is hot.
func startWithHot(t *testing.T, code map[common.Address][]byte) *network {
	contracts := map[common.Address]cluster.Account{}
	for address := range code {
		contracts[address] = cluster.Account{Code: code[address]}
	}
	n := start(t, setup{gateways: 2, forerunners: true, contracts: contracts})
	for address := range code {
		n.heat(entry.Key{Address: address})
	}
	n.pass(10 * ms)
	return n
}

// startSteady returns a network in which the calls of nearPool, which has this code, skip the lane at both gateways.
func startSteady(t *testing.T, code []byte) *network {
	n := startWithHot(t, map[common.Address][]byte{nearPool: code})
	n.perGas = 0
	if longestOf(n.load("client", 1000, 300*ms, nearPool, inTurn)); n.skipped() == 0 {
		t.Fatal("none skipped the lane")
	}
	return n
}

func inTurn(call int) int { return call % 2 }

// skipped counts the attempts on hot keys that gateways have submitted themselves.
func (n *network) skipped() uint64 { return n.counts().Skipped }

func TestOnlyCallsWhoseKeysStayTheSameSkipTheLane(t *testing.T) {
	nft := addressIn(0, "nft")
	n := startWithHot(t, map[common.Address][]byte{nearPool: counting(), nft: mint().Bytes()})
	longestOf(n.load("client", 1000, 500*ms, nft, firstGateway))
	atMost(n, "mints that skipped the lane", n.skipped(), 0)
	longestOf(n.load("client", 1000, time.Second, nearPool, firstGateway))
	atMost(n, "swaps that were predicted", 1000-n.skipped(), 200)
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

func TestCallsReturnToTheLaneOnceTheirKeysBeginToMove(t *testing.T) {
	// It counts its calls, and reads slot 1. From the 512th on, it reads a slot that follows the count.
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.DUP1).Push(9).Op(vm.SHR, vm.MUL).Push(1).Op(vm.ADD, vm.SLOAD)
	n := startWithHot(t, map[common.Address][]byte{nearPool: code.Bytes()})
	all := n.load("client", 1000, 1500*ms, nearPool, firstGateway)
	atMost(n, "the longest wait", longestOf(all), 4*promptly)
	if n.counts().SteadyVoids == 0 {
		t.Fatal("none skipped the lane")
	}
	atMost(n, "voids", n.voids(), 50)
	n.isLeftEmpty()
}

// countingWithHistory writes two more slots in the first call of each second, as a Uniswap V2 pool does.
func countingWithHistory() []byte {
	const done = 24
	code := program.New().Append(counting()).Push(1).Op(vm.SLOAD, vm.TIMESTAMP, vm.EQ).Push(done).Op(vm.JUMPI, vm.TIMESTAMP).Push(1).Op(vm.SSTORE, vm.TIMESTAMP).Push(2).Op(vm.SSTORE)
	return code.Append(make([]byte, done-code.Size())).Op(vm.JUMPDEST).Bytes()
}

func TestAKeyThatIsWrittenOnceASecondVoidsNoSteadyCall(t *testing.T) {
	n := startWithHot(t, map[common.Address][]byte{nearPool: countingWithHistory()})
	longestOf(n.load("client", 500, 3*time.Second, nearPool, firstGateway))
	atMost(n, "calls that were predicted", 1500-n.skipped(), 250)
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

func TestCallsThatRevertArePredictedOnTheWriteThatLetsThemSucceed(t *testing.T) {
	// With calldata it counts. Without, it reverts while the count is 0, and else counts too.
	const open = 16
	code := program.New().Op(vm.PUSH0, vm.SLOAD, vm.CALLDATASIZE, vm.OR).Push(open).Op(vm.JUMPI, vm.PUSH0, vm.PUSH0, vm.REVERT)
	code.Append(make([]byte, open-code.Size())).Op(vm.JUMPDEST).Append(counting())
	n := startWithHot(t, map[common.Address][]byte{nearPool: code.Bytes()})
	n.load("client", 1000, 500*ms, nearPool, firstGateway)
	n.pass(promptly)
	atMost(n, "calls that skipped the lane", n.skipped(), 0)

	n.gateways[0].take(n.newAccount().call(0, nearPool, []byte{1}))
	n.pass(ms) // its gateway has yet to hear of that write
	atMost(n, "the longest wait for a commit", longestOf(n.load("client", 1000, 200*ms, nearPool, firstGateway)), promptly)
	atMost(n, "voids", n.voids(), 10)
	n.isLeftEmpty()
}

// For 8 ms in every 16, the lane's submissions are held on their way.
func TestAnUnevenWayToTheLeaderMakesNoAttemptMissItsBlock(t *testing.T) {
	n := startWithHot(t, map[common.Address][]byte{nearPool: mint().Op(vm.NUMBER).Bytes()})
	longestOf(n.load("client", 1000, 20*ms, nearPool, firstGateway)) // the log learns the code
	before := n.lane.Counts.TurnedDown
	var all []*submission
	for i := range 1000 {
		n.lane.holdQuestions[submissions] = i%2 == 0
		all = append(all, n.load("client", 500, 8*ms, nearPool, firstGateway)...)
	}
	longestOf(all)
	atMost(n, "attempts that were turned down", n.lane.Counts.TurnedDown-before, 0)
	atMost(n, "voids", n.voids(), 0)
}

func TestSteadyCallsArePredictedIfTheyMoveOtherCallsKeys(t *testing.T) {
	counter, reader := addressIn(0, "tally"), addressIn(0, "chaser")
	n := startWithHot(t, map[common.Address][]byte{counter: tallyCode(), reader: chaser(counter, vm.PUSH0, 1)})
	stop := n.stream(ms, counter, []byte{1})
	if n.pass(600 * ms); n.skipped() == 0 {
		t.Fatal("none skipped the lane")
	}
	longestOf(n.load("other", 50, 500*ms, reader, firstGateway))
	before := n.voids()
	atMost(n, "a later reader's wait", longestOf(n.load("other", 50, time.Second, reader, firstGateway)), promptly)
	atMost(n, "later voids", n.voids()-before, 0)
	stop()
	n.isLeftEmpty()
}

func TestACallThatNeedsItsSendersSteadyApprovalIsNotVoid(t *testing.T) {
	// With calldata it approves its caller. Without, it reverts unless the caller is approved.
	const approve, spend = 24, 32
	code := program.New().Append(counting()).Op(vm.CALLDATASIZE).Push(approve).Op(vm.JUMPI, vm.CALLER, vm.SLOAD).Push(spend).Op(vm.JUMPI, vm.PUSH0, vm.PUSH0, vm.REVERT)
	code.Append(make([]byte, approve-code.Size())).Op(vm.JUMPDEST).Push(1).Op(vm.CALLER, vm.SSTORE, vm.STOP)
	code.Append(make([]byte, spend-code.Size())).Op(vm.JUMPDEST).Push(2).Op(vm.CALLER, vm.SSTORE)
	for name, isAtOnce := range map[string]bool{"at once": true, "once the approval is saved": false} {
		t.Run(name, func(t *testing.T) {
			n := startWithHot(t, map[common.Address][]byte{nearPool: code.Bytes()})
			stop := n.stream(ms, nearPool, []byte{1})
			n.pass(300 * ms)
			stop()
			a, g, before := n.newAccount(), n.gateways[0], n.skipped()
			both := []*submission{g.take(a.call(0, nearPool, []byte{1}))}
			n.until("the approval is saved", promptly, func() bool { return isAtOnce || len(both[0].attempts()) > 0 })
			both = append(both, g.take(a.call(1, nearPool, nil)))
			atMost(n, "the wait", longestOf(both), promptly)
			if n.skipped() != before+1 || both[1].result.Outcome.Verdict != entry.Committed {
				t.Fatalf("%d skipped the lane, and the second is %v", n.skipped()-before, both[1].result.Outcome.Verdict)
			}
			atMost(n, "voids", n.voids(), 0)
			n.isLeftEmpty()
		})
	}
}

// Every tenth call has calldata, and reverts.
func TestABusySendersSteadyCallsAreNotVoidAlthoughSomeRevert(t *testing.T) {
	const done = 24
	code := program.New().Append(counting()).Op(vm.CALLDATASIZE, vm.ISZERO).Push(done).Op(vm.JUMPI, vm.PUSH0, vm.PUSH0, vm.REVERT)
	code.Append(make([]byte, done-code.Size())).Op(vm.JUMPDEST)
	n := startWithHot(t, map[common.Address][]byte{nearPool: code.Bytes()})
	a, nonce := n.newAccount(), uint64(0)
	var last *submission
	for range 400 {
		for i := range 10 {
			last = n.gateways[0].take(a.call(nonce, nearPool, make([]byte, max(1-i, 0))))
			nonce++
		}
		n.pass(2 * ms)
	}
	last.runs(5 * time.Second)
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

func TestALaneWhoseFinisherStallsPutsOnlySoMuchInTheLog(t *testing.T) {
	n := startPredicting(t, setup{gateways: 2})
	n.perGas = 0
	longestOf(n.load("client", 1000, 200*ms, nearPool, firstGateway))
	n.lane.holdAnswers[coreWork] = true
	all := n.load("client", 40_000, 300*ms, nearPool, func(call int) int { return call % 2 })
	n.until("the finisher is far behind", time.Second, func() bool { return n.lane.Status().Unfinished > 8000 })
	n.pass(200 * ms)
	atMost(n, "unfinished attempts", n.lane.Status().Unfinished, 9000)
	n.lane.holdAnswers[coreWork] = false
	longestOf(all)
}

// The lane has to call their writers back first.
func TestAnExactJobOnKeysThatSteadyCallsWriteNeedsNoReservation(t *testing.T) {
	for _, op := range []vm.OpCode{vm.PUSH0, vm.NUMBER} {
		t.Run(op.String(), func(t *testing.T) {
			counter, reader := addressIn(0, "tally"), addressIn(0, "chaser")
			n := startWithHot(t, map[common.Address][]byte{counter: tallyCode(), reader: chaser(counter, op, 1)})
			n.gateways[0].take(n.newAccount().call(0, reader, nil)).runs(time.Second)
			stop := n.stream(hop, counter, []byte{1})
			n.until("the tally is loose", time.Second, func() bool { return n.skipped() > 500 })
			s := n.save("chaser", n.newAccount().call(0, reader, nil), limits.Voids)
			s.runs(10 * time.Second)
			t.Logf("%v %+v", s.took, n.lane.Counts)
			atMost(n, "its wait", s.took, 2*promptly)
			atMost(n, "reservations", n.lane.Counts.Reservations, 0)
			_, longest := stop()
			atMost(n, "a writer's wait", longest, promptly)
		})
	}
}

// A call with very many logs must be exact from its first attempt. It is not saved, and so can have no reservation.
func TestACallWithManyLogsOnKeysThatSteadyCallsWriteIsNotRefused(t *testing.T) {
	counter, crier := addressIn(0, "tally"), addressIn(0, "crier")
	code := program.New().StaticCall(nil, counter, 0, 0, 0, 32).Push(2 * limits.InexactLogs)
	_, again := code.Jumpdest()
	code.Op(vm.PUSH0, vm.PUSH0, vm.LOG0).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(again).Op(vm.JUMPI)
	n := startWithHot(t, map[common.Address][]byte{counter: tallyCode(), crier: code.Bytes()})
	defer n.stream(hop, counter, []byte{1})()
	n.until("the tally is loose", time.Second, func() bool { return n.skipped() > 500 })
	n.gateways[0].take(n.newAccount().call(0, crier, nil)).runs(5 * time.Second)
}

// The rogue's contract has the same length and pattern of keys as the pool, but the slot that it reads follows its count.
func TestOneClientDoesNotSendAnotherContractsCallsToTheLane(t *testing.T) {
	reading := func(step byte) []byte {
		return program.New().Append(counting()).Op(vm.PUSH0, vm.SLOAD, vm.PUSH1, vm.OpCode(step), vm.MUL).Push(1).Op(vm.ADD, vm.SLOAD).Bytes()
	}
	n := startWithHot(t, map[common.Address][]byte{nearPool: reading(0), farPool: reading(1)})
	n.repeat(500*ms, func() { n.burst("rogue", 2, farPool, nil) })
	longestOf(n.load("client", 1000, 2*time.Second, nearPool, firstGateway))
	atMost(n, "calls that were predicted", 2000-n.skipped(), 400)
}

// The bot also writes a contract that is not loose, and so shows its write of the pool. Each swap has a new selector, so it is predicted.
func TestOneShownWriteOfALoosePoolDoesNotSetWorkersAgainstEachOther(t *testing.T) {
	const calls = 2000
	bot := addressIn(0, "bot")
	n := startWithHot(t, map[common.Address][]byte{nearPool: counting(), bot: mint().Call(nil, nearPool, 0, 0, 0, 0, 0).Bytes()})
	n.lane.restartWith(4)
	n.perGas = 10 * time.Nanosecond
	longestOf(n.spread("bot", 1, bot))
	longestOf(n.load("client", 1000, 700*ms, nearPool, firstGateway))

	before := n.lane.Counts
	var all []*submission
	for i := range calls {
		all = append(all, n.gateways[i%2].take(n.newAccount().call(0, nearPool, word(1 + i).Bytes()[28:])))
	}
	n.pass(20 * ms)
	longestOf(append(all, n.spread("bot", 1, bot)...))
	ran, stood := n.lane.Counts.RunsAhead-before.RunsAhead, n.lane.Counts.Stood-before.Stood
	if ran < calls/2 {
		t.Fatalf("workers made only %d runs", ran)
	}
	atMost(n, "runs that were thrown away", ran-stood, calls/10)
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

func TestSteadyCallsGoOnWhileTheLaneStandsStill(t *testing.T) {
	n := startSteady(t, counting())
	n.lane.freeAt = n.now + 700*ms // its loop is busy
	all := n.load("client", 2000, 500*ms, nearPool, inTurn)
	n.pass(promptly)
	atMost(n, "calls that wait for the lane", unanswered(all), len(n.gateways))
	longestOf(all)
	n.isLeftEmpty()
}

// Without forerunners each link of the chain would wait for another gateway's settlement.
func TestSteadyCallsGoToTheLaneOnlyWhileForerunnersAreAway(t *testing.T) {
	n := startSteady(t, counting())
	load := func() (skipped uint64, longest time.Duration) {
		before := n.skipped()
		longest = longestOf(n.load("client", 2000, 500*ms, nearPool, inTurn))
		return n.skipped() - before, longest
	}
	n.forerunners[0].paused = true
	_, longest := load()
	atMost(n, "the longest wait as one stops", longest, 300*ms)
	skipped, longest := load()
	atMost(n, "calls that skipped the lane", skipped, 0)
	atMost(n, "the longest wait without it", longest, promptly)
	n.forerunners[0].paused = false
	skipped, _ = load()
	atMost(n, "calls that did not skip the lane once it was back", 1000-skipped, 200)
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

func TestAPauseOfTheForerunnersSendsNoSteadyCallToTheLane(t *testing.T) {
	n := startSteady(t, counting())
	before := n.counts().Offers
	var all []*submission
	for range 5 {
		for _, lasts := range []time.Duration{45 * ms, 155 * ms} {
			for _, f := range n.forerunners {
				f.paused = !f.paused
			}
			all = append(all, n.load("client", 2000, lasts, nearPool, inTurn)...)
		}
	}
	longestOf(all)
	atMost(n, "offers", n.counts().Offers-before, uint64(len(all)/50))
	n.isLeftEmpty()
}

// Each call also adds to one of a thousand slots. A forerunner that has just started lacks that slot's last writer, and so can't run the chain.
func TestSteadyCallsWaitForNoForerunnerThatHasJustStarted(t *testing.T) {
	code := program.New().Append(counting()).Op(vm.PUSH0, vm.CALLDATALOAD, vm.DUP1, vm.SLOAD).Push(1).Op(vm.ADD, vm.SWAP1, vm.SSTORE)
	n := startWithHot(t, map[common.Address][]byte{nearPool: code.Bytes()})
	n.perGas = 0
	load := func(lasts time.Duration) (skipped uint64, longest time.Duration) {
		var all []*submission
		before := n.skipped()
		for end := n.now + lasts; n.now < end; n.step() {
			all = append(all, n.gateways[len(all)%2].take(n.newAccount().call(0, nearPool, word(1+int(n.now/hop)%1000).Bytes())))
		}
		return n.skipped() - before, longestOf(all)
	}
	load(1500 * ms)
	for _, f := range n.forerunners {
		f.start()
	}
	_, longest := load(time.Second)
	atMost(n, "the longest wait", longest, 3*promptly)
	skipped, _ := load(500 * ms)
	atMost(n, "calls that did not skip the lane afterwards", 1000-skipped, 50)
	n.isLeftEmpty()
}

// A swap at its limit is predicted to fail, and then succeeds. A stablecoin that passed for a structure would make all its payments hot.
func TestAVoidOnLooseValuesMakesNoWholeContractHot(t *testing.T) {
	// It keeps its count in two slots. With calldata it reverts if they are odd.
	const goOn = 24
	code := program.New().Push(1).Op(vm.SLOAD, vm.PUSH0, vm.SLOAD, vm.AND).Push(1).Op(vm.AND, vm.CALLDATASIZE, vm.MUL, vm.ISZERO).Push(goOn).Op(vm.JUMPI, vm.PUSH0, vm.PUSH0, vm.REVERT)
	code.Append(make([]byte, goOn-code.Size())).Op(vm.JUMPDEST).Append(counting()).Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.SSTORE)
	n := startSteady(t, code.Bytes())
	stop := n.stream(hop, nearPool, nil)
	n.pass(time.Second)
	for try := 0; n.lane.Counts.Voids < 3; try++ {
		n.pass(time.Duration(try%3) * hop)
		n.gateways[0].take(n.newAccount().call(0, nearPool, []byte{1})).await(time.Second)
		if try == 200 {
			t.Fatal("none was void")
		}
	}
	n.pass(promptly)
	stop()
	if c, key := n.gateways[0].cache, (entry.Key{Address: nearPool, Kind: entry.Code}); c.Look(&key, c.Tag(&key)).Hot {
		t.Error("the whole contract is hot")
	}
}

// Each sender's calls come in threes, faster than the log can place them one by one.
func TestASendersSteadyCallsGoToTheLaneOnlyIfTheyAreMany(t *testing.T) {
	for name, gatewayOf := range map[string]func(int) int{"at one gateway": firstGateway, "at both": inTurn} {
		t.Run(name, func(t *testing.T) {
			n := startSteady(t, counting())
			send := func(a account, calls int) (all []*submission) {
				for nonce := range calls {
					all = append(all, n.gateways[gatewayOf(nonce)].take(a.call(uint64(nonce), nearPool, nil)))
				}
				return all
			}
			before := n.counts().Offers
			for range 50 {
				atMost(n, "the longest wait of three", longestOf(send(n.newAccount(), 3)), promptly)
			}
			atMost(n, "offers", n.counts().Offers-before, 15)
			atMost(n, "the longest wait of many", longestOf(send(n.newAccount(), 200)), 2*promptly)
			atMost(n, "voids", n.voids(), 0)
			n.isLeftEmpty()
		})
	}
}

func TestALaneThatHasRestartedIsNotSentTheSteadyCalls(t *testing.T) {
	n := startSteady(t, counting())
	n.lane.restartWith(0)
	before := n.counts().Offers
	longestOf(n.load("client", 2000, 500*ms, nearPool, inTurn))
	atMost(n, "offers", n.counts().Offers-before, 25)
	n.isLeftEmpty()
}

// A forerunner can run about 3,800 of the calls a second.
func TestAnOverloadedPoolQueuesOutsideTheLogAndGivesClientsEqualShares(t *testing.T) {
	for name, gatewayOf := range map[string]func(client, call int) int{
		"at the same gateways": func(_, call int) int { return call % 2 },
		"each at its own":      func(client, _ int) int { return client },
	} {
		t.Run(name, func(t *testing.T) {
			n := startSteady(t, counting())
			n.perGas = 10 * time.Nanosecond
			var sent [2][]*submission
			flood := func(steps int, calls [2]int) (served [2]int) {
				for client := range sent {
					served[client] = unanswered(sent[client]) + steps*calls[client]
				}
				for range steps {
					for client, all := range sent {
						for range calls[client] {
							all = append(all, n.gateways[gatewayOf(client, len(all))].takeFrom(fmt.Sprint(client), n.newAccount().call(0, nearPool, nil)))
						}
						sent[client] = all
					}
					n.step()
				}
				return [2]int{served[0] - unanswered(sent[0]), served[1] - unanswered(sent[1])}
			}
			flood(600, [2]int{6, 0}) // the first has its window before the second comes
			flood(1000, [2]int{4, 2})
			served := flood(1000, [2]int{4, 2})
			atMost(n, "the receipts of the client that sends more", served[0], served[1]*5/4)
			atMost(n, "the receipts that half a second could have had", 1900*9/10, served[0]+served[1])
			unsettled := 0
			for _, e := range n.log {
				if e.settlement == nil {
					unsettled++
				}
			}
			atMost(n, "unsettled entries", unsettled, 150)
		})
	}
}

func TestManyClientsWithOneCallEachQueueOutsideTheLog(t *testing.T) {
	n := startSteady(t, counting())
	n.perGas = 10 * time.Nanosecond
	before := len(n.log)
	var all []*submission
	for client := range 2000 {
		all = append(all, n.gateways[client%2].takeFrom(fmt.Sprint(client), n.newAccount().call(0, nearPool, nil)))
	}
	for unanswered(all) > 0 && n.now < 5*time.Second {
		n.pass(10 * ms)
		atMost(n, "unfinished entries", len(n.log)-before-(len(all)-unanswered(all)), 300)
	}
	longestOf(all)
}

// startSteadySender returns a network with a slow log, and an account whose first call both gateways have heard of.
func startSteadySender(t *testing.T) (*network, account) {
	n := startSteady(t, counting())
	a := n.newAccount()
	n.logTakes = slowLog
	longestOf(n.load("client", 100, time.Second, nearPool, inTurn)) // until that is usual
	n.gateways[0].take(a.call(0, nearPool, nil)).runs(2 * slowLog)
	longestOf([]*submission{n.gateways[1].take(a.call(1, nearPool, nil))})
	n.pass(promptly)
	return n, a
}

const slowLog = 40 * ms

// Each nonce comes while the one before is on its way from the other gateway to the log.
func TestASendersSteadyCallsDoNotWaitToHearOfEachOther(t *testing.T) {
	n, a := startSteadySender(t)
	var all []*submission
	for nonce := range uint64(40) {
		all = append(all, n.gateways[nonce%2].take(a.call(2+nonce, nearPool, nil)))
		n.pass(slowLog / 2)
	}
	longestOf(all)
	slow := slices.DeleteFunc(all, func(s *submission) bool { return s.took < slowLog+slowLog/2 })
	atMost(n, "calls that waited for another", len(slow), 8) // a sample goes to the lane, which has to hear
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

func TestASteadyCallAfterAGapIsTriedOnceAndRunsWhenThatCloses(t *testing.T) {
	n, a := startSteadySender(t)
	later := n.gateways[1].take(a.call(3, nearPool, nil))
	n.pass(500 * ms)
	if c := n.counts(); c.Ahead != 1 || c.TooSoon != 1 || later.answered {
		t.Fatalf("%d were ahead, and %d too soon. The answer is %v", c.Ahead, c.TooSoon, later.err)
	}
	if first := n.gateways[0].take(a.call(2, nearPool, nil)).runs(3 * slowLog); later.runs(3*slowLog) < first {
		t.Error("they ran out of order")
	}
	never := n.gateways[1].take(a.call(5, nearPool, nil))
	never.isRefused(10*time.Second, "nonce too high")
	n.isLeftEmpty()
}
