package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"weft.dev/weft/internal/model/notary"
	"weft.dev/weft/internal/model/protocol"
)

// A spendCall is on its way to a notary, or back if it has a reply.
type spendCall struct {
	Spend
	from  *machine
	life  *Node
	reply *protocol.SpendReply
}

// withNotaries is withMemos beside two nodes that are no sequencers.
func withNotaries(t *testing.T, seed uint64, size int) (w *world, leader *machine, others []*machine) {
	w, leader, others = withMemos(t, seed, size)
	w.outsiders = []*machine{{id: 101, book: notary.New(1)}, {id: 102, book: notary.New(2)}}
	w.run(3 * pledgeTicks)
	return w, leader, others
}

// notarize tells each node which notaries it reaches, and moves the calls of those one hop.
func (w *world) notarize() {
	if w.outsiders == nil {
		return
	}
	up := append(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.Node == nil }), w.outsiders...)
	for _, m := range w.machines {
		if m.Node != nil && m.ticks%cmp.Or(w.seekNotariesTicks, 2*pledgeTicks) == 0 {
			m.Notaries = nil
			for _, n := range up {
				if late := w.lateness > 0 && w.rand.Float64() < w.lateness; n == m || !late && !w.cut[[2]uint64{m.id, n.id}] {
					m.Notaries = append(m.Notaries, protocol.Notary{ID: n.id, Life: n.book.Spend(protocol.SpendRequest{}).Life, Machine: n.id})
				}
			}
		}
	}
	calls := w.spends
	w.spends = nil
	for _, call := range calls {
		switch i := slices.IndexFunc(up, func(m *machine) bool { return m.id == call.Notary }); {
		case w.rand.Float64() < w.delay:
			w.spends = append(w.spends, call)
		case w.cut[[2]uint64{call.from.id, call.Notary}] || w.rand.Float64() < w.loss:
		case call.reply == nil && i >= 0:
			call.reply = new(up[i].book.Spend(call.SpendRequest))
			w.spends = append(w.spends, call)
		case call.reply != nil && call.from.Node == call.life:
			call.from.Spent(call.Spend, *call.reply)
		}
	}
}

// checkPledge is for a life that has just ended its survey. It may rely on no pledge but that of the last life that did.
func (w *world) checkPledge(m *machine) {
	if _, _, ok := m.pledged(); ok {
		w.counts["pledges"]++
		if !slices.ContainsFunc(m.pledging.earlier, func(s *spending) bool { return s.ID.Life == m.tookPart }) {
			w.t.Fatalf("node %d relies on a pledge, though it has taken part since", m.id)
		}
	}
}

func (w *world) reboot(m *machine, disk Stored) { w.moveBack(m, machine{disk: disk}) }

func (w *world) awaitPledges(machines ...*machine) {
	w.t.Helper()
	w.run(2 * absentTicks)
	for _, m := range machines {
		if m.pledging.own == nil {
			w.t.Fatalf("node %d has made no pledge", m.id)
		}
	}
}

func TestMachinesRebootInTurnWhileAMinorityIsDead(t *testing.T) {
	t.Parallel()
	for size := 3; size <= 7; size++ {
		for _, old := range []bool{false, true} {
			w, leader, others := withNotaries(t, 1, size)
			all, dead, copies := append([]*machine{leader}, others...), (size-1)/2, map[*machine]Stored{}
			for i, m := range all {
				if copies[m] = m.disk; i < dead {
					m.Node = nil
				}
			}
			for _, m := range slices.Repeat(all[dead:], 2) {
				if w.awaitPledges(all[dead:]...); !old {
					copies[m] = m.disk
				}
				w.reboot(m, copies[m])
				w.progress(all[dead:]...)
			}
		}
	}
}

