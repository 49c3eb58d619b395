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
)

// Clients can read every attempt's claims. Slow calls store their block's mix, so the lane lets them stand for any block, and quick calls
// claim the slot that this mix names. The leader keeps stalling, so the lane's predictions are for blocks that come much later.
func TestNoClaimInTheLogHasTheMixOfALaterBlock(t *testing.T) {
	const gas, takes = 1_350_000, 200 * ms
	store := program.New().Push(800_000).Op(vm.MLOAD, vm.PREVRANDAO, vm.PUSH0, vm.SSTORE, vm.STOP)
	code := program.New().Op(vm.CALLDATASIZE).Push(4+store.Size()).Op(vm.JUMPI).Append(store.Bytes()).Op(vm.JUMPDEST, vm.PUSH0, vm.SLOAD, vm.SLOAD)
	to := addressIn(1, "draw")
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{to: {Code: code.Bytes()}}})
	n.perGas = 0
	n.gateways[0].take(n.newAccount().call(0, to, nil)).runs(time.Second)
	n.heat(entry.Key{Address: to, Kind: entry.Code})
	n.lane.freeAt = n.now + 250*ms
	var burst []*submission
	for i := range 100 {
		burst = append(burst, n.gateways[i%2].takeFrom(fmt.Sprint("client ", i%8), n.newAccount().call(0, to, nil)))
	}
	n.pass(240 * ms)
	n.perGas = takes / gas
	stop := n.stream(50*ms, to, []byte{1})
	n.repeat(2*time.Second, func() {
		n.stalled = true
		n.send(700*ms, nil, func() { n.stalled = false })
	})
	for _, s := range burst {
		s.runs(5 * time.Minute)
	}
	stop()
	n.showsNoLaterMix()
}

// showsNoLaterMix demands that some claims have a mix as their slot, and that none has the mix of a block after its own.
func (n *network) showsNoLaterMix() {
	blockOf, followed := map[common.Hash]uint64{}, 0
	for block := range n.rules.Head().Block + 100 {
		blockOf[entry.MixSeed{}.Mix(block)] = block
	}
	for _, l := range n.log {
		for _, c := range l.work.Entry.Claims {
			if block, isMix := blockOf[c.Slot]; block > l.work.Entry.Block {
				n.Fatalf("an entry of block %d claims the mix of block %d", l.work.Entry.Block, block)
			} else if isMix {
				followed++
			}
		}
	}
	if followed == 0 {
		n.Error("no claim followed a mix")
	}
}

// Bug 343. A guess is what another run found, and that run may have looked up a later block's mix in a table.
// The probe's first slot follows its block, so two of its runs can guess wrong at the same access. Its next slot is that guess.
func TestNoClaimInTheLogShowsAGuess(t *testing.T) {
	for phase := range 10 {
		after := time.Duration(phase) * entry.BlockInterval / 10
		t.Run(fmt.Sprint("new after ", after), func(t *testing.T) { probeGuesses(t, after, 800_000, 0) })
		t.Run(fmt.Sprint("heavy and saved after ", after), func(t *testing.T) { probeGuesses(t, after, 900_000, 1) })
	}
}

func probeGuesses(t *testing.T, after time.Duration, memory, voids int) {
	const lessons = 4
	secret := common.Hash{0: 0x5e, 31: 0xc7}
	probe := program.New().Push(memory).Op(vm.MLOAD, vm.NUMBER, vm.CALLER, vm.ADD, vm.SLOAD, vm.SLOAD, vm.STOP)
	code := program.New().Op(vm.CALLDATASIZE).Push(4+probe.Size()).Op(vm.JUMPI).Append(probe.Bytes()).Op(vm.JUMPDEST, vm.PUSH0, vm.CALLDATALOAD, vm.SLOAD)
	teacher, twin, table := addressIn(1, "teacher"), addressIn(1, "twin"), map[common.Hash]common.Hash{}
	for i := range lessons {
		table[word(1+i)] = secret
	}
	n := start(t, setup{gateways: 1, contracts: map[common.Address]cluster.Account{teacher: {Code: code.Bytes(), Storage: table}, twin: {Code: code.Bytes()}}})
	for i := range lessons {
		n.gateways[0].take(n.newAccount().call(0, teacher, word(1+i).Bytes())).runs(time.Second)
	}
	n.pass(after)
	n.perGas = 20 * time.Nanosecond
	n.save("prober", n.newAccount().call(0, twin, nil), voids).runs(5 * time.Second)
	for _, l := range n.log {
		if slices.ContainsFunc(l.work.Entry.Claims, func(c entry.Claim) bool { return c.Slot == secret }) {
			t.Errorf("position %d claims a slot that only a guess names", l.work.Entry.Position)
		}
	}
}

