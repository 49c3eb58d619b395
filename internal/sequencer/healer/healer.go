// Package healer decides which nodes are made anew on other machines: those of a machine that is dead or is being drained,
// those that keep failing on a machine that lives, and those that the operator transfers. It is a step function, which the leading sequencer drives:
//
//  1. Each sequencer keeps a Watch, and the leader has them Agree.
//  2. Healer.Begin takes the log's roster, and says which few nodes to ask how they are.
//  3. Round.Decide takes the answers. The caller puts the Decision in the log, whole, and only if the roster is still the same.
//
// All that must be remembered is in the roster, so any node may die at any step. A Healer itself keeps only timers.
//
// Once faults stop, every set that has a copy left reaches its size in bounded time: a new node has one deadline, which only progress extends.
//
// It never:
//   - removes an old node unless its replacement has just said that it is ready, or a new host unless another can be copied;
//   - leaves a set with fewer nodes than before, or gives it more than one extra;
//   - touches a sequencer, a history node or an archive host, since what those keep can't always be made anew;
//   - replaces a node that is ready, or does anything during a Hold, unless the operator has ordered that;
//   - does anything at all while it is paused.
package healer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// The pace: so many new nodes may be copying their data in the whole network, and on one machine.
	atOnce          = 4
	atOnceOnMachine = 2
	// lookAhead bounds the sets that a round asks about, besides those under repair.
	lookAhead = 2 * atOnce
	// A node that can't be replaced now is passed over for so long, and the others get their turn.
	retryAfter = 5 * time.Second
	// A machine on which a node has failed is, for shunTime, given one only if no other can take it.
	shunTime = 30 * time.Minute
	// A copy that takes longer than copyPatience goes on while it makes progress. But it no longer holds other copies up, and its machine is passed over.
	copyPatience = 30 * time.Minute
	// stopPatience outlasts a gateway's drain.
	stopPatience = 2 * time.Minute
)

// A Condition is a node's answer.
type Condition uint8

const (
	Absent Condition = iota // it gave none
	Starting
	Occupied // it is not ready, but is copying its data, or has stopped for the operator
	Full     // a host that is not ready and lacks room, but has a store that can be copied
	Ready
)

// Replaces reports whether the healer may replace a node.
func Replaces(n cluster.Node) bool {
	return n.Role != cluster.Sequencer && n.Role != cluster.History && !n.Archive
}

// A Healer has the timers of one leader. To lose them only costs time.
type Healer struct {
	postponed map[string]postponement  // by node
	shunned   map[string]time.Duration // until when, by machine
	awaited   map[event]time.Duration  // since when
	trials    map[string]trial         // by new node
	failures  map[string]int           // by old node: its replacements that have been given up

	unreadySince map[string]time.Duration // by node: see NoteUnready
	failing      map[string]bool          // those of them whose time is up
}

// An event is something that a node is expected to do.
type event struct{ node, what string }

type postponement struct {
	since, until time.Duration
	why          string
}

// New returns a healer that has no timer running.
func New() *Healer {
	return &Healer{postponed: map[string]postponement{}, shunned: map[string]time.Duration{}, failures: map[string]int{}}
}

// A Decision is one change of the roster.
type Decision struct {
	Add    []cluster.Node
	Remove []string
	// Uncovered has those of Remove that are new nodes, beside which no other of their set is ready.
	Uncovered []string
	Fleet     *protocol.Fleet
	Deeds     []string // the change in words. If there are none, there is no change
	Notes     []string // what the healer is doing or waiting for, for the operator
}

// A Round is one look at the network.
type Round struct {
	// Ask has the nodes whose conditions Decide needs.
	Ask []string

	*Healer
	decision Decision
	now      time.Duration
	roster   *protocol.Roster
	silence  protocol.Silence
	nodes    map[string]cluster.Node
	sets     map[layout.Set][]cluster.Node
	machines map[string]protocol.MachineState // by cluster.CanonicalMachine
	wishes   []wish                           // all, the most urgent first
	asked    []wish                           // those whose sets are in Ask
	answers  map[string]Condition
	disks    map[string]protocol.Disk
	stores   map[entry.Group]uint64
	strides  map[string]Stride
	waits    map[string]string // by new node: what its repair waits for

	earlier       map[event]time.Duration // the last round's awaited
	earlierTrials map[string]trial
}

// A wish is a node that should be replaced.
type wish struct {
	cluster.Node
	why       string
	ordered   bool
	to        string // an address, if the operator has chosen the machine
	isFailing bool   // its machine lives
}