// The absent voter returns as the holder is cut off. They save records, and then the pledger comes back to the holder without those.
func TestAPledgeThatHasEndedProvesNothing(t *testing.T) {
	for _, how := range []string{"it ends it", "its next process ends it", "the notaries restart", "its next life hears all"} {
		t.Run(how, func(t *testing.T) {
			w, absent, others := withNotaries(t, 1, 3)
			pledger, holder := others[0], others[1]
			w.part(absent)
			w.awaitPledges(others...)
			old := pledger.disk
			switch w.part(holder); how {
			case "its next process ends it":
				w.start(pledger)
			case "its next life hears all":
				w.reboot(pledger, old)
				pledge := holder.pledging.held[pledger.id]
				clear(holder.pledging.held) // the messages that return it are lost
				survey(pledger, absent, holder)
				holder.pledging.held[pledger.id] = pledge
			}
			w.progress(absent, pledger)
			for i := 0; i < len(w.outsiders) && how == "the notaries restart"; i++ {
				w.outsiders[i].book = notary.New(w.rand.Uint64())
			}
			w.part(absent)
			w.flight, w.spends = nil, nil
			w.reboot(pledger, old)
			w.stall(pledger)
			w.heal()
			w.progress(w.machines...)
		})
	}
}

// The voter that was absent has not counted the life elsewhere.
func TestAMemoProvesNothingOnceALifeElsewhereHasReliedOnItsPledge(t *testing.T) {
	w, absent, others := withNotaries(t, 1, 3)
	mover, holder := others[0], others[1]
	w.part(absent)
	w.awaitPledges(others...)
	left := w.move(mover)
	w.part(holder)
	w.moveBack(mover, left)
	w.stall(mover)
}

// The holder has the pledge, but not yet what the pledger saved with the absent voter before that.
func TestAPledgeCoversWhatWasPromisedBeforeIt(t *testing.T) {
	w, absent, others := withNotaries(t, 1, 3)
	pledger, holder := others[0], others[1]
	old := pledger.disk
	w.part(holder)
	w.progress(absent, pledger)
	w.part(absent)
	w.flight = nil
	pledger.Disconnected(absent.id)
	pledger.election.standIn = absentTicks
	w.until("the holder has the pledge", func() bool { return holder.pledging.held[pledger.id] != nil })
	w.reboot(pledger, old)
	if w.run(500); w.counts["pledges"] == 0 || pledger.Status().Recovered {
		t.Fatalf("it has relied on %d pledges, and has %+v", w.counts["pledges"], pledger.Status())
	}
	w.heal()
	w.progress(w.machines...)
}

// replacePledge loses what the pledger sends, so that its holder has only the replaced pledge.
func (w *world) replacePledge(pledger, holder *machine) {
	w.cut[[2]uint64{pledger.id, w.outsiders[0].id}] = true
	w.cut[[2]uint64{pledger.id, holder.id}] = true
	pledger.Notaries = slices.DeleteFunc(slices.Clone(pledger.Notaries), func(n protocol.Notary) bool { return n.ID == w.outsiders[0].id })
	if w.run(1); pledger.pledging.replaced == nil {
		w.t.Fatal("it has replaced no pledge")
	}
}

func TestAReplacedPledgeBindsUntilItIsSpent(t *testing.T) {
	w, absent, others := withNotaries(t, 1, 3)
	pledger, holder := others[0], others[1]
	w.part(absent)
	w.awaitPledges(others...)
	w.replacePledge(pledger, holder)
	w.part(holder)
	for _, outsider := range w.outsiders {
		w.cut[[2]uint64{pledger.id, outsider.id}] = true
	}
	w.run(50)
	pledger.Spent(Spend{SpendRequest: protocol.SpendRequest{Pledge: pledger.pledging.own.ID}}, protocol.SpendReply{})
	end := w.end
	if w.run(500); w.end != end {
		t.Fatal("it has saved records that its next life would not look for")
	}
}

func TestAMemoProvesNothingOnceALifeElsewhereHasReliedOnItsReplacedPledge(t *testing.T) {
	w, absent, others := withNotaries(t, 1, 3)
	mover, holder := others[0], others[1]
	w.part(absent)
	w.awaitPledges(others...)
	w.replacePledge(mover, holder)
	w.heal()
	w.part(absent)
	left := w.move(mover)
	w.part(holder)
	w.moveBack(mover, left)
	w.stall(mover)
}

