//go:build slow

package disks_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

const slotsPerFill = 700

// fillerCode is code that fills slotsPerFill slots of its caller's own with hashes.
func fillerCode() []byte {
	code := program.New().Op(vm.CALLER, vm.PUSH0, vm.MSTORE).Push(slotsPerFill)
	_, loop := code.Jumpdest()
	code.Op(vm.DUP1).Push(32).Op(vm.MSTORE).Push(64).Op(vm.PUSH0, vm.KECCAK256, vm.DUP1, vm.DUP1, vm.MUL, vm.SWAP1, vm.SSTORE)
	return code.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI).Bytes()
}

func (n *network) fill(contract common.Address, slots int) {
	var senders sync.WaitGroup
	for range 4 {
		senders.Go(func() {
			for range slots / slotsPerFill / 4 {
				if receipt, err := n.client.Receipt(testnet.Sign(testnet.NewKeyIn(0, groups), 0, &contract, nil), testnet.Patience); err != nil || receipt.Get("status").Str != "0x1" {
					n.T.Errorf("setting up: %v %s", err, receipt.Raw)
					return
				}
			}
		})
	}
	senders.Wait()
}

// When the sequencers' disks are nearly full, new transactions are refused, so that the nodes stay up.
// A move must wait then too.
func TestAMoveDoesNotFillTheSequencersDisks(t *testing.T) {
	large := testnet.AddressIn(1, groups, "large")
	n := start(t, devnet.Config{Shape: cluster.Shape{Replicas: 1}, Genesis: map[common.Address]cluster.Account{large: {Code: fillerCode()}}})
	n.fill(large, 200_000)
	time.Sleep(22 * time.Second) // until the sequencers have made a snapshot, and their folders have their usual size

	// Each disk has 1 GiB, and so a reserve of 10 MiB. 9 are free.
	const size, free = 1 << 30, 9 << 20
	sequencers := n.Do(launch.Status, "role:sequencer")
	for _, p := range sequencers {
		n.SetCondition(fault.Condition{DiskBytes: size, TakenBytes: size - free - fault.FolderBytes(p.Dir)}, p.Name)
	}
	time.Sleep(2 * time.Second)
	_, err := n.client.Receipt(testnet.Sign(testnet.NewKeyIn(0, groups), 0, &common.Address{1}, nil), 5*time.Second)
	if err == nil {
		t.Fatal("setting up: transactions are not refused")
	}
	t.Logf("a transaction gets: %v", err)
	time.Sleep(6 * time.Second)
	if t.Failed() {
		t.Fatal("setting up: the disks are too full even without a move")
	}

	contract := entry.Range{First: large, Last: large}
	t.Logf("the move gets: %v", n.move(contract, 2, false))
	testnet.Within(15*time.Second, func() bool { return n.Crashes.Load() >= int64(len(sequencers)) })
	if _, err := n.client.Try(10*time.Second, "eth_getStorageAt", large, "0x0", "latest"); err != nil {
		var states []string
		for _, p := range n.Do(launch.Status, "role:sequencer") {
			states = append(states, p.Name+" "+string(p.State))
		}
		t.Errorf("after the move has begun, even a read fails (%s): %v", strings.Join(states, ", "), err)
	}
}
