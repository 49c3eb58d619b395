package schedule

import (
	"hash/maphash"
	"iter"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/step"
)

// A writeLog lists the writes that unstored tasks may make, in log order. They are numbered from 1, and those whose keys have the same hash form a chain.
// Runs and readers wait while it is kept up, so it allocates nothing for a write, and drops one without a look at its task.
type writeLog struct {
	list    step.FIFO[write]
	dropped int            // the number of the last write that has left the list
	newest  map[uint64]int // by hash
}

type write struct {
	position entry.Position
	task     *Task
	key      *entry.Key
	hash     uint64
	earlier  int // the previous write of the chain, or 0
	isNewest bool
	// leap is the write that is passed+1 places back in the chain. So a read of an older position need not visit each write of a hot key.
	passed uint8
	leap   int
}

const longestLeap = 32

var writeSeed = maphash.MakeSeed()

func (l *writeLog) at(number int) *write { return &l.list.All()[number-l.dropped-1] }

func (l *writeLog) add(t *Task, key *entry.Key) {
	hash := maphash.Comparable(writeSeed, *key)
	earlier := l.newest[hash]
	w := write{position: t.Position, task: t, key: key, hash: hash, earlier: earlier, isNewest: true, leap: earlier}
	if earlier != 0 {
		last := l.at(earlier)
		if last.isNewest = false; last.passed+1 < longestLeap {
			w.leap, w.passed = last.leap, last.passed+1
		}
	}
	l.list.Push(w)
	l.newest[hash] = l.dropped + l.list.Len()
}

func (l *writeLog) dropThrough(p entry.Position) {
	for ; l.list.Len() > 0 && l.list.Peek().position <= p; l.dropped++ {
		if w := l.list.Pop(); w.isNewest {
			delete(l.newest, w.hash)
		}
	}
}

// lastThrough returns the number of a chain's last write up to a position. If there is none, that is no greater than l.dropped.
func (l *writeLog) lastThrough(hash uint64, p entry.Position) int {
	number := l.newest[hash]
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
			for written := range g.writesOf(g.own[g.indexed]) {
				l.add(g.own[g.indexed], written)
			}
		}
		for number := l.lastThrough(maphash.Comparable(writeSeed, *k), from); number > l.dropped; number = l.at(number).earlier {
			if w := l.at(number); *w.key == *k && !yield(w.task) {
				return
			}
		}
	}
}

// writesOf yields the group's keys that a task may change.
func (g *Graph) writesOf(t *Task) iter.Seq[*entry.Key] {
	return func(yield func(*entry.Key) bool) {
		if t.Entry == nil {
			changes := t.told.Result.Outcome.Changes
			for i := 0; i < len(changes) && yield(&changes[i].Key); i++ {
			}
			return
		}
		for i := range t.Entry.Claims {
			if c := &t.Entry.Claims[i]; c.Write && c.Group == g.group && !yield(&c.Key) {
				return
			}
		}
	}
}
