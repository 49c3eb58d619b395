package history_test

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects/objectstest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/contracts"
)

type object = map[string]any

// A network has every role, a retention of two seconds, and a client that remembers its answers.
type network struct {
	*testing.T
	*nodetest.Cluster
	envs     map[string]*node.Env
	operator *peers.Network
	client   *ethrpc.Client

	mu      sync.Mutex
	answers []answer
}

type answer struct {
	method string
	params []any
	result string
}

func start(t *testing.T, historyNodes int, settings cluster.HistorySettings, archives ...string) *network {
	t.Parallel()
	n := &network{T: t, Cluster: nodetest.New(t, cluster.Shape{Gateways: 1, Groups: 2, History: historyNodes}), envs: map[string]*node.Env{}}
	n.File.RetentionSeconds, n.File.History = 2, settings
	for i, member := range n.File.Nodes {
		n.File.Nodes[i].Archive = slices.Contains(archives, member.Name)
	}
	for _, member := range n.File.Nodes {
		n.run(member.Name)
	}
	for name := range n.envs {
		n.awaitState(name, "")
	}
	var err error
	if n.client, err = ethrpc.Dial(n.File.URLs()[0]); err != nil {
		t.Fatal(err)
	}
	n.operator = n.Dial(certs.Operator)
	return n
}

func (n *network) run(name string) { n.envs[name] = n.Start(name, roles.Run) }

func (n *network) until(what string, done func() bool) {
	n.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.Fatalf("it never happened that %s", what)
		}
	}
}

// awaitState waits until a node is ready or, if there are words, gives them as its reason.
func (n *network) awaitState(name, words string) {
	n.Helper()
	n.until(fmt.Sprintf("%s says %q", name, words), func() bool {
		why := n.envs[name].NotReady()
		return (why == "") == (words == "") && strings.Contains(why, words)
	})
}

func (n *network) try(method string, params ...any) (string, error) {
	var result json.RawMessage
	err := n.client.CallContext(n.Context(), &result, method, params...)
	return string(result), err
}

