package sim

import (
	"errors"
	"time"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/lane/division"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/step"
)

// A lane drives real serial.Lanes and their finish.Finisher, each on a loop of its own, as package lane does in production.
type lane struct {
	*predictor
	loops     []*serialLoop
	joined    *serial.Node
	member    *division.Member
	finishing *loop
	finisher  *finish.Finisher
}

// A serialLoop is one of those serial.Lanes, and its serial.World.
type serialLoop struct {
	remote
	serial *serial.Lane
	lapAt  time.Duration // how much its loop had worked by the last lap
}

func newLane(p *predictor) *lane {
	l := &lane{predictor: p}
	var lanes []*serial.Lane
	for range p.w.laneLoops {
		o := new(serialLoop)
		o.remote = remote{p, newLoop(p.node, func() time.Duration { return o.serial.Flush() })}
		config := serial.Config{Name: p.name, ChainID: chainID, Cache: p.cache, Interprets: true, Mispredict: p.mispredict, Penalty: p.w.penalty}
		if p.w.cores > 1 {
			config.Workers = &laneWorkers{loop: o.loop, trains: make([]step.FIFO[laneTrain], p.w.cores)}
		}
		o.serial = serial.New(config, &o.loop.clock, o)
		l.loops, lanes = append(l.loops, o), append(lanes, o.serial)
	}
	l.joined, l.finishing = serial.Join(lanes), newLoop(p.node, l.flushFinisher)
	l.member = division.NewMember(division.Config{Name: p.name, Loops: len(lanes), Tally: &l.joined.Tally, Restless: true}, &l.finishing.clock, l)
	finishing := finish.Config{Name: p.name, LaneOnly: p.gateway == nil, ChainID: chainID, Seed: p.w.rand.Uint64(), Codes: p.cache.Codes}
	l.finisher = finish.New(finishing, &l.finishing.clock, remote{p, l.finishing})
	p.every(inspectEvery, l.inspect)
	return l
}

func (l *lane) flushFinisher() time.Duration {
	if events := l.finisher.Events(); len(events) > 0 {
		l.finishing.later(func() {
			for i, own := range l.joined.Split(events) {
				o := l.loops[i]
				o.loop.post(func() {
					o.loop.charge(time.Duration(len(own)) * eventTime)
					o.serial.Handle(own)
				})
			}
		})
	}
	log := l.finisher.Log()
	return min(l.member.Flush(log.Lane, log.Division), l.finisher.Flush())
}

func (l *lane) Loops() []protocol.LoopReport { return l.joined.Loops() }

func (l *lane) HasForerunners() bool { return l.finisher.HasForerunners() }

// Lost has each lane lose much of its time now and then, by its own word.
func (l *lane) Lost() detector.Loss {
	if turn := l.w.now / (700 * ms); entry.Mix(l.cache.Seed+uint64(entry.NodeIDOf(l.name)), uint64(turn))>>60 == 0 {
		return 50
	}
	return 0
}

func (l *lane) Propose(d *protocol.Division) {
	if d.IsMoving() {
		l.w.mark("lane proposes a move", l, d.Shares)
	}
	l.finisher.Propose(d)
}

// Send may lose the census.
func (l *lane) Send(name string, census *protocol.Census) {
	to := l.w.predictorNamed(name)
	l.finishing.later(func() {
		if !l.w.chance(l.w.weather.errors) {
			l.send(to.node, func() { to.lane.finishing.post(func() { to.lane.member.Hear(census) }) })
		}
	})
}

func (l *lane) hear(page []byte) {
	for _, o := range l.loops {
		if updates := o.serial.Sift(page); len(updates) > 0 {
			o.loop.post(func() { o.serial.Hear(updates) })
		}
	}
}

func (l *lane) take(request *protocol.OfferRequest) {
	offers := make([][]*serial.Offer, len(l.loops))
	for i := range request.Offers {
		offered := request.Offers[i]
		if len(l.loops) > 1 && l.w.chance(0.125) { // as if its gateway had a wrong division
			offered.Loop, offered.Division = uint8(l.w.rand.IntN(len(l.loops))), 0
		}
		if offered.Division != 0 && l.finisher.Log().Lane.Node != l.name && len(l.finisher.Log().Division.Shares) > 0 && l.gateway == nil {
			l.w.mark("lane node that is not named has a share", l)
		}
		offer, loop, err := l.joined.Decode(&offered)
		must(err)
		offers[loop] = append(offers[loop], offer)
		l.w.note("offer arrives", l, "from", request.Gateway, offer.Hash, "for loop", loop)
	}
	for i, o := range l.loops {
		o.loop.post(func() {
			o.loop.charge(time.Duration(len(offers[i])) * eventTime)
			o.serial.Take(request.Gateway, offers[i])
		})
	}
}

