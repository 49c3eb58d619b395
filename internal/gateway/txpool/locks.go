package txpool

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// Runs that would spoil each other take turns. A job queues for all its contended keys at once,
// and runs when it is first in every queue. All queues have the same order, so nothing can
// deadlock, and jobs with no key in common run on different cores.
const (
	// maxQueue bounds a key's queue. Further jobs wait in its line, which is fair, and lets as many through at a time.
	maxQueue = 32
	// maxKeyAttempts keeps an overload out of the log, where hosts would time out on each other. It is 40 ms of the busiest key.
	// It closes the key's line, and not its queue: a job that waits in one queue holds up all the others that it is in.
	maxKeyAttempts = 512
	// A key that is only read is worth locking if it has been written within writtenLately.
	writtenLately = time.Second
)

// locks is a job's part in that.
type locks struct {
	list      []lock // nil unless it is inLine, locking or holding
	rank      int64  // its place in the queues; negative if it goes first, having been in the overlay
	via       *cell  // whose line it came through
	holding   bool
	begun     bool   // see beginTurn
	chain     *chain // with which it shares them
	grantedAt time.Duration
}

type lock struct {
	cell  *cell
	write bool
}

// lockState is a cell's part.
type lockState struct {
	queue   []queuedJob
	readers int32
	writers int32  // more than one only in a chain
	chain   *chain // that of all who hold the key, if they have the same
	grantee *job   // the last of them
	// repairs counts the attempts that write the key and are to be run again, or are doubted. Meanwhile its value is in doubt.
	repairs    int32
	unfinished int32 // attempts in the overlay that write it
	line       *keyLine
}

type queuedJob struct {
	job   *job
	write bool
}

type keyLine struct {
	line
	admitted int
	owner    *client // if it is a client's line, and not a key's: see givesWay
}

func (s *lockState) locked() bool {
	return len(s.queue) > 0 || s.readers > 0 || s.writers > 0 || s.line != nil
}

// blocks reports whether a job that has no locks must take its turn on the key.
func (s *lockState) blocks(write bool) bool {
	return len(s.queue) > 0 || s.line != nil || s.isFull() || s.heldAgainst(write)
}

func (s *lockState) heldAgainst(write bool) bool {
	return s.writers > 0 || write && s.readers > 0 || s.isBarred()
}

// isBarred reports whether the key waits for attempts, and not for runs.
func (s *lockState) isBarred() bool { return s.repairs > 0 }

func (s *lockState) isFull() bool { return s.unfinished >= maxKeyAttempts }

func (p *Pool) locksFor(j *job) []lock {
	list := append(make([]lock, 0, 12), lock{j.sender.cell, true})
	for i, c := range j.run.cells {
		if c == nil || c.immutable() {
			continue
		}
		if write := isWrite(&j.run.result.Accesses[i]); write || j.exact || !j.ignoresChangedReads() && (c.locked() || p.now-c.writtenAt < writtenLately) {
			list = append(list, lock{c, write})
		}
	}
	return list
}

// lock has a job take its turn on the keys of its last run.
func (p *Pool) lock(j *job) {
	p.unlock(j)
	j.list, j.run.inTime = p.locksFor(j), false // a block that passes while it queues says nothing about its aim
	// Jobs that find the same keys full are one flow, so one that shares only a fee account
	// with an overloaded pool does not wait behind that pool's backlog.
	var fullest *cell
	var flow uint64
	for _, l := range j.list {
		if c := l.cell; len(c.queue) >= maxQueue || c.line != nil || c.isFull() {
			if flow += entry.Mix(c.serial, 0); fullest == nil || c.isFullerThan(fullest) {
				fullest = c
			}
		}
	}
	var owner *client
	if p.givesWay(j.client) {
		if j.rank = 0; fullest == nil || !fullest.isFull() {
			owner, fullest = j.client, p.cellOf(j.client.key())
		}
	}
	if fullest != nil && fullest.isFull() && j.exposure != saved {
		j.rank = 0 // others have filled the key since its attempt was withdrawn
	}
	if fullest == nil || j.rank < 0 {
		p.enqueue(j)
		return
	}
	if fullest.line == nil {
		fullest.line = &keyLine{owner: owner}
	}
	p.setState(j, inLine)
	if j.via = fullest; j.stays {
		j.shrinkRun()
	}
	fullest.line.push(j, flow)
	p.admitFromLine(fullest)
}

func (c *cell) isFullerThan(other *cell) bool {
	if c.isFull() != other.isFull() {
		return c.isFull()
	}
	return c.waiting() > other.waiting()
}

func (c *cell) waiting() int {
	if c.line == nil {
		return 0
	}
	return c.line.len()
}

func (p *Pool) admitFromLine(c *cell) {
	l := c.line
	if l == nil { // those who left with the caller may have been its last
		return
	}
	width := maxQueue
	if l.owner != nil && p.givesWay(l.owner) {
		width = 1
	}
	for l.admitted < width && l.len() > 0 && !c.isFull() {
		j := l.pop(true)
		l.admitted++
		p.enqueue(j)
	}
	if l.admitted == 0 && l.len() == 0 {
		c.line = nil
	}
}

