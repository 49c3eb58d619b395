//go:build slow

package operator_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/lab/testnet"
)

// flipFirstPage changes a bit that no merge of indexes reads, in the segment with a receipt's block.
func (n *network) flipFirstPage(store string, receipt gjson.Result) (path string) {
	path = segmentWith(store, blockOf(receipt))
	n.flipAt(path, 20)
	return path
}

func (n *network) flipAt(path string, offset int) {
	data, err := os.ReadFile(path)
	n.Must(err)
	data[offset] ^= 1
	n.Must(os.WriteFile(path+".new", data, 0o644))
	n.Must(os.Rename(path+".new", path))
}

// latestBlock is the clock by which relays tell a block's age.
func (n *network) latestBlock() (block uint64) {
	n.Until("the leader says how far the log is", func() bool {
		ctx, cancel := context.WithTimeout(n.T.Context(), time.Second)
		defer cancel()
		head, err := n.Operator.Latest(ctx)
		if err == nil {
			block = head.Block
		}
		return err == nil
	})
	return block
}

func blocksIn(d time.Duration) uint64 { return uint64(d / entry.BlockInterval) }

// sealNow has history seal a block without waiting for its segment to be full.
func (n *network) sealNow(block uint64) {
	n.Until("history seals a block", func() bool {
		health.AskAll(n.Operator.History(), protocol.SealThrough, &protocol.BlockRequest{Number: block})
		return n.sealed("history-0") >= block
	})
}

func TestNothingIsPrunedWhenHistoryDiesWithItsStore(t *testing.T) {
	const retention = 8 * time.Second
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: retention})
	counter := n.deployCounter()
	var receipt gjson.Result
	n.Until("history dies while a sealed receipt is too young to be pruned", func() bool {
		n.Do(launch.Start, "history-0")
		receipt = n.count(counter)
		n.Until("history has sealed the receipt's era", func() bool { return n.sealed("history-0") >= blockOf(receipt)+blocksIn(retention/4) })
		time.Sleep(time.Second) // the relay hears of it
		n.Do(launch.Kill, "history-0")
		return n.latestBlock() < blockOf(receipt)+blocksIn(retention)
	})
	n.Do(launch.Wipe, "history-0")
	n.Must(os.RemoveAll(n.store()))
	n.Until("the receipt is long due", func() bool { return n.latestBlock() > blockOf(receipt)+blocksIn(2*retention) })
	if n.pruned(receipt) {
		t.Fatal("the relay has pruned the last copy, on the word of a node that is dead")
	}
	// If the network was slow to start, its first blocks were pruned while history still had them. Those are lost, and must be given up.
	if oldest := n.Health("sequencer-0").OldestBlock; oldest > 1 {
		n.EditFile(func(file *cluster.File) { file.History.DroppedBeforeBlock = oldest })
	}
	n.Do(launch.Start, "history-0")
	n.awaitSealed(receipt)
	n.Restart("role:gateway")
	n.expectReceipts(receipt)
	if !testnet.Within(testnet.Patience, func() bool { return n.pruned(receipt) }) {
		t.Errorf("pruning does not go on. History says: %s", n.NotReady("history-0"))
	}
}

// The retention is long until the fault is in place, and then only the relay's is cut. So no scrub meets the damage first.
func TestNothingIsPrunedOverDamageThatNobodyHasMet(t *testing.T) {
	const retention = 2 * time.Second
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: time.Hour})
	receipt := n.count(n.deployCounter())
	n.sealNow(blockOf(receipt))
	n.sealNow(n.sealed("history-0") + 1) // the node reads its last segment by itself
	path := n.flipFirstPage(n.store(), receipt)

	n.File.RetentionSeconds = int(retention.Seconds())
	n.Must(n.File.Save(n.ClusterFile))
	n.Restart("role:sequencer")
	n.sealNow(n.latestBlock() + blocksIn(retention)) // beyond the receipt's era
	named := func() bool { return strings.Contains(n.NotReady("history-0"), filepath.Base(path)+" is damaged") }
	n.Until("the relay tries to prune", func() bool { return named() || n.pruned(receipt) })
	tried := n.latestBlock()
	n.Until("it has tried again", func() bool { return n.latestBlock() > tried+blocksIn(2*retention) })
	if n.pruned(receipt) {
		t.Fatal("the relay has pruned the last whole copy")
	}

	n.Must(os.Remove(path)) // as the node says, and no restart is needed
	n.awaitPruned(receipt)
	n.Restart("role:gateway")
	n.expectReceipts(receipt)
}

func TestAHistoryNodeIsRemovedOnlyForACopyThatHasBeenReadThrough(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
	receipt := n.count(n.deployCounter())
	n.awaitPruned(receipt)
	n.Stop()
	n.launch(devnet.Config{Dir: n.Dir, Retention: 10 * time.Minute}) // so that no scrub comes first
	n.AwaitReady(launch.All)
	n.flipFirstPage(filepath.Join(launch.NodeFolder(n.Dir, "history-1"), history.OwnStore), receipt)

	n.Do(launch.Kill, "history-0")
	n.Refuses("damaged", "node", "remove", "history-0", "--dir", n.Dir)
	n.Do(launch.Start, "history-0")
	n.AwaitReady("role:history") // the other has mended its copy
	n.Weft("node", "remove", "history-0", "--dir", n.Dir)
	n.Restart("role:gateway")
	n.expectReceipts(receipt)
}

