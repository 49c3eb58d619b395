package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A watch with no news is answered after this long, so an idle node costs next to nothing.
	watchTime       = 5 * time.Second
	watchPause      = 50 * time.Millisecond
	crossCheckPause = 200 * time.Millisecond
	// A node that has not been ready for seekAfter asks one more node for the roster in each seekEvery.
	seekAfter     = 3 * time.Second
	seekEvery     = 500 * time.Millisecond
	farEvery      = 4 // of those turns
	firstPatience = 300 * time.Millisecond
)

var (
	// ErrOtherLog means that the node's folder and its source do not stem from the same log.
	ErrOtherLog = errors.New("this node's folder belongs to another log than the sequencers': " +
		"it is from another network, or all the sequencers lost their disks and began anew")
	errRemoved = errors.New("this node was removed from the network, or given other addresses: stop it")
)

// A rosterKeeper holds the newest roster that a node has heard of.
type rosterKeeper struct {
	mu      wait.Mutex
	current protocol.Roster
	changed chan struct{} // closed, and replaced, at each change
	stop    context.CancelCauseFunc
	heard   bool // another node has answered since the start
	label   labelSaver
}

// Roster returns the newest roster that the node knows, and a channel that closes when there is a newer.
func (e *Env) Roster() (protocol.Roster, <-chan struct{}) {
	e.roster.mu.Lock()
	defer e.roster.mu.Unlock()
	return e.roster.current, e.roster.changed
}

// Learn takes what is new in a roster, and remembers it across restarts. From
// then on the node exchanges no calls with one that follows another log.
func (e *Env) Learn(r *protocol.Roster) error { return e.learn(r, true) }

// learn is Learn for a roster that may be second-hand: any node's, and not the log's own or its leader's.
func (e *Env) learn(r *protocol.Roster, firstHand bool) error {
	k := &e.roster
	k.mu.Lock()
	defer k.mu.Unlock()
	next := k.current
	if !e.follow(r.Log) {
		return ErrOtherLog
	}
	if next.Log == 0 && r.Log != 0 {
		if e.Self.Role == cluster.Sequencer { // the others open their stores only once they know the log
			if err := e.claimStores(r.Log); err != nil {
				return err
			}
		}
		next.Log, next.Past = r.Log, r.Past
	}
	next.OldestOperator = max(next.OldestOperator, r.OldestOperator)
	if r.Quarantines.Version > next.Quarantines.Version {
		next.Quarantines = r.Quarantines
	}
	// A file that was edited by hand may have given another list the log's version. Only the log itself, or its leader, settles such a tie.
	corrects := firstHand && r.Version == next.Version && r.Version > 0 && r.Log != 0 && r.Nodes != nil && hashNames(r.Nodes) != hashNames(next.Nodes)
	if r.Version > next.Version || corrects {
		next.Version, next.Nodes, next.RemovedGroups = r.Version, r.Nodes, r.RemovedGroups
		e.Log.Info("the list of nodes has changed", "version", r.Version, "nodes", len(r.Nodes))
	} else if next.Log == k.current.Log && !isNewer(&next, &k.current) {
		return nil
	}
	// Any node but a sequencer may come back with an old list, and so can do without its disk here. But its
	// data must never be ahead of the log's name, and it starts again from the label after a change of its quarantine.
	needed := e.Self.Role == cluster.Sequencer || k.current.Log == 0 || next.Quarantines.Holds(e.Self.Name) != k.current.Quarantines.Holds(e.Self.Name)
	if err := e.remember(next, corrects || needed); err != nil {
		return err
	}
	e.noteAtHome(next.Log)
	if e.useRoster(next); corrects {
		e.Network.SetNodes(next.Nodes)
		return e.checkVersion()
	}
	return nil
}

// isNewer reports whether any part of a roster is newer than that of another of the same log.
func isNewer(r, other *protocol.Roster) bool {
	return r.Version > other.Version || r.Quarantines.Version > other.Quarantines.Version || r.OldestOperator > other.OldestOperator
}

func (e *Env) useRoster(r protocol.Roster) {
	k := &e.roster
	if k.changed != nil {
		close(k.changed)
	}
	if r.Version != k.current.Version {
		e.Network.SetNodes(r.Nodes)
	}
	if r.Quarantines.Holds(e.Self.Name) != k.current.Quarantines.Holds(e.Self.Name) {
		k.stop(errQuarantineChanged)
	}
	k.current, k.changed = r, make(chan struct{})
	e.admitMembers()
	e.Server.OldestOperator.Store(r.OldestOperator)
	e.Network.SetRevision(r.Revision())
	if r.Version > e.Cluster.Version && !slices.ContainsFunc(r.Nodes, func(n cluster.Node) bool { return n.Name == e.Self.Name && n.Addr == e.Self.Addr }) {
		k.stop(errRemoved)
	}
}

// trustsSenders reports whether the node takes a gateway's word for a transaction's sender. The leader
// does too, but it has applied the whole log, and so knows the roster, before it takes a call.
func (e *Env) trustsSenders() bool {
	return e.Self.Role == cluster.Gateway || e.Self.Role == cluster.Lane
}

