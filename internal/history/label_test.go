package history_test

import (
	"testing"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

func TestAStoreThatHasLostOnlyItsLabelIsUsedAgain(t *testing.T) {
	if clocktest.Run(t, TestAStoreThatHasLostOnlyItsLabelIsUsedAgain) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	n.awaitPruning(n.trade())
	store := objects.Folder(n.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
	logs, err := history.Labels(t.Context(), store)
	n.must(err)
	loseLabel := func() {
		n.Stop("history-0")
		n.must(history.RemoveOtherLabels(t.Context(), store, 0))
	}
	loseLabel()
	n.run("history-0")
	n.awaitState("history-0", "")
	n.askAgain()

	// But not if a recovery has ended the log, and so has given the store to another.
	loseLabel()
	n.must(history.MarkEnded(t.Context(), store, logs[0]))
	n.run("history-0")
	n.awaitState("history-0", "was in use")
}
