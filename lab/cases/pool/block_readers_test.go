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

// Forty-five calls come at once from one client, to fifteen contracts, and then nothing more. No node fails. Each hashes for 15M gas, which takes
// longer than a block, and then stores block.number. The control stores a constant. All must end.
//
// See TestABurstOfLongRunsThatReadTheBlockDrains in gateway/txpool. This one needs a machine on which the run takes over 100 ms.
func TestABurstOfLongRunsThatReadTheBlockEnds(t *testing.T) {
	for name, op := range map[string]vm.OpCode{"control": vm.CHAINID, "block.number": vm.NUMBER} {
		t.Run(name, func(t *testing.T) {
			const calls, contracts = 45, 15
			p := program.New().Push(2400)
			_, hash := p.Jumpdest()
			p.Push(32<<10).Op(vm.PUSH0, vm.KECCAK256, vm.PUSH0, vm.MSTORE).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(hash).Op(vm.JUMPI)
			genesis := map[common.Address]cluster.Account{}
			code := p.Op(op, vm.CALLER, vm.SSTORE).Bytes()
			for i := range contracts {
				genesis[testnet.AddressIn(0, groups, i)] = cluster.Account{Code: code}
			}
			n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Replicas: 1}, Genesis: genesis})
			s, began := n.Socket(0, 1), time.Now()
			answers := make(chan error, calls)
			for i := range calls {
				go func() { answers <- s.Send(testnet.Call(testnet.AddressIn(0, groups, i%contracts), nil), 5*time.Minute) }()
			}
			for left := calls; left > 0; left-- {
				select {
				case err := <-answers:
					if err != nil {
						t.Fatal(err)
					}
				case <-time.After(100 * time.Second):
					t.Fatalf("no transaction has ended for 100 s, and %d of %d are left: %s", left, calls, n.Metrics("gateway-0", "weft_gateway_waiting", "weft_gateway_evm_runs", "weft_gateway_late"))
				}
			}
			t.Logf("all have ended after %v", time.Since(began).Round(time.Second))
		})
	}
}
