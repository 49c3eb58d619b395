package schedule

import (
	"iter"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/step"
)

// A writeLog lists the writes that unstored tasks may make, in log order. They are numbered from 1, and those whose keys fall in the same bucket form a chain.
// Runs and readers wait while it is kept up, so it allocates nothing for a write, and drops one without a look at its task.
type writeLog struct {
	list    step.FIFO[write]
	dropped int   // the number of the last write that has left the list
	newest  []int // by bucket. Their number is a power of two, and at least that of the writes
}

type write struct {
	position entry.Position
	task     *Task
	hash     uint64
	earlier  int // the previous write of the chain, or 0
	// leap is the write that is passed+1 places back in the chain. So a read of an older position need not visit each write of a hot key.
	passed uint8
	leap   int
}

const longestLeap, fewestBuckets = 32, 64

func (l *writeLog) at(number int) *write { return &l.list.All()[number-l.dropped-1] }

func (l *writeLog) bucket(hash uint64) *int { return &l.newest[hash&uint64(len(l.newest)-1)] }

func (l *writeLog) add(t *Task, hash uint64) {
	l.list.Push(write{position: t.Position, task: t, hash: hash})
	last := l.dropped + l.list.Len()
	first := last
	if l.list.Len() > len(l.newest) {
		l.newest, first = make([]int, max(4*len(l.newest), fewestBuckets)), l.dropped+1
	}
	for number := first; number <= last; number++ {
		l.link(number)
	}
}

// link puts a write at the end of its chain.
func (l *writeLog) link(number int) {
	w := l.at(number)
	newest := l.bucket(w.hash)
	w.earlier, w.leap, w.passed, *newest = *newest, *newest, 0, number
	if w.earlier > l.dropped {
		if last := l.at(w.earlier); last.passed+1 < longestLeap {
			w.leap, w.passed = last.leap, last.passed+1
		}
	}
}

func (l *writeLog) dropThrough(p entry.Position) {
	for ; l.list.Len() > 0 && l.list.Peek().position <= p; l.dropped++ {
		l.list.Pop()
	}
}

// lastThrough returns the number of a chain's last write up to a position. If there is none, that is no greater than l.dropped.
func (l *writeLog) lastThrough(hash uint64, p entry.Position) int {
	if l.newest == nil {
		return 0
	}
	number := *l.bucket(hash)
	for number > l.dropped && l.at(number).position > p {
		if w := l.at(number); w.leap > l.dropped && l.at(w.leap).position > p {
			number = w.leap
		} else {
			number = w.earlier
		}
	}
	return number
}

// writersOf yields the unstored tasks that may write a key, from a position backwards. Only readers make the log of writes, so a host that nobody asks does without.
func (g *Graph) writersOf(k *entry.Key, from entry.Position) iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		if len(g.own) == 0 || from < g.own[0].Position {
			return
		}
		l := &g.writes
		for ; g.indexed < len(g.own); g.indexed++ {
			for _, written := range g.own[g.indexed].writes {
				l.add(g.own[g.indexed], written)
			}
		}
		hash := hashOf(k)
		for number := l.lastThrough(hash, from); number > l.dropped; number = l.at(number).earlier {
			if w := l.at(number); w.hash == hash && w.task.mayWrite(k) && !yield(w.task) {
				return
			}
		}
	}
}

// mayWrite takes a key that has the hash of one of the task's writes. To err for an unfinished task would only make an answer older.
func (t *Task) mayWrite(k *entry.Key) bool { return t.Outcome == nil || t.Outcome.Find(k) != nil }
