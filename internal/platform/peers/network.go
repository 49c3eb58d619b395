// Package peers finds a node that will answer: any host of a group, any relay,
// the leading sequencer. It hides slow and dead nodes by asking another.
package peers

import (
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/sockets"
)

// A Member is another node, with what this one has learned of its health.
type Member struct {
	cluster.Node
	Peer    *rpc.Peer
	network *Network
	forTool bool         // the caller is an operator's tool, and no node
	sought  atomic.Bool  // it is being asked whether it leads
	row     detector.Row // see health

	speed    *detector.Speed // its machine's, or its own if the whole network is on one
	dialedAt time.Duration

	witnesses witnessCalls

	detour      atomic.Pointer[rpc.Peer] // nil unless only that has answered lately
	seeksDetour atomic.Bool
}

var started = time.Now().Add(-time.Hour)

// now is monotonic, so that a jump of the wall clock changes nothing.
func now() int64 { return int64(time.Since(started)) }

// endsTool reports whether an error tells a tool that it is the wrong release. A node keeps asking
// instead, as its calls may have run, and says that it is not ready until it is replaced.
func (m *Member) endsTool(err error) bool { return m.forTool && rpc.CodeOf(err) == rpc.Incompatible }

// A Network is one node's view of the others. Lists of members come in this
// node's order of preference and must not be changed.
type Network struct {
	// HistoryStoreIsShared says whether the cluster file gives all history nodes one store.
	HistoryStoreIsShared bool
	// GenesisBlock is the cluster file's: the log begins with the next.
	GenesisBlock uint64

	self    string
	tls     *tls.Config
	delay   time.Duration
	sockets sockets.Network
	genesis uint64 // see rpc.Terms
	retains func(block, head uint64) bool

	update     sync.Mutex
	directory  atomic.Pointer[directory]
	previous   atomic.Pointer[directory] // see listOf
	placement  atomic.Pointer[placement.Map]
	leader     atomic.Pointer[Member]
	lastLeader atomic.Pointer[Member]        // known to have led, where leader is only a guess; nil if none is
	lastSubmit atomic.Pointer[chan struct{}] // closes when that request has left
	heads      heads
	furthest   furthest
	roster     rosterLink
	covered    atomic.Uint64 // see Cover
	health     health
	backlogs   backlogs
	code       codeUploads
	log        atomic.Uint64
	pruned     atomic.Uint64 // see Pruned

	search         listSearch
	recomputations backlogs // by the first of the bystanders that were asked together
	codeQuestions  sync.Map // of *codeQuestion, by protocol.CodeRef
}

type directory struct {
	all       []*Member
	byName    map[string]*Member
	roles     map[cluster.Role][]*Member
	groups    map[entry.Group][]*Member
	numbers   []entry.Group // of groups
	archives  map[entry.Group][]*Member
	relays    []*Member
	reordered map[*Member][]*Member // relays, with another sequencer last
	history   []*Member

	forerunners []*Member
}

// New returns the view of the node or operator named self. It connects to nobody yet.
func New(file *cluster.File, self string, config *tls.Config) *Network {
	return newNetwork(file, self, config, self != string(cluster.Operator)) // a tool must be able to ask a node whose file differs what is wrong
}

// NewStrict is New for a tool that relies on the file's settings. Like a node, it exchanges no calls with one that has others.
func NewStrict(file *cluster.File, self string, config *tls.Config) *Network {
	return newNetwork(file, self, config, true)
}

func newNetwork(file *cluster.File, self string, config *tls.Config, strict bool) *Network {
	n := &Network{self: self, tls: config, delay: file.SimulatedDelay(), sockets: sockets.TCP, retains: file.Retains}
	n.HistoryStoreIsShared, n.GenesisBlock = file.HistoryStore() != "", file.GenesisBlock
	if strict {
		n.genesis = max(xxhash.Sum64String(file.GenesisHash()), 1)
	}
	n.directory.Store(&directory{})
	n.placement.Store(placement.New(file.Groups))
	n.search.version = file.Version
	n.SetNodes(file.Nodes)
	return n
}

