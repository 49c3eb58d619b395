package rejoin

import (
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
)

// A machine that is put back to when it had the only sequencer is, in all that it holds and hears, one that has only lost power.
// So a lone voter whose machine has restarted begins no term by itself. It asks during its survey, where it can still learn
// of added sequencers from any that calls it, and follow them.

var loneQuestion = node.Question{
	Topic:   protocol.TopicLone,
	Unknown: "whether its disk is the one that it last ran on, since its machine has restarted and it knows of no other sequencer",
	Risk:    "it leads a second log, which lacks saved transactions",
	Instead: "put back the newest disk; or, if the network has more sequencers by now, start them, or give this one the present cluster file",
}

// loneEndQuestion is for a Raft log whose end is in doubt. A saved record may be on no other node, so no answer of theirs settles it.
func loneEndQuestion(rebooted bool) node.Question {
	q := node.Question{
		Topic:   protocol.TopicLone,
		Unknown: "whether the end of its Raft log is undamaged, since nothing says how far that was synced, and no other sequencer has a copy",
		Risk:    "the last saved transactions are lost",
		Instead: "if the disk has had errors, put back a sound copy from after the sequencer stopped",
	}
	if rebooted {
		q.Unknown, q.Risk, q.Instead = loneQuestion.Unknown+"; and "+q.Unknown, loneQuestion.Risk, loneQuestion.Instead
	}
	return q
}

// mayLeadAlone is for a survey that could end but for this.
func (s *Standstill) mayLeadAlone() bool {
	recalled := s.proofMemo.proof.Load()
	switch s.aloneFor = ""; {
	case len(s.Seeds()) > 1:
	case concerns(s.Env, recalled) && recalled.Roster > s.Env.Network.Revision():
		s.aloneFor = "this machine has seen a newer list of nodes than its disk has, so that disk is an old one, and the sequencers may have lost saved transactions: " +
			loneQuestion.Instead + ". If no newer disk is left, recover the network"
	case s.log.EndIsInDoubt():
		if !s.Env.Confirmed(loneEndQuestion(s.rebooted)) {
			s.aloneFor = `waiting for the operator, in case the end of the only Raft log is damaged; see "weft confirm"`
		}
	case s.rebooted && !s.Env.Confirmed(loneQuestion):
		s.aloneFor = `waiting for the operator, in case this disk is an old one: the only sequencer's machine has restarted; see "weft confirm"`
	}
	return s.aloneFor == ""
}

// endLoneWait is for when other sequencers are known, or the survey has ended.
func (s *Standstill) endLoneWait() {
	s.aloneFor = ""
	s.Env.Withdraw(protocol.TopicLone)
}
