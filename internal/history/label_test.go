package history_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// Bug 602.
func TestOnlyALogsExactNameIsALabel(t *testing.T) {
	store := objects.Folder(vfs.NewMem(), "/store")
	add := func(name string) ([]uint64, error) {
		if err := errors.Join(store.Create(t.Context()), store.Put(t.Context(), history.LabelsDirectory+"/"+name, strings.NewReader(""), 0)); err != nil {
			t.Fatal(err)
		}
		return history.Labels(t.Context(), store)
	}
	if logs, err := add("backup-0123456789abcdef"); logs != nil || err != nil {
		t.Errorf("a backup's label gives %x, %v", logs, err)
	}
	if logs, err := add("00000000000000ab.old"); logs != nil || err == nil || !strings.Contains(err.Error(), "ab.old") {
		t.Errorf("an unknown name alone gives %x, %v", logs, err)
	}
	if logs, err := add("00000000000000cd"); !slices.Equal(logs, []uint64{0xcd}) || err != nil {
		t.Errorf("a label beside those gives %x, %v", logs, err)
	}
}
