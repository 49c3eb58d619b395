// Package layout decides which machine a node runs on. A new network, the healer, a drain and a balance all plan with it.
//
// Replicas never share a machine, and are spread evenly over the zones. Any other set has a node in each zone before it has two in one.
// Within that, each machine gets its weight's share, in which a busy group's host counts as many.
// A host goes only where it fits, and within its zone to a disk that stays under 80% full if there is one.
package layout

import (
	"fmt"
	"net"
	"slices"
	"strconv"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// BusyRate is the entries a second from which a group is busy.
	BusyRate = 1000
	// A busy host counts as one more for each ratePerHost. About 600 entries a second take as much CPU as
	// a quiet host does, but a busy one needs idle cores too, or all wait for it. See journal/machines-and-healing.md.
	ratePerHost = 250
)

// Ports says where each machine's port numbers start.
type Ports struct {
	Base int // each node takes two: one for other nodes, one for metrics
	RPC  int // each gateway takes one
}

// PortsOf returns the lowest ports that a network's nodes have.
func PortsOf(nodes []cluster.Node) Ports {
	ports := Ports{Base: 1 << 16, RPC: 1 << 16}
	for _, n := range nodes {
		ports.Base, ports.RPC = min(ports.Base, portOf(n.Addr), portOf(n.Ops)), min(ports.RPC, portOf(n.RPC))
	}
	return ports
}

func portOf(addr string) int {
	_, text, _ := net.SplitHostPort(addr)
	if port, err := strconv.Atoi(text); err == nil {
		return port
	}
	return 1 << 16
}

// A Set names the nodes that stand in for one another: one group's hosts, its archive hosts, or all nodes of another role.
type Set struct {
	Role    cluster.Role
	Group   entry.Group
	Archive bool
}

// SetOf returns a node's set.
func SetOf(n cluster.Node) Set { return Set{n.Role, n.Group, n.Archive} }

// AreReplicas reports whether the set's nodes keep the same data, and so must be on different machines.
func (s Set) AreReplicas() bool {
	return s.Role == cluster.Sequencer || s.Role == cluster.Host || s.Role == cluster.History
}

// A Layout is a network's nodes, and the machines that may be given more.
type Layout struct {
	ports     Ports
	sites     []*site
	byAddress map[string]*site // by cluster.CanonicalMachine
	sets      map[Set][]member
	extra     map[Set]int            // how many more nodes each host of a busy group counts as
	stores    map[entry.Group]uint64 // see Measure
	listening map[string]bool        // addresses with their ports. Those of a node that has left stay taken, as it may still run
	stems     map[string]bool        // names without their machine's, of present and former nodes
}

// A site is a machine with what has been placed on it.
type site struct {
	cluster.Machine
	nodes  map[cluster.Role]int
	total  int
	extra  int // the sum of its hosts' Layout.extra
	firsts int // nodes that are the first of their set

	isAvoided bool

	disk    protocol.Disk // less what the plan has put on it
	leaving uint64        // the bytes of the hosts that the plan has taken off it
}

type member struct {
	name, zone string
	site       *site // nil if its machine may be given nothing
}

// New returns the layout of some nodes, which may also be on other machines than these. Retired has the names of former nodes.
func New(machines []cluster.Machine, nodes []cluster.Node, retired []string, ports Ports) *Layout {
	l := &Layout{ports: ports, byAddress: map[string]*site{}, sets: map[Set][]member{}, extra: map[Set]int{}, listening: map[string]bool{}, stems: map[string]bool{}}
	for _, m := range machines {
		s := &site{Machine: m, nodes: map[cluster.Role]int{}}
		l.sites, l.byAddress[cluster.CanonicalMachine(m.Address)] = append(l.sites, s), s
	}
	for _, n := range nodes {
		l.note(n)
	}
	for _, name := range retired {
		l.stems[stemOf(name)] = true
	}
	return l
}

// Weigh has the hosts of some groups count as several each. It comes once, before any planning.
func (l *Layout) Weigh(busy []protocol.BusyGroup) {
	for _, g := range busy {
		set := Set{Role: cluster.Host, Group: g.Group}
		l.extra[set] = int(g.Rate / ratePerHost)
		for _, m := range l.sets[set] {
			if m.site != nil {
				m.site.extra += l.extra[set]
			}
		}
	}
}

// Avoid has Choose take some machines, by name, only if no other will do.
func (l *Layout) Avoid(names []string) {
	for _, s := range l.sites {
		s.isAvoided = slices.Contains(names, s.Name)
	}
}

// sizeOf returns how many nodes one counts as.
func (l *Layout) sizeOf(n cluster.Node) float64 { return float64(1 + l.extra[SetOf(n)]) }

// load returns how many nodes of a role the site counts as having.
func (s *site) load(role cluster.Role) float64 {
	if role == cluster.Host {
		return float64(s.nodes[role] + s.extra)
	}
	return float64(s.nodes[role])
}

func (l *Layout) note(n cluster.Node) {
	set, s := SetOf(n), l.byAddress[cluster.CanonicalMachine(n.Machine())]
	l.sets[set], l.stems[stemOf(n.Name)] = append(l.sets[set], member{n.Name, n.Zone, s}), true
	for _, addr := range n.Addrs() {
		machine, _, _ := net.SplitHostPort(addr)
		l.listening[join(cluster.CanonicalMachine(machine), portOf(addr))] = true
	}
	if s == nil {
		return
	}
	s.nodes[n.Role]++
	s.extra += l.extra[set]
	if s.total++; len(l.sets[set]) == 1 {
		s.firsts++
	}
}