// Over has a new view make its connections on another network than TCP, and returns it.
func (n *Network) Over(s sockets.Network) *Network {
	n.sockets = s
	for _, m := range n.directory.Load().all {
		m.Peer.Sockets = s
	}
	return n
}

// Sockets returns the network on which this view makes its connections.
func (n *Network) Sockets() sockets.Network { return n.sockets }

// Apart returns some nodes as a follower of a log sees them, on connections of their own. It is only for calling its Members. The caller closes it.
func (n *Network) Apart(nodes []cluster.Node, log uint64) *Network {
	apart := &Network{self: n.self, tls: n.tls, delay: n.delay, sockets: n.sockets, genesis: n.genesis, retains: n.retains}
	apart.directory.Store(&directory{})
	apart.SetLog(log)
	apart.SetNodes(nodes)
	return apart
}

// SetNodes replaces the list of nodes, keeping the connections to those that are unchanged.
func (n *Network) SetNodes(nodes []cluster.Node) {
	n.update.Lock()
	defer n.update.Unlock()
	old := n.directory.Load()
	d := &directory{byName: map[string]*Member{}, roles: map[cluster.Role][]*Member{}, groups: map[entry.Group][]*Member{}, archives: map[entry.Group][]*Member{}}
	speeds, isOneMachine := map[string]*detector.Speed{}, (&cluster.File{Nodes: nodes}).OnOneMachine()
	for _, m := range old.all {
		speeds[m.Machine()] = m.speed
	}
	for _, node := range nodes {
		m := old.byName[node.Name]
		if m == nil || m.Node != node {
			m = &Member{Node: node, network: n, forTool: n.self == string(cluster.Operator), Peer: n.newPeer(node, n.tls)}
			m.Peer.Observer = (*observer)(m)
			if m.speed = speeds[node.Machine()]; m.speed == nil || isOneMachine {
				m.speed = new(detector.Speed)
				speeds[node.Machine()] = m.speed
			}
			if node.Role == cluster.Sequencer || node.Role == cluster.Relay || node.Role == cluster.History {
				m.Peer.Proof = &n.furthest.encoded
			}
		}
		d.all, d.byName[node.Name] = append(d.all, m), m
		d.roles[node.Role] = append(d.roles[node.Role], m)
		if node.Role == cluster.Host {
			d.groups[node.Group] = append(d.groups[node.Group], m)
		}
	}
	var zone string
	if self := d.byName[n.self]; self != nil {
		zone = self.Zone
	}
	// Everyone in a zone asks the same host of a group, so that the others can stand by.
	// Archive hosts come last: their stores are large, and they have old reads to serve.
	for g, hosts := range d.groups {
		archives := slices.DeleteFunc(slices.Clone(hosts), func(m *Member) bool { return !m.Archive })
		d.archives[g] = prefer(archives, 0, zone)
		d.groups[g] = slices.Concat(prefer(slices.DeleteFunc(hosts, func(m *Member) bool { return m.Archive }), 0, zone), d.archives[g])
	}
	d.numbers = slices.Sorted(maps.Keys(d.groups))
	spread := int(xxhash.Sum64String(n.self) >> 33)
	d.relays = slices.Concat(prefer(d.roles[cluster.Relay], spread, zone), prefer(d.roles[cluster.Sequencer], spread, zone))
	d.reordered = map[*Member][]*Member{}
	for i := len(d.roles[cluster.Relay]); i < len(d.relays)-1; i++ {
		d.reordered[d.relays[i]] = slices.Concat(d.relays[:i], d.relays[i+1:], d.relays[i:i+1])
	}
	d.history = prefer(d.roles[cluster.History], spread, zone)
	for _, node := range cluster.Forerunners(nodes) {
		d.forerunners = append(d.forerunners, d.byName[node.Name])
	}
	d.forerunners = prefer(d.forerunners, spread, zone)
	n.previous.Store(old)
	n.directory.Store(d)
	for name, m := range old.byName {
		if d.byName[name] != m {
			m.Peer.Close()
			m.setDetour(nil)
		}
	}
}

