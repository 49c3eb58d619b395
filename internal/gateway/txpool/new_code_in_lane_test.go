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
