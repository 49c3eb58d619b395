package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// A result can go bad in memory after its match. As a rule the replicas' vote finds that. A host that starts alone, or is tied
// with one other, compares its newest results with the log instead. That takes no run: an agreed settlement has all that was written.

const (
	// A host that starts alone looks at so many results, and gives up after loneWithin, since its group waits.
	loneResults, loneWithin = 1000, 2 * time.Second
	tiedResults, tiedWithin = 100_000, 10 * time.Second

	recheckedAtOnce = 64
)

// A recheck is what a replica has found by that. Only its advance uses it.
type recheck struct {
	isCompared bool
	tiedAt     entry.Position // the store's end, when it was last compared for a tie
	refuted    error
}

// noteVoters takes the replicas that have answered a vote at the store's end.
func (r *replica) noteVoters(voters []peer) {
	if slices.ContainsFunc(voters, func(p peer) bool { return p.Stored >= r.position() && !p.differs }) {
		r.recheck.isCompared = true
	}
}

// recheckIfAlone comes before an engine. It does nothing once the store has been compared, with a replica or with the log.
func (r *replica) recheckIfAlone(ctx context.Context) {
	if !r.recheck.isCompared {
		r.recheck.isCompared = true
		r.recheckNewest(ctx, loneResults, loneWithin)
	}
}

// endDispute lets the wrong one of two tied hosts find its own fault. A store that the log refutes is given up once another can be built.
// So is a mere copy of a tied host's results: by computing them, its host gets the vote that ends the tie.
func (r *replica) endDispute(ctx context.Context, replicas []peer) {
	if end := r.position(); r.recheck.refuted == nil && r.recheck.tiedAt != end {
		r.recheck.tiedAt = end
		if r.link(ctx) == nil { // or the log says nothing of this store
			r.recheckNewest(ctx, tiedResults, tiedWithin)
		}
		r.env.SetNotReady(errDisputed.Error())
	}
	why := r.recheck.refuted
	if why == nil && r.store.Abstains(r.position()) && slices.ContainsFunc(replicas, r.isTiedSource) {
		why = errTiedCopy
	}
	if why != nil && (r.canStartOver(ctx, nil) || r.historyIsWhole(ctx)) {
		r.store.Condemn(why)
	}
}

var errTiedCopy = errors.New("it has only copied the results on which two replicas differ, and must compute them to end the tie")

// isTiedSource reports whether a peer votes for all that this host has copied, so those results outlive the copy.
// It must be disputed too, since it then gives no second copy.
func (r *replica) isTiedSource(p peer) bool {
	return p.Disputed && !p.Abstains && !p.differs && p.At >= r.store.Checks().Copied
}

// recheckNewest disputes the store if the log refutes one of its newest results. It passes over those that it can't compare in time.
func (r *replica) recheckNewest(ctx context.Context, most uint64, within time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	oldest, end, count := r.store.Oldest(), r.position(), r.store.Count()
	after := oldest + entry.Position(sort.Search(int(end-min(oldest, end)), func(i int) bool {
		tally, err := r.store.Tally(oldest + entry.Position(i))
		return err == nil && count-tally.Results <= most
	}))
	for after < end && ctx.Err() == nil {
		results, through, err := r.store.Results(after, end, 1<<20)
		if err != nil {
			return
		}
		for some := range slices.Chunk(results, recheckedAtOnce) {
			if p := r.firstRefuted(ctx, some); p != 0 {
				r.recheck.refuted = fmt.Errorf("its stored result at position %d differs from the log", p)
				r.dispute(p)
				return
			}
		}
		after = through
	}
}

// firstRefuted returns 0 if there is none, or no relay gives their entries.
func (r *replica) firstRefuted(ctx context.Context, results []protocol.Result) entry.Position {
	request := &protocol.EntriesRequest{Sources: true, Limit: len(results)}
	for i := range results {
		request.Positions = append(request.Positions, results[i].Record.Position)
	}
	reply, err := peers.Ask(ctx, r.env.Network.Relays(), protocol.Entries, request, watchEvery)
	if err != nil || len(reply.Entries) < len(results) {
		if rpc.CodeOf(err) != rpc.Pruned && ctx.Err() == nil {
			r.env.Log.Warn("some stored results can't be compared with the log", "error", err)
		}
		return 0
	}
	for i := range results {
		e := reply.Entries[i]
		k := slices.IndexFunc(reply.Settled, func(s entry.Settlement) bool { return s.Position == e.Position })
		isComparable := e.Rules.Has(compat.PackedLog) && len(e.Moves) == 0 && !e.IsStep()
		if isComparable && (!hasRecordOf(&results[i], e) || k >= 0 && refutes(&reply.Settled[k], e, results[i].Outcome)) {
			return e.Position
		}
	}
	return 0
}

func hasRecordOf(r *protocol.Result, e *entry.Entry) bool {
	return protocol.SumOf(&r.Record, r.Payer, 0) == protocol.SumOf(new(protocol.RecordOf(&e.Place, e.Hash)), e.Owner(), 0)
}

// refutes reports whether an entry's settlement is agreed, and has another receipt than a group's part of the outcome, or other writes.
func refutes(s *entry.Settlement, e *entry.Entry, part *entry.Outcome) bool {
	switch {
	case !s.IsAgreed():
		return false
	case s.Verdict != part.Verdict:
		return true
	case s.Verdict == entry.Void:
		return false
	}
	return s.GasUsed != part.GasUsed || s.Receipt != part.ReceiptChecksum() || slices.ContainsFunc(part.Changes, func(c entry.Change) bool {
		written, _ := e.Output(s.Outputs, &c.Key)
		return len(s.Outputs) > 0 && c.Key.Kind != entry.Code && written != c.After
	})
}
