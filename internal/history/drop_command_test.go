package history_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/historyadmin"
)

func TestTheCommandDropsOnlyWhatNothingNeeds(t *testing.T) {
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
