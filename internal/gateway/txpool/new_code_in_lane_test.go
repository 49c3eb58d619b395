package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// The client has the creation's receipt, and no update has come yet.
func TestAContractThatWasCreatedInTheLaneIsNotPredictedToHaveNoCode(t *testing.T) {
	factory := addressIn(0, "factory")
	creation := program.New().ReturnViaCodeCopy(program.New().Op(vm.CALLER, vm.CALLER, vm.SSTORE).Bytes()).Bytes()
	code := program.New().Op(vm.CALLER, vm.PUSH0, vm.SSTORE).Create2(creation, 0)
	n := start(t, setup{contracts: map[common.Address]cluster.Account{factory: {Code: code.Bytes()}}})
	g := n.gateways[0]
	n.heat(entry.Key{Address: factory})
	g.holdAnswers[updates] = true
	first := g.take(n.newAccount().call(0, factory, nil))
	created := n.log[first.runs(time.Second)-1].outcome.Growth.Created
	if g.Counts().Offers == 0 || len(created) != 1 {
		t.Fatalf("there were %d offers, and %v were created", g.Counts().Offers, created)
	}
	second := g.take(n.newAccount().call(0, created[0], nil))
	if second.runs(time.Second); len(second.attempts()) != 1 {
		t.Errorf("the first call took %d attempts", len(second.attempts()))
	}
}

// Bug 372. One gateway has yet to hear that its payer may not deploy. Its creations fail, so they must not be expected to use up addresses.
func TestCreationsOfABarredPayerVoidFewOthers(t *testing.T) {
	factory := addressIn(0, "barred factory")
	code := program.New().Mstore(program.New().Return(0, 1).Bytes(), 0).Push(32).Op(vm.PUSH0, vm.PUSH0, vm.CREATE)
	n := start(t, setup{
		gateways: 2, anonymous: &cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: cluster.Unlimited},
		contracts: map[common.Address]cluster.Account{factory: {Nonce: 1, Code: code.Bytes()}},
	})
	n.gateways[1].payer.Team = cluster.Anonymous
	n.heat(entry.Key{Address: factory, Kind: entry.Nonce})
	create := func() {
		for _, s := range n.load("client", 1000, 200*ms, factory, func(call int) int { return call % 2 }) {
			if s.await(10 * time.Second); s.err != nil || (s.result.Outcome.Verdict == entry.Committed) != (s.gateway == n.gateways[0]) {
				t.Fatalf("a creation through %s ended with %+v, %v", s.gateway.name, s.result.Outcome, s.err)
			}
		}
	}
	create()
	before := n.voids()
	create()
	atMost(n, "voids of 200 later calls", n.voids()-before, 10)
}