// remember makes a call whose answer must never change.
func (n *network) remember(method string, params ...any) gjson.Result {
	result, err := n.try(method, params...)
	if err != nil {
		n.Errorf("%s%v: %v", method, params, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.answers = append(n.answers, answer{method, params, result})
	return gjson.Parse(result)
}

func (n *network) askAgain() {
	n.Helper()
	for _, a := range n.answers {
		if result, err := n.try(a.method, a.params...); err != nil || result != a.result {
			n.Fatalf("%s%v gave\n%s\nand now gives\n%s %v", a.method, a.params, a.result, result, err)
		}
	}
}

// relayHas reports whether the relay still has a receipt's block.
func (n *network) relayHas(receipt gjson.Result) bool {
	request := &protocol.BlockRequest{Number: hexutil.MustDecodeUint64(receipt.Get("blockNumber").Str)}
	_, err := protocol.Block.Call(n.Context(), n.operator.Relays()[0].Peer, request)
	return rpc.CodeOf(err) != rpc.Pruned
}

// awaitPruning waits until only history has a receipt.
func (n *network) awaitPruning(receipt gjson.Result) {
	n.Helper()
	n.until("the relay prunes a receipt", func() bool { return !n.relayHas(receipt) })
	n.until("the log goes on", func() bool { // hosts keep its last position
		_, err := n.try("eth_sendRawTransactionSync", newSender()(&common.Address{1}, nil))
		return err == nil
	})
	for _, host := range n.operator.WithRole(cluster.Host) {
		n.until(host.Name+" prunes a receipt", func() bool {
			_, err := protocol.Logs.Call(n.Context(), host.Peer, &protocol.LogsRequest{First: positionOf(receipt), Last: positionOf(receipt)})
			return rpc.CodeOf(err) == rpc.Pruned
		})
	}
}

func positionOf(receipt gjson.Result) entry.Position {
	return entry.Position(hexutil.MustDecodeUint64(receipt.Get("position").Str))
}

// A sender signs one transaction after another.
type sender func(to *common.Address, data []byte) hexutil.Bytes

func newSender() sender {
	key, _ := crypto.GenerateKey()
	return signerWith(key)
}

func signerWith(key *ecdsa.PrivateKey) sender {
	var nonce uint64
	return func(to *common.Address, data []byte) hexutil.Bytes {
		nonce++
		tx := &types.DynamicFeeTx{ChainID: big.NewInt(cluster.DevChainID), Nonce: nonce - 1, To: to, Data: data, Gas: 3_000_000}
		raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
		return raw
	}
}

// send remembers the receipt, which the same bytes must get again, and all that can be asked about the transaction.
func (n *network) send(raw hexutil.Bytes) gjson.Result {
	receipt := n.remember("eth_sendRawTransactionSync", raw)
	hash := crypto.Keccak256Hash(raw)
	n.remember("eth_getTransactionReceipt", hash)
	n.remember("eth_getTransactionByHash", hash)
	n.remember("debug_traceTransaction", hash, object{"tracer": "callTracer", "tracerConfig": object{"withLog": true}})
	return receipt
}

var token = contracts.Get("Token")

// trade deploys a token, which senders then contend for, and returns the last receipt.
func (n *network) trade() gjson.Result {
	deployed := n.send(newSender()(nil, token.Deploy(common.Address{}, [3]common.Address{})))
	address, payee := new(common.HexToAddress(deployed.Get("contractAddress").Str)), common.Address{1}
	var senders sync.WaitGroup
	for i := range int64(8) {
		senders.Go(func() {
			for sign, k := newSender(), int64(0); k < 4; k++ {
				n.send(sign(address, token.Call("transfer", payee, big.NewInt(10*i+k))))
			}
		})
	}
	senders.Wait()
	last := n.send(newSender()(address, token.Call("transfer", payee, new(big.Int).Lsh(common.Big1, 200))))
	if last.Get("status").Str != "0x0" {
		n.Fatalf("this should have reverted: %s", last.Raw)
	}
	n.remember("debug_traceTransaction", last.Get("transactionHash").Str)

	end := last.Get("blockNumber").Str
	for number := hexutil.MustDecodeUint64(deployed.Get("blockNumber").Str) - 1; number <= hexutil.MustDecodeUint64(end); number++ {
		block := n.remember("eth_getBlockByNumber", hexutil.Uint64(number), true)
		hash := block.Get("hash").Str
		n.remember("eth_getBlockByHash", hash, false)
		n.remember("eth_getBlockReceipts", hash)
		n.remember("eth_getLogs", object{"blockHash": hash})
		n.remember("debug_traceBlockByHash", hash, object{"tracer": "callTracer"})
		n.remember("eth_getTransactionReceipt", block.Get("transactions.0.hash").Str)
	}
	logs := n.remember("eth_getLogs", object{"fromBlock": "0x0", "toBlock": end, "address": address})
	mine := n.remember("eth_getLogs", object{"fromBlock": "0x0", "toBlock": end, "topics": []any{nil, logs.Get("0.topics.1").Str}})
	if logs.Get("#").Int() != 32 || mine.Get("#").Int() != 4 {
		n.Fatalf("the token has %d logs, and one sender %d", logs.Get("#").Int(), mine.Get("#").Int())
	}
	n.remember("eth_getLogs", object{"fromBlock": "0x0", "toBlock": end})
	n.remember("eth_getTransactionReceipt", common.Hash{9})
	return last
}

func TestEveryAnswerOutlastsTheRetention(t *testing.T) {
	if clocktest.Run(t, TestEveryAnswerOutlastsTheRetention) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{Store: objectstest.Bucket(t)})
	n.awaitPruning(n.trade())
	n.askAgain()
	// Now a range of logs lies partly in history and partly on the hosts.
	n.trade()
	n.askAgain()

	n.Stop("host-0-0")
	n.Stop("host-1-0")
	n.Stop("gateway-0") // it must find out anew what is old
	n.run("gateway-0")
	n.until("it answers, though it is not ready without a host", func() bool { _, err := n.try("eth_blockNumber"); return err == nil })
	n.answers = n.answers[:len(n.answers)/3]
	n.askAgain()
}

func TestNodesWithStoresOfTheirOwnReplaceEachOther(t *testing.T) {
	if clocktest.Run(t, TestNodesWithStoresOfTheirOwnReplaceEachOther) {
		return
	}
	n := start(t, 3, cluster.HistorySettings{})
	n.trade()
	n.Stop("history-0") // the writer
	n.awaitPruning(n.trade())
	n.askAgain()

	// With one node left there would be only one copy, so nothing is pruned.
	n.Stop("history-1")
	last := n.trade()
	time.Sleep(2 * n.File.Retention())
	if !n.relayHas(last) {
		t.Fatal("the relay has pruned what only one node holds")
	}
	n.SetFS("history-0", vfs.NewMem())
	n.run("history-0")
	n.awaitPruning(last)
	n.awaitState("history-0", "")
	n.Stop("history-2")
	n.askAgain()
}

func TestAHistoryNodeIsNotRemovedForOneThatLacksItsPast(t *testing.T) {
	if clocktest.Run(t, TestAHistoryNodeIsNotRemovedForOneThatLacksItsPast) {
		return
	}
	n := start(t, 2, cluster.HistorySettings{})
	n.awaitPruning(n.trade())
	n.Stop("history-0")
	n.Stop("history-1")
	n.Stop("sequencer-0") // its memory has more of the log than its disk
	n.run("sequencer-0")
	remove := func() error {
		_, _, err := peers.AskLeader(n.Context(), n.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: "history-0"})
		return err
	}
	refusedAs := func(words string) {
		n.until("the removal is refused for what the other node lacks", func() bool {
			err := remove()
			if err == nil {
				t.Fatal("the last copy of history was removed")
			}
			return strings.Contains(err.Error(), words)
		})
	}
	// A new node is ready until it has noticed its gap. This one stays in that moment.
	n.Start("history-1", func(ctx context.Context, env *node.Env) error {
		env.SetReady()
		<-ctx.Done()
		return nil
	})
	refusedAs("history-1 is at block 0")
	n.Stop("history-1")

	// A real one has nobody to copy from, and seals the log from where the relays begin. It must never claim those blocks.
	disk := n.FS("history-1")
	n.SetFS("history-1", vfs.NewMem())
	n.run("history-1")
	refusedAs("history-1: its store lacks blocks 1 to")
	if said, err := protocol.Health.Call(n.Context(), n.operator.Member("history-1").Peer, &protocol.None{}); err != nil || said.Block != 0 {
		t.Fatalf("with a gap from block 1 on, the node says %+v, %v", said, err)
	}
	n.Stop("history-1")
	n.SetFS("history-1", disk)
	n.run("history-1")
	n.until("the removal is allowed", func() bool { return remove() == nil })
	n.askAgain()
}

