package handover

import (
	"context"
	"errors"
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// A leader gets the same slow answers whether its own links are slow, all are, or they are only busy with its records.
// Only in the first case does a change of leader help. So a leader whose answers stay slow compares: a follower, and then the leader,
// send the same probe to a quorum, over new connections on which no records wait. It hands over only if the follower is far quicker.
//
// A wrong comparison costs one change of leader, and nothing else. See journal/bug-186-a-distant-leader-keeps-the-lead.md.
const (
	echoEvery = 250 * time.Millisecond
	// slowEcho is the least that counts as slow, and slowEchoes how many in a row make a leader compare.
	slowEcho   = 100 * time.Millisecond
	slowEchoes = 4

	// probeBytes is enough to show a narrow link, and not only a long one.
	probeBytes = 32 << 10
	probeTries = 2 // the best counts
	// A follower's probe must come back within heirWithin, and the leader's must take quickerBy times as long.
	heirWithin = 250 * time.Millisecond
	quickerBy  = 4

	// comparisonTimeout bounds each half of a comparison, with its handshakes.
	comparisonTimeout = 5 * time.Second
	compareAgainAfter = 2 * time.Second
	// slowLeaderRests is how long one that has handed over takes no part in comparisons.
	// If it is the work of leading that makes a sequencer slow, the lead goes round no faster than this.
	slowLeaderRests = 30 * time.Second
)

// A linkView is what a comparison needs of the loop's state.
type linkView struct {
	term   uint64
	others []*peers.Member // the voters but for this one
	needed int             // how many of them make a quorum with it
	heirs  []*peers.Member // if it leads
	rests  bool
}

func (j *Judge) viewLinks(ctx context.Context) (*linkView, error) {
	return raftloop.Call(ctx, j.Loop, func() (*linkView, error) {
		voters := j.Status.Members.Voters
		view := &linkView{term: j.Status.Term, needed: len(voters) / 2, rests: time.Since(j.slowAt) < slowLeaderRests}
		for _, id := range voters {
			if m := j.Member(id); m != nil && id != j.Raft.ID {
				if view.others = append(view.others, m); slices.Contains(j.heirs, id) {
					view.heirs = append(view.heirs, m)
				}
			}
		}
		return view, nil
	})
}

func (j *Judge) serveLinks() {
	protocol.Echo.HandleInline(j.Env.Server, func(ctx context.Context, _ *protocol.EchoRequest, reply func(*protocol.None, error)) {
		caller := j.Env.Network.Member(rpc.CallerName(ctx))
		if caller == nil {
			reply(nil, rpc.Errorf(rpc.NotReady, "%s does not know the caller yet", j.Env.Self.Name))
			return
		}
		caller.Peer.Ping(func(err error) { reply(&protocol.None{}, err) })
	})
	protocol.TimeLinks.Handle(j.Env.Server, func(ctx context.Context, _ *protocol.None) (*protocol.TimeLinksReply, error) {
		view, err := j.viewLinks(ctx)
		if err != nil {
			return nil, err
		}
		if view.rests {
			return nil, rpc.Errorf(rpc.NotReady, "%s has just been too slow a leader", j.Env.Self.Name)
		}
		took, ok := view.probeQuorum(ctx, heirWithin)
		if !ok {
			return nil, rpc.Errorf(rpc.NotReady, "%s is not near to a quorum", j.Env.Self.Name)
		}
		return &protocol.TimeLinksReply{Micros: took.Microseconds()}, nil
	})
}

// WatchLinks runs beside the loop, since it waits for other nodes.
func (j *Judge) WatchLinks() error {
	slow := 0
	for range wait.Every(j.Ctx, echoEvery) {
		if !j.Leads.Load() {
			slow = 0
			continue
		}
		view, err := j.viewLinks(j.Ctx)
		if err != nil {
			break
		}
		if view.echoesPromptly(j.Ctx) {
			slow = 0
		} else if slow++; slow >= slowEchoes && len(view.heirs) > 0 {
			if heir, took := view.compare(j.Ctx); heir != nil {
				j.Post(func() { j.yieldTo(heir, view.term, took) })
			}
			slow = 0
			wait.For(j.Ctx, compareAgainAfter)
		}
	}
	return nil
}

// echoesPromptly asks over the connections that carry the records.
func (v *linkView) echoesPromptly(ctx context.Context) bool {
	_, ok := firstOf(ctx, v.needed, v.others, func(ctx context.Context, m *peers.Member) (time.Duration, error) {
		return echo(ctx, m.Peer, 0, slowEcho)
	})
	return ok
}

// compare returns an heir that is far nearer to a quorum than this leader, if there is one, and the time of its probe.
func (v *linkView) compare(ctx context.Context) (heir *peers.Member, took time.Duration) {
	first, ok := firstOf(ctx, 1, v.heirs, func(ctx context.Context, m *peers.Member) (time.Duration, error) {
		peer := m.Peer.Apart()
		defer peer.Close()
		reply, err := protocol.TimeLinks.Call(ctx, peer, &protocol.None{})
		if err != nil {
			return 0, err
		}
		return time.Duration(reply.Micros) * time.Microsecond, nil
	})
	if !ok {
		return nil, 0
	}
	if _, near := v.probeQuorum(ctx, max(slowEcho, quickerBy*first[0].took)); near {
		return nil, 0
	}
	return first[0].Member, first[0].took
}

// probeQuorum returns how long the probe takes to a quorum, if that is within the limit.
func (v *linkView) probeQuorum(ctx context.Context, limit time.Duration) (took time.Duration, ok bool) {
	quorum, ok := firstOf(ctx, v.needed, v.others, func(ctx context.Context, m *peers.Member) (time.Duration, error) {
		peer := m.Peer.Apart()
		defer peer.Close()
		if _, err := rpc.Wait(ctx, func(done func(*protocol.None, error)) { peer.Ping(func(err error) { done(nil, err) }) }); err != nil { // the handshake is not timed
			return 0, err
		}
		var times []time.Duration
		for range probeTries {
			if took, err := echo(ctx, peer, probeBytes, limit); err == nil {
				times = append(times, took)
			}
		}
		if times == nil {
			return 0, errors.New("no probe came back in time")
		}
		return slices.Min(times), nil
	})
	for _, t := range quorum {
		took = max(took, t.took)
	}
	return took, ok
}

func echo(ctx context.Context, peer *rpc.Peer, bytes int, limit time.Duration) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := time.Now()
	_, err := protocol.Echo.Call(ctx, peer, &protocol.EchoRequest{Padding: make([]byte, bytes)})
	return time.Since(began), err
}

