package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/lab/known"
)

// trickle has all that the leader sends wait behind a record that is arriving, for some ticks or until another leads.
func (w *world) trickle(leader *machine, ticks int) (kept bool) {
	for range ticks {
		for _, m := range w.machines {
			if m != leader && m.Node != nil {
				w.cut[[2]uint64{leader.id, m.id}] = true
				m.Arriving(leader.id)
			}
		}
		w.tick()
		if !leader.Leading() || slices.ContainsFunc(w.machines, func(m *machine) bool { return m != leader && m.Node != nil && m.Leading() }) {
			return false
		}
	}
	return true
}

// slowLeader returns the first leader that keeps the lead though it is slow, and how many lost it before.
func (w *world) slowLeader() (leader *machine, deposed int) {
	for ; deposed < 10; deposed++ {
		leader, _ = w.roles()
		if w.trickle(leader, 5*quorumTicks) {
			return leader, deposed
		}
		w.heal()
	}
	w.t.Fatal("one slow leader after another is deposed")
	return nil, 0
}

func TestASlowLeaderIsBorneOnlyOnceNoMinorityIsToBlame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		size := 3 + 2*int(seed%2)
		w := newWorld(t, seed, size)
		leader, deposed := w.slowLeader()
		if deposed < size/2 {
			t.Fatalf("seed %d: of %d sequencers, only %d slow leaders were replaced", seed, size, deposed)
		}
		// Its bytes stop, so it is silent like any other.
		others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == leader })
		if ticks := w.progress(others...); ticks > 4*silenceTicks {
			t.Fatalf("seed %d: the others took %d ticks to replace it", seed, ticks)
		}
		w.heal()
		w.run(slowMemoryTicks + 1)
		leader, _ = w.roles()
		if w.trickle(leader, 2*quorumTicks) {
			t.Fatalf("seed %d: a lone slow leader is borne, long after the others", seed)
		}
	}
}

// Every record is slow to arrive, but none holds up the heartbeats for long.
func TestRecordsThatDeposeNobodyExcuseNoLaterLeader(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(t, seed, 3+2*int(seed%2))
		lag := func(ticks int) *machine {
			leader, followers := w.roles()
			for range ticks {
				w.tick()
				for _, m := range followers {
					m.Arriving(leader.id)
				}
			}
			return leader
		}
		for range 3 {
			lag(quorumTicks).Resign()
			w.run(silenceTicks)
		}
		if w.trickle(lag(quorumTicks), 2*quorumTicks) {
			t.Fatalf("seed %d: the first leader that is too slow keeps the lead", seed)
		}
		w.heal()
		if w.trickle(lag(slowMemoryTicks+quorumTicks), 2*quorumTicks) {
			t.Fatalf("seed %d: a lone slow leader is borne, long after another", seed)
		}
	}
}

func TestASignOfLifeConfirmsNothingAndAsksForNothing(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, 3)
		leader, _ := w.slowLeader()
		end, reads, followers := w.end, w.counts["reads"], leader.Followers()
		w.work()
		for _, f := range followers {
			leader.Unreachable(f.ID) // so that it probes, and would send the record again at each answer to a heartbeat
		}
		w.tick()
		for range 5 * quorumTicks {
			for _, m := range w.machines {
				if m != leader {
					m.Arriving(leader.id)
				}
			}
			w.tick()
			leader.collect()
			if slices.ContainsFunc(leader.out.Messages, func(m Message) bool { return m.Raft.GetType() == pb.MsgApp }) {
				t.Fatalf("seed %d: the leader sends records again", seed)
			}
		}
		if !leader.Leading() || w.end != end || w.counts["reads"] != reads {
			t.Fatalf("seed %d: leads %v, committed %d records, confirmed %d reads", seed, leader.Leading(), w.end-end, w.counts["reads"]-reads)
		}
		for i, f := range leader.Followers() {
			if f.Match != followers[i].Match {
				t.Fatalf("seed %d: a follower's match went from %d to %d", seed, followers[i].Match, f.Match)
			}
		}
		w.heal()
		w.progress(w.machines...)
	}
}

