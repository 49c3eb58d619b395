//go:build slow

package disks_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

// P5. Group 1's disks hang. Two heavy calls of one of its contracts are saved, and the second also counts on a contract of group 2.
// Plain calls of that counter never touch group 1, and must go on, as they do when group 1 is paused or dead.
func TestAGroupWhoseDisksHangHoldsUpNobodyElse(t *testing.T) {
	heavy, counter := testnet.AddressIn(1, groups, "heavy"), testnet.AddressIn(2, groups, "counter")
	// It counts in its own slot 0, and burns 3M gas. Given any data, it calls the counter too.
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Push(115_000)
	_, loop := code.Jumpdest()
	code.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI, vm.CALLDATASIZE)
	code.Push(code.Size()+4).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST).Call(nil, counter, 0, 0, 0, 0, 0)
	n := start(t, devnet.Config{Genesis: map[common.Address]cluster.Account{heavy: {Code: code.Bytes()}, counter: {Code: counterCode()}}})
	count := n.caller(counter)
	n.mustSend(testnet.Sign(testnet.NewKeyIn(0, groups), 0, &heavy, nil))
	n.Must(count(testnet.Patience))

	// After a restart the contract's code is on the hosts' disks only, as for any contract that is rarely called.
	time.Sleep(11 * time.Second) // until the hosts have synced
	n.StartAfter(launch.Kill, launch.Group(1))
	n.Must(n.WaitReady(t.Context(), launch.Group(1)))
	_, err := n.client.Try(testnet.Patience, "eth_getStorageAt", heavy, "0x0", "latest")
	n.Must(err)
	time.Sleep(2 * time.Second)
	n.SetCondition(fault.Condition{ReadsHang: true, WritesHang: true}, n.Hosts(1)...)
	time.Sleep(200 * time.Millisecond)

	for _, data := range [][]byte{nil, {1}} {
		_, err := n.client.Receipt(testnet.Sign(testnet.NewKeyIn(0, groups), 0, &heavy, data), 500*time.Millisecond)
		t.Logf("a heavy call with data %x: %v", data, err)
	}
	time.Sleep(2 * time.Second) // "about a second at most, until the pause has been noticed"
	began := time.Now()
	err = count(20 * time.Second)
	t.Logf("the counter took %v; the status says %+v", time.Since(began), health.NewMonitor(n.Operator).Look().Problems)
	if err != nil {
		t.Errorf("a transaction that does not touch group 1 has not run after %v: %v", time.Since(began).Round(time.Second), err)
		n.Do(launch.Pause, launch.Group(1))
		began = time.Now()
		t.Logf("as a control, group 1 is paused altogether: the counter gives error %v after %v", count(20*time.Second), time.Since(began).Round(time.Millisecond))
	}
}

// The leader's disk hangs, and two healthy sequencers are a quorum. The operator changes the list of nodes, to replace it.
func TestALeaderWhoseDiskHangsDoesNotStopTheLog(t *testing.T) {
	counter := testnet.AddressIn(2, groups, "counter")
	n := start(t, devnet.Config{Shape: cluster.Shape{Replicas: 1}, Genesis: map[common.Address]cluster.Account{counter: {Code: counterCode()}}})
	count := n.caller(counter)
	leader := n.Leading()
	editor := n.Editor()
	n.SetCondition(fault.Condition{SyncsHang: true}, leader)
	time.Sleep(2 * time.Second)
	n.Must(count(testnet.Patience))

	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), testnet.Patience)
		defer cancel()
		_ = editor.Replace(ctx, leader, cluster.Node{Name: "sequencer-9"}, "", false)
	}()
	time.Sleep(3 * time.Second)
	began := time.Now()
	if err := count(45 * time.Second); err != nil {
		t.Errorf("with one of three sequencers' disks hanging, nothing has been saved for %v: %v", time.Since(began).Round(time.Second), err)
		t.Logf("the status says %+v", health.NewMonitor(n.Operator).Look().Problems)
		n.Do(launch.Kill, leader)
		began = time.Now()
		t.Logf("as a control, %s is killed: the counter gives error %v after %v", leader, count(20*time.Second), time.Since(began).Round(time.Millisecond))
	}
}

