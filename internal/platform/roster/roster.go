package roster

import (
	"context"
	"errors"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/platform/rpc"
)

var (
	// ErrOtherLog means that the node's folder and its source do not stem from the same log.
	ErrOtherLog = errors.New("this node's folder belongs to another log than the sequencers': " +
		"it is from another network, or all the sequencers lost their disks and began anew")
	// ErrQuarantineChanged ends whatever the node is doing, so that it starts again as the roster now has it.
	ErrQuarantineChanged = errors.New("the node has been put in quarantine, or cleared")
	// ErrRemoved ends it for good.
	ErrRemoved = errors.New("this node was removed from the network, or given other addresses: stop it")
)

// Current returns the newest roster that the node knows, and a channel that closes when there is a newer.
func (k *Keeper) Current() (protocol.Roster, <-chan struct{}) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.current, k.changed
}

// Learn takes what is new in a roster, and remembers it across restarts. From
// then on the node exchanges no calls with one that follows another log.
func (k *Keeper) Learn(r *protocol.Roster) error { return k.learn(r, true) }

// learn is Learn for a roster that may be second-hand: any node's, and not the log's own or its leader's.
func (k *Keeper) learn(r *protocol.Roster, firstHand bool) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	next := k.current
	if !k.follow(r.Log) {
		return ErrOtherLog
	}
	if next.Log == 0 && r.Log != 0 {
		if k.Self.Role == cluster.Sequencer { // the others open their stores only once they know the log
			if err := k.Folder.ClaimStores(r.Log); err != nil {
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
	corrects := firstHand && r.Version == next.Version && r.Version > 0 && r.Log != 0 && r.Nodes != nil && ownership.HashNames(r.Nodes) != ownership.HashNames(next.Nodes)
	if r.Version > next.Version || corrects {
		next.Version, next.Nodes, next.RemovedGroups = r.Version, r.Nodes, r.RemovedGroups
		k.Log.Info("the list of nodes has changed", "version", r.Version, "nodes", len(r.Nodes))
	} else if next.Log == k.current.Log && !isNewer(&next, &k.current) {
		return nil
	}
	// Any node but a sequencer may come back with an old list, and so can do without its disk here. But its
	// data must never be ahead of the log's name, and it starts again from the label after a change of its quarantine.
	needed := k.Self.Role == cluster.Sequencer || k.current.Log == 0 || next.Quarantines.Holds(k.Self.Name) != k.current.Quarantines.Holds(k.Self.Name)
	if err := k.remember(next, corrects || needed); err != nil {
		return err
	}
	k.Home.NoteLog(next.Log)
	if k.useRoster(next); corrects {
		k.Network.SetNodes(next.Nodes)
		return k.Folder.CheckVersion()
	}
	return nil
}

// isNewer reports whether any part of a roster is newer than that of another of the same log.
func isNewer(r, other *protocol.Roster) bool {
	return r.Version > other.Version || r.Quarantines.Version > other.Quarantines.Version || r.OldestOperator > other.OldestOperator
}

func (k *Keeper) useRoster(r protocol.Roster) {
	if k.changed != nil {
		close(k.changed)
	}
	if r.Version != k.current.Version {
		k.Network.SetNodes(r.Nodes)
	}
	if r.Quarantines.Holds(k.Self.Name) != k.current.Quarantines.Holds(k.Self.Name) {
		k.stop(ErrQuarantineChanged)
	}
	k.current, k.changed = r, make(chan struct{})
	k.admitMembers()
	k.Server.OldestOperator.Store(r.OldestOperator)
	k.Network.SetRevision(r.Revision())
	if r.Version > k.Cluster.Version && !slices.ContainsFunc(r.Nodes, func(n cluster.Node) bool { return n.Name == k.Self.Name && n.Addr == k.Self.Addr }) {
		k.stop(ErrRemoved)
	}
}

// admitMembers lets the nodes on the roster call this one. A node that trusts
// its callers first makes sure that none was removed while it was down.
func (k *Keeper) admitMembers() {
	if TrustsSenders(k.Self.Role) && !k.heard {
		k.Server.AwaitMembers(k.Self)
	} else {
		k.Server.SetMembers(outOfQuarantine(&k.current))
	}
}

// noteAnswer is called once another node's roster has been learned.
func (k *Keeper) noteAnswer() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.heard = true
	k.admitMembers()
}

func (k *Keeper) serve() {
	protocol.WatchRoster.Handle(k.Server, func(ctx context.Context, known *protocol.Roster) (*protocol.Roster, error) {
		if err := k.revokeOlderOperators(rpc.OperatorSerial(ctx), known); err != nil {
			return nil, err
		}
		r, changed := k.Current()
		if err := checkGroups(known.Nodes, r.Nodes); err != nil {
			return nil, err
		}
		if !isNewer(&r, known) && (r.Log == 0 || known.Log != 0) {
			select {
			case <-changed:
			case <-time.After(watchTime):
			case <-ctx.Done():
			}
			r, _ = k.Current()
		}
		if r.Version <= known.Version {
			r.Nodes, r.Names = nil, ownership.HashNames(r.Nodes)
		}
		return &r, nil
	})
}

// revokeOlderOperators lets a node that can't hear the log learn of a revocation from the operator. As at the leader, the
// caller's own certificate is the proof, so a thief can't shut out a newer one. The serial number of a node's is 0.
func (k *Keeper) revokeOlderOperators(serial uint64, told *protocol.Roster) error {
	own, _ := k.Current()
	isNews := told.OldestOperator == serial && serial > own.OldestOperator
	if !isNews || own.Log == 0 || !certs.MayRevoke(serial, own.Log, own.OldestOperator) {
		return nil
	}
	return k.learn(&protocol.Roster{OldestOperator: serial}, false)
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

// learnOrStop ends the role if the roster can't be taken.
func (k *Keeper) learnOrStop(r *protocol.Roster, firstHand bool) error {
	err := k.learn(r, firstHand)
	if err != nil {
		k.StopWhenBegun(err)
	}
	return err
}

// outOfQuarantine returns the nodes that may call others.
func outOfQuarantine(r *protocol.Roster) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n cluster.Node) bool { return r.Quarantines.Holds(n.Name) })
}
