package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// carriers is how many followers get the records from the leader itself, while all are prompt.
	carriers = 2

	// A follower is late if it lacks what another follower had behindPeerTicks ago, or what the leader had behindLeaderTicks ago.
	// The first finds a failed carrier quickly, whatever the load. The second is for when both have failed.
	behindPeerTicks   = 5
	behindLeaderTicks = 25
	// A follower that was late neither carries records nor gets them from a carrier for a while. Its own machine has usually stalled,
	// so that lasts only briefTicks. If it is late again within trialTicks, the route is probably at fault, and it lasts directTicks.
	briefTicks  = 3
	trialTicks  = 2 * behindLeaderTicks
	directTicks = 300
)

// routes spare the leader's link: it sends each record to two followers, the carriers, which pass it on to the others.
//
// To Raft a carrier is only part of the network, which may lose, delay and reorder messages, so no route can affect safety.
// Acknowledgements and heartbeats go directly. So do the records of a follower that is late, for whatever reason.
// See journal/six-sequencers.md.
type routes struct {
	carrierOf map[uint64]uint64 // has only the followers that get their records from a carrier. No carrier is among them
	direct    map[uint64]directRoute
	// These are rings, by tick: the end of the leader's log, and of the longest that a follower has acknowledged.
	own, best [behindLeaderTicks]uint64
}

// A directRoute ends at a tick. That is so many ticks after its follower was last late.
type directRoute struct{ until, lasts int }

func (d directRoute) renewedAt(now int) directRoute {
	switch {
	case now < d.until:
	case d.lasts > 0 && now < d.until+trialTicks:
		d.lasts = directTicks
	default:
		d.lasts = briefTicks
	}
	return directRoute{now + d.lasts, d.lasts}
}

func (n *Node) tickRoutes() {
	r, followers := &n.routes, n.Followers()
	if len(followers) <= carriers+1 { // three sequencers need no routes, even while one is being replaced
		*r = routes{}
		return
	}
	if r.direct == nil {
		r.carrierOf, r.direct = map[uint64]uint64{}, map[uint64]directRoute{}
	}
	now := n.ticks % behindLeaderTicks
	due := max(r.own[now], r.best[(now+behindLeaderTicks-behindPeerTicks)%behindLeaderTicks])
	r.own[now], r.best[now] = n.last().Index, 0
	var prompt []uint64
	for _, f := range followers {
		if r.best[now] = max(r.best[now], f.Match); f.Match < due {
			r.direct[f.ID] = r.direct[f.ID].renewedAt(n.ticks)
		}
		if f.Live && n.ticks >= r.direct[f.ID].until {
			prompt = append(prompt, f.ID)
		}
	}
	n.chooseCarriers(prompt)
}

// chooseCarriers has each record enter each other zone once, if there are three. The same followers always get the same routes.
func (n *Node) chooseCarriers(prompt []uint64) {
	sameZone := func(a, b uint64) bool { return n.ZoneOf != nil && n.ZoneOf(a) == n.ZoneOf(b) }
	var chosen []uint64
	neighbourOf := func(id uint64) int {
		return slices.IndexFunc(chosen, func(carrier uint64) bool { return sameZone(carrier, id) })
	}
	for len(chosen) < carriers && len(prompt) > 0 {
		i := max(0, slices.IndexFunc(prompt, func(id uint64) bool { return !sameZone(id, n.ID) && neighbourOf(id) < 0 }))
		chosen = append(chosen, prompt[i])
		prompt = slices.Delete(prompt, i, i+1)
	}
	clear(n.routes.carrierOf)
	for i, id := range prompt {
		if neighbour := neighbourOf(id); neighbour >= 0 && !sameZone(chosen[0], chosen[1]) {
			i = neighbour
		}
		n.routes.carrierOf[id] = chosen[i%carriers]
	}
}

// route adds one of Raft's messages to the output. Appends that are alike, and have the same carrier, leave as one.
// A hand-over takes the way of the records, since it must not arrive before them.
func (n *Node) route(m *pb.Message) {
	to, out := m.GetTo(), n.out.Messages
	if len(n.routes.carrierOf) == 0 || m.GetType() != pb.MsgApp && m.GetType() != pb.MsgTimeoutNow {
		n.out.Messages = append(out, Message{From: n.ID, To: to, Raft: m})
		return
	}
	next := n.routes.carrierOf[to]
	if next == raft.None {
		next = to
	}
	for i := len(out) - 1; i >= 0 && !slices.Contains(out[i].For, to); i-- { // it may not overtake an earlier message
		if out[i].To == next && out[i].For != nil && areAlike(out[i].Raft, m) {
			out[i].For = append(out[i].For, to)
			return
		}
	}
	n.out.Messages = append(out, Message{From: n.ID, To: next, For: []uint64{to}, Raft: m})
}

// areAlike reports whether two messages of this node are appends that differ only in their addressees.
func areAlike(a, b *pb.Message) bool {
	sameRecords := a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && len(a.Entries) == len(b.Entries)
	return a.GetType() == pb.MsgApp && b.GetType() == pb.MsgApp && sameRecords && a.GetCommit() == b.GetCommit()
}

// carry passes a message on to the others that it is for, and reports whether it is for this node too.
func (n *Node) carry(m Message) bool {
	for _, to := range m.For {
		if to != n.ID {
			n.out.Messages = append(n.out.Messages, Message{From: n.ID, To: to, Raft: m.Raft})
		}
	}
	return len(m.For) == 0 || slices.Contains(m.For, n.ID)
}
