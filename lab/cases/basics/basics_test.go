// Package basics has only tests: the plainest case of some promises, each on a whole network on the fake clock.
// Each catches a bug that lab/promises plants, and no race decides whether it does.
package basics

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/testnet"
)

type object = testnet.Object

var (
	counter = common.Address{0xc0}
	addOne  = testnet.Assemble(0, vm.SLOAD, 1, vm.ADD, 0, vm.SSTORE, 0, 0, vm.LOG0)
)

// A network has one group, in which the counter has some code, and one client.
type network struct {
	*nodetest.Cluster
	t      *testing.T
	client *ethrpc.Client
	key    *ecdsa.PrivateKey
	nonce  uint64
}

func start(t *testing.T, code []byte, edits ...func(*cluster.File)) *network {
	n := &network{Cluster: nodetest.New(t, cluster.Shape{Gateways: 1, History: 1}), t: t, key: testnet.NewKey()}
	n.File.Genesis[counter] = cluster.Account{Code: code}
	for _, edit := range edits {
		edit(n.File)
	}
	var whyNotReady []func() string
	for _, member := range n.File.Nodes {
		whyNotReady = append(whyNotReady, n.Start(member.Name, roles.Run).NotReady)
	}
	for _, why := range whyNotReady {
		if !testnet.Within(testnet.Patience, func() bool { return why() == "" }) {
			t.Fatalf("a node is not ready: %s", why())
		}
	}
	var err error
	if n.client, err = clocktest.DialRPC(n.File.URLs()[0]); err != nil {
		t.Fatal(err)
	}
	return n
}

func (n *network) try(method string, params ...any) (gjson.Result, error) {
	var result json.RawMessage
	err := n.client.Call(&result, method, params...)
	return gjson.ParseBytes(result), err
}

func (n *network) call(method string, params ...any) gjson.Result {
	n.t.Helper()
	result, err := n.try(method, params...)
	if err != nil {
		n.t.Fatalf("%s: %v", method, err)
	}
	return result
}

// count calls the counter, and returns the receipt.
func (n *network) count() gjson.Result {
	n.t.Helper()
	n.nonce++
	return n.call("eth_sendRawTransactionSync", testnet.Sign(n.key, n.nonce-1, &counter, nil))
}

func (n *network) expectCount(at any, want uint64) {
	n.t.Helper()
	if got := testnet.Quantity(n.call("eth_getStorageAt", counter, "0x0", at)); got != want {
		n.t.Fatalf("at %v the count is %d, not %d", at, got, want)
	}
}

func positionOf(receipt gjson.Result) object {
	return object{"position": receipt.Get("position").Value()}
}

func TestLatestHasEveryReceiptThatWasGiven(t *testing.T) {
	if clocktest.Run(t, TestLatestHasEveryReceiptThatWasGiven) {
		return
	}
	n := start(t, addOne)
	for i := range uint64(20) {
		n.count()
		n.expectCount("latest", i+1)
	}
}

func TestAReadAtAPositionSeesNoLaterOne(t *testing.T) {
	if clocktest.Run(t, TestAReadAtAPositionSeesNoLaterOne) {
		return
	}
	n := start(t, addOne)
	before := n.count()
	for i := range uint64(20) {
		next := n.count()
		n.expectCount(positionOf(next), i+2)
		n.expectCount(positionOf(before), i+1)
		before = next
	}
}

func TestARangeOfLogsHasBothItsEnds(t *testing.T) {
	if clocktest.Run(t, TestARangeOfLogsHasBothItsEnds) {
		return
	}
	n := start(t, addOne)
	receipts := []gjson.Result{n.count(), n.count(), n.count(), n.count()}
	logs := n.call("eth_getLogs", object{"address": counter, "fromBlock": positionOf(receipts[1]), "toBlock": positionOf(receipts[2])})
	want := "[" + receipts[1].Get("transactionHash").Raw + "," + receipts[2].Get("transactionHash").Raw + "]"
	if got := logs.Get("#.transactionHash").Raw; got != want {
		t.Fatalf("the range has the logs of %s, not %s", got, want)
	}
}

func TestAContractThatIsEnteredAgainSeesItsOwnWrites(t *testing.T) {
	if clocktest.Run(t, TestAContractThatIsEnteredAgainSeesItsOwnWrites) {
		return
	}
	const depth = 5 // each call passes one byte more than it got
	n := start(t, testnet.Assemble(addOne, depth-1, vm.CALLDATASIZE, vm.EQ, testnet.To("end"), vm.JUMPI,
		0, 0, vm.CALLDATASIZE, 1, vm.ADD, 0, 0, vm.ADDRESS, vm.GAS, vm.CALL, testnet.Label("end")))
	n.expectCount(positionOf(n.count()), depth)
}

func TestASendThatTimesOutIsNotRefused(t *testing.T) {
	if clocktest.Run(t, TestASendThatTimesOutIsNotRefused) {
		return
	}
	const unknown = 4
	n, raw := start(t, addOne), testnet.Call(counter, nil)
	n.Stop("host-0-0")
	_, err := n.try("eth_sendRawTransactionSync", raw, 1000)
	if coded, ok := errors.AsType[ethrpc.Error](err); !ok || coded.ErrorCode() != unknown {
		t.Fatalf("the time-out is not called unknown: %#v", err)
	}
	n.Start("host-0-0", roles.Run)
	n.expectCount(positionOf(n.call("eth_sendRawTransactionSync", raw)), 1)
}

