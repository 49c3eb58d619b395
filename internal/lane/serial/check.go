package serial

import (
	"fmt"
	"maps"
	"slices"
)

// Check recounts what the lane keeps count of, and makes sure that every job has something to wake it.
// It is for tests: it must follow a Flush, and takes time in proportion to all that the lane holds.
func (l *Lane) Check() error {
	type totals struct{ jobs, clientsJobs, queued, inStrands, unfinished, inChain, guessing int }
	var counted totals
	for _, tag := range slices.Sorted(maps.Keys(l.senders.byTag)) {
		s, unfinished, hiding, inTrains := l.senders.byTag[tag], 0, 0, 0
		for _, j := range s.jobs.All() {
			if problem := l.problemOf(j); problem != "" {
				return fmt.Errorf("%v (nonce %d, stage %d) %s", j.Hash, j.Tx.Nonce, j.stage, problem)
			}
			if j.stage == queued {
				counted.queued++
			}
			if j.stage == running {
				inTrains++
			}
			if j.attempt != nil {
				unfinished++
			}
			if j.attempt != nil && j.attempt.hidesWrites {
				hiding++
			}
			if j.attempt != nil && j.attempt.fetches != nil {
				counted.guessing++
			}
		}
		if s.cell != nil && l.table.find(tag) != s.cell {
			return fmt.Errorf("the updates would not find the sender %v", s.cell.key.Address)
		}
		if unfinished != s.unfinished {
			return fmt.Errorf("a sender counts %d unfinished attempts, but has %d", s.unfinished, unfinished)
		}
		if hiding != s.hiding {
			return fmt.Errorf("a sender counts %d attempts that hide writes, but has %d", s.hiding, hiding)
		}
		if inTrains != s.running {
			return fmt.Errorf("a sender counts %d jobs in trains, but has %d", s.running, inTrains)
		}
		counted.inStrands += inTrains
		counted.jobs, counted.unfinished = counted.jobs+s.jobs.Len(), counted.unfinished+unfinished
	}
	counted.clientsJobs, counted.inChain = counted.jobs, counted.unfinished

	attempts := slices.Collect(l.chain.all())
	kept := totals{jobs: l.jobs, queued: l.queue.Len(), inStrands: l.strands.jobs, unfinished: l.chain.unfinished, inChain: len(attempts)}
	for _, c := range l.clients.byName {
		kept.clientsJobs, kept.guessing = kept.clientsJobs+c.jobs, kept.guessing+c.guessing
	}
	for _, s := range l.strands.all {
		kept.queued, counted.inStrands = kept.queued+s.backlog.Len(), counted.inStrands+s.backlog.Len()
	}
	if kept != counted {
		return fmt.Errorf("the lane's totals are %+v, but its jobs come to %+v", kept, counted)
	}
	if c := &l.Counts; c.Offers != c.Finished+c.Returned+c.Repeated+uint64(l.jobs) {
		return fmt.Errorf("the lane has %d jobs, so it has dropped one without a report: %+v", l.jobs, *c)
	}
	return l.checkCells(attempts)
}

// problemOf says what is wrong with a job, if anything.
func (l *Lane) problemOf(j *job) string {
	s := j.sender
	switch {
	case (j.stage == chained) != (j.attempt != nil):
		return "should have an attempt only while it is chained"
	case j.stage == atHand && !l.isHeld(j):
		return "waits for nothing"
	case j.stage == early && !s.isWaiting:
		return "has a sender that is never swept"
	case j.stage == early && s.at(j.Tx.Nonce-1) == nil && j.Tx.Nonce <= s.next:
		return "could go, but waits for its sender"
	}
	return ""
}

// checkCells holds the map to the chain's attempts.
func (l *Lane) checkCells(attempts []*attempt) error {
	users := map[*cell]int32{}
	for _, a := range attempts {
		for i := range a.uses {
			c := a.uses[i].cell
			if l.table.find(c.tag) != c {
				return fmt.Errorf("%v uses %v, which has been dropped", a.job.Hash, c.key)
			}
			if a.uses[i].attempt != nil {
				users[c]++
			}
			if a.uses[i].in != a.inputs[i] && !a.uses[i].isLoose && !a.isStale && a.phase != spoiled && !a.job.Exact {
				return fmt.Errorf("%v has another value of %v than it ran on, and is not stale", a.job.Hash, c.key)
			}
		}
	}
	var cells []*cell
	for i := range l.table.shards {
		s := &l.table.shards[i]
		cells = slices.AppendSeq(slices.AppendSeq(cells, maps.Values(s.young)), maps.Values(s.old))
	}
	for _, c := range cells {
		if problem := c.problem(users[c]); problem != "" {
			return fmt.Errorf("%v %s", c.key, problem)
		}
	}
	return nil
}

// problem says what is wrong with a cell that should list so many uses, if anything.
func (c *cell) problem(users int32) string {
	value, from, number := c.base, (*attempt)(nil), uint64(0)
	for u := c.firstUse; u != nil; u = u.next {
		if users--; u.attempt == nil || u.attempt.phase == over || u.attempt.number <= number {
			return "lists a use that is over or out of order"
		}
		if number = u.attempt.number; u.isPassed() {
			continue
		}
		if u.in != value || u.from != from {
			return "has a use whose input is not the output before it"
		}
		if u.takesEffect() {
			value, from = u.out, u.attempt
		}
	}
	switch {
	case users != 0:
		return "does not list all its uses"
	case c.value.load() != value || c.last != from || c.cursor != nil:
		return "has a value that is not that at the chain's end"
	}
	return ""
}
