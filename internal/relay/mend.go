package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

// An archive is replaced by another relay's if it is damaged, or if the others have pruned what it lacks. Either way
// it stays in use until the copy has been read through, reaches at least as far as it did, and is durable.

// The pause between tries doubles up to longestMendPause, since each may move a whole archive.
const (
	firstMendPause   = 250 * time.Millisecond
	longestMendPause = 15 * time.Second
)

var errCopied = errors.New("another relay's archive has been copied")

func (r *Relay) scrub(ctx context.Context) error {
	r.archive.Scrub(ctx, r.scrubber.Load())
	return nil
}

// mend returns errCopied once the archive is damaged and has a replacement.
func (r *Relay) mend(ctx context.Context) error {
	for pause := firstMendPause; ; pause = min(2*pause, longestMendPause) {
		damage := r.scrubber.Load().AwaitDamage(ctx)
		if damage == nil {
			return nil
		}
		r.env.Log.Error("the relay's archive is damaged, so it asks for another's", "why", damage.Error())
		if err := snapshot.Withdraw(r.env); err != nil {
			r.env.Log.Warn("can't remove a snapshot", "error", err)
		}
		if r.copyArchive(ctx, r.sources()) {
			return errCopied
		}
		wait.For(ctx, pause)
	}
}

// copyArchive reports whether a source has given an archive that is fit to replace this one. Then adoptCopy must follow.
func (r *Relay) copyArchive(ctx context.Context, sources []*peers.Member) bool {
	select {
	case r.copying <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	for sources = slices.Clone(sources); len(sources) > 0; {
		var source string
		least := r.recent.end().Seq
		err := r.env.FS.RemoveAll(r.path(copied))
		if err == nil {
			err = snapshot.FetchWith(ctx, r.env, sources, r.path(copied), func(p snapshot.Progress) { source = p.Source }, logstore.Verify)
		}
		if r.noRoom.Store(nil); database.IsFull(err) {
			r.noRoom.Store(new("its relay needs another's archive, but " + err.Error()))
		}
		if err != nil {
			r.env.Log.Warn("the relay could not copy an archive", "error", err)
			break
		}
		if err = r.topUp(ctx, least); err == nil {
			return true
		}
		r.env.Log.Warn("the relay turns down a copy of an archive", "from", source, "why", err)
		sources = slices.DeleteFunc(sources, func(m *peers.Member) bool { return m.Name == source })
	}
	_ = r.env.FS.RemoveAll(r.path(copied)) // or else the next try does
	<-r.copying
	return false
}

// dropIdleCopy removes an unfinished copy from a disk that is short of room, unless that copy is under way.
func (r *Relay) dropIdleCopy() {
	select {
	case r.copying <- struct{}{}:
		_ = snapshot.AbandonIfShort(r.env, r.path(copied)) // or else the next look does
		<-r.copying
	default:
	}
}

// topUp adds to the copy what only the archive in use has, as far as that can be read. It fails unless the copy then reaches a Seq.
func (r *Relay) topUp(ctx context.Context, least uint64) (err error) {
	fresh, err := r.openArchive(copied, func(error) {}) // its scrub begins when it is adopted
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fresh.Close()) }()
	for end := r.recent.end().Seq; fresh.Head().Seq < end && ctx.Err() == nil; {
		page := r.batchesAfter(fresh.Head().Seq)
		if len(page) == 0 {
			break
		}
		if err := fresh.Append(page); err != nil {
			return err
		}
	}
	seq, err := fresh.Flush(ctx)
	if err == nil && seq < least {
		return fmt.Errorf("it ends at batch %d, and this relay had %d", seq, least)
	}
	return err
}

// batchesAfter returns a page of batches, or none if they have been pruned or can't be read.
func (r *Relay) batchesAfter(seq uint64) []*logstore.Batch {
	page, ok := r.recent.after(seq)
	if !ok && r.archive.Read(func(v *logstore.View) error {
		stored, err := v.Tail(seq)
		if err == nil {
			page, err = logstore.Parse(stored)
		}
		return err
	}) != nil {
		return nil
	}
	return page
}

// adoptCopy puts the copy in the place of the archive, whose workers have stopped. If it can't, the archive stays.
func (r *Relay) adoptCopy(ctx context.Context) error {
	defer func() { <-r.copying }()
	// A sequencer may have dropped its records up to Durable. The rest is in memory, or in those records.
	if err := r.topUp(ctx, r.Durable()); err != nil {
		r.env.Log.Warn("the relay turns down a copy of an archive", "why", err)
		return nil
	}
	damage := r.scrubber.Load().Damage()
	r.env.Log.Warn("the relay replaces its archive with a copy", "damage", damage)
	_ = r.close(false) // it is given up anyway
	err := r.move(copied, next)
	if err == nil && damage != nil {
		err = r.setAside()
	}
	if err != nil {
		return err
	}
	return r.open()
}
