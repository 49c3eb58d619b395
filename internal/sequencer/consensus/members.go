package consensus

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"weft.dev/weft/internal/model/protocol"
)

// nobody is a member that does not exist. Messages to it are dropped.
const nobody = MaxID + 1

// ErrChanging means that an earlier change of members is not yet applied.
var ErrChanging = errors.New("another change of sequencers is under way")

// A Follower is the leader's view of another member.
type Follower struct {
	ID    uint64
	Voter bool
	Live  bool   // records are flowing to it
	Match uint64 // it has the log up to here
}

// Followers returns the other members, in order of id, if the node leads.
func (n *Node) Followers() []Follower {
	if n.raft.BasicStatus().RaftState != raft.StateLeader {
		return nil
	}
	var followers []Follower
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != n.ID {
			followers = append(followers, Follower{id, !p.IsLearner, p.State == tracker.StateReplicate, p.Match})
		}
	})
	return followers
}

// ProposeChange is Propose for a record that also adds, promotes, demotes or removes a member; or none, if id is 0.
func (n *Node) ProposeChange(change pb.ConfChangeType, id uint64, data []byte) (protocol.LogEnd, error) {
	if s := n.raft.BasicStatus(); n.changing.Term == s.GetTerm() && n.changing.Index > s.Applied {
		return protocol.LogEnd{}, ErrChanging
	}
	proposal := &pb.ConfChange{Type: &change, NodeId: &id, Context: data}
	if change == pb.ConfChangeAddLearnerNode && slices.Contains(n.members.Voters, id) {
		proposal.Id = new(uint64(demotion))
	}
	if !n.Leading() || n.raft.ProposeConfChange(proposal) != nil {
		return protocol.LogEnd{}, ErrNotLeading
	}
	end := n.last()
	entries, err := n.memory.Entries(end.Index, end.Index+1, 0)
	must(err)
	if entries[0].GetType() != pb.EntryConfChange { // the library has blanked it
		return protocol.LogEnd{}, ErrChanging
	}
	n.changing = end
	return end, nil
}

// changesVoters reports whether the log holds a change of voters that is not known to be committed.
func (n *Node) changesVoters() bool {
	last := n.last().Index
	if last <= n.handed.Index {
		return false
	}
	entries, err := n.memory.Entries(n.handed.Index+1, last+1, math.MaxUint64)
	must(err)
	return slices.ContainsFunc(entries, isChangeOfVoters)
}

func isChangeOfVoters(e *pb.Entry) bool {
	if e.GetType() != pb.EntryConfChange {
		return false
	}
	var change pb.ConfChange
	must(proto.Unmarshal(e.Data, &change))
	return change.GetNodeId() != 0 && (change.GetType() != pb.ConfChangeAddLearnerNode || change.GetId() == demotion)
}

// applyChange applies a committed change and returns the data that it carried.
func (n *Node) applyChange(encoded []byte) []byte {
	var change pb.ConfChange
	must(proto.Unmarshal(encoded, &change))
	before := n.members.Voters
	if n.setMembers(n.raft.ApplyConfChange(&change)); !slices.Equal(before, n.members.Voters) {
		n.votersSince = n.handed.Index
		n.repeatRead()
	}
	return change.Context
}

func (n *Node) setMembers(s *pb.ConfState) {
	n.members = &protocol.Membership{Index: n.handed.Index, Voters: s.GetVoters(), Learners: s.GetLearners()}
	for _, id := range slices.Concat(s.GetVoters(), s.GetLearners()) {
		n.known[id] = true
	}
}

// A span is committed records of which none changes the voters. That stays true, however late it is heard.
type span struct{ after, through uint64 }

// tellUnchanged has a snapshot say what its records would have. The library has no use for the Context of such a message.
func (n *Node) tellUnchanged(m *pb.Message) {
	if m.GetType() == pb.MsgSnap {
		m.Context = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.votersSince), n.handed.Index)
	}
}

func (n *Node) hearUnchanged(m *pb.Message) {
	if m.GetType() == pb.MsgSnap && len(m.Context) == 16 {
		n.unchanged = span{binary.BigEndian.Uint64(m.Context), binary.BigEndian.Uint64(m.Context[8:])}
	}
}

// forgetProgress makes the leader forget what f has acknowledged. The library
// never lowers that mark, but gives a new member a new one; so f is removed and
// added again, in memory only. Meanwhile nobody holds its seat, so that at no
// step is a quorum easier to reach.
func (n *Node) forgetProgress(f Follower) {
	change := func(change pb.ConfChangeType, id uint64) {
		n.raft.ApplyConfChange(&pb.ConfChange{Type: &change, NodeId: &id})
	}
	change(pb.ConfChangeAddNode, nobody)
	change(pb.ConfChangeRemoveNode, f.ID)
	if f.Voter {
		change(pb.ConfChangeAddNode, f.ID)
	} else {
		change(pb.ConfChangeAddLearnerNode, f.ID)
	}
	change(pb.ConfChangeRemoveNode, nobody)
}
