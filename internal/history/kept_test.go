package history_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
)

func blockOf(receipt gjson.Result) uint64 {
	return hexutil.MustDecodeUint64(receipt.Get("blockNumber").Str)
}

// stored returns a node's own store, and what that has now.
func (n *network) stored(name string) (objects.Store, *catalog.Catalog) {
	store := objects.Folder(n.FS(name), nodetest.Dir+"/"+history.OwnStore)
	c := catalog.New(store, n.File)
	n.must(c.Refresh(n.Context(), true))
	return store, c
}

// restart empties the nodes' caches.
func (n *network) restart(names ...string) {
	for _, name := range names {
		n.Stop(name)
		n.run(name)
		n.awaitState(name, "")
	}
	n.until("the client has a new connection", func() bool { _, err := n.try("eth_blockNumber"); return err == nil })
}

// dropByHand gives up the blocks before one in the cluster file, and deletes their segments.
func (n *network) dropByHand(before uint64) {
	n.until("a later block is sealed", func() bool { return n.sealed().EndBlock >= before })
	n.dropBefore(before)
	store, c := n.stored("history-0")
	for _, ref := range c.Segments(0) {
		if ref.LastBlock < before {
			n.must(store.Delete(n.Context(), ref.Name()))
		}
	}
	n.restart("history-0", "gateway-0")
}

// edgeAfter returns the block after a sealed segment that ends no earlier than a receipt's.
func (n *network) edgeAfter(receipt gjson.Result) uint64 {
	n.awaitSealing(receipt)
	_, c := n.stored("history-0")
	return c.End().LastBlock + 1
}

func startWithArchives(t *testing.T, historyNodes int) *network {
	n := start(t, historyNodes, cluster.HistorySettings{})
	for _, name := range []string{"host-0-0", "host-1-0"} {
		n.becomeArchive(name)
		n.awaitState(name, "")
	}
	return n
}

// rememberState reads the state at a transfer of the token, in each way that a client may name that.
func (n *network) rememberState(receipt gjson.Result) {
	to := receipt.Get("to").Str
	for _, at := range []any{receipt.Get("blockNumber").Str, object{"blockHash": receipt.Get("blockHash").Str}, object{"position": positionOf(receipt)}} {
		n.remember("eth_call", object{"to": to, "data": hexutil.Bytes(token.Call("balanceOf", common.Address{1}))}, at)
		n.remember("eth_getCode", to, at)
		n.remember("eth_getTransactionCount", receipt.Get("from").Str, at)
	}
}

func TestArchiveHostsAnswerForDroppedBlocks(t *testing.T) {
	if clocktest.Run(t, TestArchiveHostsAnswerForDroppedBlocks) {
		return
	}
	n := startWithArchives(t, 1)
	last := n.trade()
	n.answers = nil
	n.rememberState(last)
	n.until("the relay prunes it", func() bool { return !n.relayHas(last) })
	n.dropByHand(n.edgeAfter(last))
	n.askAgain()
	n.expectPruned("eth_getBlockByNumber", last.Get("blockNumber").Str, false)
	n.expectPruned("eth_getLogs", object{"blockHash": last.Get("blockHash").Str})
}

func TestNoncesAtKeptBlocksOutlastADrop(t *testing.T) {
	if clocktest.Run(t, TestNoncesAtKeptBlocksOutlastADrop) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	again, to := newSender(), &common.Address{1}
	sendsAgain, neverAgain := n.send(again(to, nil)), n.send(newSender()(to, nil))
	edge := n.edgeAfter(neverAgain)
	kept := n.send(newSender()(to, nil))
	last := n.send(again(to, nil))
	n.answers = nil
	for _, sent := range []gjson.Result{sendsAgain, neverAgain} {
		n.remember("eth_getTransactionCount", sent.Get("from").Str, object{"position": positionOf(kept)})
	}
	n.awaitPruning(last)
	n.dropByHand(edge)
	n.askAgain()
}