func (n *Network) newPeer(node cluster.Node, config *tls.Config) *rpc.Peer {
	peer := rpc.NewPeer(node.Name, node.Addr, config)
	peer.Log, peer.Delay, peer.Sockets = &n.log, n.delay, n.sockets
	if node.Name == n.self { // such a call crosses no link
		peer.Delay = min(n.delay, rpc.NoTime)
	}
	peer.SetTerms(n.Terms(node))
	return peer
}

// Terms returns what this node takes for granted in all calls to a server, which may be itself.
func (n *Network) Terms(server cluster.Node) rpc.Terms {
	terms := rpc.Terms{Genesis: n.genesis}
	if server.Role == cluster.Host {
		terms.Group = uint32(server.Group) + 1
	}
	return terms
}

// SetLog names the log that this node follows, so that those who follow another refuse its calls.
func (n *Network) SetLog(log uint64) { n.log.Store(log) }

// prefer puts the members of a zone first, and starts each part at a different
// member for each rank, so that callers spread out but each stays with one.
func prefer(members []*Member, rank int, zone string) []*Member {
	var near, far []*Member
	for _, m := range members {
		if m.Zone == zone {
			near = append(near, m)
		} else {
			far = append(far, m)
		}
	}
	rotate := func(ms []*Member) []*Member {
		if len(ms) == 0 {
			return nil
		}
		return slices.Concat(ms[rank%len(ms):], ms[:rank%len(ms)])
	}
	return slices.Concat(rotate(near), rotate(far))
}

// Members returns every node, this one included.
func (n *Network) Members() []*Member { return n.directory.Load().all }

// Member returns the named node, or nil.
func (n *Network) Member(name string) *Member { return n.directory.Load().byName[name] }

// WithRole returns the nodes of a role, in the cluster file's order.
func (n *Network) WithRole(role cluster.Role) []*Member { return n.directory.Load().roles[role] }

// Hosts returns a group's hosts, with its archive hosts last.
func (n *Network) Hosts(g entry.Group) []*Member { return n.directory.Load().groups[g] }

// Groups returns, in order, the groups that have hosts. They must not be changed.
func (n *Network) Groups() []entry.Group { return n.directory.Load().numbers }

// IsRemoved reports whether a group has neither hosts nor addresses. All its entries had been pruned when its hosts left.
// A group that is only newer than this node's list of nodes may seem so too, until Latest has returned.
func (n *Network) IsRemoved(g entry.Group) bool {
	return len(n.Hosts(g)) == 0 && n.Placement().HostedUntil(g) != entry.Forever
}

// WasRemovedSince reports whether a group hosted addresses at a position or later, and has been removed. That position is then pruned.
func (n *Network) WasRemovedSince(g entry.Group, p entry.Position) bool {
	return n.IsRemoved(g) && p < n.Placement().HostedUntil(g)
}

// Relays returns the relays and then the sequencers, each of which is one too.
// The last known leader comes last, so that its work does not grow with the network.
func (n *Network) Relays() []*Member { return n.directory.Load().relaysEndingIn(n.lastLeader.Load()) }

// Forerunners returns the nodes that answer protocol.Runs, those of this node's zone first. See cluster.Forerunners.
func (n *Network) Forerunners() []*Member { return n.directory.Load().forerunners }

// RelaysByRole divides Relays in two.
func (n *Network) RelaysByRole() (standalone, sequencers []*Member) {
	all := n.Relays()
	if i := slices.IndexFunc(all, func(m *Member) bool { return m.Role == cluster.Sequencer }); i >= 0 {
		return all[:i], all[i:]
	}
	return all, nil
}

// relaysEndingIn gives the usual order unless last is one of the sequencers.
func (d *directory) relaysEndingIn(last *Member) []*Member {
	if relays, ok := d.reordered[last]; ok {
		return relays
	}
	return d.relays
}

// NoteLeader tells Relays which sequencer leads. An empty name tells nothing. A tool asks too little to matter, and keeps its order.
func (n *Network) NoteLeader(name string) {
	if name != "" && n.self != string(cluster.Operator) {
		n.lastLeader.Store(n.Member(name))
	}
}

// Others returns members without this node.
func (n *Network) Others(members []*Member) []*Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *Member) bool { return m.Name == n.self })
}

// Close ends all connections.
func (n *Network) Close() { n.SetNodes(nil) }
