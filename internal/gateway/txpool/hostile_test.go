package txpool_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// In these tests one client, with no funds, tries to hold up the others.

// readable is mint, but with calldata it only reads its counter.
func readable() []byte {
	return program.New().Op(vm.CALLDATASIZE, vm.ISZERO).Push(8).Op(vm.JUMPI, vm.PUSH0, vm.SLOAD, vm.STOP, vm.JUMPDEST).Append(mint().Bytes()).Bytes()
}

// Each step of a job looks at all its rivals.
func TestRivalsForOneNonceAreBounded(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	var rivals []*submission
	for range 200 {
		rivals = append(rivals, g.take(a.into(0, 1)))
	}
	if n.pass(promptly); g.Status().Jobs > 20 {
		t.Errorf("%d rivals wait", g.Status().Jobs)
	}
	g.take(a.into(0, 0)).runs(promptly)
	ran := 0
	for _, s := range rivals {
		if s.await(promptly); s.err == nil {
			ran++
		}
	}
	if ran != 1 {
		t.Errorf("%d of them ran", ran)
	}
	n.isLeftEmpty()
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAWaitingTransactionKeepsNeitherItsOutputNorItsLogs(t *testing.T) {
	const calls, each = 500, 100_000
	talker := addressIn(0, "talker")
	n := startAlone(t, setup{contracts: map[common.Address]cluster.Account{talker: {Code: program.New().Push(each).Op(vm.PUSH0, vm.LOG0).Return(0, each).Bytes()}}})
	n.perGas = 0
	before := heapBytes()
	for range calls {
		n.gateways[0].take(n.newAccount().call(1, talker, nil))
	}
	n.pass(promptly)
	if grown := heapBytes() - before; grown > calls*each/4 || n.gateways[0].Status().Jobs != calls {
		t.Errorf("%d transactions take %d bytes", n.gateways[0].Status().Jobs, grown)
	}
}

// A call can be cheap on the values that the gateway expects, and take its hosts a second on the real ones.
func TestAttemptsThatHostsAreSlowToFinishHoldUpNoOtherClient(t *testing.T) {
	for _, clients := range []int{1, 2, 20} {
		t.Run(fmt.Sprint(clients, " on 20 keys"), func(t *testing.T) { floodSlowHosts(t, clients, 20) })
	}
	t.Run("1 on one key", func(t *testing.T) { floodSlowHosts(t, 1, 1) })
}

func floodSlowHosts(t *testing.T, clients, keys int) {
	counter := addressIn(0, "counter")
	// It counts in the slot that its first word names.
	code := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.CALLDATALOAD, vm.SSTORE)
	n := start(t, setup{contracts: map[common.Address]cluster.Account{counter: {Code: code.Bytes()}}})
	n.perGas, n.slowFor = 0, &counter
	g := n.gateways[0]
	var flood []*submission
	for range 2 {
		for range 4500 { // one client after the other, so that each finds the most room
			flood = append(flood, g.takeFrom(fmt.Sprint("flood ", len(flood)*clients/9000), n.newAccount().call(0, counter, word(len(flood)%keys).Bytes())))
		}
		n.pass(300 * ms)
	}
	if len(n.log) < 4096 {
		t.Fatalf("the hosts have only %d attempts to finish", len(n.log))
	}
	g.take(n.newAccount().into(1, 0)).runs(promptly)

	// This one waits for its nonce until it is part of the backlog.
	a := n.newAccount()
	late := g.take(a.into(1, 300))
	n.pass(300 * ms)
	for nonce := range uint64(300) {
		g.take(a.into(1, nonce))
	}
	late.runs(10 * promptly)

	n.slowFor = nil
	for _, s := range flood {
		s.runs(10 * time.Second)
	}
	n.isLeftEmpty()
}

