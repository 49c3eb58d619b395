//go:build slow

package operator_test

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
)

// history-1 has gone back with the log, and so has forgotten its pledge.
func TestNoCheckpointIsSignedForASecondSide(t *testing.T) {
	t.Parallel()
	prove := func(n *network, node int, block uint64) error {
		_, err := protocol.ProveReceipt.Call(t.Context(), n.Operator.History()[node].Peer, &protocol.ProveReceiptRequest{Block: block})
		return err
	}
	var signed uint64
	n, _, _, second := goneBackAfter(t, func(n *network, _ string, first *side) {
		signed = blockOf(first.run(n, 3))
		n.Until("the first side is signed", func() bool { return prove(n, 0, signed) == nil })
	})
	second.run(n, 3)
	n.Until("the second side is the longer", func() bool { return n.sealed("history-1") >= lastBlockIn(n.ownStore("history-0")) })
	awaitRefusal := func(words string) {
		n.Until("history-1 says that "+words, func() bool {
			err := prove(n, 1, signed)
			if err == nil {
				t.Fatalf("block %d is signed on both sides", signed)
			}
			return strings.Contains(err.Error(), words)
		})
	}
	awaitRefusal("to sign a checkpoint takes over half")
	n.Do(launch.Start, "history-0")
	awaitRefusal("may have signed checkpoints of a history with another block")
}
