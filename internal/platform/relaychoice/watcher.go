package relaychoice

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	lookEvery = time.Second
	// A trial has trialProbes, trialGap apart, so that it spans a slow machine's stops.
	trialProbes = 5
	trialGap    = 23 * time.Millisecond
	// longestProbe is the cost of a probe that fails, or is not answered by then.
	longestProbe = 500 * time.Millisecond
	// A relay that costs slowCost has held its followers back. They may need blameLasts to catch up.
	slowCost   = 100 * time.Millisecond
	blameLasts = 3 * time.Second
)

// A Watcher has a peers.Network pass over the relays that come before its Choice. It is safe for concurrent use.
type Watcher struct {
	network *peers.Network
	log     *slog.Logger
	moved   func()
	began   time.Time

	looking  wait.Mutex // guards the rest
	choice   Choice
	blamedAt time.Time
}

// New returns a Watcher that does nothing until Run. It calls moved, which must not block, once the node has left a relay that held it back.
func New(network *peers.Network, log *slog.Logger, moved func()) *Watcher {
	return &Watcher{network: network, log: log, moved: moved, began: time.Now(), choice: Choice{Tolerance: 1 + rand.Float64()}}
}

// Run returns when the context ends.
func (w *Watcher) Run(ctx context.Context) {
	for range wait.Every(ctx, lookEvery) {
		if len(w.network.Relays()) > 1 {
			w.look(ctx)
		}
	}
}

// WasHeldBack reports whether a slow relay explains why this node is behind the log. It looks first, and so may move the node.
func (w *Watcher) WasHeldBack(ctx context.Context) bool {
	return time.Since(w.look(ctx)) < blameLasts
}

// look returns when a relay last held the node back.
func (w *Watcher) look(ctx context.Context) time.Time {
	w.looking.Lock()
	defer w.looking.Unlock()
	members := w.network.Relays()
	if len(members) == 0 {
		return w.blamedAt
	}
	relays := describe(members)
	current := w.choice.Current(relays)
	own := w.probe(ctx, members[current], 1)
	for trials := 0; trials < len(relays) && ctx.Err() == nil; trials++ {
		if own.late >= slowCost {
			w.blamedAt = time.Now()
		}
		challenger := w.choice.Challenger(time.Since(w.began), relays, own.Cost)
		if challenger < 0 {
			break
		}
		var other result
		own, other = w.try(ctx, members[current], members[challenger])
		if !w.choice.Tried(time.Since(w.began), relays[current], relays[challenger], own.Sample, other.Sample) {
			continue
		}
		if passOver(members, challenger); own.Cost >= slowCost && !own.Failed {
			w.blamedAt = time.Now()
			w.moved()
		}
		w.log.Info("the node turns to another relay", "from", relays[current].Name, "cost", own.Cost, "to", relays[challenger].Name, "itsCost", other.Cost)
		current, own = challenger, other
	}
	passOver(members, current)
	return w.blamedAt
}

func passOver(members []*peers.Member, count int) {
	for i, m := range members {
		m.PassOver(i < count)
	}
}

// describe takes peers.Network.Relays, which ends with the leader if that is known.
func describe(members []*peers.Member) []Relay {
	relays := make([]Relay, len(members))
	for i, m := range members {
		kind := Peer
		switch {
		case i == 0:
			kind = Home
		case i == len(members)-1 && m.Role == cluster.Sequencer:
			kind = Leader
		case m.Role != members[0].Role:
			kind = Follower
		}
		relays[i] = Relay{m.Name, kind}
	}
	return relays
}

// A result has the means of some probes.
type result struct {
	Sample
	late time.Duration // the part of the cost that the relay has admitted
}

// try probes two relays at the same moments. The challenger's first probe does not count unless it fails, since that may take a handshake.
func (w *Watcher) try(ctx context.Context, current, challenger *peers.Member) (own, other result) {
	first := w.probe(ctx, challenger, 1)
	var both sync.WaitGroup
	both.Go(func() { own = w.probe(ctx, current, trialProbes) })
	if other = first; !first.Failed {
		other = w.probe(ctx, challenger, trialProbes)
	}
	both.Wait()
	return own, other
}

func (w *Watcher) probe(ctx context.Context, m *peers.Member, count int) (mean result) {
	answers := make(chan result, count)
	for i := range count {
		wait.For(ctx, time.Duration(min(i, 1))*trialGap)
		sent := time.Now()
		protocol.Lateness.Go(m.Peer, new(protocol.None), func(reply *protocol.LatenessReply, err error) {
			if err != nil {
				answers <- result{Sample: Sample{longestProbe, true}}
				return
			}
			late := time.Duration(reply.Micros) * time.Microsecond
			answers <- result{Sample{Cost: min(time.Since(sent), longestProbe) + late}, late}
		})
	}
	ctx, cancel := context.WithTimeout(ctx, longestProbe)
	defer cancel()
	for range count {
		answer := result{Sample: Sample{Cost: longestProbe}}
		select {
		case answer = <-answers:
		case <-ctx.Done():
		}
		mean.Cost += answer.Cost / time.Duration(count)
		mean.late += answer.late / time.Duration(count)
		mean.Failed = mean.Failed || answer.Failed
	}
	return mean
}
