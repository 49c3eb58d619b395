package healer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
)

const (
	deadAfter = 10 * time.Second
	endless   = 1 << 30 // ticks of a copy that is stuck
)

// A world is a model of a network. Each tick checks the healer's decision against what is really so.
type world struct {
	testing.TB
	r      *rand.Rand
	now    time.Duration
	roster protocol.Roster
	sizes  map[layout.Set]int

	watches []*Watch // the first is the leader's
	healer  *Healer

	off       map[string]bool      // by machine's address
	noAgent   map[string]bool      // its nodes run all the same
	unseen    map[string]bool      // the leader alone can't reach it
	broken    map[string]bool      // no new node starts there
	lacks     map[string]int       // by node: ticks of copying
	ailing    map[string]Condition // by node: what it answers, whatever else is so
	stalls    map[string]stall     // by machine's address: what befalls the copies there
	stuck     map[string]stall     // by node. It lasts when the machine is well again
	dropsNext bool                 // the next decision is not saved

	disks  map[string]protocol.Disk // by machine's name
	stores map[entry.Group]uint64

	deeds, notes []string
}

// A stall keeps a new node, which answers, from ever being ready.
type stall uint8

const (
	hangs stall = iota + 1
	fillsDisk
	beginsAgain // its copy gets to nine tenths, over and over
	trails      // it follows the log, but never gains on it
)

// newWorld has the machines a1, b1, c1, a2 and so on, each in the zone of its letter.
func newWorld(t testing.TB, seed uint64, machines, groups int) *world {
	return newWorldOf(t, seed, machines, cluster.Shape{Relays: 2, Gateways: 2, Groups: groups})
}

func newWorldOf(t testing.TB, seed uint64, machines int, shape cluster.Shape) *world {
	w := &world{
		TB: t, r: rand.New(rand.NewPCG(seed, 0)), healer: New(), sizes: map[layout.Set]int{}, watches: []*Watch{{}, {}, {}},
		off: map[string]bool{}, noAgent: map[string]bool{}, unseen: map[string]bool{}, broken: map[string]bool{}, lacks: map[string]int{},
		stalls: map[string]stall{}, stuck: map[string]stall{},
	}
	var file cluster.File
	for i := range machines {
		m := cluster.Machine{Name: cluster.MachineName(i + 1), Zone: "abc"[i%3 : i%3+1], Weights: map[cluster.Role]float64{}}
		for _, role := range cluster.NodeRoles {
			m.Weights[role] = 1
		}
		m.Address = fmt.Sprint(m.Zone, i/3+1)
		file.Machines = append(file.Machines, m)
	}
	plan := layout.New(file.Machines, nil, nil, layout.Ports{Base: 7100, RPC: 8545})
	shape.Sequencers, shape.Lanes, shape.Replicas, shape.History = 3, 1, 3, 2
	for _, n := range append(shape.Nodes(), cluster.Node{Name: "archive-0-0", Role: cluster.Host, Archive: true}) {
		n, err := plan.Place(n)
		if err != nil {
			t.Fatal(err)
		}
		w.roster.Nodes = append(w.roster.Nodes, n)
		w.sizes[layout.SetOf(n)]++
	}
	w.roster.Fleet = protocol.FleetOf(&file)
	w.order(protocol.FleetRequest{Verb: protocol.SetDeadAfter, DeadAfterMs: deadAfter.Milliseconds()})
	w.run(time.Second)
	return w
}

func (w *world) order(request protocol.FleetRequest) {
	var err error
	if w.roster.Fleet, _, err = Obey(&w.roster, &request); err != nil {
		w.Fatal(err)
	}
}

func (w *world) tell(verb protocol.FleetVerb, address string) {
	w.order(protocol.FleetRequest{Verb: verb, Machine: cluster.Machine{Address: address}})
}

// killLeader has the leader forget all that is not in the log, and another sequencer lead.
func (w *world) killLeader() {
	w.watches, w.healer = append(w.watches[1:], new(Watch)), New()
	clear(w.unseen)
}

