package roles_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// startWrongly starts a node whose EVM gives a wrong CHAINID. It gets a cluster file of its own, and has joined by the time that changes.
func startWrongly(c *nodetest.Cluster, name string) *node.Env {
	shared := c.File
	c.File = new(*shared)
	defer func() { c.File = shared }()
	return c.Start(name, func(ctx context.Context, env *node.Env) error {
		env.Cluster.ChainID++
		defer func() { env.Cluster.ChainID-- }() // or it could not open its folder again
		return roles.Run(ctx, env)
	})
}

// Bug 177. The contract adds CHAINID to a sum, and logs that. So each call builds on the one before it.
func TestANodeThatRunsWronglyGivesNoClientAWrongReceiptAndIsStopped(t *testing.T) {
	if clocktest.Run(t, TestANodeThatRunsWronglyGivesNoClientAWrongReceiptAndIsStopped) {
		return
	}
	evm.Traces.TurnOff() // which the nodes of one process would share
	for _, c := range []struct {
		wrong           string
		forerunnersDown bool
	}{
		{"gateway-0", false}, {"lane-0", false}, {"forerunner-0", false},
		{"gateway-0", true}, {"lane-0", true}, {"gateway-1", true}, // that has no client, and only makes second runs
		{"host-0-0", false}, {"host-0-0", true}, {"history-0", false},
	} {
		t.Log(c)
		callPastAWrongNode(t, c.wrong, c.forerunnersDown)
	}
}

func callPastAWrongNode(t *testing.T, wrong string, forerunnersDown bool) {
	const senders, calls = 8, 20
	sum := common.Address{'s'}
	c := nodetest.New(t, cluster.Shape{Gateways: 2, Lanes: 1, Forerunners: 2, History: 2, Replicas: 2})
	c.File.Limits.AllowUnprotectedTxs = true // so the wrong node takes the signatures
	c.File.Genesis[sum] = cluster.Account{
		Code: program.New().Op(vm.PUSH0, vm.SLOAD, vm.CHAINID, vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.LOG0).Bytes(),
	}
	var envs []*node.Env
	for _, n := range c.File.Nodes {
		defer c.Stop(n.Name)
		switch {
		case n.Name == wrong:
			envs = append(envs, startWrongly(c, n.Name))
		case n.Role != cluster.Forerunner || !forerunnersDown:
			envs = append(envs, c.Start(n.Name, roles.Run))
		}
	}
	for slices.ContainsFunc(envs, func(env *node.Env) bool { return env.NotReady() != "" }) {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(time.Second) // in which the lane is named

	sums := make([]uint64, senders*calls)
	var clients sync.WaitGroup
	for sender := range senders {
		clients.Go(func() {
			for nonce := range calls {
				tx := types.MustSignNewTx(cluster.DevKeys()[sender], types.HomesteadSigner{}, &types.LegacyTx{Nonce: uint64(nonce), To: &sum, Gas: 100_000})
				sums[sender*calls+nonce] = loggedBy(t, tx, c.File.URLs())
			}
		})
		if sender == 0 {
			clients.Wait() // one call at a time needs no lane
		}
	}
	clients.Wait()
	slices.Sort(sums)
	for i, got := range sums {
		if want := uint64(i+1) * cluster.DevChainID; got != want {
			t.Fatalf("with %s wrong, a receipt has the sum %d, and should have %d", wrong, got, want)
		}
	}

	time.Sleep(5 * time.Second) // in which hosts and history run all entries
	network := c.Dial(certs.Operator)
	status, err := protocol.Health.Call(t.Context(), network.Member("sequencer-0").Peer, new(protocol.None))
	must(t, err)
	if q := status.Quarantined; len(q) != 1 || q[0].Node != wrong || !strings.Contains(q[0].Why, "outvoted") {
		t.Errorf("with %s wrong, these are in quarantine: %+v", wrong, q)
	}
}

// Bug 177. The call only stores CHAINID, so no receipt shows the fault, and a record does not keep what was written.
func TestAHistoryNodeThatRunsWronglyGivesNoHostAWrongValue(t *testing.T) {
	if clocktest.Run(t, TestAHistoryNodeThatRunsWronglyGivesNoHostAWrongValue) {
		return
	}
	evm.Traces.TurnOff()
	keeper := common.Address{'k'}
	c := nodetest.New(t, cluster.Shape{Gateways: 1, History: 2}) // the last would be spared
	c.File.Limits.AllowUnprotectedTxs = true
	c.File.Genesis[keeper] = cluster.Account{Code: program.New().Op(vm.CHAINID, vm.PUSH0, vm.SSTORE).Push(32).Op(vm.PUSH0, vm.LOG0).Bytes()}
	for _, n := range c.File.Nodes {
		c.Start(n.Name, roles.Run)
	}
	loggedBy(t, types.MustSignNewTx(cluster.DevKeys()[0], types.HomesteadSigner{}, &types.LegacyTx{To: &keeper, Gas: 100_000}), c.File.URLs())
	history := c.Dial("host-0-0").Member("history-0").Peer
	stored := func() uint64 {
		for range 3000 {
			time.Sleep(100 * time.Millisecond)
			page, err := protocol.Replay.Call(t.Context(), history, new(protocol.ReplayRequest))
			if err == nil && len(page.Results) > 0 {
				return page.Results[len(page.Results)-1].Outcome.Find(&entry.Key{Address: keeper}).After.Big().Uint64()
			}
		}
		t.Fatal("history gives no result")
		return 0
	}
	stored()
	c.Stop("history-0")
	startWrongly(c, "history-0")
	if got := stored(); got != cluster.DevChainID {
		t.Errorf("history gives a host the value %d", got)
	}
	time.Sleep(time.Second)
	status, err := protocol.Health.Call(t.Context(), c.Dial(certs.Operator).Member("sequencer-0").Peer, new(protocol.None))
	if must(t, err); len(status.Quarantined) != 1 || status.Quarantined[0].Node != "history-0" {
		t.Errorf("these are in quarantine: %+v", status.Quarantined)
	}
}

// loggedBy sends a transaction to the gateways in turn until it has a receipt, and returns the number in its event.
func loggedBy(t *testing.T, tx *types.Transaction, urls []string) uint64 {
	raw, _ := tx.MarshalBinary()
	var receipt struct{ Logs []struct{ Data common.Hash } }
	var err error
	for try := range 100 {
		var client *rpc.Client
		if client, err = clocktest.DialRPC(urls[try%len(urls)]); err == nil {
			err = client.Call(&receipt, "eth_sendRawTransactionSync", hexutil.Bytes(raw))
			client.Close()
		}
		if err == nil && len(receipt.Logs) == 1 {
			return receipt.Logs[0].Data.Big().Uint64()
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Errorf("no receipt: %v", err)
	return 0
}
