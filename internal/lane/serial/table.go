package serial

import (
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
)

const tableShards = 64

// A table finds the cell of a key, or makes one. It is safe for concurrent use, so other cores do that for the loop: most keys
// are new, and to look them up takes as long as a swap. Of a cell that it has returned, only the key, the tag and the value are for them to read.
//
// It has two generations. A cell that is looked up joins the young one, and rotate drops the old one.
type table struct {
	cache      *cache.Cache
	steering   *steering
	shards     [tableShards]tableShard
	generation atomic.Uint32
	inUse      atomic.Bool // it may have cells
}

type tableShard struct {
	sync.Mutex
	young, old map[uint64]*cell // by tag. Of two keys with one tag, one would only be predicted badly

	// filter has a bit set for each cell's tag, in the low half of a word if the cell is young, and else in the high half.
	// Most keys that the log writes have no cell, and so need neither the lock nor the maps. It is nil until the first cell.
	filter atomic.Pointer[[filterWords]atomic.Uint64]
}

const filterWords = 1 << 10

func placeInFilter(tag uint64) (word int, bit uint64) {
	return int(tag / tableShards % filterWords), 1 << (tag >> 32 % 32)
}

func (t *table) lock(tag uint64) *tableShard {
	s := &t.shards[tag%tableShards]
	s.Lock()
	return s
}

func (s *tableShard) add(c *cell) {
	if s.young == nil {
		s.young = map[uint64]*cell{}
	}
	s.young[c.tag] = c
	s.mark(c.tag)
}

func (s *tableShard) mark(tag uint64) {
	if s.filter.Load() == nil {
		s.filter.Store(new([filterWords]atomic.Uint64))
	}
	word, bit := placeInFilter(tag)
	s.filter.Load()[word].Or(bit)
}

func (s *tableShard) mayHave(tag uint64) bool {
	filter := s.filter.Load()
	word, bit := placeInFilter(tag)
	return filter != nil && filter[word].Load()&(bit|bit<<32) != 0
}

// cellOf returns a key's cell. A new one begins with what the cache knows or, if there is a guesser, with its guess.
//
// The cache hears each update before the table is searched for it. So a new cell either begins with an update, or is found for it.
func (t *table) cellOf(k *entry.Key, guesser *predict.Runner) *cell {
	tag := t.cache.Tag(k)
	s := t.lock(tag)
	defer s.Unlock()
	return t.cellIn(s, k, tag, guesser)
}

// offered is cellOf for one of an offer's keys, and returns the cell's heat too.
func (t *table) offered(k *entry.Key, isWritten bool) (_ *cell, heat uint32) {
	tag := t.cache.Tag(k)
	s := t.lock(tag)
	defer s.Unlock()
	c, generation := t.cellIn(s, k, tag, nil), t.generation.Load()
	heat = c.heat >> (generation - c.heatGeneration)
	if isWritten {
		heat++
		c.heat, c.heatGeneration = heat, generation
	}
	return c, heat
}

func (t *table) cellIn(s *tableShard, k *entry.Key, tag uint64, guesser *predict.Runner) *cell {
	c := s.young[tag]
	if c != nil && c.key == *k {
		return c
	}
	if c = s.old[tag]; c == nil || c.key != *k {
		if !t.inUse.Load() { // a store would make the cores share a line of memory
			t.inUse.Store(true)
		}
		s.mark(tag) // before the cache is asked
		c = newCell(k, tag, t.cache.Look(k, tag), guesser)
	}
	s.add(c)
	return c
}

// find returns the cell with a tag, or nil.
func (t *table) find(tag uint64) *cell {
	if !t.shards[tag%tableShards].mayHave(tag) {
		return nil
	}
	s := t.lock(tag)
	defer s.Unlock()
	if c := s.young[tag]; c != nil {
		return c
	}
	return s.old[tag]
}

// keep has a cell outlast the next rotation.
func (t *table) keep(c *cell) {
	s := t.lock(c.tag)
	defer s.Unlock()
	s.add(c)
}

// rotate drops the cells that have been neither looked up nor kept since the last rotation.
func (t *table) rotate() {
	for i := range uint64(tableShards) {
		s := t.lock(i)
		clear(s.old)
		s.young, s.old = s.old, s.young
		for i, filter := 0, s.filter.Load(); filter != nil && i < len(filter); i++ {
			if bits := filter[i].Load(); bits != 0 {
				filter[i].Store(bits << 32)
			}
		}
		s.Unlock()
	}
	t.generation.Add(1)
}

// count returns the number of cells in each generation. Some are in both.
func (t *table) count() (young, old int) {
	for i := range uint64(tableShards) {
		s := t.lock(i)
		young, old = young+len(s.young), old+len(s.old)
		s.Unlock()
	}
	return young, old
}

// noteUse brings inUse up to date, and returns the number of young cells.
func (t *table) noteUse() int {
	young, old := t.count()
	if young+old == 0 {
		t.inUse.Store(false)
		young, old = t.count() // another goroutine may just have added one
	}
	if young+old > 0 {
		t.inUse.Store(true)
	}
	return young
}
