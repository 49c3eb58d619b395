package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/relay/logstore"
)

// This file takes the ledger from a surviving sequencer, if history has lost or dropped what follows the backup's own.

// findLedger makes sure that history leads to its end from the backup's ledger, or else from a survivor's. At last it looks for a flipped bit in the backup's.
func (p *plan) findLedger(ctx context.Context) error {
	p.rescued = nil
	if p.saved.Head.Block > p.certain.LastBlock {
		if !p.UntilGap && !p.isCut {
			return askUntilGap(backup.CheckLedger(p.sealed, p.saved, p.certain))
		}
		p.Log.Warn("going without the backup's newest ledger, which is beyond the end", "block", p.saved.Head.Block, "position", p.saved.Head.Position)
		p.ledgerReached = max(p.ledgerReached, p.saved.Head.Position)
		p.saved, p.isEarlier = p.KeptLedger(p.base, p.certain.LastBlock), true
	}
	err := backup.CheckLedger(p.sealed, p.saved, p.certain)
	_, isGap := errors.AsType[*backup.GapError](err)
	side := p.CheckLedgerSide(ctx, p.sealed, p.saved)
	isUnlinked := errors.Is(side, backup.ErrUnlinked)
	switch {
	case side != nil && !isUnlinked:
		return side
	case !isGap && !isUnlinked:
		return err
	}
	err = cmp.Or(err, side)
	for _, r := range p.remnants.withLedger() {
		l := p.copyOfSaved()
		if isUnlinked {
			l = ledger.New(p.Cluster)
		}
		failure := p.rescueLedger(ctx, r, l)
		if failure == nil {
			if p.rescued = l; isUnlinked { // nor does it say which groups were idle
				p.saved, p.isEarlier = ledger.New(p.Cluster), true
			}
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		p.Log.Warn("can't take the nonces from a survivor", "survivor", r, "error", failure)
	}
	if isGap {
		err = fmt.Errorf("%w, or give a sequencer's folder with --log", err)
	}
	if p.ledgerSearched || p.saved.Head.Block > 0 {
		return err
	}
	p.ledgerSearched = true
	if mended, failure := backup.MendChecked[ledger.Ledger](ctx, p.Backup, p.Root().In(backup.LedgerFile)); !mended || failure != nil {
		return cmp.Or(failure, err)
	}
	p.saved, p.isEarlier = p.LoadLedger(p.base), false
	return p.findLedger(ctx)
}

// copyOfSaved returns a ledger to go on from. One beyond the end would have the nonces of transactions that are lost.
func (p *plan) copyOfSaved() *ledger.Ledger {
	if p.isEarlier {
		return p.KeptLedger(p.base, p.saved.Head.Block)
	}
	return p.LoadLedger(p.base)
}

// setLedgerAside names a ledger for the old log if it is beyond that one's end. So the new log passes it over, and a repeated recovery finds it.
func (p *plan) setLedgerAside() error {
	file, aside := p.Root().In(backup.LedgerFile), p.Root().Numbered(backup.RescuedPrefix, p.base.Log)
	if !p.isEarlier {
		return nil
	}
	l := p.ReadLedger(file)
	if l.Head.Block <= p.certain.LastBlock { // the one beyond has such a name already
		return nil
	}
	if err := aside.WriteCheckedTwice(l); err != nil {
		return err
	}
	return errors.Join(file.Spare().Remove(), file.Remove()) // saving the teams syncs that, before the identity changes
}

// withLedger returns the sequencers among them, the furthest first.
func (all remnants) withLedger() remnants {
	all = slices.DeleteFunc(slices.Clone(all), func(r *remnant) bool { return r.raft.Committed == 0 })
	slices.SortStableFunc(all, func(a, b *remnant) int { return cmp.Compare(b.raft.Committed, a.raft.Committed) })
	return all
}

// rescueLedger takes a ledger to history's end.
func (p *plan) rescueLedger(ctx context.Context, r *remnant, l *ledger.Ledger) error {
	left, err := r.ledger()
	if err != nil {
		return err
	}
	if left.Head.Block > p.sealed.End().LastBlock || left.Head.Position > p.sealed.End().Last {
		return errors.New("it has them only as of a block that the recovery does not reach")
	}
	if differs, err := backup.ContradictsBatch(ctx, p.sealed, left.Head.Proof()); differs || err != nil {
		return cmp.Or(err, entry.ErrFork)
	}
	if err := p.past().CheckLinked(ctx, left.Head.Proof()); err != nil {
		return err
	}
	l.Code = p.knownCode()
	l.AddNonces(left.Table.Nonces)
	return p.SkipTo(ctx, l, left.LedgerExport, int(slices.Max(p.groups()))+1, p.sealed, p.all)
}

// knownCode returns that of the backup's ledger and, if a gap follows that, the survivors' too.
func (p *plan) knownCode() map[common.Hash][]byte {
	if backup.CheckWhole(p.sealed, p.saved.Head.Position) == nil {
		return maps.Clone(p.saved.Code)
	}
	return p.allCode()
}

// allCode returns that of the backup's ledger and of the survivors.
func (p *plan) allCode() map[common.Hash][]byte {
	known := maps.Clone(p.saved.Code)
	for _, r := range p.remnants {
		_ = r.archive.Read(func(v *logstore.View) error { // whoever needs code that can't be read will say so
			maps.Insert(known, v.AllCode())
			return nil
		})
	}
	return known
}
