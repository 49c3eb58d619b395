package sequencer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
)

// A raftMemo is what a sequencer keeps in its machine's memory. Terms and indexes say nothing of another log's.
type raftMemo struct {
	Log       uint64
	SawGrowth bool          // see witness
	Reckoning time.Duration `json:",omitempty"` // see clock.Reckoning
	Rebooted  bool          `json:",omitempty"` // see standstill
	*consensus.Memo
}

// recall returns the memo of the last life on this machine, if that was of the same log.
func (s *sequencer) recall() *consensus.Memo {
	var last raftMemo
	if !s.memo.Load(&last) || last.Log != s.env.Server.Log.Load() {
		s.standstill.rebooted = true
		return nil
	}
	s.standstill.rebooted = last.Rebooted
	s.witness.sawGrowth.Store(last.SawGrowth)
	s.recalledReckoning = last.Reckoning
	return last.Memo
}

// output takes Raft's work. If the memo can't be brought up to date there is none, now or later, and the sequencer ends.
func (s *sequencer) output() consensus.Output {
	out := s.raft.Output()
	if out.Memo != nil && s.memoFailure == nil {
		s.memoFailure = s.memo.Save(raftMemo{s.env.Server.Log.Load(), s.witness.sawGrowth.Load(), cmp.Or(s.clock.Reckoning(), s.recalledReckoning), s.standstill.rebooted, out.Memo})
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
		if m := s.env.Network.Member(name); m == nil || !keepsData(m) {
			ids = append(ids, idOf(name))
		}
	}
	return onLoop(ctx, s, func() (*protocol.None, error) {
		if err := s.raft.GiveUp(ids); err != nil && ids != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%v", err)
		}
		for _, name := range request.Names {
			s.standstill.givenUp[name] = true
		}
		if !s.status.Recovered || s.inDoubt() {
			s.env.Log.Warn("the operator has given up on some nodes, so this one does not wait for them", "names", request.Names)
		}
		return new(protocol.None), nil
	})
}
