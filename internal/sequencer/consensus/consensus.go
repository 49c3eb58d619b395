// Package consensus is Raft for disks that forget, as a step function.
//
// A Node has no goroutine, clock or socket, and draws only from the source that
// it is given, so the same inputs replay exactly. The caller feeds it (Tick,
// Step, Propose, Read, Saved), then takes its Output, keeps the Memo, and then, in any order:
//
//   - sends the Messages and Spends, which may be lost, repeated or reordered;
//   - makes the Writes durable, in order, and calls Saved with each;
//   - applies Committed, in order, and only then answers the Reads.
//
// A node may start from any earlier state of its disk, or from none. See recovery.
package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// ErrNotLeading means that a proposal was not taken.
var ErrNotLeading = errors.New("this sequencer does not lead")

// A Config describes one node.
type Config struct {
	ID uint64 // from 1 to MaxID
	// Seeds are the sequencers on the newest list that the caller knows, and may be changed as it learns more. They are asked
	// beside those that the disk names. If all their disks are empty, they are the voters.
	Seeds []uint64
	// Committed is the highest Status.Owed of earlier lives.
	Committed uint64
	// Memo is the last that Output gave on this machine, or nil. An earlier one must never be given.
	Memo *Memo
	// Forgot says that the disk was found damaged or empty, now or at an earlier start, and that no Write has had CaughtUp since.
	Forgot bool
	Lost   protocol.LogEnd // the last record that such a disk is known to have had, if any
	// MayBegin, if set, must agree before a survey ends without a running leader: by founding a log, or by going on with the one that it found.
	MayBegin func(founding bool) bool
	// Notaries are the sequencers that are up, this one included, and some nodes of other roles. The caller keeps the list up to date.
	// Without any, the node makes no pledge: see pledging.
	Notaries []protocol.Notary

	Rand *rand.Rand
	Log  *slog.Logger
}

// MaxID is the highest id that a node may have.
const MaxID = 1 << 62

// Stored is what a disk holds, or a Write adds to it. Any part may be missing.
type Stored struct {
	Snapshot *pb.Snapshot // replaces the whole log
	Entries  []*pb.Entry  // replace those from the first one's index on
	State    *pb.HardState
}

// A Write must be durable before it is passed to Saved. One that changes
// nothing but State.Commit need not be, unless it has Sync.
type Write struct {
	Stored
	Sync bool
	// CaughtUp ends Config.Forgot. The caller makes such a write once Status.Forgot has ended.
	CaughtUp bool
	then     []*pb.Message

	replaces bool // it has a record in Memo.Instead
}

// CanWait reports whether only a repeated acknowledgement depends on the write, as when a follower has heard of a commit.
// The caller may save work, and leave such a write until the next one, or until the next tick.
func (w *Write) CanWait() bool {
	isAwaited := func(m *pb.Message) bool { return m.GetType() != pb.MsgAppResp || m.GetReject() }
	return w.Snapshot == nil && len(w.Entries) == 0 && !w.Sync && !w.CaughtUp && !slices.ContainsFunc(w.then, isAwaited)
}

// A Message holds one of Raft, Survey, Report and Pledges. Snapshots leave without their
// data: the caller fills that in on the way, and then calls SnapshotSent.
type Message struct {
	From, To uint64
	Raft     *pb.Message
	Survey   *protocol.Survey
	Report   *protocol.Report
	Pledges  *protocol.Pledges
}

// A Record is a committed step of the log.
type Record struct {
	protocol.LogEnd
	Kind    Kind
	Data    []byte
	Members *protocol.Membership // after this record
}

// A Kind says what a Record's data is.
type Kind uint8

const (
	Proposed Kind = iota // given to Propose; empty at the start of a term
	Changed              // given to ProposeChange
	Restored             // a snapshot that replaces the state; empty at the start of the log
)

// Output is the caller's work.
type Output struct {
	Memo      *Memo // if it has changed
	Messages  []Message
	Spends    []Spend
	Writes    []*Write
	Committed []Record
	Reads     []uint64 // tokens given to Read, now confirmed by a quorum
}

