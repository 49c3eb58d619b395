package schedule

import (
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

// A Version answers a question about one of the group's keys.
type Version struct {
	Value common.Hash
	AsOf  entry.Position
	// Stored means that no entry in memory decides it: Value is the store's as of AsOf.
	Stored bool
}

// mostPassed bounds the unfinished writers that Newest looks past. A hot key has thousands in a host that lags, and runs wait meanwhile.
const mostPassed = 16

// Newest returns the key's newest finished version or, behind many unfinished ones, its version at the end of the executed prefix.
func (g *Graph) Newest(k entry.Key) Version {
	asOf, passed := g.watermark, 0
	for t := range g.writersOf(&k, entry.Forever) {
		if t.Outcome != nil {
			return Version{Value: t.Outcome.Find(&k).After, AsOf: asOf}
		}
		if asOf, passed = t.Position-1, passed+1; passed > mostPassed {
			_, executed := g.Prefix()
			v, _ := g.At(k, executed)
			return v
		}
	}
	return Version{AsOf: asOf, Stored: true}
}

// At returns the key's version at a position no later than the watermark, or else the
// position of the entry that has to finish first.
func (g *Graph) At(k entry.Key, p entry.Position) (v Version, unfinished entry.Position) {
	for last := range g.writersOf(&k, p) {
		if last.Outcome == nil {
			return Version{}, last.Position
		}
		return Version{Value: last.Outcome.Find(&k).After, AsOf: p}, 0
	}
	return Version{AsOf: p, Stored: true}, 0
}

// Answer returns what a host may tell of a key: its version at p or, if newest, one no older.
// Otherwise it returns the position that has to arrive, finish or be stored first.
func (g *Graph) Answer(placed *placement.Map, k entry.Key, p entry.Position, newest bool) (v Version, missing entry.Position) {
	if p > g.watermark {
		return Version{}, p
	}
	if v, missing = g.At(k, p); missing != 0 {
		return Version{}, missing
	}
	if newest {
		if later := g.Newest(k); later.AsOf >= v.AsOf {
			v = later
		}
	}
	// What a move brings goes only to the store. The move that counts is the
	// last before the version, even if the key has left again since.
	if len(placed.Placements()) > 0 {
		if group, since := placed.At(k.Address, v.AsOf); group == g.group && !g.Passed(since) {
			return Version{}, since
		}
	}
	return v, 0
}

// Backlog is how many of the group's entries are not yet stored.
func (g *Graph) Backlog() int { return len(g.own) }

// AwaitsInput reports whether the first of those entries lacks an input. The store then has nothing to take.
func (g *Graph) AwaitsInput() bool { return len(g.own) > 0 && g.own[0].missing > 0 }

// Creations is how many contracts those entries may create in the group. Their code stays in memory until it is stored.
func (g *Graph) Creations() int { return g.creations }

// Prefix returns the finished tasks that are not yet stored and have no
// unfinished one before them, and the position that they reach.
// The list is the graph's own, and Stored clears it. So only the caller of Stored may read it without the graph's lock.
func (g *Graph) Prefix() (tasks []*Task, through entry.Position) {
	for ; g.executed < len(g.own); g.executed++ {
		t := g.own[g.executed]
		if t.Outcome == nil {
			break
		}
		g.memory.prefix += t.bytes
	}
	through = g.watermark
	if g.executed < len(g.own) {
		through = g.own[g.executed].Position - 1
	}
	return g.own[:g.executed:g.executed], through
}

// Unstored returns the group's own tasks from one position to another, finished or not, that the store may lack.
func (g *Graph) Unstored(first, last entry.Position) []*Task {
	return g.own[g.search(first):max(g.search(first), g.search(last+1))]
}

// Stored notes that the store has the first n tasks of Prefix, and takes them out of the list that it returned.
// They keep their outcomes, but may lose their entries and results. Whoever wants an adopted one asks the store.
func (g *Graph) Stored(n int) {
	if n > g.executed {
		panic("schedule: a task is stored that Prefix has not given")
	}
	for _, t := range g.own[:n] {
		g.memory.entries -= t.heldBytes
		g.memory.prefix -= t.bytes
		g.creations -= t.creations
	}
	if n > 0 {
		g.writes.dropThrough(g.own[n-1].Position)
	}
	for _, t := range g.own[:n] {
		if t.hurried { // the caller may still be asking for its inputs
			continue
		}
		if t.Entry, t.Result = nil, nil; t.isAdopted && t.Waiters() == 0 {
			delete(g.slots, t.Position)
		}
	}
	clear(g.own[:n]) // or the array would keep their outcomes
	g.own, g.executed, g.indexed = g.own[n:], g.executed-n, max(g.indexed-n, 0)
}

// Forget drops the outcomes that have been of no use since the call before the
// previous one. They can be asked for or recomputed again.
func (g *Graph) Forget() {
	g.generation, g.finished = g.generation+1, nil
	g.urgeOld()
	g.sharing.forgetEarly(g.watermark)
	unstored := g.watermark + 1
	if len(g.own) > 0 {
		unstored = g.own[0].Position
	}
	for p, s := range g.slots {
		busy := len(s.waiters) > 0 || s.task != nil && (s.task.Outcome == nil || s.task.Depth == 0 && p >= unstored)
		switch {
		case !busy && s.used < g.generation-1:
			delete(g.slots, p)
		case busy && s.task != nil && s.task.Depth > 0:
			g.recomputed = g.generation
		}
	}
	g.Shed()
	if g.recomputed < g.generation-1 {
		clear(g.published)
	}
}

func (g *Graph) search(p entry.Position) int {
	return sort.Search(len(g.own), func(i int) bool { return g.own[i].Position >= p })
}

// Passed reports whether all the group's entries up to p have gone to the store.
func (g *Graph) Passed(p entry.Position) bool {
	return p <= g.watermark && (len(g.own) == 0 || g.own[0].Position > p)
}
