package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/relay/logstore"
)

// This file takes the ledger from a surviving sequencer, if history has lost or dropped what follows the backup's own.

// findLedger makes sure that history leads to its end from the backup's ledger, or else from a survivor's.
func (p *plan) findLedger(ctx context.Context) error {
	p.rescued = nil
	err := checkLedger(p.sealed, p.saved, p.certain)
	if _, isGap := errors.AsType[*gapError](err); !isGap {
		return err
	}
	for _, r := range p.remnants.withLedger() {
		l, failure := p.rescueLedger(ctx, r)
		if failure == nil {
			p.rescued = l
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		p.Log.Warn("can't take the nonces from a survivor", "survivor", r, "error", failure)
	}
	return err
}

// withLedger returns the sequencers among them, the furthest first.
func (all remnants) withLedger() remnants {
	all = slices.DeleteFunc(slices.Clone(all), func(r *remnant) bool { return r.raft.Committed == 0 })
	slices.SortStableFunc(all, func(a, b *remnant) int { return cmp.Compare(b.raft.Committed, a.raft.Committed) })
	return all
}

// rescueLedger returns the ledger at history's end.
func (p *plan) rescueLedger(ctx context.Context, r *remnant) (*ledger.Ledger, error) {
	left, err := r.ledger()
	if err != nil {
		return nil, err
	}
	if left.Head.Block > p.sealed.End().LastBlock || left.Head.Position > p.sealed.End().Last {
		return nil, errors.New("it has them only as of a block that the recovery does not reach")
	}
	if differs, err := contradictsBatch(ctx, p.sealed, left.Head.Proof()); differs || err != nil {
		return nil, cmp.Or(err, entry.ErrFork)
	}
	l := p.loadLedger(p.base)
	l.Code = p.knownCode()
	for _, account := range left.Table.Nonces {
		l.Nonces[account.Address] = account.Nonce
	}
	return l, p.skipTo(ctx, l, left.LedgerExport, len(p.groups()), p.sealed, p.all)
}

// knownCode returns that of the backup's ledger and, if a gap follows that, the survivors' too.
func (p *plan) knownCode() map[common.Hash][]byte {
	known := map[common.Hash][]byte{}
	if maps.Copy(known, p.saved.Code); checkWhole(p.sealed, p.saved.Head.Position) == nil {
		return known
	}
	for _, r := range p.remnants {
		_ = r.archive.Read(func(v *logstore.View) error { // whoever needs code that can't be read will say so
			maps.Insert(known, v.AllCode())
			return nil
		})
	}
	return known
}
