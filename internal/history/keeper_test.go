package history_test

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
)

// A third node that is ready is no stand-in for the one that has read its copy through.
func TestAHistoryNodeIsRemovedOnlyWhileItsKeeperIsThere(t *testing.T) {
	if clocktest.Run(t, TestAHistoryNodeIsRemovedOnlyWhileItsKeeperIsThere) {
		return
	}
	n := start(t, 3, cluster.HistorySettings{})
	remove := func(name, keeper string) error {
		_, _, err := peers.AskLeader(n.Context(), n.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: name, Keeper: keeper})
		return err
	}
	n.Stop("history-1")
	if err := remove("history-0", "history-1"); err == nil || !strings.Contains(err.Error(), "history-1 does not answer") {
		t.Fatalf("with its keeper down, a removal gives %v", err)
	}
	n.until("the keeper is removed", func() bool { return remove("history-1", "history-0") == nil })
	if err := remove("history-0", "history-1"); err == nil || !strings.Contains(err.Error(), "has been removed meanwhile") {
		t.Fatalf("with its keeper removed, a removal gives %v", err)
	}
}