func TestSlowReadersOfABusyKeyTakeTurnsWithItsWriters(t *testing.T) {
	const takes = 8 * ms
	pool, reader := addressIn(0, "pool"), addressIn(0, "reader")
	code := program.New().Call(nil, pool, 0, 0, 1, 0, 0).Push(700_000).Op(vm.MLOAD) // a million gas
	n := start(t, setup{contracts: map[common.Address]cluster.Account{pool: {Code: readable()}, reader: {Code: code.Bytes()}}})
	n.perGas = takes / 1_000_000
	stop := n.stream(5*ms, pool, nil)
	var flood []*submission
	for i := range 200 {
		if i == 100 {
			stop()
			stop = n.stream(5*ms, pool, nil)
		}
		flood = append(flood, n.gateways[0].takeFrom("flood", n.newAccount().call(0, reader, nil)))
		for range 12 { // which keep its average cost out of the slow class
			n.gateways[0].takeFrom("flood", n.newAccount().into(1, 0))
		}
		n.pass(6 * ms)
	}
	if _, longest := stop(); longest > promptly+2*takes {
		t.Errorf("a mint waited for %v", longest)
	}
	for _, s := range flood {
		s.await(30 * time.Second)
	}
	n.isLeftEmpty()
}

// Each block that passes while it finds its keys makes the call aim twice as far ahead.
func TestACallThatAimsFarAheadHoldsUpNobodyUntilItsBlock(t *testing.T) {
	const links = 300
	pool, walker := addressIn(0, "pool"), addressIn(0, "walker")
	// A link returns the address of the next, with its bits flipped so that no page of slots leads there.
	contracts := map[common.Address]cluster.Account{pool: {Code: readable()}}
	link := program.New().Op(vm.PUSH0, vm.SLOAD, vm.NOT, vm.PUSH0, vm.MSTORE).Return(0, 32).Bytes()
	for i := range links {
		next := common.BytesToHash(addressIn(1, i+1).Bytes())
		for b := range next {
			next[b] ^= 0xff
		}
		contracts[addressIn(1, i)] = cluster.Account{Code: link, Storage: map[common.Hash]common.Hash{{}: next}}
	}
	code := program.New().Op(vm.NUMBER, vm.POP).Push(addressIn(1, 0)).Op(vm.PUSH0, vm.MSTORE).Push(links)
	_, walk := code.Jumpdest()
	code.Push(32).Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.MLOAD, vm.GAS, vm.STATICCALL, vm.POP)
	code.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(walk).Op(vm.JUMPI)
	code.Op(vm.PUSH0, vm.MLOAD).Push(addressIn(1, links)).Op(vm.EQ)
	code.Push(code.Size()+4).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST).Call(nil, pool, 0, 0, 1, 0, 0)
	contracts[walker] = cluster.Account{Code: code.Bytes()}

	n := start(t, setup{contracts: contracts})
	n.perGas = time.Nanosecond
	stop := n.stream(20*ms, pool, nil)
	n.gateways[0].takeFrom("walker", n.newAccount().call(0, walker, nil)).runs(60 * time.Second)
	if _, longest := stop(); longest > 2*promptly+entry.BlockInterval {
		t.Errorf("a mint waited for %v", longest)
	}
}

func TestARunThatIsCutShortIsChargedForItsWork(t *testing.T) {
	// It burns a million gas, and then meets more new keys than a first run may.
	greedy := addressIn(0, "greedy")
	code := program.New().Push(700_000).Op(vm.MLOAD)
	for slot := range 130 {
		code.Push(slot).Op(vm.CALLER, vm.ADD, vm.SLOAD, vm.POP)
	}
	n := start(t, setup{contracts: map[common.Address]cluster.Account{greedy: {Code: code.Bytes()}}})
	g := n.gateways[0]
	g.take(n.newAccount().call(0, greedy, nil)).runs(promptly) // which fetches the code
	g.worker.Interprets = false                                // as in production, where a compiled trace may be what is cut short
	cutShort := 0
	g.onTask = func(task *draft.Task) {
		if run := task.Run(); run != nil && !run.IsWhole() {
			cutShort++
		}
		if gas, _ := task.Gas(); gas > 100_000 && gas < 1_000_000 {
			t.Errorf("a run is charged for %d gas", gas)
		}
	}
	g.take(n.newAccount().call(0, greedy, nil)).runs(time.Second - n.now)
	if cutShort == 0 {
		t.Error("no run was cut short")
	}
}

// Each of these mints also follows a slot that one gateway has cached, and the other has set since.
func TestMintsThatAreVoidOnPurposeSpoilFewOthers(t *testing.T) {
	t.Run("the updates come in time", func(t *testing.T) { voidOnPurpose(t, false) })
	t.Run("each slot is set at the last moment", func(t *testing.T) { voidOnPurpose(t, true) })
}

