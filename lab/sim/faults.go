package sim

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
)

const (
	// An outage must delay no other group's entries for longer than this (P5).
	outageDelay = time.Second
	// maxOutageDepth bounds recomputation when one group stops and all else is well. A gateway
	// may have a longer chain on its way, of which the log has no settlement yet: then that is the bound.
	maxOutageDepth = 32
)

// A scenario is the kind of trouble that a seed has.
type scenario int

const (
	healthy scenario = iota // none, so nothing may be recomputed
	outage                  // one whole group pauses, and nothing else
	storm                   // anything
)

func scenarioOf(seed uint64) scenario {
	return [...]scenario{healthy, outage, outage, storm, storm, storm, storm, storm}[seed%8]
}

func (w *world) planFaults() {
	switch w.scenario {
	case outage:
		w.outage(entry.Position(1 + w.rand.IntN(100)))
	case storm:
		// As with transactions, each seed has only some kinds.
		kinds := slices.DeleteFunc([]func(){
			w.crashOne, w.crashLeader, w.crashGroup, w.crashGateway, w.crashAll, w.pauseOne, w.pauseLeader, w.pauseGroup, w.slowHost,
			w.slowWitnesses, w.partition, w.isolateLeader, w.spoilWeather, w.spoilSettlements, w.jumpClock, w.forgetSequencer, w.strandEntries, w.forgetHosts,
			w.pauseGateway, w.crashLane, w.pauseLane, w.severLane, w.severGateway, w.severGateway, w.fillLog, w.failCalls, w.evictCode, w.forgetAcknowledged,
			w.wrongFinisher, w.miscompute, w.changeShares, w.changeShares, w.strikeForerunner, w.strikeForerunner, w.strikeForerunner,
			w.miscompute, w.miscompute,
		}, func(func()) bool { return w.chance(0.4) })
		gap := pick(w, []time.Duration{200 * ms, 500 * ms, time.Second})
		for at := w.between(0, gap); at < busyTime && len(kinds) > 0; at += w.between(0, 2*gap) {
			w.schedule(at, pick(w, kinds))
		}
		for range 3 {
			w.schedule(w.between(0, busyTime), w.backUp)
		}
		for at := 500 * ms; w.report.Seed%16 == 3 && at < busyTime; at += time.Second {
			w.schedule(at, w.delayCopies)
		}
		w.planLastingFault()
	}
}

// planLastingFault gives some storms a fault that lasts. As short ones, these seldom meet the few entries on which they could do harm.
func (w *world) planLastingFault() {
	var renew func()
	switch seed := w.report.Seed; {
	case seed%8 == 5 && !w.prunes:
		finisher := pick(w, w.predictors).node
		renew = func() { w.miscomputeOn(finisher, 3) }
	case seed%8 == 6 && w.prunes: // finishers must borrow their writers, which relays then say that they have pruned
		renew = func() {
			w.weather.notes.lost, w.weather.errors = 1, 0.3
			for _, f := range w.forerunners {
				f.crash()
			}
		}
	default:
		return
	}
	for at := time.Duration(0); at < busyTime/2; at += 500 * ms {
		w.schedule(at, renew)
	}
	w.schedule(busyTime/2, func() { w.weather.notes.lost, w.weather.errors = 0, 0 })
}

// heal ends every fault. Clocks stay as wrong as they are.
func (w *world) heal() {
	w.weather, w.wrong.every = weather{}, 0
	clear(w.severed)
	w.stopped = nil
	for _, n := range w.nodes {
		n.side = 0
		n.resume()
		n.start()
	}
}

// later ends a fault: often at once, sometimes after the sequencer has forgotten who wrote what.
func (w *world) later(undo func()) {
	w.schedule(w.between(0, pick(w, []time.Duration{20 * ms, 500 * ms, 500 * ms, 4 * time.Second})), undo)
}

func (w *world) crash(what string, nodes ...*node) {
	w.mark("fault: crash of "+what, nodes)
	for _, n := range nodes {
		n.crash()
		w.later(n.start)
	}
	// The others may notice that its connections have closed.
	for _, dead := range w.sequencers {
		for _, s := range w.sequencers {
			if s.up && slices.Contains(nodes, dead.node) && w.chance(0.7) {
				s.after(usualDelay, func() { s.raft.Disconnected(dead.id) })
			}
		}
	}
}

func (w *world) pause(what string, nodes ...*node) {
	w.mark("fault: pause of "+what, nodes)
	for _, n := range nodes {
		n.paused = n.up
		w.later(n.resume)
	}
}

func (w *world) leader() *node {
	return slices.MaxFunc(w.sequencers, func(a, b *sequencer) int { return int(a.leads) - int(b.leads) }).node
}

func nodesOf(hosts []*host) (nodes []*node) {
	for _, h := range hosts {
		nodes = append(nodes, h.node)
	}
	return nodes
}

