//go:build slow

// Package ops_test follows the operator's procedures on networks of real processes.
// It takes the program from $AUDIT_BINARY, or else builds it.
package ops_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const opsPatience = 60 * time.Second

// An opsNet is one network after another, with a client and an operator.
type opsNet struct {
	*devnet.Network
	t        *testing.T
	binary   string
	dir      string
	operator *peers.Network
	client   *ethrpc.Client
}

func opsBinary(t *testing.T) string {
	if binary := os.Getenv("AUDIT_BINARY"); binary != "" {
		return binary
	}
	binary, err := devnet.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

func opsStart(t *testing.T, config devnet.Config) *opsNet {
	n := &opsNet{t: t, binary: opsBinary(t)}
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	n.launch(config)
	n.awaitReady(launch.All)
	return n
}

// launch is "weft dev", without its wait.
func (n *opsNet) launch(config devnet.Config) {
	n.t.Helper()
	config.Binary = n.binary
	network, err := devnet.Launch(config)
	n.must(err)
	n.t.Cleanup(network.Stop)
	n.Network, n.dir = network, config.Dir
	n.operator, err = node.Dial(network.ClusterFile)
	n.must(err)
	n.t.Cleanup(n.operator.Close)
	n.client, err = ethrpc.Dial(network.URLs()[0])
	n.must(err)
	n.t.Cleanup(n.client.Close)
}

func (n *opsNet) awaitReady(target string) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), opsPatience)
	defer cancel()
	n.must(n.WaitReady(ctx, target))
}

func (n *opsNet) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatalf("setting up: %v", err)
	}
}

func (n *opsNet) do(action launch.Action, target string) []launch.Process {
	n.t.Helper()
	processes, err := n.Do(n.t.Context(), action, target)
	n.must(err)
	return processes
}

// within reports whether something comes to hold in time.
func (n *opsNet) within(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (n *opsNet) until(what string, holds func() bool) {
	n.t.Helper()
	if !n.within(opsPatience, holds) {
		n.t.Fatalf("setting up: waited in vain until %s", what)
	}
}

// try runs a command of the operator's.
func (n *opsNet) try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(n.t.Context(), opsPatience)
	defer cancel()
	output, err := exec.CommandContext(ctx, n.binary, args...).CombinedOutput()
	n.t.Logf("weft %s (error: %v):\n%s", args[0], err, bytes.TrimSpace(output))
	return string(output), err
}

func (n *opsNet) weft(args ...string) string {
	n.t.Helper()
	output, err := n.try(args...)
	n.must(err)
	return output
}

