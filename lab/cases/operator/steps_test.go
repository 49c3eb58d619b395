//go:build slow

// Package operator_test follows the operator's procedures.
package operator_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history/segment"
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

func start(t *testing.T, config devnet.Config, options ...testnet.Option) *network {
	t.Helper()
	n := &network{Net: testnet.Start(t, config, append(options, testnet.NodesMayExit)...)}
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
func (n *network) pruned(receipt gjson.Result) bool { return n.prunedBlock(blockOf(receipt)) }

func (n *network) prunedBlock(block uint64) bool {
	for _, relay := range n.Operator.Relays() {
		ctx, cancel := context.WithTimeout(n.T.Context(), time.Second)
		_, err := protocol.Block.Call(ctx, relay.Peer, &protocol.BlockRequest{Number: block})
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
	return n.LoadFile().HistoryStore()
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

// expectReceipts demands that each transaction still has the receipt that its sender got.
func (n *network) expectReceipts(receipts ...gjson.Result) {
	n.T.Helper()
	for _, receipt := range receipts {
		if now := n.differs(receipt); now != "" {
			n.T.Fatalf("the receipt at position %s, in block %d, is now %s", receipt.Get("position"), blockOf(receipt), now)
		}
	}
}

func (n *network) expectCount(counter *common.Address, want uint64) {
	n.T.Helper()
	if count, err := n.countOf(counter); err != nil || count != want {
		n.T.Errorf("the counter is at %d, not %d: %v", count, want, err)
	}
}

func (n *network) newBackup() string {
	backup := filepath.Join(n.T.TempDir(), "backup")
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	return backup
}

// backUpACall makes a backup once one call of a new counter is sealed.
func (n *network) backUpACall() (backup string, counter *common.Address) {
	counter = n.deployCounter()
	n.awaitSealed(n.count(counter))
	return n.newBackup(), counter
}

// recoverFrom recovers into a new folder, and starts the network there.
func (n *network) recoverFrom(backup string, flags ...string) {
	n.T.Helper()
	out := n.T.TempDir()
	n.Weft(append([]string{"recover", "--from", backup, "--out", out}, flags...)...)
	n.restoreAndStart(backup, out)
}

// otherMachine returns the flags that have weft recover use other ports. They are reserved until the next launch.
func (n *network) otherMachine() (flags []string) {
	address, err := n.Ports.Next()
	n.Must(err)
	base, machines := int(netip.MustParseAddrPort(address).Port()), filepath.Join(n.T.TempDir(), "machines.txt")
	n.Must(os.WriteFile(machines, []byte("127.0.0.1\n"), 0o644))
	return []string{"--machines", machines, "--base-port", fmt.Sprint(base), "--port", fmt.Sprint(base + 20)}
}

func (n *network) removeSegments(store string, isLost func(segment.Ref) bool) {
	n.remove(store, slices.DeleteFunc(refsIn(store, segment.Segments), func(ref segment.Ref) bool { return !isLost(ref) }))
}

func (n *network) remove(store string, refs []segment.Ref) {
	for _, ref := range refs {
		n.Must(os.Remove(filepath.Join(store, ref.Name())))
	}
}

// flipIn flips one bit of a file, in place.
func (n *network) flipIn(path string, offset func(size int) int) {
	data, err := os.ReadFile(path)
	n.Must(err)
	data[offset(len(data))] ^= 1
	n.Must(os.WriteFile(path, data, 0o644))
}

// copySettings returns a folder with a cluster file and the present certificates, as on another machine.
func (n *network) copySettings(file *cluster.File) string {
	etc := n.T.TempDir()
	n.Must(os.CopyFS(filepath.Join(etc, "certs"), os.DirFS(filepath.Join(n.Dir, "certs"))))
	n.Must(file.Save(devnet.ClusterFile(etc)))
	return etc
}

// settingsThatMiss is copySettings with a wrong address for the first node of a role.
func (n *network) settingsThatMiss(role cluster.Role) string {
	astray := *n.File
	astray.Nodes = slices.Clone(astray.Nodes)
	astray.Nodes[slices.IndexFunc(astray.Nodes, func(m cluster.Node) bool { return m.Role == role })].Addr = "127.0.0.1:1"
	return n.copySettings(&astray)
}

// runApart runs a node on such settings, without the launcher.
func (n *network) runApart(etc, name, dir string) (stop func()) {
	return n.Background("run", "--cluster", devnet.ClusterFile(etc), "--name", name, "--dir", dir)
}

// addTeam returns its key.
func (n *network) addTeam(name string) string {
	return regexp.MustCompile(`weft_\w{20,}`).FindString(n.Weft("team", "add", name, "--cluster", n.ClusterFile))
}

func (n *network) expectKeys(valid, revoked string) {
	n.T.Helper()
	try := func(key string) error { return n.ClientAt(0, 1, key).Get(new(string), "eth_blockNumber") }
	if !testnet.Within(5*time.Second, func() bool { return try(valid) == nil }) {
		n.T.Errorf("the new team's key is refused: %v", try(valid))
	}
	if try(revoked) == nil {
		n.T.Error("the revoked key works again")
	}
}

// keepBackingUp runs weft backup with --every.
func (n *network) keepBackingUp(backup string) (stop func()) {
	return n.Background("backup", "--cluster", n.ClusterFile, "--to", backup, "--every", "1h")
}

// dropThrough gives up history as far as the segment that has a block. It deletes that segment, and the earlier ones too if told to.
func (n *network) dropThrough(block uint64, fromTheStart bool) {
	n.EditFile(func(file *cluster.File) {
		n.removeSegments(n.store(), func(ref segment.Ref) bool {
			if ref.FirstBlock <= block {
				file.History.DroppedBeforeBlock = ref.LastBlock + 1
			}
			return ref.FirstBlock <= block && (fromTheStart || block <= ref.LastBlock)
		})
	})
}

// segmentWith returns the path of the segment that has a block.
func segmentWith(store string, block uint64) (path string) {
	for _, ref := range refsIn(store, segment.Segments) {
		if ref.FirstBlock <= block && block <= ref.LastBlock {
			path = filepath.Join(store, ref.Name())
		}
	}
	return path
}

// serveBucket returns the address of a store on an S3 server that lets a test come between the requests and the bucket.
func serveBucket(t *testing.T, serve func(bucket http.Handler, w http.ResponseWriter, r *http.Request)) string {
	t.Setenv("AWS_ACCESS_KEY_ID", "nodes")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	bucket := gofakes3.New(s3mem.New()).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(bucket, w, r) }))
	t.Cleanup(server.Close)
	return "s3://weft/main?endpoint=" + server.URL
}

// awaitForgotten is awaitPruned for a relay's memory too, whose last 2,048 batches are minutes on an idle network.
func (n *network) awaitForgotten(receipt gjson.Result) {
	n.awaitPruned(receipt)
	time.Sleep(6 * time.Second)
	n.Restart("role:sequencer")
	n.awaitPruned(receipt)
}

func lastBlockIn(store string) uint64 {
	refs := refsIn(store, segment.Segments)
	return refs[len(refs)-1].LastBlock
}
