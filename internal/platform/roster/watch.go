package roster

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A watch with no news is answered after this long, so an idle node costs next to nothing.
	watchTime       = 5 * time.Second
	watchPause      = 50 * time.Millisecond
	calmPause       = 500 * time.Millisecond // while there is only one source
	crossCheckPause = 200 * time.Millisecond
	// A node that has not been ready for seekAfter asks one more node for the roster in each seekEvery.
	seekAfter     = 3 * time.Second
	seekEvery     = 500 * time.Millisecond
	farEvery      = 4 // of those turns
	firstPatience = 300 * time.Millisecond
)

// watchRoster keeps one question open at a relay, over the connection that a host has anyway.
func (k *Keeper) watchRoster(ctx context.Context) {
	var refusal error // why a source that has failed lately will have nothing to do with this node
	for turn, failures := 0, 0; ctx.Err() == nil; {
		sources := k.rosterSources()
		var err error = rpc.Errorf(rpc.NotReady, "there is nobody to ask")
		if len(sources) > 0 {
			err = k.askRoster(ctx, sources[turn%len(sources)], failures)
		}
		if err == nil {
			failures, refusal = 0, nil
			k.Trouble.Store(nil)
			if k.Self.Role == cluster.Sequencer || k.Self.Role == cluster.Relay {
				turn++ // these pass the news on, so they must not depend on one source
			} else {
				turn = 0
			}
			continue
		}
		switch rpc.CodeOf(err) {
		case rpc.OtherLog:
			refusal = ErrOtherLog
		case rpc.Incompatible:
			refusal = fmt.Errorf("this node runs the wrong release: %w", err)
		case rpc.OtherTerms:
			refusal = fmt.Errorf("this node's cluster file may be damaged or another network's: %w", err)
		}
		if turn, failures = turn+1, failures+1; failures >= len(sources) {
			if refusal != nil && k.Trouble.Swap(new(refusal)) == nil {
				k.Log.Error(refusal.Error())
			}
			wait.For(ctx, watchPause*time.Duration(min(1+failures/20, 10)))
		}
	}
}

// crossCheckRoster keeps a second question open, at each of the other sources in turn. The source that watchRoster
// stays with may have stopped following the log, and would then say "no news" for ever.
func (k *Keeper) crossCheckRoster(ctx context.Context) {
	for turn, pause := 0, crossCheckPause; wait.For(ctx, pause); turn++ {
		k.mu.Lock()
		settled := k.heard && k.current.Log != 0
		k.mu.Unlock()
		sources := k.rosterSources()
		if k.RelayHearsLeader() { // one of these hears the leader
			sources, _ = k.Network.RelaysByRole()
		}
		if pause = crossCheckPause; settled && len(sources) <= 1 {
			pause = wait.UntilBeat(calmPause)
		}
		if settled && len(sources) > 1 {
			// From the end of the list, where the sequencers are.
			_ = k.askRoster(ctx, sources[len(sources)-1-turn%(len(sources)-1)], 0)
		}
	}
}

// Seek looks beyond the node's usual sources while it is not ready: all that it knows of those may have been removed.
// It asks the relays, history and one group's hosts in turn, and now and then any other node.
// It gives each newer roster to learn, without the log's name, and returns when the context ends.
func (k *Keeper) Seek(ctx context.Context, learn func(*protocol.Roster)) {
	for turn, readyAt := 0, time.Now(); wait.For(ctx, wait.UntilBeat(seekEvery)); {
		if k.NotReady() == "" {
			readyAt = time.Now()
		}
		if time.Since(readyAt) < seekAfter {
			continue
		}
		others := k.Network.Others(slices.DeleteFunc(slices.Clone(k.Network.Members()), k.isFar))
		if len(others) == 0 || turn%farEvery == farEvery-1 {
			k.seekFar(ctx, learn)
		}
		if len(others) == 0 {
			continue
		}
		known, _ := k.Current()
		r, err := k.askRosterAtOnce(ctx, others[turn%len(others)], 2*seekEvery)
		if err == nil && (r.Version > known.Version || r.OldestOperator > known.OldestOperator) && k.Believes(ctx, r) {
			r.Log = 0
			learn(r)
		}
		turn++
	}
}

