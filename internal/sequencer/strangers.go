package sequencer

import (
	"context"
	"maps"
	"time"

	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/consensus"
)

const meetPause = 200 * time.Millisecond

// sharesLog reports whether a message may be taken. An empty sequencer is called by those of any log. It takes the report
// of one that has a log only once it follows that too, and takes no part in Raft without reports. Its survey asks again.
func (s *sequencer) sharesLog(connection context.Context, m consensus.Message) bool {
	theirs, ours := rpc.CallerLog(connection), s.env.Server.Log.Load()
	switch {
	case theirs != 0 && ours != 0 && theirs != ours: // the call was admitted before this node had a log
		return false
	case m.Report == nil:
	case theirs != 0 && ours == 0:
		s.noteCommit(theirs, s.raft.CommitOf(m.Report))
		s.meet(m.From)
		return false
	default:
		s.raft.Owe(s.notes.read().CommitsHeard.of(ours))
	}
	return true
}

// meet has this sequencer follow a peer's log, if that is the network's.
func (s *sequencer) meet(id uint64) {
	peer := s.member(id)
	if peer == nil || s.transport.meeting[id] {
		return
	}
	s.transport.meeting[id] = true
	go func() {
		s.env.Meet(s.ctx, peer)
		wait.For(s.ctx, meetPause)
		s.post(func() { delete(s.transport.meeting, id) })
	}()
}

// commits has a committed record of each of some logs. It is never changed in place.
type commits map[uint64]uint64

func (c *commits) of(log uint64) uint64 {
	if c == nil {
		return 0
	}
	return (*c)[log]
}

// noteCommit keeps a commit in case its log proves to be the network's, by when the peer may have lost its disk.
func (s *sequencer) noteCommit(log, commit uint64) {
	s.notes.change(func(n *notes) {
		if commit <= n.CommitsHeard.of(log) {
			return
		}
		heard := commits{}
		if n.CommitsHeard != nil {
			heard = maps.Clone(*n.CommitsHeard)
		}
		heard[log], n.CommitsHeard = commit, &heard
	})
}
