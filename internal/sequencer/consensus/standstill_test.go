package consensus

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A disk from while a sequencer was being added names it only as a learner.
func TestALearnerIsHeardBeforeALoneVoterLeads(t *testing.T) {
	w := newWorld(t, 1, 1)
	first, _ := w.roles()
	change := func(kind pb.ConfChangeType, m *machine) {
		w.until("a change is proposed", func() bool { _, err := first.ProposeChange(kind, m.id, nil); return err == nil })
		w.progress(first, m)
	}
	second := w.add()
	change(pb.ConfChangeAddLearnerNode, second)
	old := first.disk
	change(pb.ConfChangeAddNode, second)
	third := w.add()
	change(pb.ConfChangeAddLearnerNode, third)
	change(pb.ConfChangeAddNode, third)

	w.isolate(first)
	first.disk = old
	w.start(first)
	w.run(200) // the world fails the test if it commits anything of its own
	if unheard := first.Status().Unheard; !slices.Equal(unheard, []uint64{second.id}) {
		t.Errorf("it waits for %v", unheard)
	}
	w.heal()
	w.progress(w.machines...)
}

func TestAMissingRecordIsRememberedAcrossRestarts(t *testing.T) {
	w := newWorld(t, 1, 3)
	holder, others := w.roles()
	wiped, laggard := others[0], others[1]
	w.isolate(laggard)
	w.progress(holder, wiped)
	wiped.disk = Stored{}
	w.start(wiped)
	survey(wiped, holder)
	config := Config{ID: wiped.id, Seeds: w.seeds, Committed: wiped.Status().Owed, Rand: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler)}

	holder.disk, w.flight = Stored{}, nil
	for _, m := range w.machines {
		w.start(m)
	}
	wiped.Node, _ = New(config, wiped.disk)
	w.heal()
	w.run(500) // the world fails the test if anything else is committed in the lost places
	if laggard.Leading() || laggard.Status().Owed == 0 {
		t.Errorf("the one without the records has %+v", laggard.Status())
	}
}

// That is the log of a sequencer which went back, led apart from the others, and has a later term to show for it.
func TestNoVoteForALogThatEndsBeforeTheCommit(t *testing.T) {
	w := newWorld(t, 1, 3)
	leader, others := w.roles()
	voter, outvoted := others[0], others[1]
	voter.Disconnected(leader.id)
	term := voter.Status().Term + 5
	voter.Step(Message{Raft: &pb.Message{Type: pb.MsgVote.Enum(), From: &outvoted.id, Term: &term, LogTerm: new(term - 1), Index: new(voter.Status().Commit - 1)}})
	if voter.raft.BasicStatus().GetVote() == outvoted.id && voter.Status().Term == term {
		t.Error("it got the vote")
	}
}

func TestAFounderMayDieBeforeItHasSavedAnything(t *testing.T) {
	w := newWorld(t, 1, 3)
	founder, others := w.machines[0], w.machines[1:]
	survey(founder, others...)
	founder.Output() // its write is lost
	for _, m := range others {
		survey(m, founder)
	}
	if owed := others[0].Status().Owed; owed != 1 {
		t.Fatalf("the others have heard of record %d", owed)
	}
	w.start(founder)
	for _, m := range others {
		m.Node, _ = New(Config{ID: m.id, Seeds: w.seeds, Committed: 1, Rand: m.Rand, Log: m.Log}, m.disk)
	}
	w.progress(w.machines...)
}
