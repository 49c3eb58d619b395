package sequencer

import (
	"context"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftloop"
	"weft.dev/weft/internal/sequencer/roster"
)

// promote gives a vote to a learner that has caught up.
func (s *sequencer) promote() {
	if len(s.Status.Members.Learners) == 0 {
		return
	}
	for _, f := range s.Raft.Followers() {
		leaves := f.ID == s.lead.demoted && time.Since(s.lead.demotedAt) < roster.ChangeTimeout // or else its removal has failed
		if !f.Voter && !leaves && f.Live && f.Match+raftloop.AbreastWithin >= s.Status.Commit {
			_, _ = s.Raft.ProposeChange(pb.ConfChangeAddNode, f.ID, nil) // the next tick tries again
			return
		}
	}
}

func (s *sequencer) demote(id uint64) error {
	if s.lead == nil {
		return raftloop.ErrNotLeader
	}
	s.lead.demoted, s.lead.demotedAt = id, time.Now()
	_, err := s.Raft.ProposeChange(pb.ConfChangeAddLearnerNode, id, nil)
	return err
}

// newEditor also adds the handler of upgrades, during which the roster must not change.
func (s *sequencer) newEditor() *roster.Editor {
	editor := roster.NewEditor(s.Loop, roster.Log{
		Look: s.look, Applied: s.examiner.AppliedRoster, TakesCalls: s.inbox.isOpen, PrunedBlock: s.applier.relay.PrunedBlock, Demote: s.demote,
		Proposed: s.beginTenure,
	})
	protocol.Upgrade.Handle(s.Env.Server, roster.InTurn(editor, s.upgrade))
	return editor
}

func (s *sequencer) look(ctx context.Context) (*roster.View, error) {
	return rpc.Wait(ctx, func(done func(*roster.View, error)) {
		s.inbox.addRead(func(m *order.Machine, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			r, _ := s.Env.Roster()
			r.Retired, r.Fleet = s.applier.roster.Retired, s.applier.roster.Fleet
			done(roster.NewView(r, s.applier.rosterAt, m), nil)
		})
	})
}
