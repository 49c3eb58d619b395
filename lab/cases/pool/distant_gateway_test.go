//go:build slow

package pool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// The gateway is far from the other nodes, with a round trip of 150 ms, and nothing else is wrong.
// See TestATransactionThatReadsTheBlockNumberRunsWhenTheLogIsFarAway in gateway/txpool.
func TestATransactionThatReadsTheBlockNumberRunsAtADistantGateway(t *testing.T) {
	control, diary := testnet.AddressIn(0, groups, "control"), testnet.AddressIn(0, groups, "diary")
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Replicas: 1}, Genesis: map[common.Address]cluster.Account{
		control: {Code: program.New().Op(vm.CHAINID, vm.CALLER, vm.SSTORE).Bytes()},
		diary:   {Code: program.New().Op(vm.NUMBER, vm.CALLER, vm.SSTORE).Bytes()},
	}}, testnet.Distant("gateway-0", 75*time.Millisecond))
	s, began := n.Socket(0, 1), time.Now()
	n.Must(s.Send(testnet.Call(control, nil), 20*time.Second))
	t.Logf("the control took %v", time.Since(began).Round(time.Millisecond))
	if err := s.Send(testnet.Call(diary, nil), 45*time.Second); err != nil {
		t.Errorf("a transaction that stores block.number: %v\n%s", err, n.Metrics("gateway-0", "weft_gateway_waiting", "weft_gateway_late"))
	}
}
