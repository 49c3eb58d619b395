package teamadmin_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/known"
)

// Anybody can call the factory, and the address of its contract is known beforehand.
func TestTheFirstToCallAFactoryCannotStopItsContractsWallets(t *testing.T) {
	if clocktest.Run(t, TestTheFirstToCallAFactoryCannotStopItsContractsWallets) {
		return
	}
	n := start(t)
	dapp, rival := n.dial("http", 0, n.addTeam(protocol.TeamChange{Name: "dapp"})), n.dial("http", 0, n.addTeam(protocol.TeamChange{Name: "rival"}))
	code := program.New().Create2(setter, 0).Op(vm.STOP).Bytes()
	factory := n.runs(dapp, sign(newSender(), 0, nil, program.New().ReturnViaCodeCopy(code).Bytes())).ContractAddress
	contract := crypto.CreateAddress2(factory, [32]byte{}, crypto.Keccak256(setter))

	n.runs(rival, sign(newSender(), 0, &factory, nil))
	if err := rival.Call(nil, "weft_sponsor", contract); err != nil {
		t.Fatal(err)
	}
	n.change(protocol.TeamChange{Name: "rival", GasPerSecond: new(int64(0))}) // as if it had used its quota up
	wallet := n.dial("http", 0, "")
	n.runs(wallet, sign(newSender(), 0, &contract, nil))

	n.change(protocol.TeamChange{Name: "rival", Sponsor: []common.Address{contract}}) // the operator says that it is this team's after all
	n.refuses(wallet, sign(newSender(), 0, &contract, nil), "this contract's sponsor")
}

// Its authors have signed the deployment for this chain, and anybody can send those bytes.
func TestTheFirstToSendAPublishedDeploymentCannotStopItsWallets(t *testing.T) {
	known.Bug(t, 684).FailsWith("this contract's sponsor")
	if clocktest.Run(t, TestTheFirstToSendAPublishedDeploymentCannotStopItsWallets) {
		return
	}
	n := start(t)
	rival := n.dial("http", 0, n.addTeam(protocol.TeamChange{Name: "rival"}))
	contract := n.runs(rival, sign(newSender(), 0, nil, setter)).ContractAddress
	if err := rival.Call(nil, "weft_sponsor", contract); err != nil {
		t.Fatal(err)
	}
	n.change(protocol.TeamChange{Name: "rival", GasPerSecond: new(int64(0))})
	n.runs(n.dial("http", 0, ""), sign(newSender(), 0, &contract, nil))
}