var trap = addressIn(0, "trap")

// startTrap returns two gateways with a stream of mints. If unheard, neither the first nor the lane gets updates.
func startTrap(t *testing.T, unheard bool) (_ *network, stop func() (median, longest time.Duration)) {
	nft := addressIn(0, "nft")
	// The first word names a slot. With a second it is set, with a third only read.
	code := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.DUP1, vm.SLOAD, vm.SLOAD, vm.POP)
	code.Op(vm.CALLDATASIZE).Push(32).Op(vm.EQ).Push(25).Op(vm.JUMPI, vm.CALLDATASIZE).Push(64).Op(vm.EQ, vm.CALLER, vm.MUL, vm.SWAP1, vm.SSTORE)
	for code.Size() < 25 {
		code.Op(vm.STOP)
	}
	code.Op(vm.JUMPDEST).Call(nil, nft, 0, 0, 0, 0, 0)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{nft: {Code: mint().Bytes()}, trap: {Code: code.Bytes()}}})
	n.hostsTake = 5 * ms
	stop = n.stream(2*ms, nft, nil)
	n.pass(300 * ms)
	n.gateways[0].holdAnswers[updates], n.lane.holdAnswers[updates] = unheard, unheard
	return n, stop
}

func voidOnPurpose(t *testing.T, unheard bool) {
	n, stop := startTrap(t, unheard)
	first, other := n.gateways[0], n.gateways[1]
	const rounds = 200
	send := func(g *gateway, slot, words int) *submission {
		return g.takeFrom("flood", n.newAccount().call(0, trap, append(word(1000+slot).Bytes(), make([]byte, 32*(words-1))...)))
	}
	var traps []*submission
	for i := range rounds + 4 {
		send(first, i+4, 3)
		send(other, i+2, 2)
		traps = append(traps, send(first, i, 1))
		n.pass(10 * ms)
	}
	_, longest := stop()
	atMost(n, "a mint's wait", longest, 2*promptly)
	own := 0
	for _, s := range traps {
		s.runs(10 * time.Second)
		own += len(s.attempts()) - 1
	}
	all := n.voids()
	t.Log(own, all)
	if unheard && own < rounds/8 || all-own > rounds {
		t.Errorf("%d voids of its own made %d of others'", own, all-own)
	}
	n.isLeftEmpty()
}

// baited returns a contract that, with two words, sets the slot that the first names. With one word it does one thing if that slot is empty, and else another.
func baited(empty, set func(*program.Program)) []byte {
	const setter, otherwise = 100, 120
	p := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.CALLDATASIZE).Push(64).Op(vm.EQ).Push(setter).Op(vm.JUMPI, vm.SLOAD).Push(otherwise).Op(vm.JUMPI)
	empty(p)
	p.Append(make([]byte, setter-p.Size())).Op(vm.JUMPDEST, vm.CALLER, vm.SWAP1, vm.SSTORE)
	set(p.Append(make([]byte, otherwise-p.Size())).Op(vm.JUMPDEST))
	return p.Bytes()
}

func TestAnAttemptThatUsesFarMoreGasThanPredictedIsVoid(t *testing.T) {
	for name, c := range map[string]struct {
		memory   int
		attempts int
	}{"90,000 more": {190_000, 1}, "4M more": {1_400_000, 2}} {
		t.Run(name, func(t *testing.T) {
			trap := addressIn(0, "trap")
			code := baited(func(*program.Program) {}, func(p *program.Program) { p.Push(c.memory).Op(vm.MLOAD) })
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{trap: {Code: code}}})
			n.gateways[0].take(n.newAccount().call(0, trap, make([]byte, 32))).runs(promptly)
			n.gateways[0].holdAnswers[updates] = true // as if the slot were set at the last moment
			n.gateways[1].take(n.newAccount().call(0, trap, make([]byte, 64))).runs(promptly)
			n.pass(5 * ms) // until that is settled
			s := n.gateways[0].take(n.newAccount().call(0, trap, make([]byte, 32)))
			s.runs(2 * promptly)
			if all := s.attempts(); len(all) != c.attempts || all[0].Exact() || all[0].GasClaim > 150_000 || s.result.Outcome.GasUsed < 100_000 {
				t.Errorf("it used %d gas in %d attempts, and the first claimed %d", s.result.Outcome.GasUsed, len(all), all[0].GasClaim)
			}
			n.isLeftEmpty()
		})
	}
}

