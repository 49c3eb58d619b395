package consensus

import (
	"slices"
	"testing"
)

// copiesOfEachRecord returns how often the leader sends a record, and how often any node sends one to another zone.
func (w *world) copiesOfEachRecord(leader *machine) (byLeader, acrossZones float64) {
	const records = 100
	clear(w.sent)
	w.run(records)
	for link, count := range w.sent {
		if link[0] == leader.id {
			byLeader += float64(count) / records
		}
		if zoneOf(link[0]) != zoneOf(link[1]) {
			acrossZones += float64(count) / records
		}
	}
	return byLeader, acrossZones
}

func TestALeaderOfSixSendsEachRecordTwice(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(t, seed, 6)
		leader, _ := w.roles()
		w.run(directTicks + behindLeaderTicks)
		if byLeader, acrossZones := w.copiesOfEachRecord(leader); byLeader != 2 || acrossZones > 3 {
			t.Errorf("seed %d: the leader sends %v copies, and %v cross zones", seed, byLeader, acrossZones)
		}
	}
}

// Virtual machines often stand still for some tens of milliseconds. Here one of the followers' disks does so each second.
func TestBriefStallsAddLittleToWhatALeaderSends(t *testing.T) {
	const seconds, ticksPerSecond, stallTicks = 30, 100, 8
	w := newWorld(t, 1, 6)
	leader, others := w.roles()
	w.run(directTicks + behindLeaderTicks)
	clear(w.sent)
	for range seconds {
		m := others[w.rand.IntN(len(others))]
		m.stalls = true
		w.run(stallTicks)
		m.stalls = false
		w.run(ticksPerSecond - stallTicks)
	}
	var copies float64
	for _, m := range others {
		copies += float64(w.sent[[2]uint64{leader.id, m.id}]) / seconds / ticksPerSecond
	}
	if t.Logf("the leader sends %.2f copies of each record", copies); copies > carriers*1.1 {
		t.Fail()
	}
}

func TestARouteThatKeepsFailingIsSeldomTried(t *testing.T) {
	const rounds = 10
	w := newWorld(t, 1, 6)
	leader, others := w.roles()
	w.run(directTicks + behindLeaderTicks)
	for _, m := range others {
		cutFrom(w, true, m, others...)
	}
	tries := 0
	for range rounds * directTicks {
		wasDirect := len(leader.routes.carrierOf) == 0
		if w.run(1); wasDirect && len(leader.routes.carrierOf) > 0 {
			tries++
		}
	}
	if tries == 0 || tries > rounds+1 {
		t.Errorf("the carriers were tried %d times", tries)
	}
}

func TestRecordsGoDirectlyWhenCarriersFail(t *testing.T) {
	for name, c := range map[string]struct {
		fail   func(w *world, carriers, passengers []*machine)
		within int
	}{
		"one is cut off":       {func(w *world, carriers, _ []*machine) { w.isolate(carriers[0]) }, behindPeerTicks},
		"the other is cut off": {func(w *world, carriers, _ []*machine) { w.isolate(carriers[1]) }, behindPeerTicks},
		"both are cut off":     {func(w *world, carriers, _ []*machine) { w.part(carriers...) }, behindLeaderTicks},
		"they reach nobody else": {func(w *world, carriers, passengers []*machine) {
			cutFrom(w, true, carriers[0], passengers...)
			cutFrom(w, true, carriers[1], passengers...)
		}, behindPeerTicks},
	} {
		w := newWorld(t, 1, 6)
		leader, others := w.roles()
		w.run(directTicks + behindLeaderTicks)
		term := leader.Status().Term
		isCarrier := func(m *machine) bool { return leader.routes.carrierOf[m.id] == 0 }
		passengers := slices.DeleteFunc(slices.Clone(others), isCarrier)
		c.fail(w, slices.DeleteFunc(others, func(m *machine) bool { return !isCarrier(m) }), passengers)
		if took := w.progress(passengers...); took > c.within+2*heartbeatTicks {
			t.Errorf("if %s, the others get records again after %d ticks", name, took)
		}
		w.heal()
		w.run(2 * directTicks)
		if byLeader, _ := w.copiesOfEachRecord(leader); byLeader != 2 || leader.Status().Term != term {
			t.Errorf("after %s, the leader sends %v copies, and its term has gone from %d to %d", name, byLeader, term, leader.Status().Term)
		}
	}
}

func TestAnHeirWinsUnderLoad(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, 3+int(seed%4))
		leader, _ := w.roles()
		w.run(directTicks + behindLeaderTicks)
		term := leader.Status().Term
		w.work()
		leader.Resign()
		w.run(resignTicks)
		if heir, _ := w.roles(); heir == leader || heir.Status().Term != term+1 {
			t.Errorf("seed %d: node %d resigned in term %d, and %d leads term %d", seed, leader.id, term, heir.id, heir.Status().Term)
		}
	}
}