// says returns a node's reason for not being ready, or nothing if it is.
func (n *opsNet) says(name string) string {
	reply, err := (&http.Client{Timeout: 2 * time.Second}).Get("http://" + n.do(launch.Status, name)[0].Ops + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	if body, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusOK {
		return strings.TrimSpace(string(body))
	}
	return ""
}

func (n *opsNet) call(method string, params ...any) (gjson.Result, error) {
	ctx, cancel := context.WithTimeout(n.t.Context(), 20*time.Second)
	defer cancel()
	var result json.RawMessage
	err := n.client.CallContext(ctx, &result, method, params...)
	return gjson.ParseBytes(result), err
}

type opsSender struct {
	key   *ecdsa.PrivateKey
	nonce uint64
}

func opsNewSender() *opsSender {
	key, _ := crypto.GenerateKey()
	return &opsSender{key: key}
}

func (s *opsSender) sign(to *common.Address, data []byte) hexutil.Bytes {
	s.nonce++
	tx := &types.DynamicFeeTx{ChainID: big.NewInt(cluster.DevChainID), Nonce: s.nonce - 1, To: to, Data: data, Gas: 3_000_000}
	raw, _ := types.MustSignNewTx(s.key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
	return raw
}

// send repeats a transaction until it has a receipt.
func (n *opsNet) send(raw hexutil.Bytes) (receipt gjson.Result) {
	n.t.Helper()
	n.until("a transaction has a receipt", func() bool {
		var err error
		receipt, err = n.call("eth_sendRawTransactionSync", raw)
		return err == nil
	})
	return receipt
}

// deployCounter returns a contract that adds one to its slot 0 at each call, and logs the sum.
func (n *opsNet) deployCounter() *common.Address {
	n.t.Helper()
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.LOG0)
	receipt := n.send(opsNewSender().sign(nil, program.New().ReturnViaCodeCopy(code.Bytes()).Bytes()))
	return new(common.HexToAddress(receipt.Get("contractAddress").Str))
}

// count calls a counter once, from a new account.
func (n *opsNet) count(counter *common.Address) gjson.Result {
	n.t.Helper()
	return n.send(opsNewSender().sign(counter, nil))
}

func (n *opsNet) countOf(counter *common.Address) (uint64, error) {
	value, err := n.call("eth_getStorageAt", counter, "0x0", "latest")
	return common.HexToHash(value.Str).Big().Uint64(), err
}

func opsBlockOf(receipt gjson.Result) uint64 {
	return hexutil.MustDecodeUint64(receipt.Get("blockNumber").Str)
}

// differs says how the present answer for a transaction differs from the receipt that its sender got.
func (n *opsNet) differs(receipt gjson.Result) string {
	now, err := n.call("eth_getTransactionReceipt", receipt.Get("transactionHash").Str)
	switch {
	case err != nil:
		return "the error: " + err.Error()
	case now.Raw != receipt.Raw:
		return fmt.Sprintf("%.200s", now.Raw)
	}
	return ""
}

// sealed returns the last block that a history node has, or 0 if it does not answer.
func (n *opsNet) sealed(name string) uint64 {
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Second)
	defer cancel()
	reply, err := protocol.Sealed.Call(ctx, n.operator.Member(name).Peer, &protocol.None{})
	if err != nil {
		return 0
	}
	return reply.EndBlock
}

func (n *opsNet) awaitSealed(receipt gjson.Result) {
	n.t.Helper()
	for _, m := range n.operator.History() {
		n.until(m.Name+" has sealed a receipt", func() bool { return n.sealed(m.Name) >= opsBlockOf(receipt) })
	}
}

// pruned reports whether every relay has pruned a receipt's block.
func (n *opsNet) pruned(receipt gjson.Result) bool {
	for _, relay := range n.operator.Relays() {
		ctx, cancel := context.WithTimeout(n.t.Context(), time.Second)
		_, err := protocol.Block.Call(ctx, relay.Peer, &protocol.BlockRequest{Number: opsBlockOf(receipt)})
		if cancel(); rpc.CodeOf(err) != rpc.Pruned {
			return false
		}
	}
	return true
}

func (n *opsNet) awaitPruned(receipt gjson.Result) {
	n.t.Helper()
	n.until("the relays have pruned a receipt", func() bool { return n.pruned(receipt) })
}

// restart gives some nodes a cold start, so that they answer from their disks.
func (n *opsNet) restart(target string) {
	n.t.Helper()
	n.do(launch.Kill, target)
	n.do(launch.Start, target)
	n.awaitReady(target)
}

// restoreAndStart is steps 3 and 4 of docs/recovery.md, for the folder that "weft recover" has made.
func (n *opsNet) restoreAndStart(backup, out string) {
	n.t.Helper()
	n.weft("restore", "--cluster", devnet.ClusterFile(out), "--from", backup, "--machine", "127.0.0.1", "--dir", out)
	n.Stop()
	n.launch(devnet.Config{Dir: out})
	n.awaitReady("role:sequencer,role:relay,role:host,role:gateway")
}

// store returns the folder that the history nodes share.
func (n *opsNet) store() string {
	n.t.Helper()
	file, err := cluster.Load(n.ClusterFile)
	n.must(err)
	return file.HistoryStore()
}

// counterIn returns a new counter that a group hosts.
func (n *opsNet) counterIn(group int64) *common.Address {
	n.t.Helper()
	for {
		counter := n.deployCounter()
		host, err := n.call("weft_groupOf", counter)
		if n.must(err); host.Int() == group {
			return counter
		}
	}
}
