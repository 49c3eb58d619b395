//go:build slow

package operator_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/ops/launch"
)

// flipUnread damages a node's segments with a receipt's block, and returns a test of whether all are still so.
func (n *network) flipUnread(name string, receipt gjson.Result) (isDamaged func() bool) {
	damaged := map[string][]byte{}
	for _, ref := range refsIn(n.ownStore(name), segment.Segments) {
		if path := filepath.Join(n.ownStore(name), ref.Name()); ref.FirstBlock <= blockOf(receipt) && blockOf(receipt) <= ref.LastBlock {
			n.flipAt(path, 20)
			data, err := os.ReadFile(path)
			n.Must(err)
			damaged[path] = data
		}
	}
	return func() bool {
		for path, data := range damaged {
			if now, _ := os.ReadFile(path); !bytes.Equal(now, data) { // another segment may have taken its place
				return false
			}
		}
		return true
	}
}

func TestAHistoryDiskIsReplacedOnlyBesideACopyThatHasBeenRead(t *testing.T) {
	var isDamaged func() bool
	n, receipt := oldHistory(t, 2, func(n *network, receipt gjson.Result) { isDamaged = n.flipUnread("history-1", receipt) })
	if isDamaged() {
		t.Fatal("history-1 has started on a damaged store, and is ready")
	}

	n.Do(launch.Kill, "history-0")
	n.flipUnread("history-1", receipt)
	n.Refuses("damaged", "node", "check", "history-0", "--dir", n.Dir)
	n.Do(launch.Start, "history-0")
	n.AwaitReady("role:history")
	n.Weft("node", "check", "history-0", "--dir", n.Dir)
	n.StartAfter(launch.Wipe, "history-0")
	n.AwaitReady("role:history")
	n.Restart("role:gateway")
	n.expectReceipts(receipt)
}

func TestTheLastArchiveHostStaysWhileHistoryIsDamaged(t *testing.T) {
	n, receipt := oldHistory(t, 2, func(*network, gjson.Result) {})
	n.Weft("node", "add", "archive-0", "--role", "host", "--group", "0", "--archive", "--dir", n.Dir)
	n.Do(launch.Kill, "history-0")
	n.flipUnread("history-1", receipt)
	n.Refuses("old state", "node", "remove", "archive-0", "--dir", n.Dir)
	n.Do(launch.Start, "history-0")
	n.AwaitReady("role:history")
	n.Weft("node", "remove", "archive-0", "--dir", n.Dir)
}
