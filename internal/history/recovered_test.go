package history_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// Only history said at which position an old block ended, so a read by number must be refused, and not guessed.
func TestAfterARecoveryWithoutHistoryOldStateIsReadByPosition(t *testing.T) {
	if clocktest.Run(t, TestAfterARecoveryWithoutHistoryOldStateIsReadByPosition) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{}, "host-0-0", "host-1-0")
	old := n.trade()
	contract, at := old.Get("to").Str, object{"position": positionOf(old)}
	n.answers = nil // receipts and blocks go with history
	n.remember("eth_getCode", contract, at)
	time.Sleep(time.Minute) // for the Raft log to be cut too
	n.until("the relay has pruned the block", func() bool { return !n.relayHas(old) })

	left, options := map[string]backup.NodeFolder{}, recovery.Options{First: true}
	for _, member := range n.File.Nodes {
		if n.Stop(member.Name); member.Role == cluster.Host || member.Role == cluster.Sequencer {
			left[member.Name] = backup.NodeFolder{FS: n.FS(member.Name), Dir: nodetest.Dir}
			options.Logs = append(options.Logs, left[member.Name])
		}
		n.SetFS(member.Name, vfs.NewMem())
	}
	b := &backup.Backup{FS: vfs.NewMem(), Dir: "/backup", Cluster: n.File, Sockets: clocktest.Sockets(), Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
	result, err := recovery.Run(t.Context(), b, options)
	if n.must(err); len(result.Gaps) != 1 {
		t.Fatalf("history is lost, but the recovery is %+v", result)
	}
	n.File.History.DroppedBeforeBlock = result.Gaps[0].Last + 1 // as the command advises
	for _, member := range n.File.Nodes {
		_, err := restore.Survivor(t.Context(), b, member, n.FS(member.Name), nodetest.Dir, left[member.Name])
		n.must(err)
	}
	for _, member := range n.File.Nodes {
		n.run(member.Name)
	}
	for name := range n.envs {
		n.awaitState(name, "")
	}
	n.askAgain()
	n.expectPruned("eth_getCode", contract, old.Get("blockNumber").Str)
}