// The probes skip the lane. Then their first slot begins to follow a busy tally, so that their gateway's last run guesses wrong.
func TestNoSteadyCallsClaimShowsAGuess(t *testing.T) {
	secret, counter, teacher, twin := common.Hash{0: 0x5e, 31: 0xc7}, addressIn(0, "tally"), addressIn(1, "teacher"), addressIn(1, "twin")
	code := program.New().StaticCall(nil, counter, 0, 0, 0, 32).Op(vm.PUSH0, vm.MLOAD, vm.PUSH0, vm.CALLDATALOAD, vm.ADD, vm.SLOAD, vm.SLOAD).Bytes()
	table := map[common.Hash]common.Hash{}
	for i := range 200 {
		table[word(1+i)] = secret
	}
	n := start(t, setup{forerunners: true, contracts: map[common.Address]cluster.Account{counter: {Code: tallyCode()}, teacher: {Code: code, Storage: table}, twin: {Code: code}}})
	call := func(to common.Address, slot int) {
		n.gateways[0].take(n.newAccount().call(0, to, word(slot).Bytes())).runs(time.Second)
	}
	n.heat(entry.Key{Address: counter})
	for i := range len(table) {
		call(teacher, 1+i)
	}
	if n.skipped() == 0 {
		t.Fatal("no probe has skipped the lane")
	}
	stop := n.stream(hop, counter, []byte{1})
	n.pass(20 * ms)
	call(twin, 1<<20)
	stop()
	for _, l := range n.log {
		if slices.ContainsFunc(l.work.Entry.Claims, func(c entry.Claim) bool { return c.Address == twin && c.Slot == secret }) {
			t.Errorf("position %d claims a slot that only a guess names", l.work.Entry.Position)
		}
	}
}

// Steady calls make a contract loose. While the leader stalls, the lane predicts a call that stores its
// block's mix there, and one that claims the slot which the mix names. The first is turned down, and the second must be too.
func TestNoClaimShowsAPredictedValueOfALooseContract(t *testing.T) {
	const store, follow, stall = 32, 96, 5 * entry.BlockInterval
	nft := addressIn(0, "nft") // is not loose, so the map has the first call's writes
	code := program.New().Op(vm.CALLDATASIZE).Push(1).Op(vm.EQ).Push(store).Op(vm.JUMPI, vm.CALLDATASIZE).Push(follow).Op(vm.JUMPI).Append(counting())
	code.Append(make([]byte, store-code.Size())).Op(vm.JUMPDEST, vm.PREVRANDAO).Push(1).Op(vm.SSTORE).Call(nil, nft, 0, 0, 0, 0, 0)
	code.Append(make([]byte, follow-code.Size())).Op(vm.JUMPDEST).Push(1).Op(vm.SLOAD, vm.SLOAD)
	n := startWithHot(t, map[common.Address][]byte{nearPool: code.Bytes(), nft: mint().Bytes()})
	n.heat(entry.Key{Address: nearPool, Slot: word(1)})
	call := func(data ...byte) *submission { return n.gateways[0].take(n.newAccount().call(0, nearPool, data)) }
	call(1).runs(time.Second)
	longestOf(n.load("client", 1000, time.Second, nearPool, firstGateway))

	n.heat(entry.Key{Address: nearPool, Slot: word(1)}) // for its reader
	n.lane.takesOffersAfter = stall - entry.BlockInterval*3/2
	both := []*submission{call(1)}
	n.pass(10 * ms)
	both = append(both, call(2, 2))
	n.pass(10 * ms)
	n.stalled = true
	n.pass(stall)
	if n.stalled = false; n.lane.Status().Unfinished != 2 {
		t.Fatalf("the lane has not predicted both: %+v", n.lane.Status())
	}
	longestOf(both)
	n.showsNoLaterMix()
}
