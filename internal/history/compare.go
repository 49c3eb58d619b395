package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// compare compares a record with its settlement, which describes the receipt that a gateway gave out.
// No block is sealed without that. Only a recovery has records whose settlements are lost.
//
// If they differ, the writer stops, and drops all that it has not stored yet. Other nodes run the entry too, and this node is put in
// quarantine if they outvote it. The next writer tries again, and gets past the block if the fault was this one's.
func compare(r *segment.Record, given *entry.Settlement) error {
	if given == nil {
		return nil
	}
	if own := settlementOf(r); !agree(&own, given) {
		return fmt.Errorf("the receipt at position %d, in block %d, differs from the one given: this node computes %s, but the settlement has %s",
			given.Position, r.Entry.Block, describe(&own), describe(given))
	}
	return nil
}

// ErrOtherReceipt is what CheckRecord fails with.
var ErrOtherReceipt = errors.New("a receipt in history differs")

// CheckRecord fails unless another run of a record's entry has given the same receipt and, if the record has a Digest, the same writes.
// For a record that a recovery has sealed without its settlement, that is the only check.
func CheckRecord(r *segment.Record, rerun *entry.Outcome) error {
	sealed, own := settlementOf(r), rerun.Settlement(r.Entry.Sender, r.Entry.Nonce)
	if !agree(&own, &sealed) {
		return fmt.Errorf("%w: that at position %d, in block %d, has %s, but this machine computes %s", ErrOtherReceipt, r.Entry.Position, r.Entry.Block, describe(&sealed), describe(&own))
	}
	return nil
}

// settlementOf returns as much of one as agree and describe read.
func settlementOf(r *segment.Record) entry.Settlement {
	return entry.Settlement{Verdict: r.Verdict, GasUsed: r.GasUsed, Receipt: r.ReceiptChecksum(), Digest: r.Digest}
}

func describe(s *entry.Settlement) string {
	return fmt.Sprintf("verdict %d, gas %d and logs with checksum %016x (digest %016x)", s.Verdict, s.GasUsed, s.Receipt, s.Digest)
}

func agree(own, given *entry.Settlement) bool {
	// A void gives no receipt, so the sequencers' own settlements of voids have no checksum.
	sameReceipt := given.Verdict == entry.Void || given.Receipt == own.Receipt
	sameWrites := given.Digest == own.Digest || given.Digest == 0 || own.Digest == 0
	return given.Verdict == own.Verdict && given.GasUsed == own.GasUsed && sameReceipt && sameWrites
}

// refereeTimeout is how long a writer that has stopped waits to hear whether it is the faulty node.
const refereeTimeout = 5 * time.Second

// agreeOn takes this node's runs of sealed records, and makes each outcome one that two runs on different machines have given.
// A record's digest is the other run. Records that have none, as under earlier rules, or another, are run by other nodes too.
func (h *historian) agreeOn(ctx context.Context, records []*segment.Record, outcomes []*entry.Outcome) error {
	var unmatched []int
	var runs []remote.Run
	for i, r := range records {
		isComputed := r.Verdict != entry.Void // a void record's run only repeats its inputs
		if isComputed && r.Digest != outcomes[i].Digest {
			unmatched, runs = append(unmatched, i), append(runs, h.runOf(ctx, r.Work(), outcomes[i]))
		}
	}
	agreed, err := h.referee.Agree(ctx, runs...)
	for k, o := range agreed {
		r := records[unmatched[k]]
		if r.Digest != 0 && r.Digest != o.Digest {
			return CheckRecord(r, o)
		}
		outcomes[unmatched[k]] = o
	}
	return err
}

func (h *historian) runOf(ctx context.Context, w *entry.Work, o *entry.Outcome) remote.Run {
	return remote.Run{Work: *w, Outcome: o, IsOld: true, Code: func(hash common.Hash) ([]byte, bool) {
		code, err := h.library.code(ctx, w, hash)
		return code, err == nil
	}}
}

// askOthers runs an entry again, and has other nodes run it. The referee objects to whoever is outvoted.
func (h *historian) askOthers(ctx context.Context, w *entry.Work) {
	ctx, cancel := context.WithTimeout(ctx, refereeTimeout)
	defer cancel()
	if own, err := NewRunner(h.env.Cluster.ChainID, h.library).Run(ctx, w); err == nil {
		_, _ = h.referee.Agree(ctx, h.runOf(ctx, w, own)) // the block is not sealed either way
	}
}