func TestNothingIsPrunedWhileTheStoreIsAway(t *testing.T) {
	if clocktest.Run(t, TestNothingIsPrunedWhileTheStoreIsAway) {
		return
	}
	store := filepath.Join(t.TempDir(), "store")
	n := start(t, 2, cluster.HistorySettings{Store: store, BacklogMiB: 1})
	old := n.trade()
	n.awaitPruning(old)
	if err := os.Rename(store, store+".away"); err != nil {
		t.Fatal(err)
	}
	if err := os.Mkdir(store, 0o755); err != nil { // as a lost mount leaves it
		t.Fatal(err)
	}
	n.awaitState("history-0", "is away")
	n.Stop("history-1") // a restart must not take the missing folder for a new store
	n.run("history-1")
	if receipt, err := n.try("eth_getTransactionReceipt", old.Get("transactionHash").Str); err == nil && receipt != old.Raw { // a cache may have it
		t.Fatalf("without its store, history gave %s", receipt)
	}

	// The network goes on until the backlog is too large.
	var accepted, refused hexutil.Bytes
	var first gjson.Result
	n.until("a transaction is refused", func() bool {
		data := make([]byte, 20<<10)
		for i := 0; i < len(data); i += 32 {
			copy(data[i:], crypto.Keccak256(data[max(i-32, 0):i], accepted[:min(len(accepted), 200)])) // it must not compress
		}
		raw := newSender()(&common.Address{1}, data)
		receipt, err := n.try("eth_sendRawTransactionSync", raw)
		if err == nil {
			if accepted = raw; !first.Exists() {
				first = gjson.Parse(receipt)
			}
			n.answers = append(n.answers, answer{"eth_getTransactionReceipt", []any{crypto.Keccak256Hash(raw)}, receipt})
		} else if refused = raw; !strings.Contains(err.Error(), "takes no new transactions") {
			t.Fatal(err)
		}
		return err != nil
	})
	if !n.relayHas(first) {
		t.Fatal("the relay has pruned what is not sealed")
	}
	n.remember("eth_getLogs", object{"fromBlock": object{"position": positionOf(first)}, "toBlock": first.Get("blockNumber").Str})
	n.remember("eth_sendRawTransactionSync", accepted) // a duplicate is never refused

	if err := errors.Join(os.Remove(store), os.Rename(store+".away", store)); err != nil {
		t.Fatal(err)
	}
	n.awaitPruning(first)
	if receipt, err := n.try("eth_getTransactionReceipt", crypto.Keccak256Hash(refused)); receipt != "null" {
		t.Fatalf("the refused transaction has %s %v", receipt, err)
	}
	n.until("transactions are taken again", func() bool {
		_, err := n.try("eth_sendRawTransactionSync", refused)
		return err == nil
	})
	n.askAgain()
}