// Most of the time a bare quorum is together, and which one keeps changing. Nodes reboot, move between two machines, and return to old disks,
// a minority at a time. Notaries restart and are cut off, messages come again much later, and in every third run voters come and go.
func TestRandomRebootsOfABareQuorum(t *testing.T) { rebootAtRandom(t, 0) }

func TestRandomRebootsWhilePledgesAreReplaced(t *testing.T) { rebootAtRandom(t, 0.2) }

func rebootAtRandom(t *testing.T, lateness float64) {
	t.Parallel()
	var relied atomic.Int64
	t.Cleanup(func() {
		if t.Log(relied.Load(), "lives relied on a pledge"); relied.Load() == 0 {
			t.Fail()
		}
	})
	for seed := range max(*seeds/12, 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, _, _ := withNotaries(t, seed, []int{3, 3, 5, 4}[seed%4])
			w.lateness = lateness
			changing, minority := seed%3 == 2, (len(w.machines)-1)/2
			mayForget := minority
			if changing {
				mayForget = 1 // three voters stay
				w.add()
			}
			w.loss, w.delay = 0.1*w.rand.Float64(), 0.7*w.rand.Float64()
			copies, left, forgot := map[*machine][]Stored{}, map[*machine]machine{}, map[*machine]uint64{}
			var late []Message
			for range 200 {
				w.dropCaughtUp(forgot)
				m, outsider := w.machines[w.rand.IntN(len(w.machines))], w.outsiders[w.rand.IntN(len(w.outsiders))]
				_, hasForgotten := forgot[m]
				forgets := hasForgotten || len(forgot) < mayForget
				copies[m] = append(copies[m], m.disk)
				if w.rand.IntN(3) == 0 {
					var side []*machine
					for _, i := range w.rand.Perm(len(w.machines))[:minority] {
						side = append(side, w.machines[i])
					}
					w.part(side...)
				}
				switch fault := w.rand.IntN(24); {
				case m.Node == nil || fault == 0:
					w.start(m)
				case fault == 1:
					m.Node = nil
				case fault == 2:
					w.reboot(m, m.disk)
				case fault <= 6 && forgets:
					forgot[m] = w.end
					w.reboot(m, copies[m][len(copies[m])-1-w.rand.IntN(min(len(copies[m]), 5))])
				case fault <= 8 && forgets:
					there := left[m]
					if left[m], forgot[m] = (machine{disk: m.disk, memo: m.memo}), w.end; there.memo == nil || w.rand.IntN(2) == 0 {
						there = machine{disk: m.disk}
					}
					w.moveBack(m, there)
				case fault == 9:
					outsider.book = notary.New(w.rand.Uint64())
				case fault == 10:
					w.cut[[2]uint64{m.id, outsider.id}] = true
				case fault == 11:
					m.compact()
				case fault == 12:
					m.Disconnected(uint64(1 + w.rand.IntN(len(w.machines))))
				case fault == 13 && len(late) > 0:
					w.flight = append(w.flight, late[w.rand.IntN(len(late))])
				case fault <= 16 && changing:
					w.changeAtRandom(m)
				case fault >= 18:
					w.heal()
				}
				for range w.rand.IntN(1 << (4 + w.rand.IntN(6))) {
					if w.rand.IntN(10) == 0 {
						w.work()
					}
					if w.tick(); len(w.flight) > 0 && w.flight[0].Raft == nil {
						late = append(late, w.flight[0])
					}
				}
			}
			w.heal()
			w.loss, w.delay = 0, 0
			for _, m := range w.machines {
				if m.Node == nil {
					w.start(m)
				}
			}
			if relied.Add(int64(w.counts["pledges"])); !changing {
				w.progress(w.machines...)
			}
		})
	}
}