func (p *Pool) enqueue(j *job) {
	p.setState(j, locking)
	if j.rank == 0 {
		if j.rank = int64(p.nextSerial()); p.givesWay(j.client) {
			p.putLast(j)
		}
	}
	if j.run != nil {
		j.run.locked = false
	}
	for i := range j.list {
		l := &j.list[i]
		l.cell = p.listed(l.cell)
		queue, at := l.cell.queue, len(l.cell.queue)
		for at > 0 && queue[at-1].job.rank > j.rank {
			at--
		}
		l.cell.queue = slices.Insert(queue, at, queuedJob{j, l.write})
	}
	if p.tryGrant(j); len(j.sender.jobs) > 1 {
		p.wakeAt(j.sender, j.tx.Nonce+1)
	}
}

func (j *job) mayHaveLocks() bool {
	return !slices.ContainsFunc(j.list, func(l lock) bool { return l.cell.heldAgainst(l.write) || !j.isFirstFor(l) })
}

// isFirstFor reports whether the job is first in a key's queue, or reads the key and has only readers before it.
func (j *job) isFirstFor(l lock) bool {
	for _, before := range l.cell.queue {
		if before.job == j {
			break
		}
		if l.write || before.write {
			return false
		}
	}
	return true
}

func (p *Pool) tryGrant(j *job) bool {
	if !j.mayHaveLocks() {
		return p.joinChain(j)
	}
	p.grant(j)
	p.wake(j)
	return true
}

func (p *Pool) grant(j *job) {
	for _, l := range j.list {
		c := l.cell
		if c.writers+c.readers == 0 {
			c.chain = j.chain
		} else if c.chain != j.chain {
			c.chain = nil
		}
		if c.dequeue(j); l.write {
			c.writers++
		} else {
			c.readers++
		}
		c.grantee = j
	}
	j.holding, j.grantedAt = true, p.now
}

func (c *cell) dequeue(j *job) {
	i := slices.IndexFunc(c.queue, func(q queuedJob) bool { return q.job == j })
	c.queue = slices.Delete(c.queue, i, i+1)
}

// grantNext offers a key to the first in its queue, and to the readers right behind a reader.
func (p *Pool) grantNext(c *cell) {
	for i := 0; i < len(c.queue) && (c.writers == 0 || c.chain != nil) && !c.isBarred(); {
		next := c.queue[i]
		if p.tryGrant(next.job) {
			continue
		}
		if i++; next.write {
			return
		}
	}
}

// letGo gives up a job's locks or its place in the queues, and returns the keys.
func (j *job) letGo() []lock {
	list := j.list
	for _, l := range list {
		switch {
		case !j.holding:
			l.cell.dequeue(j)
		case l.write:
			l.cell.writers--
		default:
			l.cell.readers--
		}
		if l.cell.writers+l.cell.readers == 0 {
			l.cell.chain, l.cell.grantee = nil, nil
		}
	}
	j.list, j.holding, j.chain = nil, false, nil
	return list
}

// unlock ends a job's part in the queues, if it has one.
func (p *Pool) unlock(j *job) {
	if j.list == nil {
		return
	}
	if j.attempt == nil && j.state != ended {
		p.unqueueSuccessors(j)
	}
	via, queued := j.via, j.rank != 0
	if j.via, j.rank, j.begun = nil, 0, false; !queued {
		j.list = nil
	} else if via != nil {
		via.line.admitted--
	}
	p.passOn(j.letGo())
	if via != nil {
		p.admitFromLine(via)
	}
}

// unqueueSuccessors takes out of the queues the later jobs of a sender whose job steps aside. Each would reach the front only to step aside too.
func (p *Pool) unqueueSuccessors(j *job) {
	s := j.sender
	first := s.index(j.tx.Nonce + 1)
	end := first
	for end < len(s.jobs) && s.jobs[end].tx.Nonce == j.tx.Nonce+1+uint64(end-first) && s.jobs[end].list != nil && !s.jobs[end].holding {
		end++
	}
	for _, later := range slices.Backward(s.jobs[first:end]) {
		if turn, _ := s.turnOf(later, false); turn != mayGo && later.list != nil && !later.holding {
			p.awaitNonce(later)
		}
	}
}

// relock exchanges a job's locks for those that its last run needed, keeping its place.
func (p *Pool) relock(j *job) {
	old := j.letGo()
	j.list = p.locksFor(j)
	p.enqueue(j)
	p.passOn(old)
}

func (p *Pool) passOn(freed []lock) {
	for _, l := range freed {
		if queue := l.cell.queue; l.write || len(queue) > 0 && queue[0].write { // a reader keeps out only writers
			p.grantNext(l.cell)
		}
	}
}