// A gauged disk says that it has as much room as the test wants.
type gauged struct {
	vfs.FS
	freeGiB atomic.Uint64
}

func (d *gauged) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1000 << 30, AvailBytes: d.freeGiB.Load() << 30}, nil
}

func TestTransactionsAreRefusedBeforeTheLeadersDiskIsFull(t *testing.T) {
	if clocktest.Run(t, TestTransactionsAreRefusedBeforeTheLeadersDiskIsFull) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	disk := &gauged{FS: n.FS("sequencer-0")}
	n.Stop("sequencer-0")
	n.SetFS("sequencer-0", disk)
	n.run("sequencer-0")
	await := func(refusal bool) {
		t.Helper()
		n.until(fmt.Sprint("refusal is ", refusal), func() bool {
			_, err := n.try("eth_sendRawTransactionSync", newSender()(&common.Address{1}, nil))
			return refusal && err != nil && strings.Contains(err.Error(), "takes no new transactions") || !refusal && err == nil
		})
	}
	await(true)
	disk.freeGiB.Store(3)
	await(false)
	n.Stop("history-0")
	await(true)
	if report := health.NewMonitor(n.operator).Look(); !report.Problems[0].Severe || !strings.Contains(report.Problems[0].Text, "only 3072 MiB") {
		t.Errorf("the operator is told %v", report.Problems)
	}
	n.run("history-0")
	await(false)
}

