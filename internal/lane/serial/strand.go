package serial

import (
	"time"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

// A lane with more than a moment's work has its workers make the runs. The loop sends each job to the strand that is writing its
// hottest key, or else to the one with least to do. It commits the runs as they come back: a run joins the chain if its inputs are
// the map's values at that moment, and is made again otherwise. So the choice of a strand can waste time, but can't change a prediction.
//
// Nothing is owned for longer than its train is under way. So nothing has to be handed over, and strands that have met part again.
const (
	// With fewer than leastQueued jobs, waking a worker would take longer than it saves.
	leastQueued = 8
	// A train is about trainFor of work, and a worker is given aheadFor, which must outlast a step of the loop.
	trainFor     = 250 * time.Microsecond
	longestTrain = 16
	aheadFor     = 2 * time.Millisecond
	// MostTrains is how many a worker may have been given whose done has not been called.
	MostTrains = 16
	// A strand's backlog holds what gateways' credit usually lets wait. Beyond that, the queue waits for the strand.
	longestBacklog = 25 * time.Millisecond
	// A strand with a backlog runs dry after dealEvery, so that keys which only happen to share it can go to other strands.
	dealEvery = 50 * time.Millisecond
	// A run that does not stand takes those behind it on its worker with it. So a strand has a window of jobs, which halves
	// each time that it is cancelled, and grows by one with each run that joins the chain.
	leastWindow, mostWindow = 2, longestTrain * MostTrains
	// One step takes at most so many jobs from the queue.
	mostDispatched = 256
)

type strands struct {
	all          []*strand
	returned     step.FIFO[*train] // from their workers, and yet to be committed
	jobs         int               // in trains and backlogs
	slow         int               // strands that have a slow train
	passedOver   []*client         // slow ones that have no strand to go to, until a train returns
	spareMembers step.FIFO[[]member]
}

// A strand is the loop's side of a worker.
type strand struct {
	index    int
	worker   *worker
	boarding *train        // that has yet to start, or nil
	numbered uint64        // its trains so far
	window   int           // the most jobs that its trains may have. See leastWindow
	jobs     int           // in them
	trains   int           // that have yet to be committed
	cost     time.Duration // of those
	idleAt   time.Duration // when it last had none
	movedAt  time.Duration // that, or when one was last committed
	// isDraining means that it gets no job until its trains have been committed.
	isDraining bool
	hasSlow    bool // its last train is slow. No job is to wait behind that

	// backlog has the jobs that wait for room here, while those of other strands pass them. Clients get equal shares of this worker too.
	backlog     fair.Queue[*job]
	backlogCost time.Duration
}

func (l *Lane) startStrands() {
	for i := 0; l.config.Workers != nil && i < l.config.Workers.Count(); i++ {
		l.strands.all = append(l.strands.all, &strand{index: i, window: mostWindow, worker: &worker{core: l.newCore(), written: map[*cell]ownWrite{}}})
	}
}

func (s *strand) hasRoom() bool {
	return !s.isDraining && !s.hasSlow && s.cost < aheadFor && s.trains < MostTrains && s.jobs < s.window
}

// isOpen reports whether a job from the queue could board at once.
func (s *strand) isOpen() bool { return s.hasRoom() && s.backlog.Len() == 0 }

// strand returns the one that is expected to write the cell, or nil.
func (c *cell) strand() *strand {
	if c.train == nil {
		return nil
	}
	return c.train.strand
}

// needsWorkers reports whether the next job in the queue is not for the loop to run. That has made runs for so long in this step.
func (l *Lane) needsWorkers(spent time.Duration) bool {
	j := l.queue.Peek()
	switch {
	case l.strands.all == nil:
		return false
	case j.client.wasSlow:
		return true
	case l.strands.slow == len(l.strands.all):
		return false
	}
	return l.strands.jobs > 0 || l.queue.Len() >= leastQueued || spent+j.cost > 2*trainFor
}

// dispatch starts trains, and reports whether it has left jobs for the next step that could have gone.
func (l *Lane) dispatch(spent time.Duration) (hasMore bool) {
	if l.isCongested() {
		return false
	}
	for _, s := range l.strands.all {
		for s.backlog.Ready() && s.hasRoom() {
			l.route(l.leaveBacklog(s, s.backlog.Pop()), s)
		}
	}
	n := 0
	for ; n < mostDispatched && !l.isCongested() && l.mayDispatch(spent); n++ {
		l.route(l.dequeue(n > 0), nil)
	}
	for _, s := range l.strands.all {
		l.startTrain(s)
	}
	return n == mostDispatched || !l.isHolding() && !l.isCongested() && l.queue.Ready() && (!l.needsWorkers(0) || l.queue.Peek().needsHold(l.clock.Now()))
}

// mayDispatch reports whether a strand is to take the next job in the queue. It passes over slow clients that would keep all others waiting.
func (l *Lane) mayDispatch(spent time.Duration) bool {
	for !l.isHolding() && l.queue.Ready() && l.needsWorkers(spent) {
		j := l.queue.Peek()
		switch home := j.hottest.strand(); {
		case j.needsHold(l.clock.Now()):
			return l.hold.job != nil // and so it has to wait
		case (home == nil || home.backlogCost < longestBacklog) && l.idlestStrand() != nil:
			return true
		case !j.client.wasSlow:
			return false
		}
		l.queue.Pause(j.client.id)
		l.strands.passedOver = append(l.strands.passedOver, j.client)
	}
	return false
}

func (l *Lane) resumePassedOver() {
	for _, c := range l.strands.passedOver {
		if !c.isPaused {
			l.queue.Resume(c.id)
		}
	}
	l.strands.passedOver = nil
}

// idlestStrand returns the open one with least to do, or nil. To begin a train counts as work, and so does a run that takes longer than was thought.
func (l *Lane) idlestStrand() (idlest *strand) {
	least := step.Never
	for _, s := range l.strands.all {
		load := s.cost
		if s.trains > 0 {
			load = max(load, l.clock.Now()-s.movedAt)
		}
		if s.boarding == nil {
			load += trainFor / 2
		}
		if load < least && s.isOpen() {
			idlest, least = s, load
		}
	}
	return idlest
}

// route finds the strand for a job that has left the queue, or the backlog of a strand that has room.
func (l *Lane) route(j *job, from *strand) {
	if l.awaitsHold(j) {
		return
	}
	if j.needsHold(l.clock.Now()) {
		l.requeue(j)
		return
	}
	if !j.followsRun() && !l.takeTurn(j) {
		return
	}
	l.renewCells(j.Offer)
	if l.awaitsWrite(j) {
		return
	}
	to := j.hottest.strand()
	if to == nil || to == from || to.isOpen() {
		switch other := j.otherWriter(to); {
		case other == nil:
		case to == nil && other.strand.isOpen() && j.otherWriter(other.strand) == nil:
			to = other.strand
		case j.hasWaited && !j.followsRun(): // its keys may never be free all at once
		case j.hasWaited:
			to = j.sender.cell.strand()
		default:
			j.stage, j.hasWaited, other.waiting = deferred, true, append(other.waiting, j)
			return
		}
	}
	if to == nil && (from == nil || from.trains > 0) {
		to = l.idlestStrand()
	}
	if to == nil {
		to = from
	}
	if to == from || to.isOpen() {
		l.board(j, to)
	} else {
		l.joinBacklog(j, to)
	}
}

// otherWriter returns a train that is expected to write the job's nonce or one of its keys, and is not in that strand. It may be nil.
func (j *job) otherWriter(own *strand) *train {
	if s := j.sender.cell.strand(); s != nil && s != own {
		return j.sender.cell.train
	}
	for _, c := range j.watched {
		if s := c.strand(); s != nil && s != own {
			return c.train
		}
	}
	return nil
}

func (l *Lane) joinBacklog(j *job, s *strand) {
	l.strands.jobs++
	s.backlogCost += j.cost
	j.backlog = &s.backlog
	j.join(j.backlog)
}

func (l *Lane) leaveBacklog(s *strand, j *job) *job {
	l.strands.jobs--
	s.backlogCost -= j.cost
	j.leaveQueue()
	return j
}

// requeue takes back a job that has left the queue, but has not been served. Its client then stands where it stood, though the queue may
// have moved on and forgotten it. Otherwise one with a single job would come back behind those with many, every time (bug 358).
func (l *Lane) requeue(j *job) {
	c, queuedAt := j.client, j.queuedAt
	if at, isKnown := l.queue.TimeOf(c.id); isKnown {
		c.standing = at
	}
	c.standing -= int64(j.cost)
	l.admit(j)
	j.queuedAt = queuedAt
	l.queue.SetTime(c.id, c.standing)
}

// board adds a job to a strand's next train, and lets its sender's next nonce into the queue.
func (l *Lane) board(j *job, s *strand) {
	if s.boarding == nil {
		l.beginTrain(s)
	}
	t := s.boarding
	l.absorb(j)
	for _, c := range j.written {
		c.train = t
	}
	j.stage, j.sender.cell.train = running, t
	j.sender.running++
	l.strands.jobs++
	s.jobs++
	t.members = append(t.members, member{job: j, prediction: prediction{uses: l.chain.takeSpareUses()}})
	t.cost, s.cost = t.cost+j.cost, s.cost+j.cost
	if j.client.wasSlow {
		t.isSlow, s.hasSlow = true, true
		l.strands.slow++
	}
	if t.isSlow || t.cost >= trainFor || len(t.members) == longestTrain {
		l.startTrain(s)
	}
	l.wake(j.sender.at(j.Tx.Nonce + 1))
}

func (l *Lane) beginTrain(s *strand) {
	now := l.clock.Now()
	if s.trains == 0 {
		s.idleAt, s.movedAt = now, now
	}
	s.trains++
	s.numbered++
	aim := l.chain.aimAt(now)
	s.boarding = &train{strand: s, number: s.numbered, aim: aim, env: l.log.EnvAt(aim)}
	if spare := &l.strands.spareMembers; spare.Len() > 0 {
		s.boarding.members = spare.Pop()
	}
}

func (l *Lane) startTrain(s *strand) {
	if t := s.boarding; t != nil {
		s.boarding = nil
		s.worker.started.Store(t.number)
		l.config.Workers.Start(s.index, func(lap Lap) { s.worker.runTrain(t, lap) }, func() { l.strands.returned.Push(t) })
	}
}

// commitTrain deals with each job of a train that has been run, and returns the time that this took.
func (l *Lane) commitTrain(t *train) (spent time.Duration) {
	s, wasSlow := t.strand, false
	for i := range t.members {
		m := &t.members[i]
		if l.table.generation.Load()-m.job.generation > 1 { // its cells may have been dropped
			m.Run = nil
		}
		wasSlow = wasSlow || m.took > aheadFor
		spent += l.commit(m, t)
	}
	s.worker.committed.Store(t.number)
	s.jobs -= len(t.members)
	s.trains, s.cost, s.movedAt = s.trains-1, s.cost-t.cost, l.clock.Now()
	if t.isSlow {
		s.hasSlow = false
		l.strands.slow--
	}
	l.resumePassedOver()
	isDueToDeal := s.backlog.Len() > 0 && s.movedAt-s.idleAt > dealEvery
	s.isDraining = s.trains > 0 && (s.isDraining || isDueToDeal)
	for wasSlow && s.backlog.Ready() { // they may have left the queue too cheaply
		l.requeue(l.leaveBacklog(s, s.backlog.Pop()))
	}
	clear(t.members)
	l.strands.spareMembers.Push(t.members[:0])
	waiting := t.waiting
	*t = train{} // cells still point to it
	for _, j := range waiting {
		l.requeue(j)
	}
	return spent + l.world.Lap(0)
}

// commit appends a worker's run to the chain if it stands. It returns the time that the loop has spent on making it again.
func (l *Lane) commit(m *member, t *train) time.Duration {
	j, p := m.job, &m.prediction
	l.strands.jobs--
	j.sender.running--
	j.stage, j.hasWaited = atHand, false
	if p.Run == nil {
		l.requeue(j)
		return 0
	}
	l.Counts.RunsAhead++
	l.repair()
	if !l.takeTurn(j) {
		if j.stage == early { // the nonce before it has stepped aside, and it might be next to do so
			l.fetchMissing(j, p.cells)
		}
		return 0
	}
	stands := p.stands()
	if !stands && m.wasMisled() {
		t.strand.cancel()
		l.requeue(j)
		return 0
	}
	l.returnCredit(j)
	l.charge(j, p)
	l.pace(j)
	j.freeOfBlock(p)
	isLate := l.timing(p.Run, t.aim, max(l.clock.Now(), l.chain.waitsUntil)) == predict.Late
	switch isSlow := j.cost > fair.SlowRun; {
	case stands && !isLate:
		l.Counts.Stood++
		l.notePrediction(j, p)
		if l.extendChain(j, p, t.aim, j.client.mayGuess()) {
			t.strand.window = min(t.strand.window+1, mostWindow)
		}
	case isSlow && isLate:
		l.Counts.Late++
		j.misses++
		l.admit(j)
	case isSlow && !j.wasOvertaken:
		j.wasOvertaken = true
		l.admit(j)
	default: // nothing can overtake a run on the loop
		j.cost = 0
		return l.predict(j)
	}
	return 0
}

// cancel has the worker skip the jobs that it has yet to run, and begin anew from the map.
func (s *strand) cancel() {
	if s.worker.cancelled.Load() < s.numbered {
		s.window = max(min(s.window, s.jobs)/2, leastWindow)
	}
	s.isDraining = true
	s.worker.cancelled.Store(s.numbered)
}
