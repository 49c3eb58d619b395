//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// The team was added, and filled a slot, in blocks that history has lost. Only the snapshot tells of it.
func TestARecoveryGivesALostTeamsNumberToNoOtherTeam(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: oneOfEach})
	counter, earlier := n.deployCounter(), n.newBackup()
	client := n.ClientAt(0, 1, n.addTeam("a"))
	n.Until("the gateway knows the key", func() bool { _, err := client.Try("weft_quota"); return err == nil })
	filled := client.Call("eth_sendRawTransactionSync", testnet.NewAccount().Sign(counter, nil))
	n.Until("the host has stored it", func() bool { count, _ := n.countOf(counter); return count == 1 })
	backup := n.newBackup()
	store := filepath.Join(backup, "history")
	n.Until("the backup has a later segment", func() bool {
		n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
		segments := refsIn(store, segment.Segments)
		return len(segments) > 0 && segments[len(segments)-1].FirstBlock > blockOf(filled)
	})
	n.Stop()
	n.Must(os.RemoveAll(n.store()))
	n.removeSegments(store, func(ref segment.Ref) bool { return ref.FirstBlock <= blockOf(filled) })
	n.Must(os.Rename(filepath.Join(earlier, "teams"), filepath.Join(backup, "teams")))

	n.recoverFrom(backup)
	if listed := n.Weft("team", "list", "--cluster", n.ClusterFile); !strings.Contains(listed, "lost-2") {
		t.Errorf("the next new team would get the lost team's number:\n%s", listed)
	}
}