// Begin starts a round. The roster must have its fleet.
func (h *Healer) Begin(now time.Duration, roster *protocol.Roster, silence protocol.Silence) *Round {
	r := &Round{
		Healer: h, now: now, roster: roster, silence: silence, decision: Decision{Fleet: roster.Fleet.Clone()},
		nodes: map[string]cluster.Node{}, sets: map[layout.Set][]cluster.Node{}, machines: map[string]protocol.MachineState{},
	}
	maps.DeleteFunc(h.shunned, func(_ string, until time.Duration) bool { return until <= now })
	for _, m := range roster.Fleet.Machines {
		r.machines[cluster.CanonicalMachine(m.Address)] = m
	}
	for _, n := range roster.Nodes {
		r.nodes[n.Name], r.sets[layout.SetOf(n)] = n, append(r.sets[layout.SetOf(n)], n)
	}
	r.findWishes()
	if !roster.Fleet.Paused {
		r.chooseQuestions()
	}
	return r
}

// machineOf returns the zero value for a machine that is not in the fleet.
func (r *Round) machineOf(n cluster.Node) protocol.MachineState {
	return r.machines[cluster.CanonicalMachine(n.Machine())]
}

func (r *Round) isSilent(m protocol.MachineState) bool {
	return slices.Contains(r.silence.Silent, m.Name)
}
func (r *Round) isDead(m protocol.MachineState) bool { return slices.Contains(r.silence.Dead, m.Name) }

func (r *Round) findWishes() {
	copies := map[layout.Set]int{}
	for _, n := range r.roster.Nodes {
		m := r.machineOf(n)
		if !r.isSilent(m) {
			copies[layout.SetOf(n)]++
		}
		if Replaces(n) && m.Draining {
			r.wishes = append(r.wishes, wish{Node: n, why: m.Address + " is being drained", ordered: true})
		} else if Replaces(n) && r.isDead(m) {
			r.wishes = append(r.wishes, wish{Node: n, why: m.Address + " is dead"})
		}
	}
	for _, t := range r.roster.Fleet.Transfers {
		if n, listed := r.nodes[t.Node]; listed {
			r.wishes = append(r.wishes, wish{Node: n, why: "the operator moves it", ordered: true, to: t.To})
		}
	}
	r.wishForFailing()
	slices.SortStableFunc(r.wishes, func(a, b wish) int { return cmp.Compare(copies[layout.SetOf(a.Node)], copies[layout.SetOf(b.Node)]) })
	isSettled := func(name string) bool {
		return !slices.ContainsFunc(r.wishes, func(w wish) bool { return w.Name == name })
	}
	maps.DeleteFunc(r.postponed, func(name string, _ postponement) bool { return isSettled(name) })
	maps.DeleteFunc(r.failures, func(name string, _ int) bool { return isSettled(name) })
}

func (r *Round) chooseQuestions() {
	taken := map[layout.Set]bool{}
	take := func(n cluster.Node) {
		taken[layout.SetOf(n)] = true
		for _, member := range r.sets[layout.SetOf(n)] {
			r.Ask = append(r.Ask, member.Name)
		}
	}
	for _, repair := range r.roster.Fleet.Repairs {
		take(r.nodes[repair.Old])
	}
	retries := 0 // get only half of the places, so that no number of hopeless wishes keeps the others waiting
	for _, w := range r.wishes {
		earlier, isRetry := r.postponed[w.Name]
		if taken[layout.SetOf(w.Node)] || len(r.asked) == lookAhead || isRetry && (r.now < earlier.until || retries == lookAhead/2) {
			continue
		}
		if isRetry {
			retries++
		}
		take(w.Node)
		r.asked = append(r.asked, w)
	}
}

// Measure takes what layout.Layout.Measure does, before Decide. The groups in Ask are enough.
func (r *Round) Measure(disks map[string]protocol.Disk, stores map[entry.Group]uint64) {
	r.disks, r.stores = disks, stores
}

// Follow takes how far the nodes in Ask have got, before Decide.
func (r *Round) Follow(strides map[string]Stride) { r.strides = strides }

// Decide ends the round.
func (r *Round) Decide(answers map[string]Condition) *Decision {
	r.answers, r.earlier, r.awaited = answers, r.awaited, map[event]time.Duration{}
	r.earlierTrials, r.trials, r.waits = r.trials, map[string]trial{}, map[string]string{}
	if fleet := r.decision.Fleet; !fleet.Paused {
		fleet.Repairs = nil
		for _, repair := range r.roster.Fleet.Repairs {
			if ended := r.advance(&repair); !ended {
				fleet.Repairs = append(fleet.Repairs, repair)
			}
		}
		for _, t := range r.roster.Fleet.Transfers {
			if _, listed := r.nodes[t.Node]; !listed {
				r.dropTransfer(t.Node, "it has been removed")
			}
		}
		r.beginRepairs()
	}
	r.explain()
	return &r.decision
}

func (r *Round) did(format string, args ...any) {
	r.decision.Deeds = append(r.decision.Deeds, fmt.Sprintf(format, args...))
}

// isCovered reports whether another node of the set is ready.
func (r *Round) isCovered(n cluster.Node) bool {
	return slices.ContainsFunc(r.sets[layout.SetOf(n)], func(other cluster.Node) bool { return other.Name != n.Name && r.answers[other.Name] == Ready })
}