func TestAStrandedArchiveHostAnswersForWhatItHolds(t *testing.T) {
	if clocktest.Run(t, TestAStrandedArchiveHostAnswersForWhatItHolds) {
		return
	}
	n := startWithArchives(t, 1)
	last := n.trade()
	group := n.remember("weft_groupOf", last.Get("to").Str)
	name, transfer := "host-"+group.Raw+"-0", func() gjson.Result {
		return n.send(newSender()(new(common.HexToAddress(last.Get("to").Str)), token.Call("transfer", common.Address{1}, common.Big1)))
	}
	n.until("the host has stored the trade", func() bool {
		stock, err := protocol.Stock.Call(t.Context(), n.operator.Member(name).Peer, &protocol.StockRequest{})
		return err == nil && stock.Stored >= positionOf(last)
	})
	n.Stop(name)
	old := vfs.NewMem()
	_, err := vfs.Clone(n.FS(name), old, nodetest.Dir, nodetest.Dir)
	n.must(err)
	n.run(name)
	missed := transfer()
	later := transfer()
	n.until("the relay prunes their blocks", func() bool { return !n.relayHas(later) })
	n.restart("sequencer-0") // its memory has more of the log than its disk
	n.until("the relay prunes what the old disk lacks", func() bool {
		_, err := protocol.Follow.Call(t.Context(), n.operator.Relays()[0].Peer, &protocol.FollowRequest{Group: entry.Group(group.Uint()), After: positionOf(missed)})
		return rpc.CodeOf(err) == rpc.Pruned
	})
	n.dropByHand(n.edgeAfter(later))
	n.answers = nil
	n.rememberState(last)

	n.Stop(name)
	n.SetFS(name, old)
	n.run(name)
	n.awaitState(name, "down: its archive ends")
	n.Stop("gateway-0")
	n.run("gateway-0")
	n.until("the gateway answers", func() bool { _, err := n.try("eth_blockNumber"); return err == nil })
	n.askAgain()
	if value, err := n.try("eth_getStorageAt", last.Get("to").Str, "0x0", object{"position": positionOf(missed)}); err == nil || !strings.Contains(err.Error(), "pruned") {
		t.Errorf("a read beyond the archive gives %s, %v", value, err)
	}
	gathered := &protocol.ReadsRequest{Reads: []protocol.ReadRequest{{At: positionOf(last), Keys: make([]entry.Key, 1)}}}
	if reply, err := protocol.Reads.Call(t.Context(), n.operator.Member(name).Peer, gathered); err != nil || len(reply.Late) > 0 {
		t.Errorf("a busy gateway would ask for its gathered reads for ever: %+v, %v", reply, err)
	}
}

// Code that no entry has witnessed is at no relay.
func TestCodeOfADroppedDeploymentComesFromItsHosts(t *testing.T) {
	if clocktest.Run(t, TestCodeOfADroppedDeploymentComesFromItsHosts) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	address := common.HexToAddress(n.send(newSender()(nil, token.Deploy(common.Address{}, [3]common.Address{}))).Get("contractAddress").Str)
	hash := crypto.Keccak256Hash(common.FromHex(n.remember("eth_getCode", address, "latest").Str))
	call := &entry.Work{Entry: &entry.Entry{Place: entry.Place{Position: 2, Rules: compat.Rules.Newest}}}
	call.Entry.Raw = newSender()(&address, nil)
	for _, account := range []common.Address{{}, address} {
		for _, kind := range []entry.Kind{entry.Balance, entry.Nonce, entry.Code} {
			call.Entry.Claims, call.Inputs = append(call.Entry.Claims, entry.Claim{Key: entry.Key{Address: account, Kind: kind}, Write: true}), append(call.Inputs, common.Hash{})
		}
	}
	call.Inputs[len(call.Inputs)-1] = hash
	library := history.NewLibrary(catalog.New(objects.Folder(vfs.NewMem(), "/"), n.File), n.operator)
	_, err := history.NewRunner(n.File.ChainID, library).Run(t.Context(), call)
	n.must(err)
}

func TestNoSettingGivesUpBlocksThatTheLogDoesNotHaveYet(t *testing.T) {
	if clocktest.Run(t, TestNoSettingGivesUpBlocksThatTheLogDoesNotHaveYet) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{DroppedBeforeBlock: 1_000_000})
	n.awaitPruning(n.send(newSender()(&common.Address{1}, nil)))
	n.restart("sequencer-0") // its memory has more of the log than its disk
	store, c := n.stored("history-0")
	n.must(store.Delete(t.Context(), c.Segments(0)[0].Name()))
	n.awaitState("history-0", "its store lacks blocks 1 to")
}