func TestAPledgeBindsUntilANotaryIsReached(t *testing.T) {
	for _, how := range []string{"a notary is reached", "the holder is given up"} {
		t.Run(how, func(t *testing.T) {
			w, absent, others := withNotaries(t, 1, 3)
			pledger, holder := others[0], others[1]
			w.part(absent)
			w.awaitPledges(others...)
			w.part(holder)
			for _, outsider := range w.outsiders {
				w.cut[[2]uint64{pledger.id, outsider.id}] = true
			}
			w.run(50)
			end := w.end
			if w.run(500); w.end != end {
				t.Fatal("it has saved records that its next life would not look for")
			}
			if holder.Node = nil; how == "a notary is reached" {
				delete(w.cut, [2]uint64{pledger.id, w.outsiders[1].id})
			} else if err := pledger.GiveUp([]uint64{holder.id}); err != nil {
				t.Fatal(err)
			}
			w.progress(absent, pledger)
		})
	}
}

// The holder is cut off before the old disk has caught up, and the absent voter lacks the same records.
func TestALifeThatReliesOnAPledgeOwesWhatTheHoldersHave(t *testing.T) {
	w, absent, others := withNotaries(t, 1, 3)
	pledger := others[0]
	w.part(absent)
	w.awaitPledges(others...)
	old := pledger.disk
	w.progress(others...)
	saved := w.end
	w.reboot(pledger, old)
	w.until("it has ended its survey", func() bool { return pledger.recovery.surveyed })
	if floor := pledger.recovery.floor; floor.Index < saved {
		t.Errorf("it would vote for a log that ends at %+v, though it has helped to save record %d", floor, saved)
	}
}

// After a reboot, the others' pledges name lives that have ended. Each reboots in turn, at any moment at which it says that it may.
func TestASequencerThatSaysItMayRebootMay(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		for ticks := range 4 * pledgeTicks {
			w, leader, others := withNotaries(t, uint64(ticks), size)
			all := append([]*machine{leader}, others...)
			for _, m := range all[:size/2] {
				m.Node = nil
			}
			w.delay, w.seekNotariesTicks = 0.5, 5*pledgeTicks
			for _, m := range all[size/2:] {
				w.until("it has pledged", func() bool { return m.Status().Pledged })
				w.flight = slices.DeleteFunc(w.flight, func(message Message) bool { return message.From == m.id })
				w.reboot(m, m.disk)
				w.progress(all[size/2:]...)
				w.run(ticks)
			}
		}
	}
}

func TestALateAnswerLeavesNoMomentWithoutAPledge(t *testing.T) {
	t.Parallel()
	for _, who := range []string{"a notary", "all notaries", "the holder"} {
		t.Run(who, func(t *testing.T) {
			for ticks := range 3 * pledgeTicks {
				w, dead, others := withNotaries(t, 1, 3)
				pledger, old := others[0], others[0].disk
				dead.Node = nil
				w.awaitPledges(others...)
				w.delay = 0.5
				for _, late := range map[string][]*machine{"a notary": w.outsiders[:1], "all notaries": w.outsiders, "the holder": others[1:]}[who] {
					w.cut[[2]uint64{pledger.id, late.id}], w.cut[[2]uint64{late.id, pledger.id}] = true, true
				}
				if w.run(ticks); who == "the holder" {
					w.run(absentTicks)
				}
				w.heal()
				w.flight = nil
				w.reboot(pledger, old)
				w.progress(others...)
			}
		})
	}
}

// The holder has started from a snapshot, which may hide a change of voters. So it vouches for no pledge from before that.
func TestAPledgeThatWasMadeFarBehindIsRenewed(t *testing.T) {
	w, dead, others := withNotaries(t, 1, 3)
	pledger, holder := others[0], others[1]
	dead.Node = nil
	w.awaitPledges(others...)
	holder.votersSince = pledger.pledging.own.Commit + 1
	w.run(2 * pledgeTicks)
	w.until("it has pledged", func() bool { return pledger.Status().Pledged })
	w.reboot(pledger, pledger.disk)
	w.progress(others...)
}

// Otherwise it could not go on with the absent voter, should that return once the holder has gone too.
func TestAPledgeEndsIfOnlyItsHoldersAreLeftAsNotaries(t *testing.T) {
	w, absent, others := withNotaries(t, 1, 3)
	w.part(absent)
	w.awaitPledges(others...)
	w.outsiders = w.outsiders[:0]
	w.run(lapseTicks + absentTicks)
	w.part(others[1])
	w.progress(absent, others[0])
}
