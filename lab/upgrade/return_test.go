//go:build slow

package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/known"
	"weft.dev/weft/lab/testnet"
	"weft.dev/weft/lab/upgrade/release1"
)

func TestTheFirstReleaseRecoversFromAStoreThatALaterOneHasUsed(t *testing.T) {
	known.Bug(t, 453).MayFailWith(`the first release can't recover: (?s:.*)unknown version`)
	first, stored := buildRelease(t, "470fde3b"), release1.Unpack(t)
	n := resume(t, stored, stored.Dir)
	n.probe(stored.LastBlock)
	last := testnet.Quantity(n.client.Call("eth_blockNumber"))
	n.Until("history has the new blocks", func() bool {
		sealed, err := peers.AskHistory(t.Context(), n.Operator, protocol.Sealed, &protocol.None{})
		return err == nil && sealed.EndBlock > last
	})
	n.Stop()
	args := []string{"recover", "--from", stored.Backup, "--history", filepath.Join(stored.Dir, "history"), "--out", t.TempDir()}
	if output, err := exec.CommandContext(t.Context(), first, args...).CombinedOutput(); err != nil {
		t.Fatalf("the first release can't recover: %s", output)
	}
}