// isFar reports whether Seek should keep no connection to a node. In an outage all nodes seek, and each would hold one to every host.
func (k *Keeper) isFar(m *peers.Member) bool {
	return m.Role != cluster.Relay && m.Role != cluster.History && (m.Role != cluster.Host || m.Group != k.Self.Group)
}

// seekFar asks one such node whether there are new sequencers, on a connection that it closes again.
func (k *Keeper) seekFar(ctx context.Context, learn func(*protocol.Roster)) {
	far := k.Network.Others(slices.DeleteFunc(slices.Clone(k.Network.Members()), func(m *peers.Member) bool { return !k.isFar(m) || m.Role == cluster.Sequencer }))
	if len(far) == 0 {
		return
	}
	known, _ := k.Current()
	call, cancel := context.WithTimeout(ctx, 2*seekEvery)
	defer cancel()
	r, err := k.Network.RosterKnownTo(call, far[rand.IntN(len(far))].Node, known.Version)
	isNewSequencer := func(n cluster.Node) bool { return n.Role == cluster.Sequencer && !slices.Contains(known.Nodes, n) }
	if err == nil && slices.ContainsFunc(r.Nodes, isNewSequencer) && k.Believes(ctx, r) {
		r.Log = 0
		learn(r)
	}
}

// askRosterAtOnce names no log in its question, so a node that has one does not wait for news.
func (k *Keeper) askRosterAtOnce(ctx context.Context, source *peers.Member, patience time.Duration) (*protocol.Roster, error) {
	known, _ := k.Current()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return protocol.WatchRoster.Call(ctx, source.Peer, &protocol.Roster{Version: known.Version})
}

func (k *Keeper) rosterSources() []*peers.Member {
	if k.Self.Role == cluster.Sequencer || k.Self.Role == cluster.Relay {
		return k.Network.Others(k.Network.WithRole(cluster.Sequencer))
	}
	return k.Network.Relays()
}

func (k *Keeper) askRoster(ctx context.Context, source *peers.Member, failures int) error {
	known, _ := k.Current()
	question, patience := &protocol.Roster{Log: known.Log, Version: known.Version, OldestOperator: known.OldestOperator}, 2*watchTime
	question.Quarantines.Version = known.Quarantines.Version
	if known.Log == 0 && k.Self.Role == cluster.Host { // no label vouches for its group yet
		question.Nodes = []cluster.Node{k.Self}
	}
	sequencer, first := k.Self.Role == cluster.Sequencer, !k.heard // only watchRoster changes that, and before crossCheckRoster begins
	if sequencer {
		question.Log = 1 // it takes that from its own log alone
	} else if first && TrustsSenders(k.Self.Role) {
		question.Log, patience = 0, min(firstPatience*time.Duration(1+failures), patience) // so that the answer comes at once
	}
	call, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r, err := protocol.WatchRoster.Call(call, source.Peer, question)
	if err != nil {
		return err
	}
	if !k.Believes(ctx, r) {
		return rpc.Errorf(rpc.NotReady, "the sequencers do not confirm the log of %s", source.Name)
	}
	if sequencer {
		r.Log = 0
	}
	known, _ = k.Current() // another source may have answered meanwhile
	names := cmp.Or(r.Names, ownership.HashNames(r.Nodes))
	if !sequencer && r.Version == known.Version && r.Version > 0 && names != 0 && names != ownership.HashNames(known.Nodes) {
		_ = k.Network.UpdateRoster(ctx) // the leader says which list is right, or else after the next answer
	}
	if k.learnOrStop(r, false) == nil && first {
		k.noteAnswer()
	}
	return nil
}
