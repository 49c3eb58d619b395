package history

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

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
