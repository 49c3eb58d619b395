package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/wait"
)

// The first release sealed records without waiting for their settlements, so a faulty node's wrong receipts may be among them.
// Each node therefore audits the records of rules 1, once: it runs them again, and disputes any whose receipt differs.
// Until the audit has passed a record, it is run whenever a client asks for it.

const (
	// auditedFile, in the node's folder, has the position that the audit has reached.
	auditedFile    = "audited"
	saveAuditEvery = time.Minute
)

func (h *historian) auditedThrough() entry.Position { return entry.Position(h.audited.Load()) }

// audit returns when it has met a record of later rules.
func (h *historian) audit(ctx context.Context) {
	var saved uint64
	_ = h.env.LoadNote(auditedFile, &saved) // or else it begins again
	h.audited.Store(saved)
	for pause := h.round; h.auditedThrough() != entry.Forever && wait.For(ctx, pause); {
		pause = h.round
		if err := h.auditOnward(ctx); err != nil && ctx.Err() == nil {
			h.env.Log.Info("the audit of the first release's records will go on later", "why", err)
			pause = max(relistInterval(h.env.Cluster), time.Minute)
		}
		if now := h.audited.Load(); now != saved && h.env.SaveNote(auditedFile, now) == nil {
			saved = now
		}
	}
}

// auditOnward works for about saveAuditEvery. It stops at a gap, which may yet be filled.
func (h *historian) auditOnward(ctx context.Context) error {
	began, runner := time.Now(), NewRunner(h.env.Cluster.ChainID, h.library)
	last := h.catalog.Intact().LastBlock
	for _, ref := range h.catalog.Segments(0) {
		if ref.LastBlock > last || time.Since(began) > saveAuditEvery {
			break
		}
		for h.auditedThrough() < ref.Last && ref.First <= ref.Last {
			r, err := h.catalog.Linked().Record(ctx, max(h.auditedThrough()+1, ref.First))
			if err == nil {
				err = h.auditRecord(ctx, runner, r)
			}
			if err := errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			if h.audited.Store(uint64(r.Entry.Position)); r.Entry.Rules > compat.Version1 {
				h.audited.Store(uint64(entry.Forever))
			}
		}
	}
	return nil
}

func (h *historian) needsAudit(r *segment.Record) bool {
	p := r.Entry.Position
	return r.Entry.Rules == compat.Version1 && p > h.auditedThrough() && h.catalog.Undisputed(p, p) == nil
}

// auditRecord fails if it can't run the entry, or with ErrOtherReceipt if it can't note the dispute.
func (h *historian) auditRecord(ctx context.Context, runner *Runner, r *segment.Record) error {
	if !h.needsAudit(r) {
		return nil
	}
	outcome, err := runner.Run(ctx, r.Work())
	if err != nil {
		return err
	}
	difference := CheckRecord(r, outcome)
	if difference == nil {
		return nil
	}
	h.metrics.contradictions.Inc()
	h.env.Log.Error("the first release has sealed another receipt than this node computes, so it is an error from now on", "error", difference)
	roster, _ := h.env.Roster()
	if err := h.catalog.Dispute(ctx, r, roster.Log); err != nil {
		return fmt.Errorf("%w: %w", difference, err)
	}
	return nil
}

// auditNow comes before anything of a record's receipt is given, and Undisputed after it.
// An entry that can't be run, as when its code is lost, tells nothing against its record.
func (h *historian) auditNow(ctx context.Context, r *segment.Record) error {
	if !h.needsAudit(r) {
		return nil
	}
	runner := h.auditors.Get().(*Runner)
	defer h.auditors.Put(runner)
	if err := h.auditRecord(ctx, runner, r); errors.Is(err, ErrOtherReceipt) {
		return err
	}
	return ctx.Err()
}

// auditBlock is auditNow for all of a block's records.
func (h *historian) auditBlock(ctx context.Context, number uint64) error {
	if number == 0 || h.auditedThrough() == entry.Forever {
		return nil
	}
	b, err := h.catalog.Linked().Block(ctx, number)
	if err != nil || b.Rules > compat.Version1 || b.Last <= h.auditedThrough() {
		return err
	}
	var failure error
	err = h.catalog.Linked().EachOf(ctx, b, func(r *segment.Record) { failure = cmp.Or(failure, h.auditNow(ctx, r)) })
	return cmp.Or(err, failure)
}

// auditListed is auditNow and Undisputed for a transaction that a search has found.
func (h *historian) auditListed(ctx context.Context, place *entry.Place) error {
	if place.Rules > compat.Version1 || place.Position <= h.auditedThrough() {
		return nil
	}
	r, err := h.catalog.Linked().Record(ctx, place.Position)
	if err != nil {
		return err
	}
	return cmp.Or(h.auditNow(ctx, r), h.catalog.Undisputed(place.Position, place.Position))
}
