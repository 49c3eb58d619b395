package host

import (
	"context"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A replica that copied a wrong result would vote for it, and the two would outvote the one that is right. So it copies only
// checked results: those that a second node has computed too, as a settlement or a replica's tally shows. It runs the rest itself.
// Where it must copy those too, as in a snapshot, it abstains from votes until it has run them.

// checked answers a replica whose tally is the same at the request's position.
func (h *host) checked(_ context.Context, request *protocol.StockRequest) (*protocol.CheckedReply, error) {
	r := h.replica.Load()
	if r == nil {
		return nil, h.notReady()
	}
	return &protocol.CheckedReply{Through: r.checkedAfter(request.At)}, nil
}

// checkedAfter returns where the checked results that follow a position end.
func (r *replica) checkedAfter(p entry.Position) entry.Position {
	stored, e := r.position(), r.engines.Running()
	p = min(max(p, r.store.Checks().Through), stored)
	if e == nil || !e.Uses(r.store) || p < e.Began() && !r.hasNoResults(p, e.Began()) {
		return p
	}
	return min(e.Confirmed(p), stored)
}

func (r *replica) hasNoResults(after, through entry.Position) bool {
	before, err := r.store.Tally(after)
	now, laterErr := r.store.Tally(through)
	return err == nil && laterErr == nil && before == now
}

// noteAgreement takes a position at which another replica has the same tally. The voting lock is held.
func (r *replica) noteAgreement(at entry.Position) {
	r.store.NoteChecked(at)
	if e := r.engines.Running(); e != nil {
		e.Agreed(at)
	}
}

// abstains reports whether the store's tally at a position may only repeat another host's.
func (r *replica) abstains(at entry.Position) bool {
	checks := r.store.Checks()
	return checks.Through < min(at, checks.Copied)
}

// mustCopy reports whether the host can't compute its next results itself.
func (r *replica) mustCopy() bool { return r.stranded.Load() || r.outrun.Load() }

// checkedBy returns where the checked results end that follow this store's in a peer's.
func (r *replica) checkedBy(ctx context.Context, p peer) (entry.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	reply, err := protocol.Checked.Call(ctx, p.Peer, &protocol.StockRequest{At: r.position()})
	if err != nil {
		return 0, err
	}
	return reply.Through, nil
}

// voteOnUnchecked has the replicas compare the store's end, unless all its results are checked. It fails if the store loses or ties.
func (r *replica) voteOnUnchecked(ctx context.Context) error {
	if at := r.position(); r.checkedAfter(0) < at {
		urgeToStore(ctx, r.others(), at)
		r.compare(ctx, at)
	}
	if r.disputed.Load() {
		return r.notReady()
	}
	return r.store.Err()
}
