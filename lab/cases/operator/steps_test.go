//go:build slow

// Package operator_test follows the operator's procedures.
package operator_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/testnet"
)

// A network is one network after another.
type network struct {
	*testnet.Net
	client *testnet.Client
}

func start(t *testing.T, config devnet.Config) *network {
	t.Helper()
	n := &network{Net: testnet.Start(t, config, testnet.NodesMayExit)}
	n.connect()
	return n
}

func (n *network) launch(config devnet.Config) {
	n.T.Helper()
	n.Launch(config)
	n.connect()
}

func (n *network) connect() { n.client = n.Client(0).Within(20 * time.Second) }

// send repeats a transaction until it has a receipt.
func (n *network) send(raw hexutil.Bytes) (receipt gjson.Result) {
	n.T.Helper()
	n.Until("a transaction has a receipt", func() bool {
		var err error
		receipt, err = n.client.Try("eth_sendRawTransactionSync", raw)
		return err == nil
	})
	return receipt
}

// deployCounter returns a contract that adds one to its slot 0 at each call, and logs the sum.
func (n *network) deployCounter() *common.Address {
	n.T.Helper()
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.LOG0)
	receipt := n.send(testnet.NewAccount().Sign(nil, program.New().ReturnViaCodeCopy(code.Bytes()).Bytes()))
	return new(common.HexToAddress(receipt.Get("contractAddress").Str))
}

// count calls a counter once, from a new account.
func (n *network) count(counter *common.Address) gjson.Result {
	n.T.Helper()
	return n.send(testnet.NewAccount().Sign(counter, nil))
}

func (n *network) countOf(counter *common.Address) (uint64, error) {
	value, err := n.client.Try("eth_getStorageAt", counter, "0x0", "latest")
	return common.HexToHash(value.Str).Big().Uint64(), err
}

func blockOf(receipt gjson.Result) uint64 {
	return hexutil.MustDecodeUint64(receipt.Get("blockNumber").Str)
}

// differs says how the present answer for a transaction differs from the receipt that its sender got.
func (n *network) differs(receipt gjson.Result) string {
	now, err := n.client.Try("eth_getTransactionReceipt", receipt.Get("transactionHash").Str)
	switch {
	case err != nil:
		return "the error: " + err.Error()
	case now.Raw != receipt.Raw:
		return fmt.Sprintf("%.200s", now.Raw)
	}
	return ""
}

// sealed returns the last block that a history node has, or 0 if it does not answer.
func (n *network) sealed(name string) uint64 {
	ctx, cancel := context.WithTimeout(n.T.Context(), time.Second)
	defer cancel()
	reply, err := protocol.Sealed.Call(ctx, n.Operator.Member(name).Peer, &protocol.None{})
	if err != nil {
		return 0
	}
	return reply.EndBlock
}

func (n *network) awaitSealed(receipt gjson.Result) {
	n.T.Helper()
	for _, m := range n.Operator.History() {
		n.Until(m.Name+" has sealed a receipt", func() bool { return n.sealed(m.Name) >= blockOf(receipt) })
	}
}

// pruned reports whether every relay has pruned a receipt's block.
func (n *network) pruned(receipt gjson.Result) bool {
	for _, relay := range n.Operator.Relays() {
		ctx, cancel := context.WithTimeout(n.T.Context(), time.Second)
		_, err := protocol.Block.Call(ctx, relay.Peer, &protocol.BlockRequest{Number: blockOf(receipt)})
		if cancel(); rpc.CodeOf(err) != rpc.Pruned {
			return false
		}
	}
	return true
}

func (n *network) awaitPruned(receipt gjson.Result) {
	n.T.Helper()
	n.Until("the relays have pruned a receipt", func() bool { return n.pruned(receipt) })
}

// restoreAndStart is steps 3 and 4 of docs/recovery.md, for the folder that "weft recover" has made.
func (n *network) restoreAndStart(backup, out string) {
	n.T.Helper()
	n.Weft("restore", "--cluster", devnet.ClusterFile(out), "--from", backup, "--machine", "127.0.0.1", "--dir", out)
	n.Stop()
	n.launch(devnet.Config{Dir: out})
	n.AwaitReady("role:sequencer,role:relay,role:host,role:gateway")
}

// store returns the folder that the history nodes share.
func (n *network) store() string {
	n.T.Helper()
	file, err := cluster.Load(n.ClusterFile)
	n.Must(err)
	return file.HistoryStore()
}

// counterIn returns a new counter that a group hosts.
func (n *network) counterIn(group int64) *common.Address {
	n.T.Helper()
	for {
		counter := n.deployCounter()
		host, err := n.client.Try("weft_groupOf", counter)
		if n.Must(err); host.Int() == group {
			return counter
		}
	}
}
