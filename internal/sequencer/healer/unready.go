package healer

import (
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// leastUnready is the shortest time for which a node on a living machine must have been unready. A restart takes seconds, and machines look only now and then.
const leastUnready = 30 * time.Second

// NoteUnready takes the nodes that each machine, by name, has last found not to be ready. It comes before each Begin, and when a round is left out.
// It reports whether any node has been so for long enough to be replaced, as with a broken disk.
func (h *Healer) NoteUnready(now time.Duration, fleet *protocol.Fleet, silence protocol.Silence, unready map[string][]string) (isAnyFailing bool) {
	before := h.unreadySince
	h.unreadySince, h.failing = map[string]time.Duration{}, map[string]bool{}
	if silence.Hold != "" { // as for silent machines, the count begins again afterwards
		return false
	}
	for _, m := range fleet.Machines {
		if slices.Contains(silence.Silent, m.Name) {
			continue
		}
		for _, name := range unready[m.Name] {
			since, was := before[name]
			if !was {
				since = now
			}
			if h.unreadySince[name] = since; now-since >= unreadyFor(fleet) {
				h.failing[name] = true
			}
		}
	}
	return len(h.failing) > 0
}

func unreadyFor(fleet *protocol.Fleet) time.Duration { return max(fleet.DeadAfter(), leastUnready) }

// wishForFailing leaves the nodes alone if they fail on many machines at once: that is no broken disk. Three may be, since a group's disks fill together.
func (r *Round) wishForFailing() {
	machines := map[string]bool{}
	var failing []cluster.Node
	for _, n := range r.roster.Nodes {
		if !r.failing[n.Name] || !Replaces(n) || r.roster.Quarantines.Holds(n.Name) {
			continue
		}
		isWished := slices.ContainsFunc(r.wishes, func(w wish) bool { return w.Name == n.Name })
		isHeir := slices.ContainsFunc(r.roster.Fleet.Repairs, func(r protocol.Repair) bool { return r.New == n.Name })
		if !isWished && !isHeir {
			failing, machines[r.machineOf(n).Name] = append(failing, n), true
		}
	}
	if len(machines) > max(3, len(r.roster.Fleet.Machines)/3) {
		r.decision.Notes = append(r.decision.Notes, fmt.Sprintf("Nodes on %d machines are not ready, so the cause is not taken to be theirs, and they are not replaced", len(machines)))
		return
	}
	for _, n := range failing {
		r.wishes = append(r.wishes, wish{Node: n, why: fmt.Sprintf("it has not been ready for %v", unreadyFor(r.roster.Fleet)), isFailing: true})
	}
}

// whyFailingStays says why a node that has not been ready for long is not to be replaced now, or nothing.
func (r *Round) whyFailingStays(n cluster.Node) string {
	switch answer := r.answers[n.Name]; {
	case answer == Ready:
		return "it is ready again, though its machine does not find it so"
	case answer == Occupied:
		return "it is copying its data, or waits for the operator"
	case answer != Full && !r.isCovered(n):
		return "no other node of its kind is ready either"
	}
	return ""
}