// A sequencer whose disk hangs saves nothing, so the others have no spare. The operator must be told.
func TestASequencerWhoseDiskHangsIsNotCalledHealthy(t *testing.T) {
	counter := testnet.AddressIn(2, groups, "counter")
	n := start(t, devnet.Config{Shape: cluster.Shape{Replicas: 1}, Genesis: map[common.Address]cluster.Account{counter: {Code: counterCode()}}})
	leader := n.Leading()
	followers := slices.DeleteFunc(n.Role(cluster.Sequencer), func(name string) bool { return name == leader })
	n.SetCondition(fault.Condition{WritesHang: true}, followers[0])
	count := n.caller(counter)
	testnet.Repeat(t, 100*time.Millisecond, func() error { return count(5 * time.Second) })
	time.Sleep(30 * time.Second)
	why, problems := n.NotReady(followers[0]), health.NewMonitor(n.Operator).Look().Problems
	if why == "" && !strings.Contains(fmt.Sprint(problems), followers[0]) {
		t.Errorf("%s has saved nothing for 30 s, but it is ready, and the status has the problems %v", followers[0], problems)
		n.Do(launch.Kill, followers[1])
		time.Sleep(time.Second)
		t.Logf("once %s is stopped, as for an upgrade, a transaction gets: %v", followers[1], count(5*time.Second))
	}
}

// A host returns with an empty disk, and copies a replica's snapshot. That replica's disk hangs meanwhile. The third is healthy.
func TestARebuildLeavesASourceWhoseDiskHangs(t *testing.T) {
	counter := testnet.AddressIn(1, groups, "counter")
	n := start(t, devnet.Config{Genesis: map[common.Address]cluster.Account{counter: {Code: counterCode()}}})
	n.mustSend(testnet.Sign(testnet.NewKeyIn(0, groups), 0, &counter, nil))
	n.AwaitStored(1)
	hung := n.hangTheNextSource()
	n.StartAfter(launch.Wipe, "host-1-0")
	n.Until("the source's disk hangs", hung)
	ready := func() bool { return n.NotReady("host-1-0") == "" }
	if !testnet.Within(testnet.Patience, ready) {
		t.Errorf("after %v, with a healthy replica at hand, host-1-0 says %q; the status says %+v", testnet.Patience, n.NotReady("host-1-0"), health.NewMonitor(n.Operator).Look().Problems)
		n.Do(launch.Pause, "host-1-2")
		t.Logf("as a control, the source is paused altogether: host-1-0 becomes ready: %v", testnet.Within(20*time.Second, ready))
	}
}

// The same for a backup, which takes one group after another.
func TestABackupLeavesASourceWhoseDiskHangs(t *testing.T) {
	n := start(t, devnet.Config{})
	n.mustSend(testnet.Sign(testnet.NewKeyIn(0, groups), 0, &common.Address{1}, nil))
	hung := n.hangTheNextSource()
	var log strings.Builder
	b := &backup.Backup{FS: vfs.Default, Dir: t.TempDir(), Cluster: n.File, Log: slog.New(slog.NewTextHandler(&log, nil))}
	ctx, cancel := context.WithTimeout(t.Context(), testnet.Patience)
	defer cancel()
	_ = b.Keep(ctx, n.Operator, backup.Schedule{})
	if !hung() {
		t.Fatal("setting up: no disk hangs")
	}
	if snapshots, _ := filepath.Glob(filepath.Join(b.Dir, "group-*")); len(snapshots) < groups {
		t.Errorf("with one of nine hosts' disks hanging, the backup has snapshots of %d of %d groups after %v, and has logged %q", len(snapshots), groups, testnet.Patience, log.String())
	}
}

// caller returns a function that calls a contract from a new account of group 0.
func (n *network) caller(contract common.Address) func(within time.Duration) error {
	return func(within time.Duration) error {
		return n.client.Send(testnet.Sign(testnet.NewKeyIn(0, groups), 0, &contract, nil), within)
	}
}
