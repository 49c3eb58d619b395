package logstore_test

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay/logstore"
)

// digests asks a view all that it can answer, and returns a line for each kind of question. It compiles in the first release too, which made testdata/version1.txt with it.
func digests(v *logstore.View) (text string) {
	sums, counts := map[string]hash.Hash{}, map[string]int{}
	note := func(kind string, answer ...any) {
		if counts[kind]++; sums[kind] == nil {
			sums[kind] = sha256.New()
		}
		fmt.Fprintln(sums[kind], answer...)
	}
	for p := entry.Position(1); p <= v.Head.Position; p++ {
		e, err := v.Entry(p)
		if err != nil {
			note("pruned entries", p, rpc.CodeOf(err) == rpc.Pruned)
			continue
		}
		kind := map[bool]string{true: "spared "}[p < v.Eras[0].First]
		note(kind+"entries", e.Position, e.Block, e.Time, e.Ancestry, e.Index, e.Rules, e.Groups, e.Hash, e.Sender, e.Nonce, e.Raw, e.Claims, e.GasClaim, e.Previous, e.Payer)
		if s := v.SettlementAt(p); s != nil {
			note(kind+"settlements", s.Position, s.Verdict, s.GasUsed, s.Receipt, s.Writes, s.Source, s.Answerer, s.Inputs)
		}
		note("hashes", positions(v.Find(e.Hash)))
		if block, ok := v.Locate(e.Ancestry.Hash()); ok {
			note("blocks' hashes", block)
		}
		if sender, err := v.Sender(e.Sender, p); err == nil {
			note("senders", sender.Nonce, sender.Pending, len(sender.Unsettled))
		}
	}
	for g := range entry.Group(groups) {
		page, watermark, err := v.Follow(g, v.Dropped[g])
		note("groups", positions(page), watermark, err)
	}
	batches, _ := v.Batches(v.OldestSeq() - 1)
	for _, b := range batches {
		note("batches", b.Seq, b.Block, b.Last, b.Parent, b.Hash, v.Tenure(b.Seq), positions(b.Entries), len(b.Settled))
		for _, c := range b.Code {
			code, _ := v.Code(crypto.Keccak256Hash(c))
			note("code", code)
		}
		if block, err := v.Block(b.Block, true, true); err == nil {
			for _, s := range block.Entries {
				note("summaries", block.First, block.Last, s.Hash, s.Raw, s.Verdict, s.GasUsed)
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(sums)) {
		text += fmt.Sprintf("%d %s: %.8x\n", counts[kind], kind, sums[kind].Sum(nil))
	}
	return text
}
