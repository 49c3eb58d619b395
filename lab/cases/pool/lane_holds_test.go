//go:build slow

package pool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// ratchetCode is a contract with two functions, both heavy. With calldata it adds one to slot 0.
// Without, it reads 200 slots that follow slot 0, and then hashes for about 4M gas.
func ratchetCode() []byte {
	bump := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Push(900_000).Op(vm.MLOAD, vm.STOP)
	p := program.New().Op(vm.CALLDATASIZE, vm.ISZERO).Push(5 + bump.Size()).Op(vm.JUMPI).Append(bump.Bytes()).Op(vm.JUMPDEST)
	p.Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD).Push(32).Op(vm.SHL).Push(200)
	_, read := p.Jumpdest()
	p.Op(vm.DUP2, vm.DUP2, vm.ADD, vm.SLOAD, vm.POP).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(read).Op(vm.JUMPI).Push(600)
	_, hash := p.Jumpdest()
	p.Push(32<<10).Op(vm.PUSH0, vm.KECCAK256, vm.PUSH0, vm.MSTORE).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(hash).Op(vm.JUMPI)
	return p.Bytes()
}

// One client, without funds, calls a contract of its own 50 times a second, and once with another function. No node fails.
// Another client's mints, on an unrelated hot contract, must go on.
//
// That call is heavy and void twice, so the lane holds for it. But the heavy calls which move its keys never go to the lane, so no hold stops them.
// Each hold is longer than the last, and the next begins as soon as the lane's queue is empty.
func TestOneSavedTransactionDoesNotFreezeTheLane(t *testing.T) {
	nft, ratchet := testnet.AddressIn(0, groups, "nft"), testnet.AddressIn(1, groups, "ratchet")
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Gateways: 2, Lanes: 1, Replicas: 1}, Genesis: map[common.Address]cluster.Account{nft: {Code: mintCode().Bytes()}, ratchet: {Code: ratchetCode()}}})
	mints := n.Socket(0, 1).Stream(10*time.Millisecond, func() hexutil.Bytes { return testnet.Call(nft, nil) })
	bumps := n.Socket(1, 2).Stream(20*time.Millisecond, func() hexutil.Bytes { return testnet.Call(ratchet, []byte{1}) })
	time.Sleep(3 * time.Second)
	mints.Worst()
	time.Sleep(5 * time.Second)
	t.Logf("the control, with the 50 calls a second alone: a mint waits for up to %v, and one of those calls for %v", mints.Worst(), bumps.Worst())

	ended, owner := make(chan error, 1), n.Socket(0, 2)
	go func() { ended <- owner.Send(testnet.Call(ratchet, nil), 2*time.Minute) }()
	var worst time.Duration
	for i := range 8 {
		time.Sleep(5 * time.Second)
		wait := mints.Worst()
		worst = max(worst, wait)
		t.Logf("%d s after the one call: a mint waits for up to %v; the call has ended: %t", 5*(i+1), wait, len(ended) > 0)
	}
	t.Log(n.Metrics("lane-0", "weft_lane"))
	if worst > 3*time.Second {
		t.Errorf("a mint waited for %v behind another client's transaction on another contract (%v)", worst, mints)
	}
}
