package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/host/folders"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
)

// Damage that a scrub finds is in what nothing has needed so far, and the store may be its group's last.
// So it stays in use until a whole one has arrived. Meanwhile the host is not ready, and gives no snapshots.

const (
	longestMendPause = 15 * time.Second
	// A host whose sync has taken this long can't be counted on to keep anything.
	syncOverdue = 30 * time.Second
)

var (
	errMended   = errors.New("a peer's store has been copied, to replace a damaged one")
	errLastCopy = errors.New("its store is damaged, and is opened again since nothing can replace it")
)

// notWhole says why this host's disk could not stand in for its replicas', or nothing if it could.
func (h *host) notWhole() string {
	r := h.replica.Load()
	if r == nil {
		return "opening its store"
	}
	if damage := r.scrubber.Damage(); damage != nil {
		return fmt.Sprintf("its store is damaged, and serves what it can until a replica gives a whole copy: %v", damage)
	}
	if since := r.store.SyncingFor(); since > syncOverdue {
		return fmt.Sprintf("it has not been able to save its store for %v", since.Round(time.Second))
	}
	return ""
}

func (h *host) doubtStore() {
	if r := h.replica.Load(); r != nil {
		r.scrubber.Hurry()
	}
}

// prove answers protocol.Scrub.
func (h *host) prove(_ context.Context, last *protocol.ScrubState) (*protocol.ScrubState, error) {
	r := h.replica.Load()
	if r == nil {
		return nil, h.notReady()
	}
	pass, isWhole, err := r.scrubber.Prove(last.Pass)
	if damage := r.scrubber.Damage(); damage != nil {
		return &protocol.ScrubState{Damage: damage.Error()}, nil
	}
	return &protocol.ScrubState{Pass: pass, Whole: isWhole}, err
}

func (r *replica) scrub(ctx context.Context) error {
	r.store.RunScrubber(ctx, r.scrubber)
	return ctx.Err()
}

// mend returns errMended once the store is damaged and has a replacement, or store.ErrCorrupt if the host can do without it.
func (r *replica) mend(ctx context.Context) error {
	for pause := watchEvery; ; pause = min(2*pause, longestMendPause) {
		damage := r.scrubber.AwaitDamage(ctx)
		if damage == nil {
			return ctx.Err()
		}
		r.env.Log.Error("the host's store is damaged, so it asks for a replica's", "why", damage)
		if err := errors.Join(snapshot.Withdraw(r.env), r.env.FS.RemoveAll(r.folders.Path(folders.Mend))); err != nil {
			return err
		}
		standIns := r.standIns(ctx, true, r.store.Oldest())
		err := snapshot.Fetch(ctx, r.env, standIns, r.folders.Path(folders.Mend), nil)
		if err == nil {
			return errMended
		}
		r.env.Log.Warn("can't copy a snapshot", "error", err)
		if r.canStartOver(ctx, standIns) {
			return fmt.Errorf("%w: %w", store.ErrCorrupt, damage)
		}
		wait.For(ctx, pause)
	}
}

// standIns returns the replicas whose stores hold all that this one's is sure to keep. An archive must reach back to oldest.
func (r *replica) standIns(ctx context.Context, evenDamaged bool, oldest entry.Position) (sources []*peers.Member) {
	durable := r.store.Durable()
	urgeToStore(ctx, r.others(), durable) // replicas are often a little behind
	replicas := slices.DeleteFunc(r.survey(ctx, durable), func(p peer) bool {
		return !p.usable() || p.Damaged && !evenDamaged || p.Stored < durable || r.env.Self.Archive && (!p.Archive || p.Oldest > oldest)
	})
	for _, archive := range []bool{false, true} { // an archive host's store is far larger
		for _, p := range replicas {
			if p.Archive == archive {
				sources = append(sources, p.Member)
			}
		}
	}
	return sources
}

// canStartOver reports whether the store could be built again from nothing. From history that may take long, so another
// replica must serve meanwhile. Those that are there but give no copy are damaged too, and the first by name goes first.
func (r *replica) canStartOver(ctx context.Context, standIns []*peers.Member) bool {
	isFirst := len(standIns) > 0 && !slices.ContainsFunc(standIns, func(m *peers.Member) bool { return m.Name < r.env.Self.Name })
	// Relays may be about to prune. So they are told to keep the log, and asked again when a pruning under way is over.
	logIsWhole := func(keep bool) bool { return r.findLog(ctx, 0, keep) == nil }
	if logIsWhole(false) && logIsWhole(true) && wait.For(ctx, 2*watchEvery) && logIsWhole(true) {
		return true
	}
	return (isFirst || r.env.Self.Archive) && r.historyIsWhole(ctx)
}

// historyIsWhole reports whether some history node has all from the genesis up to where the log takes over, with no gap or damage.
func (r *replica) historyIsWhole(ctx context.Context) bool {
	for m, claim := range askAll(ctx, r.env.Network.History(), askSealed) {
		if claim.Confirmed && !claim.Dropped && r.findLog(ctx, claim.Position, false) == nil && r.replaysGenesis(ctx, m) {
			if _, err := peers.ReadThrough(ctx, m, protocol.ReadThroughRequest{First: 1, Last: claim.Block}); err == nil { // its scrub may be days behind
				return true
			}
		}
	}
	return false
}

func (r *replica) replaysGenesis(ctx context.Context, historian *peers.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	_, err := protocol.Replay.Call(ctx, historian.Peer, &protocol.ReplayRequest{Group: r.env.Self.Group})
	return err == nil
}

// isLastCopy reports whether a read has broken the store, and nothing could take its place. Then what is left of it must stay in use.
func (r *replica) isLastCopy(ctx context.Context) bool {
	return database.IsCorruption(r.store.Err()) && len(r.standIns(ctx, false, 0)) == 0 && !r.historyIsWhole(ctx) && !r.canStartOver(ctx, nil)
}

// canReplaceUnopened is for a store that does not open, so that nobody knows how far it reaches.
// A replica's can take its place if the log continues that one. An archive's twin must begin no later.
func (r *replica) canReplaceUnopened(ctx context.Context) bool {
	for m, stock := range askAll(ctx, r.others(), func(ctx context.Context, m *peers.Member) (*protocol.StockReply, error) {
		return protocol.Stock.Call(ctx, m.Peer, &protocol.StockRequest{At: entry.Forever})
	}) {
		if !stock.Disputed && !stock.Damaged && (!r.env.Self.Archive || m.Archive && stock.Oldest <= r.folders.NotedStart()) && r.findLog(ctx, stock.Stored, false) == nil {
			return true
		}
	}
	return r.historyIsWhole(ctx) || r.canStartOver(ctx, nil)
}

// adoptMended puts the copy in the place of the closed store, and keeps that for an operator to look at.
func (h *host) adoptMended() error {
	h.env.SetNotReady("replacing its damaged store with a copy")
	h.env.Log.Warn("the host replaces its damaged store with a copy", "aside", h.folders.Path(AsideFolder))
	h.life.corrupt.Inc()
	h.life.copied.Inc()
	if err := h.folders.Move(folders.Mend, CopyFolder); err != nil {
		return err
	}
	return h.folders.MoveAside()
}