func (w *world) crashOne()     { w.crash("a node", pick(w, w.nodes)) }
func (w *world) crashLeader()  { w.crash("the leader", w.leader()) }
func (w *world) crashGroup()   { w.crash("a group", nodesOf(pick(w, w.groups))...) }
func (w *world) crashGateway() { w.crash("a gateway", pick(w, w.gateways).node) }
func (w *world) crashAll()     { w.crash("everything", w.nodes...) }
func (w *world) pauseOne()     { w.pause("a node", pick(w, w.nodes)) }
func (w *world) pauseLeader()  { w.pause("the leader", w.leader()) }
func (w *world) pauseGroup()   { w.pause("a group", nodesOf(pick(w, w.groups))...) }

func (w *world) pauseGateway() { w.pause("a gateway", pick(w, w.gateways).node) }

func (w *world) crashLane() {
	w.whenBusy(func(what string, lane *node) { w.crash(what, lane) })
}

func (w *world) pauseLane() {
	w.whenBusy(func(what string, lane *node) { w.pause(what, lane) })
}

// severLane makes for two lanes at once. If the sequencers do not hear this one, they name another. If gateways do not, they use their own.
func (w *world) severLane() {
	w.whenBusy(func(what string, lane *node) { w.sever(what, lane) })
}

// whenBusy waits for a lane that has attempts on their way and, half of the time, more in its queue.
func (w *world) whenBusy(strike func(what string, lane *node)) {
	needsBacklog := w.chance(0.5)
	var look func()
	look = func() {
		for _, p := range w.predictors {
			switch s := p.lane.status(); {
			case !p.up || p.paused || s.Unfinished == 0:
			case s.Queued > 0:
				strike("a lane with a backlog", p.node)
				return
			case !needsBacklog:
				strike("a lane at work", p.node)
				return
			}
		}
		if w.now < busyTime-5*ms {
			w.schedule(5*ms, look)
		}
	}
	look()
}

func (w *world) severGateway() { w.sever("a gateway", pick(w, w.gateways).node) }

// sever cuts a node off from the other gateways and lanes, from the sequencers or from a group, while the rest still hear them all.
func (w *world) sever(what string, g *node) {
	var predictors, sequencers []*node
	for _, p := range w.predictors {
		predictors = append(predictors, p.node)
	}
	for _, s := range w.sequencers {
		sequencers = append(sequencers, s.node)
	}
	others := pick(w, [][]*node{predictors, predictors, sequencers, nodesOf(pick(w, w.groups))})
	sends, hears := w.chance(0.2), w.chance(0.2)
	w.mark("fault: "+what+" is cut off from some nodes", g, others, "sends", sends, "hears", hears)
	change := func(by int) {
		for _, n := range others {
			if !sends {
				w.severed[[2]*node{g, n}] += by
			}
			if !hears {
				w.severed[[2]*node{n, g}] += by
			}
		}
	}
	change(+1)
	w.later(func() { change(-1) })
}

func (w *world) failCalls() {
	w.weather.errors = pick(w, []float64{0.02, 0.3})
	w.mark("fault: calls fail", w.weather.errors)
	w.later(func() { w.weather.errors = 0 })
}

func (w *world) evictCode() {
	p := pick(w, w.predictors)
	w.mark("fault: a node's code is evicted", p)
	clear(p.codes)
}

// fillLog has the log take no new transactions, and then for a second only exact ones.
func (w *world) fillLog() {
	w.mark("fault: the log is full")
	w.weather.full, w.weather.crowded = true, true
	w.later(func() {
		w.weather.full = false
		w.schedule(time.Second, func() { w.weather.crowded = false })
	})
}

// delayCopies has the log turn down submissions whose copies it takes a moment later. Those must not have been refused.
func (w *world) delayCopies() {
	const lasts = 200 * ms
	w.weather.full, w.weather.lateCopies = true, lasts+50*ms
	w.schedule(lasts, func() { w.weather.full, w.weather.lateCopies = false, 0 })
}

// slowHost lets a host run for a tenth of the time.
func (w *world) slowHost() {
	h := pick(w, pick(w, w.groups))
	w.mark("fault: a host is ten times slower", h)
	for at, end := time.Duration(0), min(w.between(0, 2*time.Second), busyTime-w.now); at < end; at += 50 * ms {
		w.schedule(at, func() { h.paused = h.up })
		w.schedule(at+45*ms, h.resume)
	}
}

// slowWitnesses has the busiest contract's group answer later than a lane waits, but mostly too soon to be suspected.
func (w *world) slowWitnesses() {
	w.weather.slowGroup, w.weather.witnessDelay = w.log.placement().GroupOf(theCast().knots[0]), w.between(20*ms, 200*ms)
	w.mark("fault: a group is slow to give witnesses", w.weather.slowGroup, w.weather.witnessDelay)
	w.schedule(w.between(0, 4*time.Second), func() { w.weather.witnessDelay = 0 })
}

func (w *world) partition() {
	w.split(func(*node) bool { return w.chance(0.3) })
}

func (w *world) isolateLeader() {
	leader := w.leader()
	w.split(func(n *node) bool { return n == leader })
}

