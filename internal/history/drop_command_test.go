package history_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/historyadmin"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

func TestTheCommandDropsOnlyWhatNothingNeeds(t *testing.T) {
	if clocktest.Run(t, TestTheCommandDropsOnlyWhatNothingNeeds) {
		return
	}
	n := startWithArchives(t, 2)
	b := &backup.Backup{FS: vfs.NewMem(), Dir: "/backup", Cluster: n.File, Log: slog.New(slog.DiscardHandler)}
	n.send(newSender()(&common.Address{1}, nil))
	n.must(b.Keep(t.Context(), n.operator, backup.Schedule{}))
	n.answers = nil
	unsaved := n.send(newSender()(&common.Address{1}, nil))
	n.until("more blocks follow than any drop spares", func() bool { return n.sealed().EndBlock > blockOf(unsaved)+uint64(history.WindowBlocks) })
	last := n.trade()
	edge := n.edgeAfter(last)
	n.until("the relay prunes it", func() bool { return !n.relayHas(last) })
	drop := func(before uint64, backups ...*backup.Backup) (uint64, error) {
		return historyadmin.Drop(t.Context(), n.operator, before, backups, t.Output())
	}
	refused := func(why string, before uint64, backups ...*backup.Backup) {
		t.Helper()
		if _, err := drop(before, backups...); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("got %v, want %q", err, why)
		}
	}
	refused("history ends at block", 1_000_000)
	refused("is no backup", 2, &backup.Backup{FS: b.FS, Dir: "/elsewhere", Cluster: b.Cluster, Log: b.Log})
	n.Stop("host-0-0")
	refused("no host of group 0 follows the log", 2)
	n.run("host-0-0")
	n.awaitState("host-0-0", "")

	n.until("the backup is what holds the drop back", func() bool {
		var said strings.Builder
		if kept, _ := historyadmin.Drop(t.Context(), n.operator, edge, []*backup.Backup{b}, &said); kept > blockOf(unsaved) {
			t.Fatalf("the backup lacks block %d, but history is kept only from block %d on", blockOf(unsaved), kept)
		}
		return strings.Contains(said.String(), "kept for the backup")
	})
	n.askAgain()

	n.answers = nil
	n.rememberState(last)
	n.remember("eth_getTransactionReceipt", common.Hash{1})
	n.until("nothing needs the old blocks", func() bool {
		n.send(newSender()(&common.Address{1}, nil))
		n.must(b.Keep(t.Context(), n.operator, backup.Schedule{}))
		kept, err := drop(edge, b)
		return kept == edge && err == nil
	})
	for _, name := range []string{"history-0", "history-1"} {
		if _, c := n.stored(name); c.Before(edge).LastBlock > 0 {
			t.Errorf("%s still has %s", name, c.Before(edge).Name())
		}
	}
	// No cluster file tells a new disk of the drop.
	n.Stop("history-0")
	n.SetFS("history-0", vfs.NewMem())
	n.run("history-0")
	n.awaitState("history-0", "")
	n.restart("history-1", "gateway-0")
	n.askAgain()
	n.expectPruned("eth_getTransactionReceipt", last.Get("transactionHash").Str)
}

// claimStock puts in a host's place a node that only describes its store.
func (n *network) claimStock(name string, stock protocol.StockReply) *node.Env {
	n.Stop(name)
	return n.Start(name, func(ctx context.Context, env *node.Env) error {
		protocol.Stock.Handle(env.Server, func(context.Context, *protocol.StockRequest) (*protocol.StockReply, error) { return &stock, nil })
		protocol.Scrub.Handle(env.Server, func(context.Context, *protocol.ScrubState) (*protocol.ScrubState, error) {
			return &protocol.ScrubState{Whole: true}, nil
		})
		<-ctx.Done()
		return nil
	})
}

func TestTheCommandKeepsWhatAnArchiveHostMayBeBuiltFrom(t *testing.T) {
	if clocktest.Run(t, TestTheCommandKeepsWhatAnArchiveHostMayBeBuiltFrom) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{}, "host-0-0")
	last := n.trade()
	edge := n.edgeAfter(last)
	n.until("the relay prunes it", func() bool { return !n.relayHas(last) })
	expect := func(words string, stock protocol.StockReply) {
		stock.Stored = entry.Forever
		n.claimStock("host-0-0", stock).SetReady()
		var err error
		n.until("the command succeeds, or says "+words, func() bool {
			_, err = historyadmin.Drop(t.Context(), n.operator, 2, nil, t.Output())
			return err == nil || strings.Contains(err.Error(), words)
		})
		if !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("with the stock %+v, got %v, want %q", stock, err, words)
		}
	}
	expect("has a damaged store", protocol.StockReply{Damaged: true})
	expect("differs from a replica", protocol.StockReply{Disputed: true})
	expect("lacks the state before position 3", protocol.StockReply{Oldest: 3})

	n.dropBefore(edge) // as after a restore that has brought dropped segments back
	n.restart("history-0")
	expect("lacks the state before position 3", protocol.StockReply{Oldest: 3})

	n.dropByHand(edge) // now a refusal would save nothing
	expect("<nil>", protocol.StockReply{Oldest: 3})
}

