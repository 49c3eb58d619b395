package history_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/checkpoint"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects/objectstest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/known"
	"weft.dev/weft/lab/testnet"
	"weft.dev/weft/proofs"
)

// awaitProof returns a receipt's, once the network gives it.
func (n *network) awaitProof(receipt gjson.Result) (proof proofs.ReceiptProof) {
	n.Helper()
	n.until("a receipt is proved", func() bool {
		return n.client.Call(&proof, "weft_getReceiptProof", receipt.Get("transactionHash").Str) == nil
	})
	return proof
}

func (n *network) awaitError(words, method string, params ...any) {
	n.Helper()
	n.until(method+" says "+words, func() bool {
		result, err := n.try(method, params...)
		if err == nil {
			n.Fatalf("%s gave %s, want an error with %q", method, result, words)
		}
		return strings.Contains(err.Error(), words)
	})
}

func TestEveryBlockHasEthereumsRoots(t *testing.T) {
	if clocktest.Run(t, TestEveryBlockHasEthereumsRoots) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{Store: objectstest.Bucket(t)})
	first := hexutil.MustDecodeUint64(n.remember("eth_blockNumber").Str)
	last := n.awaitProof(n.trade()).Checkpoint
	for number := max(first, 1); number <= uint64(last.Number); number++ {
		if err := testnet.CheckProofs(n.client.Call, proofs.Verifier{ChainID: n.File.ChainID, Signer: last.Signer}, number); err != nil {
			t.Fatal(err)
		}
	}
	for method, absent := range map[string]any{"weft_getReceiptProof": common.Hash{9}, "weft_getCheckpoint": "0xffffff"} {
		if result := n.remember(method, absent); result.Raw != "null" {
			t.Errorf("%s gave %s for what does not exist", method, result.Raw)
		}
	}
	n.awaitError("the genesis has no transactions", "weft_getCheckpoint", "0x0")

	path := filepath.Join(certs.Beside(n.Path), certs.CheckpointsFile)
	if err := os.WriteFile(path, []byte(strings.Repeat("0", 64)+"-00000000\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	// Any other code would keep the gateway from waiting for a node that has the secret.
	_, err := protocol.ProveReceipt.Call(t.Context(), n.operator.History()[0].Peer, &protocol.ProveReceiptRequest{Block: 1})
	if rpc.CodeOf(err) != rpc.NotReady || !strings.Contains(err.Error(), "has no valid checkpoints.secret") {
		t.Errorf("a node with a damaged secret says %v", err)
	}
}

func TestSigningTakesMostStoresAndVowsOutlastADisk(t *testing.T) {
	if clocktest.Run(t, TestSigningTakesMostStoresAndVowsOutlastADisk) {
		return
	}
	n := start(t, 3, cluster.HistorySettings{})
	pay := func() gjson.Result { return n.send(newSender()(&common.Address{1}, nil)) }
	first := pay()
	signed := n.awaitProof(first).Checkpoint
	for _, m := range n.Dial("history-0").History() {
		n.until(m.Name+" has heard from the others", func() bool {
			reply, err := protocol.Vows.Call(t.Context(), m.Peer, &protocol.VowsRequest{})
			return err == nil && reply.Counts
		})
	}

	n.Stop("history-0")
	if again := n.awaitProof(first).Checkpoint; again.Signature.String() != signed.Signature.String() {
		t.Fatalf("one node signs %+v, and another %+v", signed, again)
	}
	n.Stop("history-1")
	second := pay()
	awaitRefusal := func(words string) {
		n.until("the last node says "+words, func() bool {
			_, err := protocol.ProveReceipt.Call(t.Context(), n.operator.Member("history-2").Peer, &protocol.ProveReceiptRequest{Block: testnet.Quantity(second.Get("blockNumber"))})
			if err == nil {
				t.Fatal("one node of three has signed a new block")
			}
			return strings.Contains(err.Error(), words)
		})
	}
	awaitRefusal("over half of the 3 history nodes")

	disk := vfs.NewMem()
	n.SetFS("history-0", disk)
	n.run("history-0")
	n.until("the new disk has the vow", func() bool {
		vows, _ := disk.List(disk.PathJoin(nodetest.Dir, history.OwnStore, checkpoint.VowsDirectory))
		return len(vows) > 0
	})
	awaitRefusal("must bring back history-1,") // which may be alone in having a vow that the lost disk had
	n.run("history-1")
	n.awaitProof(second)
}

// startSealingRarely starts a network that seals once a minute.
func startSealingRarely(t *testing.T) *network {
	t.Parallel()
	c := rolestest.Start(t, cluster.Shape{Gateways: 1, Groups: 1, History: 1})
	client, err := ethrpc.Dial(c.File.URLs()[0])
	if err != nil {
		t.Fatal(err)
	}
	return &network{T: t, Cluster: c, client: client, operator: c.Dial(certs.Operator)}
}

func TestAProofDoesNotWaitForItsSegmentToFill(t *testing.T) {
	if clocktest.Run(t, TestAProofDoesNotWaitForItsSegmentToFill) {
		return
	}
	n := startSealingRarely(t)
	writer := n.operator.History()[0]
	n.until("a segment ends early", func() bool {
		n.awaitProof(n.send(newSender()(&common.Address{1}, nil)))
		sealed, err := protocol.Sealed.Call(t.Context(), writer.Peer, &protocol.None{})
		return err == nil && sealed.EndBlock%uint64(n.File.SealInterval()/entry.BlockInterval) != 0
	})
}

func TestAClientCannotMultiplyTheSegments(t *testing.T) {
	known.Bug(t, 368).FailsWith("four proofs have made")
	if clocktest.Run(t, TestAClientCannotMultiplyTheSegments) {
		return
	}
	n, ends := startSealingRarely(t), map[uint64]bool{}
	for range 4 {
		n.awaitProof(n.send(newSender()(&common.Address{1}, nil)))
		ends[n.sealed().EndBlock] = true
	}
	if len(ends) > 2 {
		t.Errorf("four proofs have made %d segments", len(ends))
	}
}