// admitMembers lets the nodes on the roster call this one. A node that trusts
// its callers first makes sure that none was removed while it was down.
func (e *Env) admitMembers() {
	if e.trustsSenders() && !e.roster.heard {
		e.Server.SetMembers([]cluster.Node{e.Self})
	} else {
		e.Server.SetMembers(outOfQuarantine(&e.roster.current))
	}
}

// noteAnswer is called once another node's roster has been learned.
func (e *Env) noteAnswer() {
	e.roster.mu.Lock()
	defer e.roster.mu.Unlock()
	e.roster.heard = true
	e.admitMembers()
}

// AwaitLog waits until the node knows which log it follows. Only then may it take
// anything from others, or it could not tell later where its data came from.
func (e *Env) AwaitLog(ctx context.Context) error {
	for {
		r, changed := e.Roster()
		if r.Log != 0 {
			return nil
		}
		e.SetNotReady("waiting for the sequencers to name their log")
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func serveRoster(e *Env) {
	protocol.WatchRoster.Handle(e.Server, func(ctx context.Context, known *protocol.Roster) (*protocol.Roster, error) {
		if err := e.revokeOlderOperators(rpc.OperatorSerial(ctx), known); err != nil {
			return nil, err
		}
		r, changed := e.Roster()
		if err := checkGroups(known.Nodes, r.Nodes); err != nil {
			return nil, err
		}
		if !isNewer(&r, known) && (r.Log == 0 || known.Log != 0) {
			select {
			case <-changed:
			case <-time.After(watchTime):
			case <-ctx.Done():
			}
			r, _ = e.Roster()
		}
		if r.Version <= known.Version {
			r.Nodes, r.Names = nil, hashNames(r.Nodes)
		}
		return &r, nil
	})
}

// revokeOlderOperators lets a node that can't hear the log learn of a revocation from the operator. As at the leader, the
// caller's own certificate is the proof, so a thief can't shut out a newer one. The serial number of a node's is 0.
func (e *Env) revokeOlderOperators(serial uint64, told *protocol.Roster) error {
	own, _ := e.Roster()
	isNews := told.OldestOperator == serial && serial > own.OldestOperator
	if !isNews || own.Log == 0 || !certs.MayRevoke(serial, own.Log, own.OldestOperator) {
		return nil
	}
	return e.learn(&protocol.Roster{OldestOperator: serial}, false)
}

// checkGroups refuses a caller who has a host in another group than this node has.
func checkGroups(theirs, ours []cluster.Node) error {
	for _, host := range theirs {
		if i := slices.IndexFunc(ours, func(n cluster.Node) bool { return n.Name == host.Name }); i >= 0 && ours[i].Group != host.Group {
			return rpc.Errorf(rpc.OtherTerms, "the caller has %s in group %d, but this node has it in group %d", host.Name, host.Group, ours[i].Group)
		}
	}
	return nil
}

// watchRoster keeps one question open at a relay, over the connection that a host has anyway.
func (e *Env) watchRoster(ctx context.Context) {
	var refusal error // why a source that has failed lately will have nothing to do with this node
	for turn, failures := 0, 0; ctx.Err() == nil; {
		sources := e.rosterSources()
		var err error = rpc.Errorf(rpc.NotReady, "there is nobody to ask")
		if len(sources) > 0 {
			err = e.askRoster(ctx, sources[turn%len(sources)], failures)
		}
		if err == nil {
			failures, refusal = 0, nil
			e.trouble.Store(nil)
			if e.Self.Role == cluster.Sequencer || e.Self.Role == cluster.Relay {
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
			if refusal != nil && e.trouble.Swap(new(refusal)) == nil {
				e.Log.Error(refusal.Error())
			}
			wait.For(ctx, watchPause*time.Duration(min(1+failures/20, 10)))
		}
	}
}

// crossCheckRoster keeps a second question open, at each of the other sources in turn. The source that watchRoster
// stays with may have stopped following the log, and would then say "no news" for ever.
func (e *Env) crossCheckRoster(ctx context.Context) {
	for turn, pause := 0, crossCheckPause; wait.For(ctx, pause); turn++ {
		e.roster.mu.Lock()
		settled := e.roster.heard && e.roster.current.Log != 0
		e.roster.mu.Unlock()
		sources := e.rosterSources()
		if e.passed.areRecent() { // one of these hears the leader
			sources, _ = e.Network.RelaysByRole()
		}
		if pause = crossCheckPause; settled && len(sources) <= 1 {
			pause = wait.UntilBeat(calmLookEvery)
		}
		if settled && len(sources) > 1 {
			// From the end of the list, where the sequencers are.
			_ = e.askRoster(ctx, sources[len(sources)-1-turn%(len(sources)-1)], 0)
		}
	}
}

// SeekRoster looks beyond the node's usual sources while it is not ready: all that it knows of those may have been removed.
// It asks the relays, history and one group's hosts in turn, and now and then any other node.
// It gives each newer roster to learn, without the log's name, and returns when the context ends.
func (e *Env) SeekRoster(ctx context.Context, learn func(*protocol.Roster)) {
	for turn, readyAt := 0, time.Now(); wait.For(ctx, wait.UntilBeat(seekEvery)); {
		if e.NotReady() == "" {
			readyAt = time.Now()
		}
		if time.Since(readyAt) < seekAfter {
			continue
		}
		others := e.Network.Others(slices.DeleteFunc(slices.Clone(e.Network.Members()), e.isFar))
		if len(others) == 0 || turn%farEvery == farEvery-1 {
			e.seekFar(ctx, learn)
		}
		if len(others) == 0 {
			continue
		}
		known, _ := e.Roster()
		r, err := e.askRosterAtOnce(ctx, others[turn%len(others)], 2*seekEvery)
		if err == nil && (r.Version > known.Version || r.OldestOperator > known.OldestOperator) && e.Believes(ctx, r) {
			r.Log = 0
			learn(r)
		}
		turn++
	}
}

// isFar reports whether SeekRoster should keep no connection to a node. In an outage all nodes seek, and each would hold one to every host.
func (e *Env) isFar(m *peers.Member) bool {
	return m.Role != cluster.Relay && m.Role != cluster.History && (m.Role != cluster.Host || m.Group != e.Self.Group)
}

// seekFar asks one such node whether there are new sequencers, on a connection that it closes again.
func (e *Env) seekFar(ctx context.Context, learn func(*protocol.Roster)) {
	far := e.Network.Others(slices.DeleteFunc(slices.Clone(e.Network.Members()), func(m *peers.Member) bool { return !e.isFar(m) || m.Role == cluster.Sequencer }))
	if len(far) == 0 {
		return
	}
	known, _ := e.Roster()
	call, cancel := context.WithTimeout(ctx, 2*seekEvery)
	defer cancel()
	r, err := e.Network.RosterKnownTo(call, far[rand.IntN(len(far))].Node, known.Version)
	isNewSequencer := func(n cluster.Node) bool { return n.Role == cluster.Sequencer && !slices.Contains(known.Nodes, n) }
	if err == nil && slices.ContainsFunc(r.Nodes, isNewSequencer) && e.Believes(ctx, r) {
		r.Log = 0
		learn(r)
	}
}

// askRosterAtOnce names no log in its question, so a node that has one does not wait for news.
func (e *Env) askRosterAtOnce(ctx context.Context, source *peers.Member, patience time.Duration) (*protocol.Roster, error) {
	known, _ := e.Roster()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return protocol.WatchRoster.Call(ctx, source.Peer, &protocol.Roster{Version: known.Version})
}

// learnOrStop ends the role if the roster can't be taken.
func (e *Env) learnOrStop(r *protocol.Roster, firstHand bool) error {
	err := e.learn(r, firstHand)
	if err != nil {
		e.roster.mu.Lock()
		defer e.roster.mu.Unlock()
		e.roster.stop(err)
	}
	return err
}

func (e *Env) rosterSources() []*peers.Member {
	if e.Self.Role == cluster.Sequencer || e.Self.Role == cluster.Relay {
		return e.Network.Others(e.Network.WithRole(cluster.Sequencer))
	}
	return e.Network.Relays()
}

func (e *Env) askRoster(ctx context.Context, source *peers.Member, failures int) error {
	known, _ := e.Roster()
	question, patience := &protocol.Roster{Log: known.Log, Version: known.Version, OldestOperator: known.OldestOperator}, 2*watchTime
	question.Quarantines.Version = known.Quarantines.Version
	if known.Log == 0 && e.Self.Role == cluster.Host { // no label vouches for its group yet
		question.Nodes = []cluster.Node{e.Self}
	}
	sequencer, first := e.Self.Role == cluster.Sequencer, !e.roster.heard // only watchRoster changes that, and before crossCheckRoster begins
	if sequencer {
		question.Log = 1 // it takes that from its own log alone
	} else if first && e.trustsSenders() {
		question.Log, patience = 0, min(firstPatience*time.Duration(1+failures), patience) // so that the answer comes at once
	}
	call, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r, err := protocol.WatchRoster.Call(call, source.Peer, question)
	if err != nil {
		return err
	}
	if !e.Believes(ctx, r) {
		return rpc.Errorf(rpc.NotReady, "the sequencers do not confirm the log of %s", source.Name)
	}
	if sequencer {
		r.Log = 0
	}
	known, _ = e.Roster() // another source may have answered meanwhile
	names := cmp.Or(r.Names, hashNames(r.Nodes))
	if !sequencer && r.Version == known.Version && r.Version > 0 && names != 0 && names != hashNames(known.Nodes) {
		_ = e.Network.UpdateRoster(ctx) // the leader says which list is right, or else after the next answer
	}
	if e.learnOrStop(r, false) == nil && first {
		e.noteAnswer()
	}
	return nil
}
