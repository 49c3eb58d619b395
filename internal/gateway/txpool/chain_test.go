package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

// Every eleventh mint does what its earlier runs did not, and so spoils those behind it in the lane's chain.
func TestAChainThatBreaksLosesNoJob(t *testing.T) {
	const mints, every = 200, 11
	table := map[common.Hash]common.Hash{}
	for i := 1; i <= mints; i++ {
		table[word(1000+i)] = word(5000 + i)
	}
	for name, c := range map[string]struct {
		detour *program.Program
		voids  int
	}{
		"over its budget": {burn(program.New()), mints / every}, // its gateway submits it, in a race with the lane
		"an unknown key":  {program.New().Op(vm.PUSH0, vm.SLOAD).Push(1000).Op(vm.ADD, vm.SLOAD, vm.SLOAD), 0},
	} {
		for _, perGas := range []time.Duration{0, 1, 5} { // which decides how long the chain is when it breaks
			t.Run(fmt.Sprint(name, ", ", perGas, " a gas"), func(t *testing.T) {
				const end = 100
				code := mint().Push(every).Op(vm.PUSH0, vm.SLOAD, vm.MOD).Push(end).Op(vm.JUMPI).Append(c.detour.Bytes())
				code.Append(make([]byte, end-code.Size())).Op(vm.JUMPDEST)
				nft := addressIn(0, "nft")
				n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: code.Bytes(), Storage: table}}})
				n.noPages, n.perGas = true, perGas
				longestOf(n.burst("client", 1, nft, nil))
				n.heat(entry.Key{Address: nft})

				all := n.burst("client", mints-1, nft, nil)
				n.until("all have ended", 5*time.Second, func() bool {
					n.check()
					return unanswered(all) == 0
				})
				for _, s := range all {
					s.runs(0)
				}
				if counts := n.lane.Counts; len(n.log) > mints+c.voids || counts.Reruns+counts.Returned == 0 {
					t.Errorf("%d attempts, and the lane's counts are %+v", len(n.log), counts)
				}
				n.isLeftEmpty()
			})
		}
	}
}

// The lane's runs after ordering do not end. Its client's bytes bound what it takes on meanwhile.
func TestUnfinishedAttemptsAreBounded(t *testing.T) {
	n := startHot(t, setup{})
	n.perGas, n.lane.holdAnswers[coreWork] = 0, true
	var all []*submission
	for range 30 {
		all = append(all, n.burst("client", 400, hot, nil)...)
		n.pass(15 * ms)
	}
	atMost(n, "unfinished attempts", len(n.log), 16<<20/2500) // each counts as more bytes than that
	n.gateways[0].takeFrom("other", n.newAccount().into(0, 0)).runs(promptly)

	n.lane.holdAnswers[coreWork] = false
	for _, s := range all {
		s.runs(time.Second)
	}
	n.isLeftEmpty()
}

// That holds until the client has used up its bytes, as in the test above.
func TestUnfinishedAttemptsOnOneKeyHoldUpNoOtherCallOfTheirClient(t *testing.T) {
	n := startHot(t, setup{})
	n.perGas, n.lane.holdAnswers[coreWork] = 0, true
	all := n.burst("client", 1536, hot, nil)
	n.pass(500 * ms)
	n.gateways[0].takeFrom("client", n.newAccount().into(0, 0)).runs(promptly)
	if unanswered(all) < 512 {
		t.Errorf("only %d are unfinished", unanswered(all))
	}

	n.lane.holdAnswers[coreWork] = false
	for _, s := range all {
		s.runs(time.Second)
	}
	n.isLeftEmpty()
}

// Only the fifth call walks the list, and no gateway can know which that is.
func TestAListThatOnlyTheLaneMeetsIsLoadedInPages(t *testing.T) {
	const nodes, first, end = 200, 40_000, 250
	links := map[common.Hash]common.Hash{}
	for i := first / 2; i < first+nodes; i++ { // several pages come before the list
		links[word(i)] = word(i + 1)
	}
	code := mint().Push(5).Op(vm.PUSH0, vm.SLOAD, vm.SUB).Push(end).Op(vm.JUMPI).Push(first)
	for range nodes {
		code.Op(vm.SLOAD)
	}
	code.Append(make([]byte, end-code.Size())).Op(vm.JUMPDEST)
	nft := addressIn(0, "nft")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{nft: {Code: code.Bytes(), Storage: links}}})
	longestOf(n.burst("client", 1, nft, nil))
	n.heat(entry.Key{Address: nft})
	atMost(n, "the longest wait", longestOf(n.burst("client", 4, nft, nil)), promptly)
	n.isLeftEmpty()
}

// Only the overloaded flow should wait, and not its client's calls of other contracts.
func TestAClientWithManyUnfinishedAttemptsStillCallsAnotherContract(t *testing.T) {
	known.Bug(t, 496).FailsWith("in vain until a transaction is answered")
	n := startHot(t, setup{})
	n.perGas, n.lane.holdAnswers[coreWork] = 0, true
	for range 30 {
		n.burst("client", 400, hot, nil)
		n.pass(15 * ms)
	}
	n.gateways[0].takeFrom("client", n.newAccount().into(0, 0)).runs(promptly)
}