// split cuts some nodes off from the rest, perhaps only in one direction.
func (w *world) split(cutOff func(*node) bool) {
	w.weather.oneWay = w.chance(0.4)
	side := pick(w, []int{-1, 1})
	var away []*node
	for _, n := range w.nodes {
		if n.side = 0; cutOff(n) {
			n.side, away = side, append(away, n)
		}
	}
	w.mark("fault: partition", away, "side", side, "one way", w.weather.oneWay)
	w.later(func() {
		for _, n := range away {
			n.side = 0
		}
	})
}

func (w *world) spoilWeather() {
	w.weather.loss, w.weather.duplication, w.weather.lateness = w.rand.Float64()/5, w.rand.Float64()/5, w.rand.Float64()/5
	w.mark("fault: lost, repeated and late messages", w.weather)
	w.later(func() { w.weather.loss, w.weather.duplication, w.weather.lateness = 0, 0, 0 })
}

func (w *world) spoilSettlements() {
	often := func() float64 { return pick(w, []float64{0, 0.3, 1}) }
	w.weather.notes = spoilage{lost: often(), late: often(), bare: often()}
	w.mark("fault: lost, late and bare settlements", w.weather.notes)
	w.later(func() { w.weather.notes = spoilage{} })
}

func (w *world) jumpClock() {
	n := pick(w, []*node{w.leader(), pick(w, w.sequencers).node})
	n.skew += w.between(-time.Minute, time.Minute)
	w.mark("fault: clock jump", n, n.skew)
}

func (w *world) backUp() {
	for _, s := range w.sequencers {
		s.disk.backUp()
	}
	for _, h := range slices.Concat(w.groups...) {
		h.disk.backUp()
	}
}

// strandEntries leaves saved entries on none but a node that is cut off. The leader commits
// them with a bare quorum; then it is isolated, and those who acknowledged forget as many as may.
func (w *world) strandEntries() {
	leader := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.sequencers), func(s *sequencer) bool { return s.node == leader })
	w.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	quorum, laggards := others[:len(others)/2], others[len(others)/2:]
	w.split(func(n *node) bool {
		return slices.ContainsFunc(laggards, func(s *sequencer) bool { return s.node == n })
	})
	w.schedule(w.between(20*ms, 250*ms), func() {
		if w.now < busyTime {
			w.mark("fault: the only holder of saved entries is cut off", leader)
			w.split(func(n *node) bool { return n == leader })
			for _, s := range quorum {
				w.forget(s)
			}
		}
	})
}

// forgetAcknowledged has a follower lose a record that it has acknowledged, before the leader has a quorum for it.
func (w *world) forgetAcknowledged() {
	leader := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.sequencers), func(s *sequencer) bool { return s.node == leader })
	victim := pick(w, others)
	w.split(func(n *node) bool {
		return n != victim.node && slices.ContainsFunc(others, func(s *sequencer) bool { return s.node == n })
	})
	w.schedule(w.between(ms, entry.BlockInterval), func() {
		if w.now < busyTime {
			w.forget(victim)
			victim.start()
			w.schedule(w.between(0, 50*ms), func() { w.split(func(*node) bool { return false }) })
		}
	})
}

func (w *world) forgetSequencer() { w.forget(pick(w, w.sequencers)) }

// forget stays within what can be survived: only a minority lacks what it once acknowledged.
func (w *world) forget(victim *sequencer) {
	forgetful := 1
	for _, s := range w.sequencers {
		if s.forgetful && s != victim {
			forgetful++
		}
	}
	if forgetful <= len(w.sequencers)/2 {
		w.crash("a node", victim.node)
		victim.forgetful = true
		victim.disk.forget(victim.node, "sequencer")
	}
}

// forgetHosts may take every disk of a group: the log can make them again.
func (w *world) forgetHosts() {
	hosts := pick(w, w.groups)
	for _, h := range hosts[w.rand.IntN(len(hosts)):] {
		w.crash("a node", h.node)
		h.disk.forget(h.node, "host")
	}
}

// outage waits for the log to reach a position, and pauses the newest entry's group until the healing.
func (w *world) outage(at entry.Position) {
	if w.log.last() < at {
		if w.now < busyTime-2*outageDelay {
			w.schedule(ms, func() { w.outage(at) })
		}
		return
	}
	stopped := w.log.entries[w.log.last()-1].Groups[0]
	w.mark("fault: outage of a group", stopped)
	for _, h := range w.groups[stopped] {
		h.paused = true
	}
	w.stopped = &stopped
	for wait := time.Duration(0); w.now+wait+outageDelay < busyTime; wait += 100 * ms {
		w.schedule(wait, func() { w.demandOthersRun(stopped, w.log.last()) })
	}
}

func (w *world) demandOthersRun(stopped entry.Group, saved entry.Position) {
	w.schedule(outageDelay, func() {
		for _, h := range slices.Concat(w.groups...) {
			if h.group != stopped && h.stored() < saved {
				failf("P5: with group %d paused, %v is still at %d, %v after %d was saved", stopped, h, h.stored(), outageDelay, saved)
			}
		}
	})
}