func (w *world) nodes(keep func(cluster.Node) bool) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(w.roster.Nodes), func(n cluster.Node) bool { return !keep(n) })
}

func (w *world) on(address string) []cluster.Node {
	return w.nodes(func(n cluster.Node) bool { return n.Machine() == address && Replaces(n) })
}

func (w *world) condition(n cluster.Node) Condition {
	stopped := slices.ContainsFunc(w.roster.Fleet.Repairs, func(r protocol.Repair) bool { return r.Stopping && r.Old == n.Name })
	if condition, isSet := w.ailing[n.Name]; isSet {
		return condition
	}
	switch {
	case w.off[n.Machine()] || stopped || w.broken[n.Machine()] && w.lacks[n.Name] > 0:
		return Absent
	case w.lacks[n.Name] > 0:
		return Starting
	}
	return Ready
}

func (w *world) isCovered(n cluster.Node) bool {
	return slices.ContainsFunc(w.roster.Nodes, func(other cluster.Node) bool {
		return other != n && layout.SetOf(other) == layout.SetOf(n) && w.condition(other) == Ready
	})
}

func (w *world) stride(n cluster.Node) Stride {
	s := Stride{Behind: uint64(w.lacks[n.Name]), LacksRoom: w.stuck[n.Name] == fillsDisk}
	switch phase := uint64(w.now/TickEvery) % 10; w.stuck[n.Name] {
	case beginsAgain:
		s.Copied = float64(phase) / 10
	case trails:
		s.Behind += phase
	}
	return s
}

// hasSource reports whether another host of the group has a store that can be copied.
func (w *world) hasSource(n cluster.Node) bool {
	return w.isCovered(n) || slices.ContainsFunc(w.hostsOf(n.Group), func(other cluster.Node) bool { return other != n && w.condition(other) == Full })
}

func (w *world) run(d time.Duration) {
	for range d / TickEvery {
		w.tick()
	}
}

func (w *world) tick() {
	w.now += TickEvery
	for _, n := range w.roster.Nodes {
		if stall := w.stalls[n.Machine()]; stall != 0 && w.lacks[n.Name] > 0 {
			w.stuck[n.Name] = stall
		}
		if w.lacks[n.Name] > 0 && w.stuck[n.Name] == 0 && w.condition(n) == Starting && (n.Role != cluster.Host || w.hasSource(n)) {
			w.lacks[n.Name]--
		}
	}
	var views []protocol.Silence
	for i, watch := range w.watches {
		for _, m := range w.roster.Fleet.Machines {
			if !w.off[m.Address] && !w.noAgent[m.Address] && (i > 0 || !w.unseen[m.Address]) {
				watch.Heard(m.Name)
			}
		}
		views = append(views, watch.Tick(w.roster.Fleet, w.roster.Nodes))
	}
	unready := map[string][]string{}
	for _, n := range w.nodes(func(n cluster.Node) bool { return w.condition(n) != Ready }) {
		name := w.roster.Fleet.At(n.Machine()).Name
		unready[name] = append(unready[name], n.Name)
	}
	isAnyFailing := w.healer.NoteUnready(w.now, w.roster.Fleet, views[0], unready)
	if w.notes = nil; IsIdle(w.roster.Fleet, views[0]) && !isAnyFailing {
		return
	}
	round, answers := w.healer.Begin(w.now, &w.roster, Agree(views[0], views[1:], len(views))), map[string]Condition{}
	strides := map[string]Stride{}
	for _, name := range round.Ask {
		if n := round.nodes[name]; !w.unseen[n.Machine()] {
			answers[name], strides[name] = w.condition(n), w.stride(n)
		}
	}
	if len(round.Ask) > 4*(lookAhead+len(w.roster.Fleet.Repairs)) {
		w.Fatalf("a round asks %d nodes", len(round.Ask))
	}
	round.Measure(w.disks, w.stores)
	round.Follow(strides)
	d := round.Decide(answers)
	if w.notes = d.Notes; len(d.Deeds) > 0 && w.dropsNext {
		w.dropsNext = false
	} else if len(d.Deeds) > 0 {
		w.enact(d)
	}
}

