package sequencer

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
)

// A recovery must know whether a damaged Raft log had requests that nothing else has. It compares batches, and not records.
// So the log is told the last batch that may have an irreplaceable one, before that record is written or heard of.

// An anchor is a record that has been applied, and the last batch by then.
type anchor struct{ index, seq uint64 }

// needWrites may count a few batches too many, since not every record has one.
func (s *sequencer) needWrites(writes []*consensus.Write) {
	from := *s.applier.anchor.Load()
	for _, w := range writes {
		for _, e := range w.Entries {
			if e.GetIndex() > from.index && e.GetType() == pb.EntryNormal && len(e.Data) > 0 && protocol.IsIrreplaceable(e.Data) {
				s.log.Need(from.seq + e.GetIndex() - from.index)
			}
		}
	}
}

// needApplied takes the record's index, since the applier's own may be ahead of the rules.
func (a *applier) needApplied(index uint64, isIrreplaceable bool) {
	seq := a.Head().Seq
	if isIrreplaceable {
		a.s.log.Need(seq)
	}
	a.anchor.Store(&anchor{index, seq})
}
