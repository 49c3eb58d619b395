package healer

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
)

// advance takes a repair a step further if it can. Unless the repair has ended, it notes what that waits for.
func (r *Round) advance(repair *protocol.Repair) (ended bool) {
	old, heir := r.nodes[repair.Old], r.nodes[repair.New]
	target, isWanted := r.machineOf(heir), repair.Ordered || r.isOrdered(old)
	switch {
	case old.Name == "" || heir.Name == "":
		r.did("end the replacement of %s by %s, because the operator has removed one of them", repair.Old, repair.New)
		return true
	case repair.Stopping && r.answers[heir.Name] != Ready:
		repair.Stopping = false
		r.did("start %s again, because %s is no longer ready", repair.Old, repair.New)
		return false
	case !isWanted && !target.Draining && r.silence.Hold != "":
		return r.waitsFor(heir, "healing to go on")
	case !isWanted && r.answers[old.Name] == Ready:
		return r.remove(heir, old.Name+" is back")
	case r.answers[heir.Name] == Ready:
		return r.awaitStop(repair) && r.remove(old, heir.Name+" is ready in its place")
	case !r.canDoWithout(heir):
		return r.waitsFor(heir, "a host of its group to copy from")
	case target.Draining:
		return r.giveUp(heir, target.Address+" is being drained")
	case r.answers[heir.Name] == Absent && r.isDead(target):
		return r.giveUp(heir, target.Address+" is dead")
	}
	return r.try(old, heir)
}

// isOrdered reports whether the operator wants a node replaced, whatever its repair was begun for.
func (r *Round) isOrdered(n cluster.Node) bool {
	return r.machineOf(n).Draining || slices.ContainsFunc(r.roster.Fleet.Transfers, func(t protocol.Transfer) bool { return t.Node == n.Name })
}

func (r *Round) waitsFor(heir cluster.Node, format string, args ...any) (ended bool) {
	r.waits[heir.Name] = fmt.Sprintf(format, args...)
	return false
}

// try gives up a new node whose deadline has passed. The deadline runs only while each round comes here.
func (r *Round) try(old, heir cluster.Node) (ended bool) {
	t, began := r.earlierTrials[heir.Name]
	if !began {
		t = trial{since: r.now, failures: r.failures[old.Name]}
	}
	var stride *Stride
	if r.answers[heir.Name] != Absent {
		stride = new(r.strides[heir.Name])
		t.note(r.now, *stride)
	}
	r.trials[heir.Name] = t
	target := r.machineOf(heir)
	patience, failure := Patience(r.roster.Fleet, r.isSilent(target), stride)
	if patience <<= min(t.failures, mostDoublings); r.now-t.since < patience {
		return r.waitsFor(heir, "the new one, and gives that up if %s for %v", failure, patience)
	}
	r.shunned[target.Name], r.failures[old.Name] = r.now+shunTime, t.failures+1
	return r.giveUp(heir, failure)
}

// canDoWithout reports whether a new node that is not ready may go. Only a host can have what no other node has: each sequencer has a relay of its own.
func (r *Round) canDoWithout(heir cluster.Node) bool {
	return heir.Role != cluster.Host || slices.ContainsFunc(r.sets[layout.SetOf(heir)], func(other cluster.Node) bool { return other.Name != heir.Name && r.isSource(other) })
}

// giveUp removes a new node that is not ready, though no other of its set may be ready either. Its folder stays until they all are.
func (r *Round) giveUp(heir cluster.Node, why string) (ended bool) {
	if !r.remove(heir, why) {
		return false
	}
	if !r.isCovered(heir) {
		r.decision.Uncovered = append(r.decision.Uncovered, heir.Name)
	}
	return true
}

// remove is the only way by which a node leaves. It reports whether the node does.
// The leader's check of each removal may take a second, so a decision with too many would time out in every round.
func (r *Round) remove(n cluster.Node, why string) bool {
	if len(r.decision.Remove) == atOnce {
		return false
	}
	r.decision.Remove = append(r.decision.Remove, n.Name)
	r.noteLeftover(n)
	r.did("remove %s, because %s", n.Name, why)
	return true
}

// awaitStop lets a gateway answer the calls that it has before it is removed. It reports whether the old node may go.
func (r *Round) awaitStop(repair *protocol.Repair) bool {
	old := r.nodes[repair.Old]
	if old.Role != cluster.Gateway || r.answers[old.Name] == Absent {
		return true
	}
	if !repair.Stopping {
		repair.Stopping = true
		r.did("stop %s, because %s is ready in its place", repair.Old, repair.New)
	}
	return r.hasWaited(event{old.Name, "stop"}, stopPatience) || r.waitsFor(r.nodes[repair.New], "the old one to answer its calls, for up to %v", stopPatience)
}
