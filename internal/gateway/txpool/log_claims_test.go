package txpool_test

import (
	"cmp"
	"fmt"
	"math"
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

// emit has a program emit so many empty logs, and stop.
func emit(p *program.Program, logs int) {
	_, loop := p.Push(logs).Jumpdest()
	p.Op(vm.PUSH0, vm.PUSH0, vm.LOG0).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI, vm.STOP)
}

func TestAnAttemptThatEmitsMoreLogsThanPredictedIsVoid(t *testing.T) {
	for name, c := range map[string]struct{ predicted, real, attempts int }{"more": {2, 3, 2}, "fewer": {3, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			trap := addressIn(0, "trap")
			code := baited(func(p *program.Program) { emit(p, c.predicted) }, func(p *program.Program) { emit(p, c.real) })
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{trap: {Code: code}}})
			n.gateways[0].take(n.newAccount().call(0, trap, make([]byte, 32))).runs(promptly)
			n.gateways[0].holdAnswers[updates] = true // as if the slot were set at the last moment
			n.gateways[1].take(n.newAccount().call(0, trap, make([]byte, 64))).runs(promptly)
			n.pass(5 * ms) // until that is settled
			s := n.gateways[0].take(n.newAccount().call(0, trap, make([]byte, 32)))
			s.runs(2 * promptly)
			if all := s.attempts(); len(all) != c.attempts || int(all[0].LogClaim) != c.predicted || len(s.result.Outcome.Logs) != c.real {
				t.Errorf("it emitted %d logs in %d attempts, and the first claimed %d", len(s.result.Outcome.Logs), len(all), all[0].LogClaim)
			}
			n.isLeftEmpty()
		})
	}
}

// Only the first call to run emits the logs, but each is predicted to be the first.
func TestRivalsForAJobWithManyLogsLeaveNoGap(t *testing.T) {
	const rivals, logs = 8, 20_000
	job := addressIn(0, "job")
	code := baited(func(p *program.Program) { emit(p.Sstore(0, 1), logs) }, func(*program.Program) {})
	n := start(t, setup{gateways: rivals, contracts: map[common.Address]cluster.Account{job: {Code: code}}})
	n.perGas = time.Nanosecond
	var all []*submission
	for _, g := range n.gateways {
		all = append(all, g.take(n.newAccount().withGas(10_000_000, &job, nil)))
	}
	for _, s := range all {
		s.runs(5 * time.Second)
	}
	claimed := 0
	for _, e := range n.log {
		claimed += int(e.LogClaim)
	}
	if claimed != logs {
		t.Errorf("%d logs were claimed, and %d emitted", claimed, logs)
	}
	n.isLeftEmpty()
}

// Slow calls are predicted to emit 1,000 logs each, but a call that is ordered just before them turns their logs off.
func TestManyWrongPredictionsOfLogsLeaveABlocksIndicesSmall(t *testing.T) {
	const calls, logs = 100, 1000
	trap := addressIn(0, "trap")
	code := baited(func(p *program.Program) { emit(p.Push(0).Push(700_000).Op(vm.MSTORE), logs) }, func(*program.Program) {})
	n := start(t, setup{gateways: 2, logTakes: 80 * ms, contracts: map[common.Address]cluster.Account{trap: {Code: code}}})
	n.perGas = 0
	n.lane.holdAnswers[updates] = true // or it would wait for the write, and predict rightly
	n.pass(time.Second)
	n.gateways[0].take(n.newAccount().withGas(3_000_000, &trap, nil)).runs(time.Second)
	all := []*submission{n.gateways[1].take(n.newAccount().call(0, trap, make([]byte, 64)))}
	n.pass(5 * ms)
	for range calls {
		all = append(all, n.gateways[0].take(n.newAccount().withGas(3_000_000, &trap, nil)))
	}
	for _, s := range all {
		s.runs(5 * time.Second)
	}
	highest := slices.MaxFunc(n.log, func(a, b logged) int { return cmp.Compare(a.FirstLog, b.FirstLog) }).FirstLog
	if highest < 3*logs || highest > limits.InexactLogs {
		t.Errorf("an entry's logs begin at index %d, in a block with some wrong predictions and at most %d logs", highest, logs)
	}
	n.isLeftEmpty()
}

// A saved call is void, and its retry must be exact. It does not touch the group that is down.
func TestASavedCallWithVeryManyLogsEndsWhileAGroupIsDown(t *testing.T) {
	const logs = limits.InexactLogs
	trap := addressIn(0, "trap")
	code := baited(func(*program.Program) {}, func(p *program.Program) { emit(p, logs) })
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{trap: {Code: code}}})
	n.down[1] = true
	n.gateways[0].take(n.newAccount().call(0, trap, nil)).runs(promptly)
	n.gateways[0].holdAnswers[updates] = true
	n.gateways[1].take(n.newAccount().call(0, trap, make([]byte, 64))).runs(promptly)
	n.pass(5 * ms) // until that is settled
	s := n.gateways[0].take(n.newAccount().withGas(10_000_000, &trap, nil))
	s.runs(5 * time.Second)
	if len(s.attempts()) != 2 || len(s.result.Outcome.Logs) != logs {
		t.Errorf("it emitted %d logs in %d attempts", len(s.result.Outcome.Logs), len(s.attempts()))
	}
}