// hasSource reports whether a new host could copy from some node of the set.
func (r *Round) hasSource(n cluster.Node) bool {
	return slices.ContainsFunc(r.sets[layout.SetOf(n)], r.isSource)
}

func (r *Round) isSource(n cluster.Node) bool {
	return r.answers[n.Name] == Ready || r.answers[n.Name] == Full
}

// hasWaited reports whether each round, for so long, has called it with this event.
func (r *Round) hasWaited(e event, patience time.Duration) bool {
	since, began := r.earlier[e]
	if !began {
		since = r.now
	}
	r.awaited[e] = since
	return r.now-since >= patience
}

func (r *Round) dropTransfer(node, why string) {
	fleet := r.decision.Fleet
	fleet.Transfers = slices.DeleteFunc(fleet.Transfers, func(t protocol.Transfer) bool { return t.Node == node })
	if why != "" {
		r.did("drop the transfer of %s, because %s", node, why)
	}
}

func (r *Round) beginRepairs() {
	fleet := r.decision.Fleet
	copying, copyingOn := 0, map[string]int{}
	for _, repair := range fleet.Repairs {
		heir := r.nodes[repair.New]
		switch target := r.machineOf(heir); {
		case !r.hasSource(heir) || r.answers[heir.Name] == Ready || r.isSilent(target): // it copies nothing
		case r.hasWaited(event{heir.Name, "copy"}, copyPatience):
			r.shunned[target.Name] = r.now + shunTime
		default:
			copying++
			copyingOn[target.Name]++
		}
	}
	plan := layout.New(fleet.Usable(r.silence.Silent), r.roster.Nodes, r.roster.Retired, layout.PortsOf(r.roster.Nodes))
	plan.Avoid(slices.Collect(maps.Keys(r.shunned)))
	plan.Weigh(fleet.Busy)
	plan.Measure(r.disks, r.stores)
	for _, repair := range fleet.Repairs {
		if plan.Leave(r.nodes[repair.Old]); r.answers[repair.New] != Ready {
			plan.Expect(r.nodes[repair.New])
		}
	}
	for _, w := range r.asked {
		m, obstacle := r.findMachine(plan, w)
		since := r.postponedSince(w.Name)
		if delete(r.postponed, w.Name); obstacle != "" {
			// The more there are, the longer each waits, so that all get their retries.
			r.postponed[w.Name] = postponement{since, r.now + retryAfter*time.Duration(1+len(r.postponed)/lookAhead), obstacle}
		}
		if obstacle != "" || copying >= atOnce || copyingOn[m.Name] >= atOnceOnMachine {
			continue
		}
		heir := plan.Put(layout.SetOf(w.Node), "", m)
		plan.Leave(w.Node)
		copying++
		copyingOn[m.Name]++
		if r.dropTransfer(w.Name, ""); w.isFailing { // its machine has room for a node now, and would be the first to get one
			r.shunned[r.machineOf(w.Node).Name] = r.now + shunTime
		}
		r.decision.Add, fleet.Repairs = append(r.decision.Add, heir), append(fleet.Repairs, protocol.Repair{Old: w.Name, New: heir.Name, Why: w.why, Ordered: w.ordered})
		r.did("add %s at %s to replace %s, because %s", heir.Name, heir.Addr, w.Name, w.why)
	}
}

func (r *Round) postponedSince(node string) time.Duration {
	if p, is := r.postponed[node]; is {
		return p.since
	}
	return r.now
}

// findMachine returns where a node's replacement is to run, or else why it can't have one now.
func (r *Round) findMachine(plan *layout.Layout, w wish) (_ cluster.Machine, obstacle string) {
	switch {
	case w.isFailing && r.whyFailingStays(w.Node) != "":
		return cluster.Machine{}, r.whyFailingStays(w.Node)
	case !w.ordered && !w.isFailing && r.answers[w.Name] != Absent:
		return cluster.Machine{}, `its machine sends no heartbeat, but the node answers: run "weft up" there`
	case w.Role == cluster.Host && !r.hasSource(w.Node):
		return cluster.Machine{}, "no host of its group is ready to copy from"
	case w.to == "":
		if m, found := plan.Choose(w.Node); found {
			return m, ""
		}
		return cluster.Machine{}, `no other machine can take it: see "weft machine add"`
	}
	to := r.machines[cluster.CanonicalMachine(w.to)]
	if !plan.Admits(to.Machine, w.Node) {
		obstacle = w.to + " can't take it"
		patience, _ := Patience(r.roster.Fleet, true, nil) // no machine counts as dead during a hold
		if mayPass := r.isSilent(to) && !r.isDead(to) && !to.Draining && r.now-r.postponedSince(w.Name) < patience; !mayPass {
			r.dropTransfer(w.Name, obstacle)
		}
	}
	return to.Machine, obstacle
}