func (l *lane) status() (s serial.Status) {
	for _, o := range l.loops {
		s.Add(o.serial.Status())
	}
	return s
}

// jobs counts the transactions that the lane has yet to finish or return.
func (l *lane) jobs() int {
	s := l.status()
	return s.Queued + s.SetAside + s.Unfinished
}

// inspect demands that the lane is consistent.
func (l *lane) inspect() {
	for _, o := range l.loops {
		if err := o.serial.Check(); err != nil {
			failf("the lane of %v: %v", l, err)
		}
	}
	for _, other := range l.w.predictors {
		if other != l.predictor && other.up && other.lane.status().Unfinished > 0 && l.status().Unfinished > 0 {
			l.w.mark("two lanes are at work at once", l, other)
		}
	}
}

// checkEmpty lets time pass for a lane that has nothing to do, which must then hold nothing.
func (l *lane) checkEmpty() {
	for _, o := range l.loops {
		o.loop.idle()
		if err := o.serial.Check(); err != nil || !o.serial.IsEmpty() {
			failf("the lane of %v is idle, but still holds %+v: %v", l, o.serial.Status(), err)
		}
	}
}

func (l *lane) addMarks() {
	var c serial.Counts
	for _, o := range l.loops {
		c.Add(o.serial.Counts)
	}
	marks := l.w.report.Marks
	marks["lane finishes a transaction in another loop"] += int(c.Finished - l.loops[0].serial.Counts.Finished)
	marks["lane finishes a transaction"] += int(c.Finished)
	marks["lane sends an attempt past a guess"] += int(c.Passes)
	marks["lane recalls steady writers"] += int(c.Recalls)
	marks["lane goes ahead on a guess"] += int(c.Guesses)
	marks["lane runs a transaction ahead"] += int(c.RunsAhead)
	marks["lane keeps a run that was made ahead"] += int(c.Stood)
	marks["lane walks its chain"] += int(c.Walks)
	marks["lane runs an attempt again"] += int(c.Reruns)
	marks["lane sets a transaction aside"] += int(c.StepsAside)
	marks["lane waits for a write"] += int(c.Listened)
	marks["lane holds for a transaction"] += int(c.Holds)
	marks["lane sends a scout"] += int(c.Scouts)
	marks["lane reserves a transaction's keys"] += int(c.Reservations)
	marks["lane has an attempt turned down"] += int(c.TurnedDown)
	marks["lane misses a block"] += int(c.Late)
	marks["lane retries a void attempt"] += int(c.Voids)
	if l.gateway == nil {
		marks["lane node finishes a transaction"] += int(c.Finished)
	}
	l.w.addFinisherMarks(l.finisher.Counts)
}

func (w *world) addFinisherMarks(c finish.Counts) {
	marks := w.report.Marks
	marks["finisher repairs a run"] += int(c.Repairs)
	marks["finisher asks the leader for inputs"] += int(c.Looked)
	marks["finisher asks the hosts"] += int(c.FromHosts)
	marks["finisher runs a borrowed entry"] += int(c.BorrowedRuns)
	marks["finisher has a run matched by a forerunner"] += int(c.Agreement.Foreruns)
	marks["finisher has inputs from two forerunners"] += int(c.Foretold)
	marks["finisher hedges a second run"] += int(c.Agreement.Hedges)
	marks["finisher runs again what has built on a wrong outcome"] += int(c.Redone)
	marks["finisher times out"] += int(c.TimeOuts)
}

func (o *serialLoop) Submit(attempts []*finish.Attempt) {
	l := o.lane
	o.loop.later(func() {
		l.finishing.post(func() {
			for _, a := range attempts {
				l.finishing.charge(eventTime)
				l.spoilInput(a)
				l.finisher.Submit(a)
			}
		})
	})
}

func (o *serialLoop) Reserve(keys []entry.Key) {
	l := o.lane
	o.loop.later(func() { l.finishing.post(func() { l.finisher.Reserve(keys) }) })
}

func (o *serialLoop) Recall(keys []entry.Key) {
	l := o.lane
	o.loop.later(func() { l.finishing.post(func() { l.finisher.Recall(keys) }) })
}