// oldHistory returns a network whose history nodes have their own stores, and alone have a receipt. No scrub runs in it.
func oldHistory(t *testing.T, nodes int, whileStopped func(*network, gjson.Result)) (*network, gjson.Result) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: nodes}, Retention: 4 * time.Second})
	receipt := n.count(n.deployCounter())
	n.awaitPruned(receipt)
	n.awaitSealed(receipt)
	for _, m := range n.Operator.History() {
		n.Until("the first indexes are merged", func() bool { return len(refsIn(n.ownStore(m.Name), segment.Indexes)) > 0 })
	}
	n.Stop()
	whileStopped(n, receipt)
	n.launch(devnet.Config{Dir: n.Dir, Retention: time.Hour})
	n.AwaitReady(launch.All)
	return n, receipt
}

func (n *network) ownStore(name string) string {
	return filepath.Join(launch.NodeFolder(n.Dir, name), history.OwnStore)
}

func TestAHistoryNodeIsNotRemovedForADamagedIndexOfDroppedBlocks(t *testing.T) {
	n, _ := oldHistory(t, 2, func(n *network, _ gjson.Result) {
		for _, name := range []string{"history-0", "history-1"} {
			for _, ref := range refsIn(n.ownStore(name), segment.Segments) {
				if ref.FirstBlock == 1 { // both nodes may have written at first, and an index is made again from any segment that is left
					n.File.History.DroppedBeforeBlock = max(n.File.History.DroppedBeforeBlock, ref.LastBlock+1)
					n.Must(os.Remove(filepath.Join(n.ownStore(name), ref.Name())))
				}
			}
		}
		n.Must(n.File.Save(n.ClusterFile))
	})
	n.Do(launch.Kill, "role:history") // so that no merge or copy is under way
	for _, index := range refsIn(n.ownStore("history-1"), segment.Indexes) {
		n.flipAt(filepath.Join(n.ownStore("history-1"), index.Name()), 20)
	}
	n.Do(launch.Start, "history-1")
	n.Until("it has listed its store", func() bool { return n.sealed("history-1") > 0 })

	if said, err := n.TryWeft("node", "remove", "history-0", "--dir", n.Dir); err == nil {
		t.Fatalf("with the only whole index of dropped blocks on it, the removal of history-0 gives: %s", said)
	}
	n.Do(launch.Start, "history-0")
	n.Until("the other has mended its copy", func() bool {
		_, err := n.TryWeft("node", "remove", "history-0", "--dir", n.Dir)
		return err == nil
	})
	if found, err := n.client.Try("eth_getTransactionReceipt", common.Hash{1}); err != nil || found.Type != gjson.Null {
		t.Errorf("an unknown hash now gives %v, %v", found, err)
	}
}

// A prompter calls a function when it is first told something.
type prompter struct {
	words string
	do    func()
}

func (p *prompter) Write(text []byte) (int, error) {
	if do := p.do; do != nil && strings.Contains(string(text), p.words) {
		p.do = nil
		do()
	}
	return len(text), nil
}

// Each of two removals has the other's node read its copy through. The third copy, which would be left, has damage that nobody has met.
func TestTwoHistoryNodesAreNotRemovedOnEachOthersWord(t *testing.T) {
	n, receipt := oldHistory(t, 3, func(*network, gjson.Result) {})
	n.Do(launch.Kill, "history-2") // so that neither asks it
	path := n.flipFirstPage(n.ownStore("history-2"), receipt)
	damaged, err := os.ReadFile(path)
	n.Must(err)
	second := &prompter{"history-1 has read", func() {
		n.Weft("node", "remove", "history-1", "--dir", n.Dir)
		n.Do(launch.Start, "history-2")
		n.AwaitReady("history-2")
	}}
	// The first command has a copy of the files, as on another machine.
	etc := n.copySettings(n.File)
	editor, err := membership.Open(t.Context(), devnet.ClusterFile(etc), second)
	n.Must(err)
	defer editor.Close()
	err = editor.Remove(t.Context(), "history-0", false)
	if second.do != nil {
		t.Fatalf("setting up: history-1 has not read its copy: %v", err)
	}
	if left, _ := os.ReadFile(path); err == nil && bytes.Equal(left, damaged) {
		t.Error("both whole copies have been removed")
	}
}

func TestDevTakesItsHistoryToAnotherStore(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 3 * time.Second})
	receipt := n.count(n.deployCounter())
	n.awaitPruned(receipt)
	for _, store := range []string{filepath.Join(t.TempDir(), "shared"), filepath.Join(t.TempDir(), "another")} {
		n.Stop()
		n.launch(devnet.Config{Dir: n.Dir, HistoryStore: store})
		n.AwaitReady("role:sequencer,role:host,role:gateway")
		n.awaitSealed(n.count(n.deployCounter()))
		n.expectReceipts(receipt)
	}
}