// The world checks each record and each read.
func TestFalseReportsOfArrivalsBreakNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 3+2*int(seed%2))
			w.roles()
			w.loss, w.delay = 0.05, 0.3
			for range 20 {
				w.heal()
				w.isolate(w.machines[w.rand.IntN(len(w.machines))])
				chance := w.rand.Float64() / 5
				for range 100 {
					for _, m := range w.machines {
						if w.rand.Float64() < chance {
							m.Arriving(cmp.Or(m.election.leader, 1))
						}
					}
					w.run(1)
				}
			}
			w.heal()
			w.progress(w.machines...)
		})
	}
}

// Each record holds up the heartbeats for longer than a follower is loyal, but not until it stands.
func TestRecordsThatNearlyDeposeALeaderExcuseNoLaterOne(t *testing.T) {
	w := newWorld(t, 0, 3)
	lag := func() *machine {
		leader, _ := w.roles()
		if !w.trickle(leader, loyalTicks+1) {
			t.Fatal("setting up: the record has deposed the leader")
		}
		w.heal()
		w.run(quorumTicks)
		return leader
	}
	lag().Resign()
	w.run(silenceTicks)
	if w.trickle(lag(), 2*quorumTicks) {
		t.Error("the first leader that is too slow keeps the lead")
	}
}

// Nobody can be elected until the record is through, and so it comes whole in the term of a leader that has resigned.
func TestASlowLeaderIsBorneByABareMajority(t *testing.T) {
	for seed := range uint64(50) {
		size := 3 + 2*int(seed%2)
		w := newWorld(t, seed, size)
		first, followers := w.roles()
		for _, m := range followers[:size/2] {
			m.Node = nil
		}
		up := append(followers[size/2:], first)
		for deposed := 0; ; deposed++ {
			w.progress(up...)
			leader := up[slices.IndexFunc(up, func(m *machine) bool { return m.Leading() })]
			term := leader.Status().Term
			if w.trickle(leader, 5*quorumTicks) {
				break
			} else if deposed == 10 {
				t.Fatalf("seed %d: one slow leader after another resigns", seed)
			}
			for _, m := range up {
				if m != leader { // what waited behind the record
					m.Step(Message{From: leader.id, To: m.id, Raft: &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &leader.id, To: &m.id, Term: &term}})
				}
			}
			w.heal()
		}
	}
}

// A follower answers heartbeats at once, but a record only once its disk has that.
func TestARecordIsSentOnceToAFollowerWhoseDiskIsSlow(t *testing.T) {
	w := newWorld(t, 0, 3)
	leader, followers := w.roles()
	slow := followers[0]
	w.run(heartbeatTicks)
	leader.Unreachable(slow.id) // so that it probes, as after an election
	if _, err := leader.Propose([]byte("large")); err != nil {
		t.Fatal(err)
	}
	copies := 0
	for range 10 * heartbeatTicks {
		leader.Tick()
		for _, m := range w.machines {
			m.collect()
			messages := m.out.Messages
			m.out.Messages = nil
			for _, message := range messages {
				if message.To == slow.id {
					copies += len(message.Raft.GetEntries())
				}
				w.deliver(message)
			}
		}
	}
	if copies != 1 {
		t.Errorf("it was sent %d times", copies)
	}
	w.progress(w.machines...)
}

// Where all that goes to a node shares one queue, other senders' records delay each message whole, so no part of it is seen to arrive.
func TestTheLogGoesOnThoughEveryMessageQueuesForASecond(t *testing.T) {
	known.Bug(t, 511).FailsWith("no record is saved")
	w := newWorld(t, 1, 3)
	w.roles()
	var queued [100][]Message
	var end uint64
	for tick := range 6000 {
		w.work()
		for _, m := range w.machines {
			m.Tick()
			w.serve(m)
		}
		due := queued[tick%len(queued)]
		queued[tick%len(queued)], w.flight = w.flight, nil
		for _, message := range due {
			w.deliver(message)
		}
		if tick == 1000 {
			end = w.end
		}
	}
	if w.end == end {
		t.Error("no record is saved")
	}
}
