//go:build slow

package core_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// The gateway is far from the other nodes, with a round trip of 150 ms, and nothing else is wrong.
// See TestAuditATransactionThatReadsTheBlockNumberRunsWhenTheLogIsFarAway in gateway/txpool.
func TestAuditATransactionThatReadsTheBlockNumberRunsAtADistantGateway(t *testing.T) {
	control, diary := coreAddressIn(0, "control"), coreAddressIn(0, "diary")
	n := coreStart(t, cluster.Shape{Replicas: 1}, map[common.Address]cluster.Account{
		control: {Code: program.New().Op(vm.CHAINID, vm.CALLER, vm.SSTORE).Bytes()},
		diary:   {Code: program.New().Op(vm.NUMBER, vm.CALLER, vm.SSTORE).Bytes()},
	}, true, func(b *coreBoard) { b.delays = map[string]time.Duration{"gateway-0": 75 * time.Millisecond} })
	s, began := n.dial(0, 1), time.Now()
	if err := s.send(coreCall(control, nil), 20*time.Second); err != nil {
		t.Fatal(err)
	}
	t.Logf("the control took %v", time.Since(began).Round(time.Millisecond))
	if err := s.send(coreCall(diary, nil), 45*time.Second); err != nil {
		t.Errorf("a transaction that stores block.number: %v\n%s", err, n.metrics("gateway-0", "weft_gateway_waiting", "weft_gateway_late"))
	}
}
