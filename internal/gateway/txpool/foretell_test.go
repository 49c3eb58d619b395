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

	blockOf, followed := map[common.Hash]uint64{}, 0
	for block := range n.rules.Head().Block + 100 {
		blockOf[entry.MixSeed{}.Mix(block)] = block
	}
	for _, l := range n.log {
		for _, c := range l.work.Entry.Claims {
			if block, isMix := blockOf[c.Slot]; block > l.work.Entry.Block {
				t.Fatalf("an entry of block %d claims the mix of block %d", l.work.Entry.Block, block)
			} else if isMix {
				followed++
			}
		}
	}
	if followed == 0 {
		t.Error("no claim followed a mix")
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
