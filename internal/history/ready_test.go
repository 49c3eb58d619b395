package history_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
)

// An operator who sees the node ready goes on to the next one's disk, which has the last copy.
func TestANodeOnAnEmptyDiskIsReadyOnlyWithACopy(t *testing.T) {
	if clocktest.Run(t, TestANodeOnAnEmptyDiskIsReadyOnlyWithACopy) {
		return
	}
	n := start(t, 2, cluster.HistorySettings{})
	n.awaitPruning(n.trade())
	n.Stop("history-0")
	n.Stop("history-1")
	n.Stop("sequencer-0") // its memory has more of the log than its disk
	n.run("sequencer-0")
	n.SetFS("history-1", vfs.NewMem())
	n.run("history-1")
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(time.Millisecond) {
		if n.envs["history-1"].NotReady() == "" {
			t.Fatalf("it is ready after %v, with no copy of what is pruned", time.Since(began))
		}
	}

	n.run("history-0")
	n.awaitState("history-1", "")
	n.Stop("history-0")
	n.askAgain()
}

// The index is all that is left of dropped blocks, and the node that has it is down.
func TestANodeThatLacksAnIndexIsNotReadyWhileAnotherMayHaveIt(t *testing.T) {
	if clocktest.Run(t, TestANodeThatLacksAnIndexIsNotReadyWhileAnotherMayHaveIt) {
		return
	}
	n := start(t, 2, cluster.HistorySettings{})
	n.awaitPruning(n.trade())
	n.Stop("history-0")
	n.Stop("history-1")
	n.Stop("sequencer-0") // its memory has more of the log than its disk
	n.run("sequencer-0")
	head, err := n.operator.Latest(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	changed := *n.File
	changed.History.DroppedBeforeBlock = head.Block
	n.File = &changed
	n.SetFS("history-1", vfs.NewMem())
	n.run("history-1")
	n.until("it has sealed blocks of its own", func() bool {
		if n.envs["history-1"].NotReady() == "" {
			t.Fatal("it is ready, with no index of the dropped blocks")
		}
		claim, err := protocol.Sealed.Call(t.Context(), n.operator.Member("history-1").Peer, &protocol.None{})
		return err == nil && claim.EndBlock > head.Block+20
	})

	n.run("history-0")
	n.awaitState("history-1", "")
	n.Stop("history-0")
	if receipt, err := n.try("eth_getTransactionReceipt", common.Hash{9}); receipt != "null" {
		t.Errorf("an unknown hash has %s %v", receipt, err)
	}
}

// What the other node has is not lost, so neither clients nor the operator may be told that it is.
func TestANodeThatAwaitsACopyDoesNotCallHistoryLost(t *testing.T) {
	if clocktest.Run(t, TestANodeThatAwaitsACopyDoesNotCallHistoryLost) {
		return
	}
	n := start(t, 2, cluster.HistorySettings{})
	old := n.trade()
	n.awaitPruning(old)
	n.Stop("history-0")
	n.Stop("history-1")
	n.Stop("sequencer-0") // its memory has more of the log than its disk
	n.run("sequencer-0")
	n.SetFS("history-0", vfs.NewMem())
	n.run("history-0")
	n.awaitState("history-0", "lacks blocks 1 to")
	if why := n.envs["history-0"].NotReady(); strings.Contains(why, "droppedBeforeBlock") || !strings.Contains(why, "history-1") {
		t.Errorf("the operator is told: %s", why)
	}
	for method, param := range map[string]any{
		"eth_getTransactionReceipt": old.Get("transactionHash").Str,
		"eth_getLogs":               object{"fromBlock": "0x0", "toBlock": old.Get("blockNumber").Str},
	} {
		_, err := n.try(method, param)
		if said := fmt.Sprint(err); !strings.Contains(said, "unavailable for now") || strings.Contains(said, "pruned") || strings.Contains(said, "fromBlock") {
			t.Errorf("%s gives %v", method, err)
		}
	}
	n.run("history-1")
	n.awaitState("history-0", "")
	n.askAgain()
}
