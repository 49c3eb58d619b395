package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	machine "weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftloop"
	"weft.dev/weft/internal/sequencer/rejoin"
)

// prepare has a new leader take calls once it has applied all that came before,
// the log has a name, nobody is known to have seen more of it, and its time is known. Until then, each tick tries again.
func (s *sequencer) prepare() {
	l := s.lead
	if l.checking || s.notes.Read().Loss != nil {
		return
	}
	l.checking = true
	raftloop.Put(s.Ctx, s.applier.tasks, task{reads: []read{func(m *order.Machine, _ error) {
		named, seq, stamps, opening := s.applier.roster.Log != 0, m.Head().Seq, stampsOf(m), m.Opening()
		anonymous, revision := m.AnonymousQuota(), s.applier.roster.Revision()
		rules := max(cmp.Or(m.Head().Rules, compat.Rules.Newest), compat.Written) // a new log has none
		s.Post(func() {
			switch l.checking = false; {
			case s.lead != l || s.notes.Read().Loss != nil:
			case named && s.standstill.InDoubt() && !l.canvassed:
				l.checking = true
				go s.canvassAsLeader(l)
			case seq < s.relayedSeq:
				s.lost = fmt.Sprintf("the Raft log ends at batch %d, but this node has relayed batch %d: every sequencer has lost "+
					"saved transactions, and to go on would contradict them", seq, s.relayedSeq)
			case !named:
				_ = s.editor.NameLog() // it fails while the last try is under way
			case s.leadClock(stamps):
				l.open, l.rules = true, rules
				s.beginTenure(revision)
				s.inbox.openWith(opening)
				if filed := s.Env.Cluster.AnonymousQuota(); filed != anonymous {
					s.Env.Log.Info(`the anonymous quota is the log's, and not the cluster file's: change it with "weft team set anonymous"`, "file", filed, "log", anonymous)
				}
			case s.gap != nil:
				l.checking = true
				go s.canvassClocks(l)
			}
		})
	}}})
}

// canvassAsLeader lets a leadership open, unless it ends first or some node has a batch that the log lacks.
func (s *sequencer) canvassAsLeader(l *leadership) {
	answers := rejoin.Canvass(s.Loop, s.Env.Network.Members())
	err := s.examiner.ExamineAll(answers)
	end := s.examiner.Reached()
	s.Post(func() {
		if s.lead != l {
			return
		}
		if why := s.standstill.WaitsForKeepers(answers, end); why != "" {
			l.waitsFor = why
			time.AfterFunc(rejoin.ListenTime, func() { s.Post(func() { l.checking = false }) })
			return
		}
		s.hearReckonings(answers, end)
		s.hearSynchronised(answers)
		if err == nil {
			s.Env.Withdraw(protocol.TopicLogEnd)
		}
		l.checking, l.canvassed, l.waitsFor = false, err == nil, ""
	})
}

// serveCanvasses answers the other sequencers' canvasses.
func (s *sequencer) serveCanvasses() {
	protocol.AskProof.Handle(s.Env.Server, func(_ context.Context, question *protocol.Testimony) (*protocol.Testimony, error) {
		t := s.examiner.Testify(question)
		t.ReckonedMs = s.recalledTime(machine.Now()).Milliseconds()
		t.SynchronisedMs = s.synchronisedTime().Milliseconds()
		return t, nil
	})
}

// closeLeadership has a leader step down. If Raft still has it lead, it steps up again, and takes no calls until prepare lets it.
func (s *sequencer) closeLeadership() {
	if s.lead != nil {
		s.stepDown()
	}
}

// confirmedHead covers all that was saved before the call. Unlike a client's read, it does not need the leader to be open.
func (s *sequencer) confirmedHead() (*protocol.Head, error) {
	return rpc.Wait(s.Ctx, func(done func(*protocol.Head, error)) {
		err := s.Offer(func() {
			if s.lead == nil || len(s.lead.confirmations) >= maxConfirmations {
				done(nil, raftloop.ErrNotLeader)
				return
			}
			s.askQuorum(time.Now(), func(m *order.Machine, err error) {
				if err != nil {
					done(nil, err)
				} else {
					done(new(m.Head()), nil)
				}
			})
		})
		if err != nil {
			done(nil, err)
		}
	})
}