func (w *world) enact(d *Decision) {
	w.deeds = append(w.deeds, d.Deeds...)
	w.demand(!w.roster.Fleet.Paused, "the healer acts while it is paused")
	w.demand(len(d.Remove) <= atOnce, "the leader would have no time to check the removal of %v", d.Remove)
	for _, name := range d.Remove {
		n := w.nodes(func(n cluster.Node) bool { return n.Name == name })[0]
		isNew := slices.ContainsFunc(w.roster.Fleet.Repairs, func(r protocol.Repair) bool { return r.New == name })
		isSpare := isNew && (n.Role != cluster.Host || w.hasSource(n)) && slices.Contains(d.Uncovered, name)
		w.demand(Replaces(n) && (w.isCovered(n) || isSpare), "%s is removed, and nothing stands in for it", name)
		w.roster.Nodes, w.roster.Retired = w.nodes(func(other cluster.Node) bool { return other != n }), append(w.roster.Retired, name)
	}
	for _, n := range d.Add {
		m := d.Fleet.At(n.Machine())
		w.demand(!slices.Contains(w.roster.Retired, n.Name) && m.MaySignFor(n) && !m.Draining && m.Zone == n.Zone, "%v is added", n)
		w.lacks[n.Name] = 1 + w.r.IntN(8)
	}
	w.roster.Nodes, w.roster.Fleet = append(w.roster.Nodes, d.Add...), d.Fleet
	file := cluster.File{ChainID: 1, Groups: 1, RetentionSeconds: 1, Nodes: w.roster.Nodes}
	w.demand(file.Validate() == nil && len(cluster.Crowds(file.Nodes)) == 0, "the list is bad: %v %v", file.Validate(), cluster.Crowds(file.Nodes))
	for set, size := range w.sizes {
		now := len(w.nodes(func(n cluster.Node) bool { return layout.SetOf(n) == set }))
		w.demand(now == size || now == size+1, "%v has %d nodes, and had %d", set, now, size)
	}
	copying := w.nodes(func(n cluster.Node) bool {
		return w.condition(n) == Starting && w.isCovered(n) && w.lacks[n.Name] < endless/2
	})
	w.demand(len(d.Add) == 0 || len(w.unseen)+len(w.noAgent) > 0 || len(copying) <= atOnce, "%v copy at once", copying)
}

func (w *world) demand(holds bool, format string, args ...any) {
	if w.Helper(); !holds {
		w.Fatalf("%s\nThe healer did:\n%s\nIt says:\n%s", fmt.Sprintf(format, args...), strings.Join(w.deeds, "\n"), strings.Join(w.notes, "\n"))
	}
}

func (w *world) did(words string) bool  { return strings.Contains(strings.Join(w.deeds, "\n"), words) }
func (w *world) says(words string) bool { return strings.Contains(strings.Join(w.notes, "\n"), words) }

// demandWhole gives the healer time, and then wants every set whole that has a copy left.
func (w *world) demandWhole() {
	w.Helper()
	ailing := func() []cluster.Node {
		return w.nodes(func(n cluster.Node) bool {
			isLost := n.Role == cluster.Host && !w.isCovered(n) && w.condition(n) != Ready
			inRepair := slices.ContainsFunc(w.roster.Fleet.Repairs, func(r protocol.Repair) bool { return r.Old == n.Name })
			return Replaces(n) && !isLost && (inRepair || w.condition(n) != Ready || w.roster.Fleet.At(n.Machine()).Draining)
		})
	}
	for end := w.now + 10*time.Minute; len(ailing()) > 0; w.run(5 * time.Second) {
		w.demand(w.now < end, "the network is not whole: %v", ailing())
	}
}