func TestAHostWithAnOldDiskGivesNoOldValue(t *testing.T) {
	if clocktest.Run(t, TestAHostWithAnOldDiskGivesNoOldValue) {
		return
	}
	const host = "host-0-0"
	n := start(t, addOne)
	n.expectCount(positionOf(n.count()), 1)
	n.Stop(host)
	old := n.FS(host).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.Start(host, roles.Run)
	second := n.count()
	n.Stop("sequencer-0")
	n.Stop(host)
	n.SetFS(host, old)
	n.Start(host, roles.Run)

	peer := n.Dial(certs.Operator).Member(host).Peer
	request := &protocol.ReadRequest{At: entry.Position(testnet.Quantity(second.Get("position"))), Keys: []entry.Key{{Address: counter, Kind: entry.Storage}}}
	answers := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		reply, err := protocol.Read.Call(ctx, peer, request)
		if err == nil && reply.Values[0] != (common.Hash{31: 2}) {
			t.Fatalf("the host gives the old value %v", reply.Values[0])
		}
		return err == nil
	}
	testnet.Within(10*time.Second, answers)
	n.Start("sequencer-0", roles.Run)
	if !testnet.Within(testnet.Patience, answers) {
		t.Fatal("the host does not catch up")
	}
}

func TestNothingIsPrunedWhileHistoryIsDead(t *testing.T) {
	if clocktest.Run(t, TestNothingIsPrunedWhileHistoryIsDead) {
		return
	}
	n := start(t, addOne, shortRetention)
	n.Stop("history-0")
	n.expectNoPruning()
}

func TestNothingIsPrunedWhileHistorysStoreIsAway(t *testing.T) {
	if clocktest.Run(t, TestNothingIsPrunedWhileHistorysStoreIsAway) {
		return
	}
	store := filepath.Join(t.TempDir(), "store")
	n := start(t, addOne, shortRetention, func(f *cluster.File) { f.History.Store = store })
	if err := errors.Join(os.Rename(store, store+".away"), os.Mkdir(store, 0o755)); err != nil { // as a lost mount leaves it
		t.Fatal(err)
	}
	n.expectNoPruning()
}

func shortRetention(f *cluster.File) { f.RetentionSeconds = 2 }

// expectNoPruning demands that the relay keeps a new block for many retentions, while the log goes on.
func (n *network) expectNoPruning() {
	block := &protocol.BlockRequest{Number: testnet.Quantity(n.count().Get("blockNumber"))}
	relay := n.Dial(certs.Operator).Relays()[0].Peer
	for range 20 * n.File.RetentionSeconds {
		n.count()
		time.Sleep(time.Second)
		if _, err := protocol.Block.Call(n.t.Context(), relay, block); err != nil {
			n.t.Fatalf("the relay has lost a block that is not sealed: %v", err)
		}
	}
}

// A gateway that was held up can submit a rival of a transaction that has run meanwhile.
func TestTheLogRefusesASendersLastNonce(t *testing.T) {
	if clocktest.Run(t, TestTheLogRefusesASendersLastNonce) {
		return
	}
	n := start(t, addOne)
	n.count()
	n.count()
	time.Sleep(5 * time.Second) // in which the log settles them
	rival := testnet.Sign(n.key, 1, &counter, []byte{1})
	attempt := entry.Attempt{Hash: crypto.Keccak256Hash(rival), Sender: testnet.Address(n.key), Nonce: 1, Raw: rival}
	reply, _, err := peers.AskLeader(t.Context(), n.Dial("gateway-0"), protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: attempt}}})
	if err != nil {
		t.Fatal(err)
	}
	if got := reply.Admissions[0]; got.Status != protocol.NonceUsed {
		t.Fatalf("the rival's nonce is not called used: status %d", got.Status)
	}
}

func TestASecondSendOfWhatHasRunIsAlreadyKnown(t *testing.T) {
	if clocktest.Run(t, TestASecondSendOfWhatHasRunIsAlreadyKnown) {
		return
	}
	n, raw := start(t, addOne), testnet.Call(counter, nil)
	n.call("eth_sendRawTransactionSync", raw)
	if hash, err := n.try("eth_sendRawTransaction", raw); err == nil || err.Error() != "already known" {
		t.Fatalf("the duplicate is not called known: %v, %v", hash, err)
	}
}

func TestTheBlockNumberNamesABlockThatHasEnded(t *testing.T) {
	if clocktest.Run(t, TestTheBlockNumberNamesABlockThatHasEnded) {
		return
	}
	n := start(t, addOne)
	n.count()
	for range 20 {
		named := testnet.Quantity(n.call("eth_blockNumber"))
		if next := testnet.Quantity(n.count().Get("blockNumber")); next <= named {
			t.Fatalf("block %d took a transaction after block %d was named", next, named)
		}
	}
}