type timing struct {
	*peers.Member
	took time.Duration
	err  error
}

// firstOf times all the members at once, and returns as soon as the needed number have succeeded, or all have ended.
func firstOf(ctx context.Context, needed int, members []*peers.Member, measure func(context.Context, *peers.Member) (time.Duration, error)) (first []timing, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	timings := make(chan timing, len(members))
	for _, m := range members {
		go func() {
			took, err := measure(ctx, m)
			timings <- timing{m, took, err}
		}()
	}
	for left := len(members); left > 0 && len(first) < needed; left-- {
		if t := <-timings; t.err == nil {
			first = append(first, t)
		}
	}
	return first, len(first) == needed
}

// yieldTo hands over, unless the comparison is out of date.
func (j *Judge) yieldTo(heir *peers.Member, term uint64, took time.Duration) {
	id := raftloop.IDOf(heir.Name)
	if j.Status.Term == term && slices.Contains(j.heirs, id) && j.Raft.ResignFor(func(follower consensus.Follower) bool { return follower.ID == id }) {
		j.Env.Log.Warn("this sequencer hands over the lead", "why", "its links are far slower than another's", "to", heir.Name, "probe", took)
		j.handedAt, j.slowAt = time.Now(), time.Now()
	}
}

// Overtake sends a copy of a hand-over past the records that wait on a narrow link, which may be minutes' worth.
// Raft ignores the later of the two, as its term has passed.
func (j *Judge) Overtake(to *peers.Member, request *protocol.RaftRequest) {
	request.Raft = slices.Clone(request.Raft)
	go func() {
		if !wait.For(j.Ctx, slowEcho) || !j.Leads.Load() { // where it can, the heir gets the last records first
			return
		}
		ctx, cancel := context.WithTimeout(j.Ctx, comparisonTimeout)
		defer cancel()
		peer := to.Peer.Apart()
		defer peer.Close()
		_, _ = protocol.Raft.Call(ctx, peer, request) // if both fail, the leader judges itself again
	}()
}