// A prediction that fails uses all its gas at once. At the hosts, the same gas could be work.
func TestAClientHasLittleGasWaitingInLongRuns(t *testing.T) {
	trap := addressIn(0, "trap")
	code := baited(func(p *program.Program) { p.Op(vm.INVALID) }, func(p *program.Program) { burn(p) })
	n := start(t, setup{contracts: map[common.Address]cluster.Account{trap: {Code: code}}})
	n.perGas = 0
	n.gateways[0].take(n.newAccount().call(0, trap, nil)).await(promptly) // which puts the code in the log
	n.gateways[0].holdAnswers[submissions] = true                         // or the gateway would answer by itself
	var flood []*submission
	for range 50 {
		flood = append(flood, n.gateways[0].takeFrom("flood", n.newAccount().call(0, trap, nil)))
	}
	if n.pass(promptly); len(n.log) < 2 || len(n.log) > 5 {
		t.Errorf("%d are in the log, of %+v", len(n.log), n.gateways[0].Status())
	}
	n.gateways[0].holdAnswers[submissions] = false
	for _, s := range flood {
		s.await(time.Second)
	}
	n.isLeftEmpty()
}

// Each of these has read 120 new slots, and waits behind a missing nonce.
func TestWaitingTransactionsKeepNoKeys(t *testing.T) {
	const calls, slots = 4500, 120
	reader := addressIn(0, "reader")
	code := program.New()
	for slot := range slots {
		code.Push(slot).Op(vm.CALLER, vm.ADD, vm.SLOAD, vm.POP)
	}
	n := start(t, setup{waiting: 1000, contracts: map[common.Address]cluster.Account{reader: {Code: code.Bytes()}}})
	n.perGas = 0
	g := n.gateways[0]
	g.take(n.newAccount().call(0, reader, nil)).runs(promptly) // which fetches the code
	var flood []*submission
	for range calls {
		flood = append(flood, g.takeFrom("flood", n.newAccount().call(1, reader, nil)))
	}
	n.pass(promptly)
	if status := g.Status(); status.Jobs != calls || status.Bytes > calls*2000 || g.KeptKeys() > 0 {
		t.Errorf("%d transactions wait, with %d keys, and count as %d MiB", status.Jobs, g.KeptKeys(), status.Bytes>>20)
	}
	g.take(n.newAccount().call(0, reader, nil)).runs(promptly)
	for _, s := range flood {
		s.await(2 * time.Minute)
	}
	n.isLeftEmpty()
}

// Each of these has 120 KiB of calldata, and waits behind a missing nonce.
func TestAClientThatFillsTheGatewayIsTurnedAwayAndOthersAreServed(t *testing.T) {
	const calls, size = 2400, 120 << 10
	n := startAlone(t, setup{waiting: 1})
	g, sender := n.gateways[0], n.newAccount()
	large := sender.call(2, idle, make([]byte, size))
	g.take(sender.call(0, idle, nil)).runs(promptly) // or another machine would be asked about the made-up hashes
	var flood []*submission
	for i := range calls {
		tx := *large // all share their bytes, which spares the test's memory
		tx.Hash[0], tx.Hash[1], tx.Nonce = byte(i), byte(i>>8), uint64(i+2)
		s := &submission{n: n}
		s.request = txpool.Request{Tx: &tx, Checked: true, Client: "flood", Done: func(_ txpool.Result, err error) { s.answered, s.err = true, err }}
		g.Receive(&s.request)
		flood = append(flood, s)
	}
	atMost(n, "MiB that the gateway holds", g.Status().Bytes>>20, 300)
	if err := flood[calls-1].err; err == nil || !strings.Contains(err.Error(), "the gateway is full") {
		t.Errorf("the last one's answer is %v", err)
	}
	g.take(n.newAccount().call(0, idle, nil)).runs(promptly)
	for _, s := range flood {
		s.await(2 * time.Minute)
	}
	n.isLeftEmpty()
}
