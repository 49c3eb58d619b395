package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	auditEvery = 2 * time.Second
	// firstVotePatience is how long a host waits for its replicas to compare a store that it has just opened.
	// Then it answers from that store all the same, since it may be the only one of its group that works.
	firstVotePatience = 3 * time.Second
	surveyPause       = 50 * time.Millisecond
)

// audit compares the store's tally with the other replicas'. That finds what has gone bad after it was agreed, in memory or on a disk.
// Once all replicas have confirmed the last result, it sends nothing.
func (r *replica) audit(ctx context.Context) error {
	var confirmed uint64
	for {
		// By the time that it is asked about, the others have this position too.
		count, at := r.store.Count(), r.position()
		if !wait.For(ctx, wait.UntilBeat(auditEvery)) {
			return ctx.Err()
		}
		if count != confirmed {
			peers := r.compare(ctx, at)
			if len(peers) == len(r.others()) && !slices.ContainsFunc(peers, func(p peer) bool { return p.At != at || p.differs }) {
				confirmed = count
			}
		}
	}
}

// compare surveys the peers and, if one differs, holds a vote. Outvoted, the
// replica condemns its store. With no majority, it is disputed until there is one.
//
// A copy of unchecked results is no second opinion, so its host abstains. That ends when two that vote have its tally,
// or when every replica has it, since none is then left that could differ.
func (r *replica) compare(ctx context.Context, at entry.Position) []peer {
	r.voting.Lock()
	defer r.voting.Unlock()
	if r.disputed.Load() {
		at = r.position()
	}
	peers := r.survey(ctx, at)
	r.life.compared.Add(float64(len(peers)))
	voters := peers
	if i := slices.IndexFunc(peers, func(p peer) bool { return p.differs }); i >= 0 && peers[i].At != at {
		at = peers[i].At
		voters = r.survey(ctx, at)
		for _, p := range peers { // one that has given its tally there votes, even if it is silent now
			hasVoted := slices.ContainsFunc(voters, func(v peer) bool { return v.Member == p.Member && v.At == at })
			if p.At == at && !hasVoted {
				voters = append(voters, p)
			}
		}
	}
	own, err := r.store.Tally(at)
	if err != nil {
		return peers
	}
	var votes []protocol.Tally
	alike := 0
	for _, p := range voters {
		if p.At == at && !p.Abstains {
			votes = append(votes, p.Tally)
		}
		if p.At == at && p.Tally == own {
			alike++
		}
	}
	with, against := countVotes(own, votes)
	if r.store.Abstains(at) {
		with--
	}
	switch {
	case against > max(with, 1): // a copy that abstains still stands for its source
		r.store.Condemn(fmt.Errorf("%d replicas agree on another history up to position %d", against, at))
	case against >= with && against > 0:
		r.dispute(at)
	case with > 1 || alike > 0 && alike == len(r.others()):
		r.disputed.Store(false)
		r.store.NoteChecked(at)
	}
	return peers
}

// seekVote compares at the store's end. For a while it tries again, if no replica has got that far but one yet may.
func (r *replica) seekVote(ctx context.Context, patience time.Duration) []peer {
	for at, began := r.position(), time.Now(); ; {
		replicas := r.compare(ctx, at)
		var behind []*peers.Member
		for _, p := range replicas {
			if p.Stored >= at || p.differs {
				return replicas
			}
			if !p.Stranded {
				behind = append(behind, p.Member)
			}
		}
		someSilent := len(replicas) < len(r.others()) // even one that refuses the connection may be about to start
		worthWaiting := r.store.Count() > 0 && (someSilent || len(behind) > 0)
		if !worthWaiting || time.Since(began) >= patience || !wait.For(ctx, surveyPause) {
			return replicas
		}
		urgeToStore(ctx, behind, at)
	}
}

// urgeToStore is needed because a host stores lazily, unless somebody waits for a position.
func urgeToStore(ctx context.Context, hosts []*peers.Member, at entry.Position) {
	askAll(ctx, hosts, func(ctx context.Context, m *peers.Member) (*protocol.OutcomesReply, error) {
		return protocol.Outcomes.Call(ctx, m.Peer, &protocol.OutcomesRequest{After: at, Last: at})
	})
}

// countVotes returns how many share the own opinion, oneself included, and how many share the commonest other.
func countVotes[T comparable](own T, others []T) (with, against int) {
	counts := map[T]int{own: 1}
	for _, vote := range others {
		if counts[vote]++; vote != own {
			against = max(against, counts[vote])
		}
	}
	return counts[own], against
}
