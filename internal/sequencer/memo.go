package sequencer

import (
	"context"
	"slices"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
)

// A memo is what a sequencer keeps in its machine's memory. Terms and indexes say nothing of another log's.
type memo struct {
	Log uint64
	*consensus.Memo
}

// recall returns the memo of the last life on this machine, if that was of the same log.
func (s *sequencer) recall() *consensus.Memo {
	var last memo
	if roster, _ := s.env.Roster(); !s.memo.Load(&last) || last.Log != roster.Log {
		return nil
	}
	return last.Memo
}

// output takes Raft's work. If the memo can't be brought up to date there is none, now or later, and the sequencer ends.
func (s *sequencer) output() consensus.Output {
	out := s.raft.Output()
	if out.Memo != nil && s.memoFailure == nil {
		s.memoFailure = s.memo.Save(memo{s.env.Server.Log.Load(), out.Memo})
	}
	if s.memoFailure != nil {
		s.env.Stop(s.memoFailure)
		return consensus.Output{}
	}
	return out
}

func (s *sequencer) giveUp(ctx context.Context, request *protocol.GiveUpRequest) (*protocol.None, error) {
	if slices.Contains(request.Names, s.env.Self.Name) {
		return nil, rpc.Errorf(rpc.Invalid, "%s is running", s.env.Self.Name)
	}
	var ids []uint64
	for _, name := range request.Names {
		ids = append(ids, idOf(name))
	}
	return onLoop(ctx, s, func() (*protocol.None, error) {
		if err := s.raft.GiveUp(ids); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%v", err)
		}
		if !s.status.Recovered {
			s.env.Log.Warn("the operator has given up on some sequencers, so this one does not wait for them", "names", request.Names)
		}
		return new(protocol.None), nil
	})
}