func TestALostStoreGivesErrorsAndNeverNull(t *testing.T) {
	if clocktest.Run(t, TestALostStoreGivesErrorsAndNeverNull) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	lost := n.trade()
	n.awaitPruning(lost)
	n.Stop("history-0")
	n.Stop("sequencer-0") // its memory has more of the log than its disk
	n.run("sequencer-0")
	n.SetFS("history-0", vfs.NewMem())
	n.run("history-0")
	n.awaitState("history-0", "lacks blocks 1 to")
	n.expectPruned("eth_getTransactionReceipt", lost.Get("transactionHash").Str)

	// History goes on after the gap, but nothing is pruned over it.
	n.answers = nil
	later := n.send(newSender()(&common.Address{1}, nil))
	n.awaitSealing(later)
	time.Sleep(2 * n.File.Retention())
	if !n.relayHas(later) {
		t.Fatal("the relay has pruned over a gap")
	}

	// Once the operator has given those blocks up, pruning goes on. What they held is still an error, and so is an unknown hash.
	why := n.envs["history-0"].NotReady()
	var block uint64
	if _, err := fmt.Sscan(why[strings.LastIndex(why, " "):], &block); err != nil {
		t.Fatal(why)
	}
	n.dropBefore(block)
	n.awaitPruning(later)
	n.expectPruned("eth_getTransactionReceipt", lost.Get("transactionHash").Str)
	n.expectPruned("eth_getTransactionReceipt", common.Hash{9})
	n.expectPruned("eth_getLogs", object{"fromBlock": "0x0", "toBlock": later.Get("blockNumber").Str})
	opening := n.remember("eth_getBlockByNumber", later.Get("blockNumber").Str, false).Get("transactions.0").Str
	n.remember("eth_getTransactionReceipt", opening)
	n.askAgain()
}

func (n *network) expectPruned(method string, params ...any) {
	n.Helper()
	if result, err := n.try(method, params...); err == nil || !strings.Contains(err.Error(), "pruned history unavailable") {
		n.Fatalf("%s%v gives %s %v", method, params, result, err)
	}
}

// dropBefore restarts the only history node with that setting, and waits until it is ready.
func (n *network) dropBefore(block uint64) {
	n.Stop("history-0")
	changed := *n.File
	changed.History.DroppedBeforeBlock = block
	n.File = &changed
	n.run("history-0")
	n.awaitState("history-0", "")
}

// sealed returns what the first history node says of its store, or zero.
func (n *network) sealed() protocol.SealedReply {
	reply, err := protocol.Sealed.Call(n.Context(), n.operator.History()[0].Peer, &protocol.None{})
	if err != nil {
		return protocol.SealedReply{}
	}
	return *reply
}

func (n *network) awaitSealing(receipt gjson.Result) {
	n.Helper()
	n.until("a receipt is sealed", func() bool { return n.sealed().EndBlock >= hexutil.MustDecodeUint64(receipt.Get("blockNumber").Str) })
}

func TestWithoutHistoryAnOldReceiptIsAnErrorAndNeverNull(t *testing.T) {
	if clocktest.Run(t, TestWithoutHistoryAnOldReceiptIsAnErrorAndNeverNull) {
		return
	}
	n := start(t, 0, cluster.HistorySettings{})
	old := n.remember("eth_sendRawTransactionSync", newSender()(&common.Address{1}, nil)) // any further read could come after the retention
	n.until("the relay prunes a receipt", func() bool { return !n.relayHas(old) })
	n.until("the gateway forgets it", func() bool {
		_, err := n.try("eth_getTransactionReceipt", old.Get("transactionHash").Str)
		return err != nil
	})
	n.expectPruned("eth_getTransactionByHash", old.Get("transactionHash").Str)
}

func TestALostSegmentIsSealedAgainFromTheRelays(t *testing.T) {
	if clocktest.Run(t, TestALostSegmentIsSealedAgainFromTheRelays) {
		return
	}
	store := filepath.Join(t.TempDir(), "store")
	n := start(t, 1, cluster.HistorySettings{Store: store})
	n.Stop("host-0-0") // a relay prunes only what a host of each group has, so it keeps the log for this test
	n.until("three segments are sealed", func() bool { return n.sealed().Block >= 15 })
	names, _ := filepath.Glob(filepath.Join(store, segment.Segments, "*"))
	lost, _ := segment.ParseRef(segment.Segments+"/"+filepath.Base(names[1]), 0)
	if err := os.Remove(names[1]); err != nil {
		t.Fatal(err)
	}
	n.until("the segment is back", func() bool {
		_, err := protocol.Block.Call(n.Context(), n.operator.History()[0].Peer, &protocol.BlockRequest{Number: lost.LastBlock})
		_, absent := os.Stat(names[1])
		return err == nil && absent == nil
	})
	n.awaitState("history-0", "")
}

