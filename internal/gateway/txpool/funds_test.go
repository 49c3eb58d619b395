package txpool_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// The account is new to the gateways. Its first nonce claims 100 wei, and its second pays them on.
func TestAPaymentWaitsForTheEarlierNonceThatFundsIt(t *testing.T) {
	for gateway, where := range []string{"at the same gateway", "at another"} {
		t.Run(where, func(t *testing.T) {
			faucet, payee := addressIn(0, "faucet"), addressIn(1, "payee")
			code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0).Push(100).Op(vm.CALLER, vm.GAS, vm.CALL)
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{faucet: {Code: code.Bytes(), Balance: (*hexutil.Big)(big.NewInt(100))}}})
			a := n.newAccount()
			payment := n.gateways[0].take(a.pay(1, payee, 100, nil))
			n.pass(promptly)
			n.gateways[gateway].take(a.call(0, faucet, nil)).runs(promptly)
			payment.runs(time.Second)

			n.gateways[0].take(a.pay(2, payee, 100, nil)).isRefused(time.Second, "insufficient funds")
			n.gateways[0].take(n.newAccount().pay(0, payee, 100, nil)).isRefused(promptly, "insufficient funds")
			n.isLeftEmpty()
		})
	}
}