func TestTheCommandNamesTheGroupThatABackupLacks(t *testing.T) {
	if clocktest.Run(t, TestTheCommandNamesTheGroupThatABackupLacks) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	b := &backup.Backup{FS: vfs.NewMem(), Dir: "/backup", Cluster: n.File, Log: slog.New(slog.DiscardHandler)}
	last := n.trade()
	lacked := entry.Group(n.remember("weft_groupOf", last.Get("to").Str).Uint())
	n.awaitPruning(last)
	n.must(b.Keep(t.Context(), n.operator, backup.Schedule{Groups: []entry.Group{1 - lacked}}))
	var said strings.Builder
	n.until("the backup is what holds the drop back", func() bool {
		_, err := historyadmin.Drop(t.Context(), n.operator, n.sealed().EndBlock, []*backup.Backup{b}, &said)
		return err == nil && strings.Contains(said.String(), "kept for the backup")
	})
	if want := fmt.Sprintf("no usable snapshot of group %d", lacked); !strings.Contains(said.String(), want) {
		t.Errorf("it said %q, want %q", &said, want)
	}
}

// The host is added while the command waits for another archive host to read its store through.
func TestADropStopsForAnArchiveHostThatIsAddedMeanwhile(t *testing.T) {
	if clocktest.Run(t, TestADropStopsForAnArchiveHostThatIsAddedMeanwhile) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{}, "host-0-0")
	edge := n.edgeAfter(n.trade())
	late := cluster.Node{Name: "archive-1", Role: cluster.Host, Group: 1, Archive: true, Addr: "127.0.0.1:1", Ops: "127.0.0.1:2"}
	addOnce := sync.OnceValue(func() error {
		_, _, err := peers.AskLeader(t.Context(), n.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Add: []cluster.Node{late}})
		return err
	})
	var adding wait.Mutex // a wait for the lock of addOnce would stop the fake clock
	add := func() error {
		adding.Lock()
		defer adding.Unlock()
		return addOnce()
	}
	var asked atomic.Bool
	protocol.Scrub.Handle(n.envs["host-0-0"].Server, func(context.Context, *protocol.ScrubState) (*protocol.ScrubState, error) {
		asked.Store(true)
		return &protocol.ScrubState{Whole: true}, add()
	})
	n.until("the command has had the archive read", func() bool {
		_, _ = historyadmin.Drop(t.Context(), n.operator, edge, nil, t.Output()) // the store tells
		return asked.Load()
	})
	if n.must(add()); n.sealed().Dropped {
		t.Error("history was dropped, though the new archive host has yet to be built from it")
	}
}

// While a replica is ahead of it, such a host has not tried the log, and so is not stranded.
func TestADropWaitsForAnArchiveHostThatIsBeingBuilt(t *testing.T) {
	if clocktest.Run(t, TestADropWaitsForAnArchiveHostThatIsBeingBuilt) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{}, "host-0-0")
	edge := n.edgeAfter(n.trade())
	n.claimStock("host-0-0", protocol.StockReply{Stored: 1}).SetNotReady("building its archive from history")
	var err error
	n.until("the command succeeds, or gives that reason", func() bool {
		_, err = historyadmin.Drop(t.Context(), n.operator, edge, nil, t.Output())
		return err == nil || strings.Contains(err.Error(), "building its archive")
	})
	if err == nil {
		t.Error("the drop was not refused")
	}
}

// The only vow is of a block that is dropped.
func TestProofsAndListsOfKeptBlocksOutlastADrop(t *testing.T) {
	if clocktest.Run(t, TestProofsAndListsOfKeptBlocksOutlastADrop) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	old := n.trade()
	n.awaitProof(old)
	between := n.send(newSender()(&common.Address{1}, nil))
	edge := n.edgeAfter(between)
	n.until("the old blocks are dropped", func() bool {
		n.send(newSender()(&common.Address{1}, nil))
		kept, err := historyadmin.Drop(t.Context(), n.operator, edge, nil, t.Output())
		return kept == edge && err == nil
	})
	token := common.HexToAddress(old.Get("to").Str)
	kept := n.send(newSender()(&token, nil))
	n.awaitSealing(kept)
	n.restart("history-0", "gateway-0")

	n.awaitProof(kept)
	n.awaitError("pruned history unavailable", "weft_getCheckpoint", old.Get("blockNumber").Str)
	page := n.remember("weft_getTransactionsByAddress", token, positionOf(kept)+1)
	if page.Get("txs.#").Int() != 1 || page.Get("txs.0.hash").Str != kept.Get("transactionHash").Str || !page.Get("next").Exists() {
		t.Fatalf("the token's newest transactions are %s", page.Raw)
	}
	n.awaitError("pruned history unavailable", "weft_getTransactionsByAddress", token, page.Get("next").Str)
}
