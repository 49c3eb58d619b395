package rejoin

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/raftloop"
)

const meetPause = 200 * time.Millisecond

// Strangers deals with sequencers that may have another log, or do not know this one. Its methods run on the loop.
type Strangers struct {
	*raftloop.Loop
	examiner *Examiner
	notes    *Notebook
	meeting  map[uint64]bool      // peers whose log the sequencers are being asked about
	toldAt   map[uint64]time.Time // when each peer was last told of the roster
}

// NewStrangers returns one that has met nobody.
func NewStrangers(e *Examiner) *Strangers {
	return &Strangers{Loop: e.Loop, examiner: e, notes: e.notes, meeting: map[uint64]bool{}, toldAt: map[uint64]time.Time{}}
}

// SharesLog reports whether a message may be taken. An empty sequencer is called by those of any log. It takes the report
// of one that has a log only once it follows that too, and takes no part in Raft without reports. Its survey asks again.
func (s *Strangers) SharesLog(connection context.Context, m consensus.Message) bool {
	theirs, ours := rpc.CallerLog(connection), s.Env.Server.Log.Load()
	switch {
	case theirs != 0 && ours != 0 && theirs != ours: // the call was admitted before this node had a log
		return false
	case m.Report == nil:
	case theirs != 0 && ours == 0:
		s.notes.noteCommit(theirs, s.Raft.CommitOf(m.Report))
		s.meet(m.From)
		return false
	default:
		s.Raft.Owe(s.notes.Read().CommitsHeard.of(ours))
	}
	return true
}

// meet has this sequencer follow a peer's log, if that is the network's.
func (s *Strangers) meet(id uint64) {
	peer := s.Member(id)
	if peer == nil || s.meeting[id] {
		return
	}
	s.meeting[id] = true
	go func() {
		s.Env.Meet(s.Ctx, peer)
		wait.For(s.Ctx, meetPause)
		s.Post(func() { delete(s.meeting, id) })
	}()
}

// TellStranger shows the roster and the log's end to a peer that refuses this sequencer as unknown.
// That one has gone back to before this one was added, and may be about to lead a log of its own.
func (s *Strangers) TellStranger(peer *peers.Member, refusal error) {
	id := raftloop.IDOf(peer.Name)
	if rpc.CodeOf(refusal) != rpc.NotMember || time.Since(s.toldAt[id]) < ListenTime/6 {
		return
	}
	s.toldAt[id] = time.Now()
	go func() { // the roster's lock may wait for the disk
		protocol.ShowProof.Go(peer.Peer, s.Env.Testify(new(protocol.Testimony), s.examiner.Reached()), func(*protocol.Ruling, error) {})
	}()
}
