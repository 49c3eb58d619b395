package sim

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
)

// A quorum watches the messages that reach a sequencer. A leader must commit only what a majority has
// acknowledged, not counting a follower that has since said that it restarted, and so may have lost its disk.
//
// A leader that counted such a follower would lose nothing by that alone, since the follower then refuses to vote
// for a log without the record. So no client could tell, and it has to be watched for here.
type quorum struct {
	lives        map[uint64]uint64
	acknowledged map[uint64]protocol.LogEnd // by follower, with the leader's term
	last         consensus.Status
}

func newQuorum() quorum {
	return quorum{lives: map[uint64]uint64{}, acknowledged: map[uint64]protocol.LogEnd{}}
}

func (s *sequencer) overhear(m consensus.Message) {
	switch q, known := &s.quorum, s.quorum.acknowledged[m.From]; {
	case m.Survey != nil && m.Survey.Life != q.lives[m.From]:
		if s.leads != 0 && known.Term == s.leads && known.Index > q.last.Commit {
			s.w.mark("follower restarts after acknowledging what is not yet committed", s, m.From)
		}
		q.lives[m.From] = m.Survey.Life
		delete(q.acknowledged, m.From)
	case m.Raft.GetType() != pb.MsgAppResp || m.Raft.GetReject():
	case m.Raft.GetTerm() > known.Term || m.Raft.GetTerm() == known.Term && m.Raft.GetIndex() > known.Index:
		q.acknowledged[m.From] = protocol.LogEnd{Term: m.Raft.GetTerm(), Index: m.Raft.GetIndex()}
	}
}

func (s *sequencer) checkCommit(now consensus.Status) {
	q := &s.quorum
	if q.last.Leader == s.id && now.Leader == s.id && now.Term == q.last.Term && now.Commit > q.last.Commit {
		holders := 1
		for _, end := range q.acknowledged {
			if end.Term == now.Term && end.Index >= now.Commit {
				holders++
			}
		}
		if holders <= len(s.w.sequencers)/2 {
			failf("P1: %v commits record %d, which it knows only %d sequencers to have", s, now.Commit, holders)
		}
	}
	q.last = now
}
