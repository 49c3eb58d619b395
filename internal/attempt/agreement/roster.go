package agreement

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// A Node is one that can run an entry.
type Node struct {
	Name string
	ID   entry.NodeID
	// Machine is its name, if the whole network is on one machine. There two processes must do.
	Machine string

	role cluster.Role
}

// A Roster is the list of nodes as one of them sees it. It never changes.
type Roster struct {
	Self *Node
	// StandsAlone means that the log can go on with no other machine than that of Self. So must its transactions (P5),
	// and a process on this machine makes the second run while no other machine answers, not even that it is busy.
	// Otherwise a live log has a live sequencer elsewhere, and that can make it.
	StandsAlone bool

	nodes       map[entry.NodeID]*Node
	all         []*Node
	forerunners []*Node
}

// NewRoster takes all the nodes, and the names of the forerunners among them in the order of preference.
func NewRoster(self string, nodes []cluster.Node, forerunners []string) *Roster {
	r := &Roster{Self: &Node{Name: self, ID: entry.NodeIDOf(self), Machine: self}, nodes: make(map[entry.NodeID]*Node, len(nodes))}
	isOneMachine := (&cluster.File{Nodes: nodes}).OnOneMachine()
	for _, listed := range nodes {
		n := &Node{Name: listed.Name, ID: entry.NodeIDOf(listed.Name), Machine: cluster.CanonicalMachine(listed.Machine()), role: listed.Role}
		if isOneMachine {
			n.Machine = n.Name
		}
		if r.nodes[n.ID], r.all = n, append(r.all, n); n.Name == self {
			r.Self = n
		}
	}
	sequencers, atHome := 0, 0
	for _, n := range r.all {
		if n.role != cluster.Sequencer {
			continue
		}
		if sequencers++; n.Machine == r.Self.Machine {
			atHome++
		}
	}
	r.StandsAlone = 2*atHome > sequencers
	for _, name := range forerunners {
		if n := r.Find(entry.NodeIDOf(name)); n != nil {
			r.forerunners = append(r.forerunners, n)
		}
	}
	return r
}

// Find returns a node, or nil.
func (r *Roster) Find(id entry.NodeID) *Node { return r.nodes[id] }

// runnerRoles make reruns, in this order. Gateways grow in number with the load, and have most code at hand. Lanes and sequencers bound the rate.
var runnerRoles = []cluster.Role{cluster.Gateway, cluster.Forerunner, cluster.Relay, cluster.History, cluster.Host, cluster.Lane, cluster.Sequencer}

// Of each role but the sequencers, a panel uses so many nodes on other machines, and as many on its own.
const runnersOfRole = 4

// runners returns the nodes that a panel asks for reruns, in its order of preference. Each seed has other favourites, so the work spreads.
func (r *Roster) runners(seed uint64) (chosen []*Node) {
	rank := func(n *Node) uint64 { return (xxhash.Sum64String(n.Name) ^ seed) * 0x9e3779b97f4a7c15 }
	shuffled := slices.SortedFunc(slices.Values(r.all), func(a, b *Node) int { return cmp.Compare(rank(a), rank(b)) })
	for _, isAtHome := range []bool{false, true} {
		for _, role := range runnerRoles {
			taken := 0
			for _, n := range shuffled {
				hasRoom := taken < runnersOfRole || role == cluster.Sequencer
				if hasRoom && n.role == role && n != r.Self && (n.Machine == r.Self.Machine) == isAtHome {
					chosen, taken = append(chosen, n), taken+1
				}
			}
		}
	}
	return chosen
}

func (p *Panel) followRoster() {
	r := p.world.Roster()
	if r == p.roster {
		return
	}
	p.own.Node = r.Self
	p.roster, p.runners, p.forerunners = r, relink(p.runners, r.runners(p.seed)), relink(p.forerunners, r.forerunners)
}

// relink keeps what is known of the nodes that stay.
func relink(old []*link, nodes []*Node) (links []*link) {
	for _, n := range nodes {
		l := new(link)
		if i := slices.IndexFunc(old, func(l *link) bool { return l.ID == n.ID }); i >= 0 {
			l = old[i]
		}
		l.Node, links = n, append(links, l)
	}
	return links
}
