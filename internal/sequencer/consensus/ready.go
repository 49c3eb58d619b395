package consensus

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
)

// collect moves the library's pending work into the output.
func (n *Node) collect() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		var applied []*pb.Message
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				w := &Write{Stored: Stored{m.Snapshot, m.Entries, ready.HardState}, then: m.Responses}
				n.noteWrite(w)
				must(n.remember(w.Stored))
				n.out.Writes = append(n.out.Writes, w)
			case raft.LocalApplyThread:
				applied = m.Responses
			default:
				n.send(m)
			}
		}
		for _, read := range ready.ReadStates {
			token := binary.BigEndian.Uint64(read.RequestCtx)
			if n.out.Reads = append(n.out.Reads, token); n.reading != nil && n.reading.token == token {
				n.reading = nil
			}
		}
		n.handOut()
		for _, m := range applied {
			must(n.raft.Step(m))
		}
	}
}

// remember adds to the log in memory.
func (n *Node) remember(s Stored) error {
	if meta := s.Snapshot.GetMetadata(); meta.GetIndex() > 0 {
		if err := n.memory.ApplySnapshot(&pb.Snapshot{Metadata: meta}); err != nil {
			return err
		}
		n.handed = protocol.LogEnd{Term: meta.GetTerm(), Index: meta.GetIndex()}
		n.setMembers(meta.ConfState)
		if n.votersSince = n.handed.Index; n.handed.Index <= n.unchanged.through {
			n.votersSince = min(n.votersSince, n.unchanged.after)
		}
		n.out.Committed = append(n.out.Committed, Record{n.handed, Restored, s.Snapshot.Data, n.members})
	}
	if s.State != nil {
		if err := n.memory.SetHardState(s.State); err != nil {
			return err
		}
	}
	return n.memory.Append(s.Entries)
}

// handOut gives out what is committed. The library would wait until it is also
// on this node's disk, but a quorum has it, so one slow disk need delay nothing.
func (n *Node) handOut() {
	commit := n.raft.BasicStatus().GetCommit()
	if commit <= n.handed.Index {
		return
	}
	entries, err := n.memory.Entries(n.handed.Index+1, commit+1, math.MaxUint64)
	must(err)
	for _, e := range entries {
		n.handed = protocol.LogEnd{Term: e.GetTerm(), Index: e.GetIndex()}
		kind, data := Proposed, e.Data
		if e.GetType() == pb.EntryConfChange {
			kind, data = Changed, n.applyChange(e.Data)
			// Once a change is known, a removed member may vanish. A node that forgot
			// that it was committed would wait for that member at its next start.
			n.barrier = &Write{Stored: Stored{State: n.raft.BasicStatus().HardState}, Sync: true}
			n.out.Writes = append(n.out.Writes, n.barrier)
		}
		n.out.Committed = append(n.out.Committed, Record{n.handed, kind, data, n.members})
	}
}

// last returns the end of the log, durable or not.
func (n *Node) last() protocol.LogEnd {
	n.collect()
	index, _ := n.memory.LastIndex()
	term, _ := n.memory.Term(index)
	return protocol.LogEnd{Term: term, Index: index}
}

func (n *Node) send(m *pb.Message) {
	if m.GetTo() != nobody && !n.repeats(m) {
		n.tellUnchanged(m)
		n.out.Messages = append(n.out.Messages, Message{From: n.ID, To: m.GetTo(), Raft: m})
	}
}

// An offer is the last records that were sent to a peer.
type offer struct {
	after protocol.LogEnd // with the leader's term
	tick  int
}

// repeats reports whether m offers what has only just been offered. Until a peer
// has accepted records, the library sends up to a megabyte for each heartbeat
// that it answers; and one that wakes from a pause answers hundreds at once.
func (n *Node) repeats(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp || len(m.Entries) == 0 {
		return false
	}
	last, after := n.offers[m.GetTo()], protocol.LogEnd{Term: m.GetTerm(), Index: m.GetIndex()}
	if last.after == after && n.ticks-last.tick < heartbeatTicks {
		return true
	}
	n.offers[m.GetTo()] = offer{after, n.ticks}
	return false
}

func encodeToken(token uint64) []byte { return binary.BigEndian.AppendUint64(nil, token) }

// must crashes on an error that only a broken invariant can cause.
func must(err error) {
	if err != nil {
		panic("consensus: " + err.Error())
	}
}

// raftLogger passes on the library's log. Its routine lines are for debugging only.
type raftLogger struct{ log *slog.Logger }

func (l raftLogger) Debug(...any)                {}
func (l raftLogger) Debugf(string, ...any)       {}
func (l raftLogger) Info(v ...any)               { l.log.Debug(fmt.Sprint(v...)) }
func (l raftLogger) Infof(f string, v ...any)    { l.log.Debug(fmt.Sprintf(f, v...)) }
func (l raftLogger) Warning(v ...any)            { l.log.Warn(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(f string, v ...any) { l.log.Warn(fmt.Sprintf(f, v...)) }
func (l raftLogger) Error(v ...any)              { l.log.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.log.Error(fmt.Sprintf(f, v...)) }
func (l raftLogger) Fatal(v ...any)              { panic(fmt.Sprint(v...)) }
func (l raftLogger) Fatalf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
func (l raftLogger) Panic(v ...any)              { panic(fmt.Sprint(v...)) }
func (l raftLogger) Panicf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
