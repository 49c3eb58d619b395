package checkpoint_test

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/checkpoint"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/history/segment/segmenttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/proofs"
)

const chainID = 7

var (
	key, _   = checkpoint.Key([]byte("secret"), 1)
	verifier = proofs.Verifier{ChainID: chainID, Signer: crypto.PubkeyToAddress(key.PublicKey)}

	left, right = segmenttest.Side{Name: 1}, segmenttest.Side{Name: 2}
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A node is a history node with a store of its own.
type node struct {
	testing.TB
	name    string
	store   objects.Store
	catalog *catalog.Catalog
	keeper  *checkpoint.Keeper
	prover  *checkpoint.Prover

	listed    []*node // the history nodes, as far as this one knows
	reaches   []*node
	beforeAdd func() // runs once, between the two steps of a vow
	endErr    error
}

// newNodes returns the nodes of a network, which have all heard from one another.
func newNodes(t testing.TB, count int) (nodes []*node) {
	for i := range count {
		n := &node{TB: t, name: fmt.Sprint("history-", i), store: objects.Folder(vfs.NewMem(), "history")}
		must(t, n.store.Create(t.Context()))
		n.catalog = catalog.New(n.store, new(cluster.File))
		n.restart()
		nodes = append(nodes, n)
	}
	list(nodes...)
	return nodes
}

func newNode(t testing.TB) *node { return newNodes(t, 1)[0] }

// list tells some nodes that they are the history nodes, and connects them.
func list(nodes ...*node) {
	for _, n := range nodes {
		n.listed = nodes
	}
	connect(nodes...)
}

// connect lets some nodes reach only one another, and has each copy the others' vows.
func connect(nodes ...*node) {
	for _, n := range nodes {
		n.reaches = nodes
		must(n, n.keeper.Copy(n.Context()))
	}
}

// twoSides returns three nodes. The first has the left side, the last has the right side, and each reaches only the one between them.
func twoSides(t testing.TB, rightEnd uint64) (a, b, c *node) {
	nodes := newNodes(t, 3)
	a, b, c = nodes[0].seal(left, 1, 20), nodes[1], nodes[2].seal(right, 1, rightEnd)
	a.reaches, c.reaches = []*node{b}, []*node{b}
	return a, b, c
}

func (n *node) restart() {
	n.keeper = &checkpoint.Keeper{Name: n.name, Store: n.store, Nodes: n.names, AskOthers: n.askOthers}
	n.prover = checkpoint.New(chainID, n.catalog, checkpoint.Others{Vows: n.exchange, CheckEnd: func(context.Context) error { return n.endErr }})
	must(n, n.keeper.Copy(n.Context()))
}

func (n *node) names() (names []string) {
	for _, other := range n.listed {
		names = append(names, other.name)
	}
	return names
}

func (n *node) askOthers(request *protocol.VowsRequest) map[string]*protocol.VowsReply {
	replies := map[string]*protocol.VowsReply{}
	for _, other := range n.reaches {
		if other != n && slices.Contains(n.listed, other) {
			reply, err := other.keeper.Answer(n.Context(), request)
			must(n, err)
			replies[other.name] = reply
		}
	}
	return replies
}

func (n *node) exchange(ctx context.Context, request *protocol.VowsRequest) ([]protocol.Vow, error) {
	if interfere := n.beforeAdd; interfere != nil && len(request.Add) > 0 {
		n.beforeAdd = nil
		interfere()
	}
	return n.keeper.Exchange(ctx, request)
}

func (n *node) seal(side segmenttest.Side, first, last uint64) *node {
	ref, data := side.Segment(first, last)
	must(n, n.catalog.Put(n.Context(), ref, data))
	return n
}

func (n *node) sealSwaps(count int) []*segment.Record {
	builder := segment.NewBuilder()
	block, records := segmenttest.Swaps(count)
	builder.Add(block, records, nil)
	ref, data := builder.Finish()
	must(n, n.catalog.Put(n.Context(), ref, data))
	return records
}

func (n *node) drop(ref segment.Ref) {
	must(n, errors.Join(n.store.Delete(n.Context(), ref.Name()), n.catalog.Refresh(n.Context(), true)))
}

func (n *node) prove(key *ecdsa.PrivateKey, block uint64, index int) (*proofs.ReceiptProof, error) {
	request := &protocol.ProveReceiptRequest{Block: block, Index: uint32(index)}
	reply, err := n.prover.Prove(n.Context(), key, request)
	if err != nil {
		return nil, err
	}
	return reply.Proof(chainID, request), nil
}

func (n *node) signs(block uint64) {
	n.Helper()
	proof, err := n.prove(key, block, 0)
	must(n, err)
	_, _, err = verifier.Receipt(proof)
	must(n, err)
}

func (n *node) refuses(block uint64, words string) {
	n.Helper()
	if _, err := n.prove(key, block, 0); err == nil || !strings.Contains(err.Error(), words) {
		n.Fatalf("block %d: got %v, want an error with %q", block, err, words)
	}
}

func TestEveryTransactionOfABlockIsProved(t *testing.T) {
	n := newNode(t)
	for i, r := range n.sealSwaps(300) {
		proof, err := n.prove(key, 1, i+1)
		must(t, err)
		tx, receipt, err := verifier.Receipt(proof)
		must(t, err)
		hash, gas := r.Entry.Hash, r.GasUsed
		if r.Verdict == entry.Void {
			hash, gas = entry.Voided(r.Entry.Rules, r.Entry.Position).Hash, 0
		}
		if failed := receipt.Status == types.ReceiptStatusFailed; tx.Hash() != hash || receipt.GasUsed != gas || len(receipt.Logs) != len(r.Logs) || failed != (r.Verdict == entry.Reverted) {
			t.Fatalf("record %+v is proved as %+v", r, receipt)
		}
	}
	for _, place := range []struct {
		block uint64
		index int
		code  rpc.Code
	}{{1, 301, rpc.Invalid}, {0, 0, rpc.Invalid}, {2, 0, rpc.NotReady}} {
		if _, err := n.prove(key, place.block, place.index); rpc.CodeOf(err) != place.code {
			t.Errorf("%+v gave %v", place, err)
		}
	}
}

func TestNoChangedProofHolds(t *testing.T) {
	n := newNode(t)
	n.sealSwaps(20)
	neighbour, err := n.prove(key, 1, 4)
	must(t, err)
	afterRecovery, _ := checkpoint.Key([]byte("secret"), 2)
	otherLogs, err := n.prove(afterRecovery, 1, 3)
	must(t, err)
	for name, change := range map[string]func(*proofs.ReceiptProof){
		"chain":               func(p *proofs.ReceiptProof) { p.Checkpoint.ChainID++ },
		"number":              func(p *proofs.ReceiptProof) { p.Checkpoint.Number++ },
		"hash":                func(p *proofs.ReceiptProof) { p.Checkpoint.Hash[0]++ },
		"time":                func(p *proofs.ReceiptProof) { p.Checkpoint.Timestamp++ },
		"signature":           func(p *proofs.ReceiptProof) { p.Checkpoint.Signature[5]++ },
		"no signature":        func(p *proofs.ReceiptProof) { p.Checkpoint.Signature = nil },
		"another log's key":   func(p *proofs.ReceiptProof) { *p = *otherLogs },
		"index":               func(p *proofs.ReceiptProof) { p.TransactionIndex++ },
		"absent index":        func(p *proofs.ReceiptProof) { p.TransactionIndex = 0x70 },
		"log's data":          func(p *proofs.ReceiptProof) { leaf := p.ReceiptProof[len(p.ReceiptProof)-1]; leaf[len(leaf)-1]++ },
		"another receipt":     func(p *proofs.ReceiptProof) { p.ReceiptProof = neighbour.ReceiptProof },
		"another transaction": func(p *proofs.ReceiptProof) { p.TransactionProof = neighbour.TransactionProof },
		"no path":             func(p *proofs.ReceiptProof) { p.ReceiptProof = nil },
	} {
		proof, err := n.prove(key, 1, 3)
		must(t, err)
		change(proof)
		if _, _, err := verifier.Receipt(proof); err == nil {
			t.Errorf("a proof holds after this change: %s", name)
		}
	}
}

func TestACheckpointIsTypedDataOfEIP712(t *testing.T) {
	c := proofs.Checkpoint{ChainID: 7, Number: 8, Hash: common.Hash{1}, Timestamp: 9, TransactionsRoot: common.Hash{2}, ReceiptsRoot: common.Hash{3}}
	want, _, err := apitypes.TypedDataAndHash(apitypes.TypedData{
		Types: apitypes.Types{
			"EIP712Domain": {{Name: "name", Type: "string"}, {Name: "version", Type: "string"}, {Name: "chainId", Type: "uint256"}},
			"Checkpoint": {
				{Name: "number", Type: "uint64"}, {Name: "hash", Type: "bytes32"}, {Name: "timestamp", Type: "uint64"},
				{Name: "transactionsRoot", Type: "bytes32"}, {Name: "receiptsRoot", Type: "bytes32"},
			},
		},
		PrimaryType: "Checkpoint",
		Domain:      apitypes.TypedDataDomain{Name: "Weft", Version: "1", ChainId: math.NewHexOrDecimal256(7)},
		Message:     map[string]any{"number": "8", "hash": c.Hash.Hex(), "timestamp": "9", "transactionsRoot": c.TransactionsRoot.Hex(), "receiptsRoot": c.ReceiptsRoot.Hex()},
	})
	if must(t, err); c.Digest() != common.Hash(want) {
		t.Fatalf("the digest is %s, want %x", c.Digest(), want)
	}
}

const forked = "the log has forked"

// docs/upgrades.md has an operator do this after a fork.
func TestANodeSignsNothingOfASideThatHasReplacedTheSignedSide(t *testing.T) {
	n := newNode(t).seal(left, 1, 10).seal(left, 11, 20)
	n.signs(15)
	n.drop(n.catalog.End())
	n.seal(right, 11, 16).refuses(15, "does not have block 20 yet")
	n.seal(right, 17, 30)
	for range 2 {
		n.refuses(15, forked)
		n.refuses(25, forked)
		n.restart()
	}
	newKey, _ := checkpoint.Key([]byte("another secret"), 1)
	_, err := n.prove(newKey, 15, 0)
	must(t, err)
}

func TestNodesWithDifferentSidesDoNotBothSign(t *testing.T) {
	a, b, c := twoSides(t, 30)
	a.signs(15)
	c.refuses(15, forked)
	a.seal(left, 21, 40).signs(35) // the refusal has left no vow behind
	c.refuses(15, "does not have block 40 yet")
	if reply, err := b.keeper.Answer(t.Context(), new(protocol.VowsRequest)); err != nil || len(reply.Vows) != 1 {
		t.Errorf("a node has the vows %v, %v; want only the last", reply, err)
	}
}

func TestOfTwoNodesThatVowAtOnceOnlyOneSigns(t *testing.T) {
	for _, end := range []uint64{18, 20, 30} {
		a, _, c := twoSides(t, end)
		c.beforeAdd = func() { a.signs(15) }
		if c.refuses(15, "block 20"); c.beforeAdd != nil {
			t.Fatal("the vows did not overlap")
		}
	}
}

func TestAKeyIsNotVowedToASideThatTheLogHasLeft(t *testing.T) {
	nodes := newNodes(t, 2)
	a, b := nodes[0].seal(left, 1, 20), nodes[1].seal(right, 1, 20)
	a.endErr = entry.ErrFork
	a.refuses(15, forked)
	b.signs(15)
}

func TestAVowInAGapNeedsTheOperatorsWord(t *testing.T) {
	n := newNode(t).seal(left, 1, 20)
	n.signs(15)
	vowed := n.catalog.End()
	n.seal(left, 21, 30).drop(vowed)
	n.refuses(25, "nothing shows that block 20")
	n.catalog = catalog.New(n.store, &cluster.File{History: cluster.HistorySettings{VouchedBeforeBlock: 21}})
	must(t, n.catalog.Refresh(t.Context(), true))
	n.restart()
	n.signs(25)
}

func BenchmarkProve(b *testing.B) {
	for _, swaps := range []int{1, 200, 10_000, 16_000} {
		n := newNode(b)
		n.sealSwaps(swaps)
		for _, state := range []string{"first", "later"} {
			b.Run(fmt.Sprint(swaps, "-swaps/", state), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					if state == "first" {
						n.catalog = catalog.New(n.store, new(cluster.File))
						must(b, n.catalog.Refresh(b.Context(), true))
						n.restart()
					}
					_, err := n.prove(key, 1, 1+i%swaps)
					must(b, err)
				}
			})
		}
	}
}