func (o *serialLoop) Lap(gas uint64) time.Duration {
	if gas > 0 {
		o.loop.charge(o.w.timeOf(gas))
	}
	took := o.loop.worked - o.lapAt
	o.lapAt = o.loop.worked
	return took
}

func (o *serialLoop) Aside(work func() uint64, done func(time.Duration)) {
	var took time.Duration
	o.loop.charge(eventTime)
	o.background(func() {
		if gas := work(); gas > 0 {
			took = o.w.timeOf(gas)
			o.spend(took)
		}
	}, func() { done(took) })
}

// laneWorkers are the serial.Workers of a lane. Steps of its loop, and other workers' runs, fall between a train's runs and its return.
type laneWorkers struct {
	loop   *loop
	trains []step.FIFO[laneTrain] // of each worker. The first is being run
}

type laneTrain struct {
	run  func(serial.Lap)
	done func()
}

func (k *laneWorkers) Count() int { return len(k.trains) }

func (k *laneWorkers) Start(worker int, run func(serial.Lap), done func()) {
	trains := &k.trains[worker]
	if trains.Push(laneTrain{run, done}); trains.Len() == 1 {
		k.loop.node.after(k.loop.node.w.between(0, ms/10), func() { k.runFirst(trains) })
	}
}

func (k *laneWorkers) runFirst(trains *step.FIFO[laneTrain]) {
	var worked time.Duration
	trains.Peek().run(func(gas uint64) (took time.Duration) {
		if gas > 0 {
			took = k.loop.node.w.timeOf(gas)
		}
		worked += took
		return took
	})
	k.loop.node.after(worked, func() {
		if k.loop.post(trains.Pop().done); trains.Len() > 0 {
			k.runFirst(trains)
		}
	})
}

var reasonMarks = map[protocol.Reason]string{
	protocol.AuthorityHeld: "that waits for an authorization",
	protocol.TryAgain:      "for no fault of its own", protocol.NonceTaken: "whose nonce is taken", protocol.NonceOffered: "whose nonce it has already",
	protocol.NonceEarly:  "whose nonce is early",
	protocol.GroupAbsent: "whose group is absent", protocol.OverBudget: "that is over its budget", protocol.CodeMissing: "whose code the log lacks",
	protocol.KeysMove: "whose keys move", protocol.LogFull: "since the log is full",
}

// Report may be lost, late or repeated, unless it is for the node's own gateway.
func (o *serialLoop) Report(name string, report *protocol.ReportRequest) {
	w, to := o.w, o.w.predictorNamed(name)
	for _, r := range report.Returned {
		w.mark("lane returns a transaction "+reasonMarks[r.Reason], o, "to", name, "ticket", r.Ticket)
	}
	deliver := func() { to.gateway.report(report) }
	o.loop.later(func() {
		if to == o.predictor {
			deliver()
			return
		}
		if w.chance(w.weather.errors) || !o.send(to.node, deliver) {
			w.mark("fault: a report is lost", o, "to", name)
		}
		if w.chance(w.weather.duplication) {
			w.mark("fault: a report is repeated", o, "to", name)
			o.after(w.between(0, longestDelay), func() { o.send(to.node, deliver) })
		}
	})
}

var errBroken = errors.New("the connection broke")

// Offer fails sooner or later, if it or its answer is lost. It may also fail after it has had its effect. The gateway then repeats it.
func (o gatewayWorld) Offer(name string, request *protocol.OfferRequest, done func(error)) {
	w, to := o.w, o.w.predictorNamed(name)
	answer := func(err error) { o.loop.post(func() { done(err) }) } // to this life's loop
	life := o.life
	broken := func() {
		noticed := w.between(ms, pick(w, []time.Duration{2 * ms, 2 * ms, time.Second}))
		w.mark("fault: an offer or its answer is lost", o, "to", name)
		w.schedule(noticed, func() {
			if o.life == life {
				answer(errBroken)
			}
		})
	}
	serve := func() {
		to.lane.take(request)
		if w.chance(w.weather.duplication) {
			w.mark("fault: an offer is repeated", o, "to", name)
			to.lane.take(request)
		}
		acknowledge := func() {
			if o.life == life {
				answer(nil)
			}
		}
		if w.chance(w.weather.errors) || !to.send(o.node, acknowledge) {
			broken()
		}
	}
	if name == o.name && o.gateway.status().Lane.Node != name {
		w.mark("gateway bypasses the lane", o)
	}
	o.loop.later(func() {
		switch {
		case to == o.predictor:
			o.lane.take(request)
			answer(nil)
		case to == nil || !to.up || !o.send(to.node, serve):
			broken()
		}
	})
}
