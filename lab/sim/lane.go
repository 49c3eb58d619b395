package sim

import (
	"errors"
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A lane drives the real serial.Lane and its finish.Finisher, each on a loop of its own, as package lane does in production.
type lane struct {
	*predictor
	predicting, finishing *loop
	serial                *serial.Lane
	finisher              *finish.Finisher

	lapAt     time.Duration // how much its loop had worked by the last lap
	inlineGas uint64        // as much of the finisher's as has been charged
}

func newLane(p *predictor) *lane {
	l := &lane{predictor: p}
	l.predicting, l.finishing = newLoop(p.node, func() time.Duration { return l.serial.Flush() }), newLoop(p.node, l.flushFinisher)
	config := serial.Config{ChainID: chainID, Cache: p.cache, Interprets: true, Mispredict: p.mispredict}
	if p.w.cores > 1 {
		config.Cores = &laneCores{loop: l.predicting, worked: make([]time.Duration, p.w.cores)}
	}
	l.serial = serial.New(config, &l.predicting.clock, laneWorld{remote{p, l.predicting}})
	finishing := finish.Config{Name: p.name, LaneOnly: p.gateway == nil, ChainID: chainID, Seed: p.w.rand.Uint64(), Codes: p.cache.Codes}
	l.finisher = finish.New(finishing, &l.finishing.clock, remote{p, l.finishing})
	p.every(inspectEvery, l.inspect)
	return l
}

func (l *lane) flushFinisher() time.Duration {
	if events := l.finisher.Events(); len(events) > 0 {
		l.finishing.later(func() {
			l.predicting.post(func() {
				l.predicting.charge(time.Duration(len(events)) * eventTime)
				l.serial.Handle(events)
			})
		})
	}
	l.finishing.chargeRepairs(&l.inlineGas, l.finisher.Counts)
	return l.finisher.Flush()
}

// chargeRepairs charges for the runs that a finisher has made within its steps, as far as that has not been done.
func (l *loop) chargeRepairs(charged *uint64, counts finish.Counts) {
	if counts.InlineGas > *charged {
		l.charge(l.node.w.timeOf(counts.InlineGas - *charged))
		*charged = counts.InlineGas
	}
}

func (l *lane) hear(page []byte) {
	if updates := l.serial.Sift(page); len(updates) > 0 {
		l.predicting.post(func() { l.serial.Hear(updates) })
	}
}

func (l *lane) take(request *protocol.OfferRequest) {
	offers := make([]*serial.Offer, len(request.Offers))
	for i := range request.Offers {
		var err error
		offers[i], err = l.serial.Decode(&request.Offers[i])
		must(err)
		l.w.note("offer arrives", l, "from", request.Gateway, offers[i].Hash)
	}
	l.predicting.post(func() {
		l.predicting.charge(time.Duration(len(offers)) * eventTime)
		l.serial.Take(request.Gateway, offers)
	})
}

// jobs counts the transactions that the lane has yet to finish or return.
func (l *lane) jobs() int {
	s := l.serial.Status()
	return s.Queued + s.SetAside + s.Unfinished
}

// inspect demands that the lane is consistent.
func (l *lane) inspect() {
	if err := l.serial.Check(); err != nil {
		failf("the lane of %v: %v", l, err)
	}
	for _, other := range l.w.predictors {
		if other != l.predictor && other.up && other.lane.serial.Status().Unfinished > 0 && l.serial.Status().Unfinished > 0 {
			l.w.mark("two lanes are at work at once", l, other)
		}
	}
}

// checkEmpty lets time pass for a lane that has nothing to do, which must then hold nothing.
func (l *lane) checkEmpty() {
	l.predicting.idle()
	if err := l.serial.Check(); err != nil || !l.serial.IsEmpty() {
		failf("the lane of %v is idle, but still holds %+v: %v", l, l.serial.Status(), err)
	}
}

func (l *lane) addMarks() {
	c, marks := l.serial.Counts, l.w.report.Marks
	marks["lane finishes a transaction"] += int(c.Finished)
	marks["lane goes ahead on a guess"] += int(c.Guesses)
	marks["lane runs a transaction ahead"] += int(c.RunsAhead)
	marks["lane keeps a run that was made ahead"] += int(c.Stood)
	marks["lane walks its chain"] += int(c.Walks)
	marks["lane runs an attempt again"] += int(c.Reruns)
	marks["lane sets a transaction aside"] += int(c.StepsAside)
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
	marks["finisher times out"] += int(c.TimeOuts)
}

// laneWorld is the serial.World of a lane.
type laneWorld struct{ remote }

func (o laneWorld) Submit(attempts []*finish.Attempt) {
	l := o.lane
	o.loop.later(func() {
		l.finishing.post(func() {
			for _, a := range attempts {
				l.finishing.charge(eventTime)
				l.finisher.Submit(a)
			}
		})
	})
}

func (o laneWorld) Reserve(keys []entry.Key) {
	l := o.lane
	o.loop.later(func() { l.finishing.post(func() { l.finisher.Reserve(keys) }) })
}

func (o laneWorld) Lap(gas uint64) time.Duration {
	if gas > 0 {
		o.loop.charge(o.w.timeOf(gas))
	}
	took := o.loop.worked - o.lane.lapAt
	o.lane.lapAt = o.loop.worked
	return took
}

func (o laneWorld) Aside(work func() uint64, done func(time.Duration)) {
	var took time.Duration
	o.loop.charge(eventTime)
	o.background(func() {
		if gas := work(); gas > 0 {
			took = o.w.timeOf(gas)
			o.spend(took)
		}
	}, func() { done(took) })
}

// laneCores are the serial.Cores of a lane. Its loop waits for the one that has most to do.
type laneCores struct {
	loop   *loop
	worked []time.Duration // in the call of Each that is under way
}

func (c *laneCores) Count() int { return len(c.worked) }

func (c *laneCores) Each(n int, do func(core, i int)) {
	clear(c.worked)
	for _, i := range c.loop.node.w.rand.Perm(n) {
		do(slices.Index(c.worked, slices.Min(c.worked)), i)
	}
	c.loop.charge(slices.Max(c.worked))
}

func (c *laneCores) Lap(core int, gas uint64) (took time.Duration) {
	if gas > 0 {
		took = c.loop.node.w.timeOf(gas)
	}
	c.worked[core] += took
	return took
}

var reasonMarks = map[protocol.Reason]string{
	protocol.TryAgain: "for no fault of its own", protocol.NonceTaken: "whose nonce is taken", protocol.NonceOffered: "whose nonce it has already",
	protocol.NonceEarly:  "whose nonce is early",
	protocol.GroupAbsent: "whose group is absent", protocol.OverBudget: "that is over its budget", protocol.CodeMissing: "whose code the log lacks",
	protocol.KeysMove: "whose keys move", protocol.LogFull: "since the log is full",
}

// Report may be lost, late or repeated, unless it is for the node's own gateway.
func (o laneWorld) Report(name string, report *protocol.ReportRequest) {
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
	if name == o.name && o.gateway.pool.Status().Lane.Node != name {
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
