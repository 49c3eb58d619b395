package consensus

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// appendBytes is where the library ends a message, unless that has only one record.
	appendBytes = 256 << 10
	// A follower that is catching up gains this much on the log in each tick, which is 50 MB a second.
	gainBytes = 512 << 10
	// If nothing could be committed for this long, the quorum may need the followers that are catching up. They then get all that waits.
	stalledTicks = 5
)

// catchUp spreads out what a leader sends to followers that lack committed records. The library would send each a whole window at once,
// and while the caller copied that out, it would send no heartbeat and commit nothing.
//
// To Raft this is only a network that delays and loses messages. See journal/sequencers-at-100000.md.
type catchUp struct {
	followers     map[uint64]*heldAppends
	proposedBytes int // since the last tick

	commit      uint64
	committedAt int // the last tick at which the commit had grown, or had nothing to wait for
}

type heldAppends struct {
	messages []*pb.Message // each continues the one before, so the library's window bounds them
	credit   int           // the next may leave while this is positive
}

func recordBytes(m *pb.Message) (bytes int) {
	for _, e := range m.Entries {
		bytes += len(e.Data) + entryOverheadBytes
	}
	return bytes
}

// holds reports whether it has taken a message, to send it later.
func (n *Node) holds(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp {
		return false
	}
	held := n.catchUp.followers[m.GetTo()]
	if held != nil && len(held.messages) > 0 {
		if last := held.messages[len(held.messages)-1]; m.GetTerm() != last.GetTerm() || m.GetIndex() != last.GetIndex()+uint64(len(last.Entries)) {
			held.messages = nil // the library has given those up
		} else if len(last.Entries) == 0 {
			held.messages = held.messages[:len(held.messages)-1] // m says all that it did
		}
	} else if len(m.Entries) == 0 || m.GetIndex() >= m.GetCommit() {
		return false
	}
	if held == nil {
		held = &heldAppends{credit: gainBytes}
		n.catchUp.followers[m.GetTo()] = held
	}
	held.messages = append(held.messages, m)
	n.release(held, false)
	return true
}

func (n *Node) release(held *heldAppends, all bool) {
	for len(held.messages) > 0 && (all || held.credit > 0) {
		m := held.messages[0]
		held.messages[0], held.messages, held.credit = nil, held.messages[1:], held.credit-recordBytes(m)
		n.route(m)
	}
}

func (n *Node) tickCatchUp() {
	c := &n.catchUp
	if commit := n.raft.BasicStatus().GetCommit(); commit != c.commit || len(c.followers) == 0 || commit == n.last().Index {
		c.commit, c.committedAt = commit, n.ticks
	}
	for _, id := range slices.Sorted(maps.Keys(c.followers)) {
		held := c.followers[id]
		if held.credit >= gainBytes { // nothing has waited for a tick
			delete(c.followers, id)
			continue
		}
		held.credit = min(held.credit, 0) + gainBytes + c.proposedBytes
		n.release(held, n.ticks-c.committedAt >= stalledTicks)
	}
	c.proposedBytes = 0
}
