package rejoin

import (
	"cmp"
	"time"

	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/sequencer/clock"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// A memoContent is what a sequencer keeps in its machine's memory. Terms and indexes say nothing of another log's.
type memoContent struct {
	Log       uint64
	SawGrowth bool          // see ProofMemo
	Reckoning time.Duration `json:",omitempty"` // see clock.Reckoning
	Rebooted  bool          `json:",omitempty"` // see Standstill
	*consensus.Memo
}

// A RaftMemo keeps what Raft has promised in the machine's memory, which outlasts the process and any change of its disk.
type RaftMemo struct {
	*raftloop.Loop
	standstill *Standstill
	memo       *memo.Memo
	reckoning  time.Duration // set by Recall
	failure    error         // belongs to the loop
}

// OpenRaftMemo must be followed by Recall, before Raft starts.
func OpenRaftMemo(s *Standstill) *RaftMemo {
	return &RaftMemo{Loop: s.Loop, standstill: s, memo: s.Env.OpenMemo()}
}

// Close leaves the memo for the next life.
func (m *RaftMemo) Close() { m.memo.Close() }

// Reckoning is the clock's, in the last life on this machine that had one, or 0.
func (m *RaftMemo) Reckoning() time.Duration { return m.reckoning }

// Recall returns the memo of the last life on this machine, if that was of the same log.
func (m *RaftMemo) Recall() *consensus.Memo {
	var last memoContent
	if !m.memo.Load(&last) || last.Log != m.Env.Server.Log.Load() {
		m.standstill.rebooted = true
		return nil
	}
	m.standstill.rebooted = last.Rebooted
	m.standstill.proofMemo.sawGrowth.Store(last.SawGrowth)
	m.reckoning = last.Reckoning
	return last.Memo
}

// Output takes Raft's work. If the memo can't be brought up to date there is none, now or later, and the sequencer ends.
func (m *RaftMemo) Output(c *clock.Clock) consensus.Output {
	out := m.Raft.Output()
	if out.Memo != nil && m.failure == nil {
		m.failure = m.memo.Save(memoContent{m.Env.Server.Log.Load(), m.standstill.proofMemo.sawGrowth.Load(), cmp.Or(c.Reckoning(), m.reckoning), m.standstill.rebooted, out.Memo})
	}
	if m.failure != nil {
		m.Env.Stop(m.failure)
		return consensus.Output{}
	}
	return out
}
