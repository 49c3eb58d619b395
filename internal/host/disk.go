package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"weft.dev/weft/internal/host/folders"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/snapshot"
)

// The folders in a host's own that the operator's tools use too.
const (
	StateFolder = folders.State
	CopyFolder  = folders.Copy
	AsideFolder = folders.Aside
)

// useStore opens the store and keeps it up to date for as long as it is of use.
//
// An empty disk becomes a store at the genesis, which is merely a very old one:
// like any other, it answers only for the positions that it has.
func (h *host) useStore(ctx context.Context, copied bool) error {
	if err := h.folders.Move(CopyFolder, StateFolder); err != nil {
		return err
	}
	if err := errors.Join(snapshot.AbandonIfShort(h.env, h.folders.Path(CopyFolder)), snapshot.AbandonIfShort(h.env, h.folders.Path(folders.Mend))); err != nil {
		return err
	}
	scrubber := database.NewScrubber(h.env.FS, h.folders.Path(StateFolder), h.env.Log)
	if h.damage != nil {
		scrubber.Report(h.damage)
		h.damage = nil
	}
	if scrubber.Damage() == nil {
		if err := errors.Join(snapshot.Abandon(h.env, h.folders.Path(folders.Mend)), h.env.FS.RemoveAll(h.folders.Path(folders.Mend))); err != nil {
			return err
		}
	}
	damaged := scrubber.Damage() != nil
	lastTry := h.retrying && damaged
	h.uncompactable = h.uncompactable && damaged
	done := h.reserve.MakeRoom()
	s, err := store.Open(h.reserve.FS(), h.folders.Path(StateFolder), store.Options{
		Log:          h.env.Log,
		Group:        h.env.Self.Group,
		Contradicted: h.engines.Contradicted,
		Unfiltered:   h.retrying || damaged,
		Uncompacted:  lastTry || h.uncompactable,
	})
	done()
	// It may open if less of it is read. Or the disk may yet come back, and the store be whole.
	h.retrying = errors.Is(err, store.ErrCorrupt) && !(&replica{host: h}).canReplaceUnopened(ctx)
	if h.retrying {
		if !sector.IsBad(err) {
			h.damage = err
		}
		return fmt.Errorf("%w: %v", errLastCopy, err)
	} else if err != nil {
		return err
	}
	r := &replica{host: h, store: s, origin: rand.Uint64(), scrubber: scrubber, copied: copied, alarm: make(chan struct{}, 1)}
	if err := r.claim(ctx); err != nil {
		return errors.Join(err, s.Close())
	}
	if _, started := s.Position(); !started {
		h.isNew.Store(true)
		err = r.begin(ctx)
	}
	h.folders.NoteStart(s.Oldest())
	s.NoteKeeper(entry.NodeIDOf(h.env.Self.Name))
	if err == nil {
		err = r.run(ctx)
	}
	if unsynced := s.Close(); unsynced != nil && s.Err() == nil {
		h.env.Log.Warn("the store did not close cleanly", "error", unsynced)
	}
	if s.Err() != nil {
		h.env.SetNotReady(s.Err().Error())
	}
	if r.isLastCopy(ctx) {
		h.damage, h.uncompactable = s.Err(), h.uncompactable || s.Uncompactable()
		return errLastCopy
	}
	return cmp.Or(s.Err(), err)
}

// Inspect is a node.Config's.
func Inspect(env *node.Env) error {
	return store.Inspect(env.FS, env.FS.PathJoin(env.Dir, StateFolder))
}

// setAside gives up the closed store, and whatever others might copy of it.
func (h *host) setAside(why error) error {
	h.misled = true
	h.env.SetNotReady("rebuilding, because " + why.Error())
	h.env.Log.Error("the host sets its state aside and rebuilds it", "why", why, "folder", h.folders.Path(AsideFolder))
	if errors.Is(why, store.ErrDiverged) {
		h.life.diverged.Inc()
	} else if errors.Is(why, store.ErrCorrupt) {
		h.life.corrupt.Inc()
	}
	return errors.Join(snapshot.Withdraw(h.env), h.folders.MoveAside())
}