// A Node is one member of a Raft group. It is not safe for concurrent use.
type Node struct {
	Config
	raft     *raft.RawNode
	memory   *raft.MemoryStorage // the log, including what is not yet durable
	members  *protocol.Membership
	known    map[uint64]bool // every member that the log has named in this life
	out      Output
	handed   protocol.LogEnd // the last record added to out
	released protocol.LogEnd // the last that Output has returned
	barrier  *Write          // until this is saved, Committed and Reads are held back
	changing protocol.LogEnd // the last change proposed here
	reading  *openRead       // the last given to Read, until it comes back
	offers   map[uint64]offer
	ticks    int
	election election
	recovery recovery

	// votersSince is the last record applied that changed the voters, or that may have: a snapshot can hide a change that was undone.
	votersSince uint64
	unchanged   span // what the sender of the last snapshot knew of that

	continuity continuity
	pledging   pledging
	slowLinks  slowLinks

	resigningUntil int // a tick
}

// New starts a node from what its disk holds. A stored snapshot is the first Record.
func New(config Config, stored Stored) (*Node, error) {
	n := &Node{Config: config, memory: raft.NewMemoryStorage(), offers: map[uint64]offer{}, known: map[uint64]bool{}, members: &protocol.Membership{Voters: config.Seeds}}
	if err := n.remember(stored); err != nil {
		return nil, fmt.Errorf("load the Raft log: %w", err)
	}
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        config.ID,
		Storage:                   n.memory,
		HeartbeatTick:             heartbeatTicks,
		ElectionTick:              quorumTicks,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             limits.PieceBytes,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          16 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{config.Log},
	})
	if err != nil {
		return nil, err
	}
	n.collect()
	n.recall(config.Memo, stored)
	n.beginRecovery()
	n.beginPledging()
	n.tickRecovery()
	return n, nil
}

// Tick tells the node that TickInterval has passed. A caller that has fallen
// behind should skip ticks, not make up for them.
func (n *Node) Tick() {
	if n.recovery.tooFewVoters {
		return
	}
	n.ticks++
	n.tickRecovery()
	if n.recovery.surveyed {
		n.tickElection()
	}
	if n.recovery.done && n.ticks%surveyTicks == 0 {
		n.seekVouchers()
	}
	n.tickPledging()
}

// Step takes a message from a peer, and may change it.
func (n *Node) Step(m Message) {
	switch n.notePresent(m.From); {
	case n.recovery.tooFewVoters:
	case m.Pledges != nil:
		n.hearPledges(m.From, m.Pledges)
	case m.Survey != nil:
		n.answer(m.From, m.Survey)
	case m.Report != nil:
		n.hear(m.From, m.Report)
	case n.shuns(m.From):
		n.putOff(m)
	case m.Raft.GetType() == msgCommitted:
		n.hearCommitted(m.Raft)
	case m.Raft != nil:
		if n.tellCandidate(m.Raft); !n.admit(m.Raft) {
			return
		}
		n.hearUnchanged(m.Raft)
		n.stepRaft(m.Raft)
		n.noteContact(m.Raft)
	}
}

// Propose appends a copy of data to the log. If a Record with the returned end is committed, it is this one.
func (n *Node) Propose(data []byte) (protocol.LogEnd, error) {
	if !n.Leading() || n.raft.Propose(data) != nil {
		return protocol.LogEnd{}, ErrNotLeading
	}
	return n.last(), nil
}

// Read asks a quorum to confirm that this node still leads. The token, or a later one, comes
// back in Reads unless it does not. The node must be Leading.
func (n *Node) Read(token uint64) {
	n.reading = &openRead{token, n.raft.BasicStatus().GetTerm()}
	n.raft.ReadIndex(encodeToken(token))
}

type openRead struct{ token, term uint64 }

// repeatRead is for a leader that has just become the only voter. The library confirms an open read only when a peer answers, which none may do again.
func (n *Node) repeatRead() {
	s := n.raft.BasicStatus()
	if n.reading != nil && n.reading.term == s.GetTerm() && s.RaftState == raft.StateLeader && len(n.members.Voters) == 1 {
		n.Read(n.reading.token)
	}
}

