// Package peers finds a node that will answer: any host of a group, any relay,
// the leading sequencer. It hides slow and dead nodes by asking another.
package peers

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/internal/platform/wait"
)

// demotion is how long a node that failed or was overtaken is asked last.
const demotion = time.Second

// A Member is another node, with what this one has learned of its health.
type Member struct {
	cluster.Node
	Peer         *rpc.Peer
	network      *Network
	forTool      bool         // the caller is an operator's tool, and no node
	sought       atomic.Bool  // it is being asked whether it leads
	demotedUntil atomic.Int64 // on the clock of now
	failing      atomic.Bool  // its last answer was an error

	detour      atomic.Pointer[rpc.Peer] // nil unless only that has answered lately
	seeksDetour atomic.Bool
}

var started = time.Now().Add(-time.Hour)

// now is monotonic, so that a jump of the wall clock changes nothing.
func now() int64 { return int64(time.Since(started)) }

// Demoted reports whether the member has lately failed or been slow, and so is asked last.
func (m *Member) Demoted() bool { return now() < m.demotedUntil.Load() }

func (m *Member) demote() { m.demotedUntil.Store(now() + int64(demotion)) }

// endsTool reports whether an error tells a tool that it is the wrong release. A node keeps asking
// instead, as its calls may have run, and says that it is not ready until it is replaced.
func (m *Member) endsTool(err error) bool { return m.forTool && rpc.CodeOf(err) == rpc.Incompatible }

// A Network is one node's view of the others. Lists of members come in this
// node's order of preference and must not be changed.
type Network struct {
	// HistoryStoreIsShared says whether the cluster file gives all history nodes one store.
	HistoryStoreIsShared bool

	self    string
	tls     *tls.Config
	delay   time.Duration
	sockets sockets.Network
	genesis uint64 // see rpc.Terms

	update         sync.Mutex
	directory      atomic.Pointer[directory]
	previous       atomic.Pointer[directory] // see listOf
	placement      atomic.Pointer[placement.Map]
	leader         atomic.Pointer[Member]
	lastSubmit     atomic.Pointer[chan struct{}] // closes when that request has left
	heads          heads
	furthest       furthest
	roster         rosterLink
	search         listSearch
	covered        atomic.Uint64 // see Cover
	healthChecks   healthChecks
	stallChecks    healthChecks
	backlogs       backlogs
	recomputations backlogs // by the first of the bystanders that were asked together
	code           codeUploads
	log            atomic.Uint64
	pruned         atomic.Uint64 // see Pruned

	codeQuestions sync.Map // of *codeQuestion, by protocol.CodeRef
}

type directory struct {
	all      []*Member
	byName   map[string]*Member
	roles    map[cluster.Role][]*Member
	groups   map[entry.Group][]*Member
	archives map[entry.Group][]*Member
	relays   []*Member
	history  []*Member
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
	n := &Network{self: self, tls: config, delay: file.SimulatedDelay(), sockets: sockets.TCP, healthChecks: healthChecks{groups: map[entry.Group]*healthCheck{}}}
	n.HistoryStoreIsShared = file.HistoryStore() != ""
	n.stallChecks.groups = map[entry.Group]*healthCheck{}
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
	apart := &Network{self: n.self, tls: n.tls, delay: n.delay, sockets: n.sockets, genesis: n.genesis}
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
	for _, node := range nodes {
		m := old.byName[node.Name]
		if m == nil || m.Node != node {
			m = &Member{Node: node, network: n, forTool: n.self == string(cluster.Operator), Peer: n.newPeer(node, n.tls)}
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
	spread := int(xxhash.Sum64String(n.self) >> 33)
	d.relays = slices.Concat(prefer(d.roles[cluster.Relay], spread, zone), prefer(d.roles[cluster.Sequencer], spread, zone))
	d.history = prefer(d.roles[cluster.History], spread, zone)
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

// Groups is one more than the highest group's number.
func (n *Network) Groups() int { return len(n.directory.Load().groups) }

// Relays returns the relays and then the sequencers, each of which is one too.
func (n *Network) Relays() []*Member { return n.directory.Load().relays }

// Others returns members without this node.
func (n *Network) Others(members []*Member) []*Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *Member) bool { return m.Name == n.self })
}

// KeepWarm stays connected to the host of each group that is asked first, until the
// context ends, so that a burst of traffic does not begin with hundreds of handshakes.
func (n *Network) KeepWarm(ctx context.Context) {
	for rest := time.Second; ctx.Err() == nil; rest = min(2*rest, 30*time.Second) {
		for _, hosts := range n.directory.Load().groups {
			hosts[0].Peer.Ping(func(error) {})
			time.Sleep(2 * time.Millisecond)
		}
		wait.For(ctx, rest)
	}
}

// Close ends all connections.
func (n *Network) Close() { n.SetNodes(nil) }