// Leave plans from now on as if a node had gone.
func (l *Layout) Leave(n cluster.Node) {
	l.sets[SetOf(n)] = slices.DeleteFunc(l.sets[SetOf(n)], func(m member) bool {
		if m.name == n.Name && m.site != nil {
			m.site.nodes[n.Role]--
			m.site.total--
			m.site.leaving += l.bytesOf(n)
			m.site.extra -= l.extra[SetOf(n)]
		}
		return m.name == n.Name
	})
}

// Choose returns the best machine for a new node, or the best other machine for a node that the layout has.
func (l *Layout) Choose(n cluster.Node) (_ cluster.Machine, found bool) {
	var best *site
	var bestCost []float64
	for _, s := range l.sites {
		if !l.admits(s, n) || !l.fits(s, n) {
			continue
		}
		if cost := slices.Insert(l.cost(s, n), 0, map[bool]float64{true: 1}[s.isAvoided]); best == nil || slices.Compare(cost, bestCost) < 0 {
			best, bestCost = s, cost
		}
	}
	if best == nil {
		return cluster.Machine{}, false
	}
	return best.Machine, true
}

// Admits reports whether Choose could give the node to a machine.
func (l *Layout) Admits(m cluster.Machine, n cluster.Node) bool {
	s := l.byAddress[cluster.CanonicalMachine(m.Address)]
	return s != nil && l.admits(s, n) && l.fits(s, n)
}

func (l *Layout) admits(s *site, n cluster.Node) bool {
	isInTheWay := func(m member) bool { return m.site == s && (m.name == n.Name || SetOf(n).AreReplicas()) }
	return s.Weights[n.Role] > 0 && !slices.ContainsFunc(l.sets[SetOf(n)], isInTheWay)
}

// othersIn counts the other nodes of a node's set in a zone.
func (l *Layout) othersIn(zone string, n cluster.Node) (count float64) {
	for _, m := range l.sets[SetOf(n)] {
		if m.zone == zone && m.name != n.Name {
			count++
		}
	}
	return count
}

func (l *Layout) cost(s *site, n cluster.Node) []float64 {
	load, inZone := (s.load(n.Role)+l.sizeOf(n))/s.Weights[n.Role], l.othersIn(s.Zone, n)
	// A group's first host does most of its work, so those must not all land on every third machine.
	firsts := float64(s.firsts)
	if len(l.sets[SetOf(n)]) > 0 {
		firsts = -firsts
	}
	cost := []float64{min(inZone, 1), load, inZone, float64(s.total), firsts}
	if SetOf(n).AreReplicas() {
		cost[0] = inZone
	}
	if n.Role == cluster.Host {
		cost = slices.Insert(cost, 1, map[bool]float64{true: 1}[l.wouldBeTight(s, n)])
	}
	if n.Role == cluster.History { // its large writes must not delay the syncs that every transaction waits for
		busy := s.nodes[cluster.Gateway] + s.nodes[cluster.Lane] + s.nodes[cluster.Forerunner] + s.nodes[cluster.Relay]
		cost = slices.Insert(cost, 1, float64(s.nodes[cluster.Sequencer]), float64(min(busy, 1)))
	}
	return cost
}

// Put adds a node of a set to a machine, on its lowest free ports. Without a name, the node gets one that no node has had.
func (l *Layout) Put(set Set, name string, m cluster.Machine) cluster.Node {
	if name == "" {
		name = l.newName(set, m)
	}
	n := cluster.Node{Name: name, Role: set.Role, Group: set.Group, Archive: set.Archive, Zone: m.Zone}
	n.Addr = l.TakePort(m.Address, false)
	n.Ops = l.TakePort(m.Address, false)
	if n.Role == cluster.Gateway {
		n.RPC = l.TakePort(m.Address, true)
	}
	l.note(n)
	l.Expect(n)
	return n
}

// Place is Choose and Put, for a new node.
func (l *Layout) Place(n cluster.Node) (cluster.Node, error) {
	m, found := l.Choose(n)
	if found {
		return l.Put(SetOf(n), n.Name, m), nil
	}
	if n.Name == "" {
		n.Name = "a new " + string(n.Role)
	}
	if slices.ContainsFunc(l.sites, func(s *site) bool { return l.admits(s, n) }) {
		return n, fmt.Errorf("no machine is left for %s: those that could run it have no room on their disks", n.Name)
	}
	if placed := len(l.sets[SetOf(n)]); placed > 0 {
		return n, fmt.Errorf("no machine is left for %s: only %d may run a %s, and replicas never share one", n.Name, placed, n.Role)
	}
	return n, fmt.Errorf("no machine is left for %s: none may run a %s", n.Name, n.Role)
}

// TakePort returns the lowest free address on a machine: for a gateway's clients, or else for nodes and metrics.
func (l *Layout) TakePort(machine string, forClients bool) string {
	port, canonical := l.ports.Base, cluster.CanonicalMachine(machine)
	if forClients {
		port = l.ports.RPC
	}
	for l.listening[join(canonical, port)] {
		port++
	}
	l.listening[join(canonical, port)] = true
	return join(machine, port)
}

func join(machine string, port int) string { return net.JoinHostPort(machine, strconv.Itoa(port)) }