// Saved reports that a write, and each before it, is durable.
func (n *Node) Saved(w *Write) {
	if w == n.barrier {
		n.barrier = nil
	}
	n.noteSaved(w)
	for _, m := range w.then {
		if m.GetTo() == n.ID {
			_ = n.raft.Step(m) // it refuses only the replies of a node that was removed
			continue
		}
		n.noteAcknowledged(m)
		n.send(m)
	}
}

// Unreachable reports that a message to the peer was lost.
func (n *Node) Unreachable(peer uint64) { n.raft.ReportUnreachable(peer) }

// SnapshotSent reports whether the peer got the snapshot.
func (n *Node) SnapshotSent(peer uint64, ok bool) {
	status := raft.SnapshotFailure
	if ok {
		status = raft.SnapshotFinish
	}
	n.raft.ReportSnapshot(peer, status)
}

// Compact reports a durable snapshot of the state after r, and drops the
// records up to r but for about keepBytes, which slow peers may still want.
func (n *Node) Compact(r Record, keepBytes int) {
	n.collect()
	if _, err := n.memory.CreateSnapshot(r.Index, r.Metadata().ConfState, nil); err != nil {
		return // a later snapshot has come from the leader
	}
	first, _ := n.memory.FirstIndex()
	upTo := min(r.Index, n.raft.BasicStatus().Applied)
	if upTo < first {
		return
	}
	entries, _ := n.memory.Entries(first, upTo+1, math.MaxUint64)
	for ; upTo >= first && keepBytes > 0; upTo-- {
		keepBytes -= len(entries[upTo-first].Data) + entryOverheadBytes
	}
	_ = n.memory.Compact(upTo) // it fails if there is nothing to drop
}

const entryOverheadBytes = 128

// Metadata describes a snapshot of the state after r.
func (r Record) Metadata() *pb.SnapshotMetadata {
	return &pb.SnapshotMetadata{Index: &r.Index, Term: &r.Term, ConfState: &pb.ConfState{Voters: r.Members.Voters, Learners: r.Members.Learners}}
}

// Output returns the work that has gathered since the last call.
func (n *Node) Output() Output {
	n.collect()
	memo := n.newMemo()
	out := n.out
	out.Memo = memo
	if n.barrier != nil {
		n.out = Output{Committed: out.Committed, Reads: out.Reads}
		return Output{Memo: memo, Messages: out.Messages, Spends: out.Spends, Writes: out.Writes}
	}
	n.out, n.released = Output{}, n.handed
	return out
}

// Leading reports whether the node leads and has given out all that earlier leaders committed.
func (n *Node) Leading() bool {
	s := n.raft.BasicStatus()
	return s.RaftState == raft.StateLeader && n.released.Term == s.GetTerm()
}

// Status is a node's view of the group.
type Status struct {
	Term    uint64
	Leader  uint64 // 0 if none is known
	Commit  uint64
	Members *protocol.Membership
	// Unheard are the voters that a recovering node still waits for.
	Unheard []uint64
	// Recovered means that the node holds all that it may have forgotten.
	Recovered bool
	// Owed is a committed record that the node has heard of and lacks, or 0. The caller must remember it: see Config.
	Owed uint64
	// Forgot means that the disk was found damaged, empty or old, and does not yet hold all that it may have forgotten.
	Forgot bool
	// Damaged are the voters that have lost records which may have been committed, and which no voter has. The survey waits meanwhile.
	Damaged []uint64
	// SecondLog means that the node's log is not the one that the others have, so it takes no part.
	SecondLog bool
	// TooFewVoters means that the node counts fewer voters than a peer does, so it takes no more part.
	TooFewVoters bool
	// Pledged means that the node's machine may restart, though it hears only a bare quorum.
	Pledged bool
}

// Status returns the node's view.
func (n *Node) Status() Status {
	s := n.raft.BasicStatus()
	return Status{
		Term: s.GetTerm(), Leader: s.Lead, Commit: s.GetCommit(), Members: n.members, Unheard: n.unheard(), Recovered: n.recovery.done, Owed: n.owed(),
		Forgot: n.continuity.Forgot, Damaged: n.recovery.damaged, SecondLog: n.hasSecondLog(),
		TooFewVoters: n.recovery.tooFewVoters, Pledged: n.mayReboot(),
	}
}