// The test plays a gateway that gives out a receipt with a log that the transaction never made.
func TestHistoryStopsAtAReceiptThatDiffersFromTheOneGiven(t *testing.T) {
	if clocktest.Run(t, TestHistoryStopsAtAReceiptThatDiffersFromTheOneGiven) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	n.Stop("gateway-0") // or it would adopt the attempt
	gateway := n.Dial("gateway-0")
	submit := func(request protocol.SubmitRequest) *protocol.SubmitReply {
		request.Gateway = "gateway-0"
		reply, _, err := peers.AskLeader(t.Context(), gateway, protocol.Submit, &request)
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	sender, to := common.Address{7}, common.Address{8}
	attempt := entry.Attempt{Hash: common.Hash{7}, Sender: sender, Raw: newSender()(&to, nil)}
	head, err := gateway.Latest(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, address := range []common.Address{sender, to} {
		for _, kind := range []entry.Kind{entry.Balance, entry.Nonce, entry.Code} {
			attempt.Claims = append(attempt.Claims, entry.Claim{Key: entry.Key{Address: address, Kind: kind}, Write: true, Witness: entry.Witness{AsOf: head.Position}})
		}
	}
	place := submit(protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: attempt}}}).Admissions[0].Place
	given := entry.Outcome{Position: place.Position, Verdict: entry.Committed, GasUsed: 21_000, Logs: []entry.Log{{Address: to}}}
	submit(protocol.SubmitRequest{Settled: []entry.Settlement{given.Settlement(sender, 0)}})
	n.awaitState("history-0", fmt.Sprintf("the receipt at position %d, in block %d, differs from the one given: this node computes verdict 1, gas 21000", place.Position, place.Block))

	n.dropBefore(place.Block + 1)
	n.until("sealing goes on", func() bool { return n.sealed().Block > place.Block+2*entry.BlocksPerSecond })
}

// becomeArchive restarts a host as an archive host, on an empty disk.
func (n *network) becomeArchive(name string) {
	n.Stop(name)
	changed := *n.File
	changed.Nodes = slices.Clone(changed.Nodes)
	changed.Nodes[slices.IndexFunc(changed.Nodes, func(m cluster.Node) bool { return m.Name == name })].Archive = true
	n.File = &changed
	n.SetFS(name, vfs.NewMem())
	n.run(name)
}

func TestAnArchiveHostIsBuiltFromHistoryButNeverAcrossAGap(t *testing.T) {
	if clocktest.Run(t, TestAnArchiveHostIsBuiltFromHistoryButNeverAcrossAGap) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	last := n.trade()
	at := object{"position": positionOf(last)}
	n.answers = nil
	n.remember("eth_call", object{"to": last.Get("to").Str, "data": hexutil.Bytes(token.Call("balanceOf", common.Address{1}))}, at)
	n.remember("eth_getTransactionCount", last.Get("from").Str, at)
	n.awaitPruning(last)
	n.Stop("sequencer-0") // its memory has more of the log than its disk
	n.run("sequencer-0")
	for g := range entry.Group(2) { // it spares a group's entries until some seconds after its hosts' first sync
		n.until("the relay prunes a group's first entries", func() bool {
			_, err := protocol.Follow.Call(t.Context(), n.operator.Relays()[0].Peer, &protocol.FollowRequest{Group: g})
			return rpc.CodeOf(err) == rpc.Pruned
		})
	}
	for _, name := range []string{"host-0-0", "host-1-0"} {
		n.becomeArchive(name)
		n.awaitState(name, "")
	}
	n.askAgain()

	n.Stop("history-0")
	n.SetFS("history-0", vfs.NewMem())
	n.run("history-0")
	n.awaitState("history-0", "lacks blocks 1 to")
	name := "host-" + n.remember("weft_groupOf", last.Get("to").Str).Raw + "-0"
	n.becomeArchive(name)
	n.awaitState(name, "its archive ends at position 0, and history does not give what follows: pruned history unavailable")
}