// Most must be exact, though all write one key, which light transactions keep hot, and each follows the nonce before.
func TestTransactionsWithManyLogsRunOnAHotKey(t *testing.T) {
	const count, logs = 30, 2000
	busy := addressIn(0, "busy")
	p := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE, vm.CALLDATASIZE).Push(20).Op(vm.JUMPI, vm.STOP)
	emit(p.Append(make([]byte, 20-p.Size())).Op(vm.JUMPDEST), logs)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{busy: {Code: p.Bytes()}}})
	n.heat(entry.Key{Address: busy})
	var all []*submission
	a := n.newAccount()
	for nonce := range uint64(count) {
		all = append(all, n.gateways[0].takeFrom(keyless, a.call(nonce, busy, []byte{1})))
	}
	for range 500 {
		all = append(all, n.gateways[1].take(n.newAccount().call(0, busy, nil)))
		n.pass(2 * ms)
	}
	for _, s := range all {
		s.runs(promptly)
	}
	n.isLeftEmpty()
}

func TestNoLogsIndexPasses16Bits(t *testing.T) {
	for name, isHot := range map[string]bool{"direct": false, "lane": true} {
		t.Run(name, func(t *testing.T) {
			loud := addressIn(0, "loud")
			p := program.New()
			if isHot {
				p.Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE)
			}
			emit(p, 35_000)
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{loud: {Code: p.Bytes()}}})
			if n.perGas = 0; isHot {
				n.heat(entry.Key{Address: loud})
			}
			var all []*submission
			for i := range 12 {
				all = append(all, n.gateways[i%2].take(n.newAccount().withGas(limits.TxGas, &loud, nil)))
			}
			for _, s := range all {
				s.runs(5 * time.Second)
			}
			for _, e := range n.log {
				if last := e.FirstLog + uint64(e.LogClaim) - 1; last > math.MaxUint16 {
					t.Errorf("a log of block %d has the index %d", e.Block, last)
				}
			}
			n.isLeftEmpty()
		})
	}
}

// Together they have 80 MB of logs as JSON.
func TestNoBlocksLogsPassAReply(t *testing.T) {
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	for name, isHot := range map[string]bool{"direct": false, "lane": true} {
		t.Run(name, func(t *testing.T) {
			loud, p := addressIn(0, "loud"), program.New()
			if isHot {
				p.Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE)
			}
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{loud: {Code: p.Push(1_000_000).Op(vm.PUSH0, vm.LOG0).Bytes()}}})
			if n.perGas = 0; isHot {
				n.heat(entry.Key{Address: loud})
			}
			var all []*submission
			for i := range 40 {
				all = append(all, n.gateways[i%2].take(n.newAccount().withGas(limits.TxGas, &loud, nil)))
			}
			byBlock := map[uint64]int{}
			for _, s := range all {
				s.runs(5 * time.Second)
				if byBlock[s.result.Place.Block] += 2 * len(s.result.Outcome.Logs[0].Data); byBlock[s.result.Place.Block] > limits.BlockBytes {
					t.Fatalf("the blocks have %v bytes", byBlock)
				}
			}
			n.isLeftEmpty()
		})
	}
}

// Each call is light, but together they have more than a block may.
func TestNoBlocksLogsOfSteadyCallsPassAReply(t *testing.T) {
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	const logBytes = 40_000
	n := startSteady(t, program.New().Append(counting()).Push(logBytes).Op(vm.PUSH0, vm.LOG0).Bytes())
	before, byBlock := n.skipped(), map[uint64]int{}
	var all []*submission
	for client := range 20 { // each has credit for all its calls
		all = append(all, n.burst(fmt.Sprint(client), 50, nearPool, nil)...)
	}
	for _, s := range all {
		s.runs(5 * time.Second)
		if byBlock[s.result.Place.Block] += 2 * logBytes; byBlock[s.result.Place.Block] > limits.BlockBytes {
			t.Fatalf("the blocks have %v bytes", byBlock)
		}
	}
	if attempts := n.skipped() - before; attempts <= uint64(len(all)) {
		t.Errorf("they met no full block, in %d attempts", attempts)
	}
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

// A count that is odd gives one long log, and else two empty ones. Neither claim covers the other, though one is the larger number.
func TestCallsWhoseLogsFollowAHotValueDoNotSkipTheLane(t *testing.T) {
	const odd = 32
	code := program.New().Append(counting()).Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.AND).Push(odd).Op(vm.JUMPI)
	code.Op(vm.PUSH0, vm.PUSH0, vm.LOG0, vm.PUSH0, vm.PUSH0, vm.LOG0, vm.STOP)
	code.Append(make([]byte, odd-code.Size())).Op(vm.JUMPDEST).Push(400).Op(vm.PUSH0, vm.LOG0)
	n := startWithHot(t, map[common.Address][]byte{nearPool: code.Bytes()})
	for range 300 {
		longestOf(n.burst("client", 4, nearPool, nil))
		n.pass(5 * ms) // so that each burst is predicted on an even count
	}
	atMost(n, "calls that skipped the lane", n.skipped(), 0)
	atMost(n, "voids", n.voids(), 0)
}
