package txpool

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// This file is for the simulation.

// Check recounts what the pool keeps count of, and makes sure that every job has something to wake it.
// It is called between steps, and takes time in proportion to all that the pool holds.
func (p *Pool) Check() error {
	c := &census{readers: map[*cell]int32{}, writers: map[*cell]int32{}, repairs: map[*cell]int32{}, admitted: map[*cell]int{}, queued: map[*cell]int{}}
	p.checkJobs(c)
	listed := &p.cache.listed
	for _, cell := range listed.items[listed.first:] {
		c.checkCell(cell)
	}
	if p.inState[running] == 0 && listed.len() == 0 && p.work.evicted == nil {
		for i := range p.cache.shards {
			for _, cell := range p.cache.shards[i].cells {
				c.demand(cell.evicted, "%v is in the cache, but will never be evicted", cell)
			}
		}
	}
	return errors.Join(c.broken...)
}

// A census is what the jobs say that the cells should hold.
type census struct {
	readers, writers, repairs map[*cell]int32
	admitted, queued          map[*cell]int
	broken                    []error
}

func (c *census) demand(holds bool, format string, subject fmt.Stringer) {
	if !holds && len(c.broken) < 5 {
		c.broken = append(c.broken, fmt.Errorf(format, subject))
	}
}

func (j *job) String() string {
	return fmt.Sprintf("%v (nonce %d, %s)", j.tx.Hash, j.tx.Nonce, stateNames[j.state])
}

func (c *cell) String() string { return fmt.Sprint(c.key) }

func (p *Pool) checkJobs(c *census) {
	type totals struct {
		inState                                                     [ended]int
		jobs, bytes, staying, large, backlog, backlogActive, parked int
	}
	var counted totals
	for j := p.jobs.first; j != nil; j = j.newer {
		c.checkJob(j)
		counted.inState[j.state]++
		counted.jobs, counted.bytes = counted.jobs+1, counted.bytes+j.bytes
		if j.stays {
			counted.staying += j.stayingBytes
		}
		if j.attempt != nil && !j.attempt.withdrawn {
			counted.large += j.attempt.largeBytes
		}
		if j.backlog {
			counted.backlog++
		}
		if j.backlog && j.state.isActive() {
			counted.backlogActive++
		}
		if j.state == awaitingGroup {
			counted.parked++
		}
	}
	a := &p.admission
	kept := totals{inState: p.inState, jobs: len(p.byHash), bytes: a.bytes, staying: a.stayingBytes, backlog: a.backlog, backlogActive: a.backlogActive.total}
	for _, client := range a.clients {
		kept.large += client.largeBytes
	}
	for _, g := range p.groups.all {
		if g != nil {
			kept.parked += g.parked
		}
	}
	if kept != counted {
		c.broken = append(c.broken, fmt.Errorf("the pool's totals are %+v, but its jobs come to %+v", kept, counted))
	}
}

func (c *census) checkJob(j *job) {
	c.demand((j.attempt != nil) == (j.state >= predicted), "%v should have an attempt only in the overlay", j)
	c.demand(j.state != inLine || j.line != nil, "%v is in no line", j)
	c.demand(j.state != locking || !j.holding, "%v has its locks, but was not woken", j)
	c.demand(j.list == nil || j.holding || j.state == locking || j.state == inLine, "%v is in queues that it does not wait for", j)
	if s := j.sender; j.state == awaitingNonce && !s.isFarAhead(j) && j.tx.Nonce-s.jobs[0].tx.Nonce < s.window {
		turn, _ := s.turnOf(j, true)
		c.demand(turn != mayGo, "%v could go, but waits for its sender", j)
	}
	if a := j.attempt; j.state == predicted {
		c.demand(a.waits > 0 || j.missing > 0 || a.held, "%v could be submitted", j)
	} else if j.state == ordered {
		c.demand(a.asked || a.stale, "nobody has been asked about %v", j)
	}
	if j.state == locking && !j.holding {
		c.demand(!j.mayHaveLocks(), "%v could have its locks", j)
	}
	for _, l := range j.list {
		switch {
		case j.state == locking && !j.holding:
			c.queued[l.cell]++
		case j.holding && l.write:
			c.writers[l.cell]++
		case j.holding:
			c.readers[l.cell]++
		}
	}
	if j.via != nil && j.state != inLine {
		c.admitted[j.via]++
	}
	if a := j.attempt; a != nil && !a.withdrawn {
		for i := range a.uses {
			u := &a.uses[i]
			if c.demand(!u.linked || !u.cell.evicted, "%v uses a key that was evicted", j); a.stale && u.write {
				c.repairs[u.cell]++
			}
			if a.doubted && u.write {
				c.repairs[u.cell]++
			}
		}
	}
}

func (c *census) checkCell(cell *cell) {
	var before, last *use
	for u := cell.first; u != nil; before, u = u, u.after {
		a := u.attempt
		c.demand(u.before == before && u.linked && a.job.attempt == a && !a.withdrawn && !a.final, "%v has a use that is not in the overlay", cell)
		if u.write {
			last = u
		}
	}
	c.demand(cell.tail == before, "the uses of %v have the wrong tail", cell)
	c.demand(cell.last == nil || cell.last == last, "%v has the wrong last write", cell)
	c.demand(cell.visible.load() == cell.current(), "runs do not see the value of %v", cell)
	c.demand(cell.readers == c.readers[cell] && cell.writers == c.writers[cell], "the locks on %v are not those that jobs hold", cell)
	c.demand(len(cell.queue) == c.queued[cell], "the queue of %v is not the jobs that wait for it", cell)
	c.demand(cell.repairs == c.repairs[cell], "%v counts the wrong number of repairs", cell)
	c.demand(cell.line == nil || cell.line.admitted == c.admitted[cell] && (cell.line.admitted > 0 || cell.isFull()), "the line of %v has lost count", cell)
	c.demand(len(cell.waiters) == 0 || cell.fetching, "jobs wait for %v, which is not being fetched", cell)
}

// Mispredict spoils one of the values that a task, which has been run, predicts for a key. That may cost time,
// but never a right answer. It reports whether there was such a value.
func (t *Task) Mispredict(choice int) bool {
	if t.attempt != nil && !t.answers && t.outcome != nil && len(t.outcome.Outputs) > 2 {
		values := make([]common.Hash, len(t.work.Inputs))
		for i, value := range entry.Unpack(t.outcome.Outputs, len(values)) {
			values[i] = value
			values[i][31] ^= 1
		}
		t.outcome.Outputs = t.work.Entry.PackOutputs(values)
		return true
	}
	if t.run == nil || t.run.result == nil {
		return false
	}
	accesses := t.run.result.Accesses
	for i := range accesses {
		if a := &accesses[(choice%len(accesses)+i)%len(accesses)]; a.Key.Kind == entry.Storage && isWrite(a) {
			if a.After[31] ^= 1; !isWrite(a) {
				a.After[31] ^= 2
			}
			return true
		}
	}
	return false
}
