package txpool

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A cell that has not been used for cellLife has no witness that the sequencer would take, so only its value is kept, as a guess.
	cellLife = 2 * time.Second
	maxCells = 1 << 19
	// sweepAtOnce bounds the time for which a sweep holds up the pool.
	sweepAtOnce = 4096

	shards        = 256
	sitesPerShard = 256
)

// A cell is all that the pool knows of one key.
type cell struct {
	// Runs read these two cache lines, which the pool seldom writes.
	key      entry.Key
	gone     atomic.Bool // from its shard
	visible  sharedHash  // the overlay's value, or a guess
	tag      uint64
	shard    *shard
	collides *cell // the next with the same tag
	// site says how the guess was made. It does not change.
	site site

	serial   uint64 // 0 until the pool has listed it
	group    *group
	contract *cell // that of protocol.ContractKey, which stands for all the keys of its address
	members  int32 // if it is such a cell
	evicted  bool
	usedAt   time.Duration
	listAt   time.Duration

	// value is the key's as of valueAt, as far as is known. It is newer than the witness
	// after an outcome that only this gateway computed, or an update.
	value     common.Hash
	valueAt   entry.Position
	witness   entry.Witness
	witnessed bool
	writer    entry.Position // the last finished attempt of this gateway that wrote it
	foreign   entry.Position // the last other writer that is known of
	writtenAt time.Duration  // when this gateway last predicted a write

	overlaps  int32
	listeners []jobRef // who wait for an update

	fetchState
	first, tail *use // of the attempts in the overlay, in their order
	last        *use // the last of them that writes

	lockState
	leaseState
	sender *sender
}

// current returns the key's value in the overlay.
func (c *cell) current() common.Hash {
	if c.last != nil {
		return c.last.out
	}
	return c.value
}

// isOutOfDate reports whether the key has a later writer than its value is from.
func (c *cell) isOutOfDate() bool { return c.valueAt < c.foreign }

// publish shows the current value to runs.
func (c *cell) publish() { c.visible.store(c.current()) }

// A sharedHash may be read while it is written. A run that gets half of each value does not stand.
type sharedHash [4]atomic.Uint64

func (h *sharedHash) load() (value common.Hash) {
	for i := range h {
		binary.LittleEndian.PutUint64(value[8*i:], h[i].Load())
	}
	return value
}

func (h *sharedHash) store(value common.Hash) {
	for i := range h {
		if word := binary.LittleEndian.Uint64(value[8*i:]); h[i].Load() != word {
			h[i].Store(word)
		}
	}
}

// immutable reports whether the key is code that exists.
func (c *cell) immutable() bool { return c.witness.AsOf == entry.Forever }

// A cache holds the cells. Runs on other goroutines read it, and add cells for keys that it lacks.
type cache struct {
	seed         uint64
	shards       [shards]shard
	codes        Codes
	images       images
	spareRecents sync.Pool // of *recentCells

	// Only the pool uses these.
	recent recentCells
	listed fifo[*cell]
}

type shard struct {
	sync.Mutex
	cells   map[uint64]*cell // by tag
	guesses guessTable
	sites   [sitesPerShard]siteRecord
}

// A site is a point in a function at which it reads a contract: the hash of the
// selector, the contract's code, and how many of its keys the call has read before.
//
// A key that was never seen is guessed to hold what the last such key did at that site:
// one stranger's balance is a good guess at another's, and a new token's owner is always zero.
type site struct {
	hash       uint32
	remembered bool // the guess was the key's own last value
}

type siteRecord struct {
	hash  uint32
	odds  [2]odds // that a guess is right: for keys never seen, and for those remembered
	value common.Hash
}

// odds are a moving average, in 255ths.
type odds uint8

const (
	certain odds = 255
	// A wrong guess in the overlay discards a round trip's worth of predictions, so it must be rare.
	safeOdds odds = 240
	// Unless the job would otherwise make them all wait for that round trip anyway.
	evenOdds odds = 128
)

func newCache(seed uint64, codes Codes) *cache {
	c := &cache{seed: seed, codes: codes}
	c.spareRecents.New = func() any { return new(recentCells) }
	for i := range c.shards {
		c.shards[i].cells = map[uint64]*cell{}
	}
	return c
}

// find is called with the lock held.
func (s *shard) find(k *entry.Key, tag uint64) *cell {
	c := s.cells[tag]
	for c != nil && c.key != *k {
		c = c.collides
	}
	return c
}

// recentCells spares one goroutine the shards' locks for the keys that it uses most. A lock's cache line would move between cores at each use.
type recentCells [1 << 12]struct {
	tag  uint64
	cell *cell
}

// readThrough returns a key's cell. siteOf is called only if the cell is new.
func (c *cache) readThrough(recent *recentCells, k *entry.Key, siteOf func(*entry.Key) uint32) (found *cell, isNew bool) {
	tag := k.Tag(c.seed)
	kept := &recent[tag/shards%uint64(len(recent))]
	if kept.tag == tag && kept.cell.key == *k && !kept.cell.gone.Load() {
		return kept.cell, false
	}
	found, isNew = c.read(k, tag, siteOf)
	kept.tag, kept.cell = tag, found
	return found, isNew
}

func (c *cache) read(k *entry.Key, tag uint64, siteOf func(*entry.Key) uint32) (found *cell, isNew bool) {
	s := &c.shards[tag%shards]
	s.Lock()
	defer s.Unlock()
	if found = s.find(k, tag); found != nil {
		return found, false
	}
	made := &cell{key: *k, tag: tag, shard: s}
	if siteOf != nil {
		g := s.guesses.find(tag)
		remembered := g != nil && g.valueAt != 0
		s.Unlock()
		made.site.hash = siteOf(k)
		if made.value, made.site.remembered = c.images.guess(k, remembered); !made.site.remembered && !remembered && k.Kind == entry.Storage {
			c.withSite(made.site, func(r *siteRecord) { made.value = r.value })
		}
		if s.Lock(); s.find(k, tag) != nil {
			found = s.find(k, tag)
			return found, true
		}
	}
	if g := s.guesses.find(tag); g != nil {
		if made.foreign = g.foreign; g.valueAt != 0 && (!made.site.remembered || g.valueAt == g.foreign) {
			made.value, made.valueAt, made.site.remembered = g.value, g.valueAt, true
		}
	}
	made.publish()
	made.collides, s.cells[tag] = s.cells[tag], made
	return made, true
}

func (c *cache) withSite(at site, use func(*siteRecord)) {
	s := &c.shards[at.hash%shards]
	s.Lock()
	defer s.Unlock()
	r := &s.sites[at.hash/shards%sitesPerShard]
	if r.hash != at.hash {
		*r = siteRecord{hash: at.hash, odds: [2]odds{safeOdds, safeOdds}}
	}
	use(r)
}

func (s site) kind() int {
	if s.remembered {
		return 1
	}
	return 0
}

// oddsOf returns the chance that a new cell's guess is right.
func (c *cache) oddsOf(guessed *cell) (o odds) {
	c.withSite(guessed.site, func(r *siteRecord) { o = r.odds[guessed.site.kind()] })
	return o
}

// train takes a new cell's real value.
func (c *cache) train(guessed *cell, actual common.Hash) {
	c.withSite(guessed.site, func(r *siteRecord) {
		if o := &r.odds[guessed.site.kind()]; actual == guessed.value {
			*o += odds((int(certain-*o) + 7) / 8)
		} else {
			*o -= *o / 4
		}
		if !guessed.site.remembered {
			r.value = actual
		}
	})
}

// forget takes an evicted cell out of its shard, unless that has been done. Any goroutine may call it.
func (c *cell) forget() {
	s := c.shard
	s.Lock()
	defer s.Unlock()
	if s.find(&c.key, c.tag) != c {
		return
	}
	c.gone.Store(true)
	switch before := s.cells[c.tag]; {
	case before != c:
		for before.collides != c {
			before = before.collides
		}
		before.collides = c.collides
	case c.collides != nil:
		s.cells[c.tag] = c.collides
	default:
		delete(s.cells, c.tag)
	}
	switch {
	case c.immutable():
		*s.guesses.findOrAdd(c.tag) = guess{c.tag, c.value, 1, 0} // so that any witness overrides it
	case c.valueAt != 0:
		*s.guesses.findOrAdd(c.tag) = guess{c.tag, c.value, c.valueAt, c.foreign}
	}
}

// cellOf returns a key's cell.
func (p *Pool) cellOf(k entry.Key) *cell {
	c, _ := p.cache.readThrough(&p.cache.recent, &k, nil)
	return p.listed(c)
}

// listed returns a cell that a run has used or, if that has been evicted since, its successor.
func (p *Pool) listed(c *cell) *cell {
	if c.evicted {
		c.forget()
		return p.cellOf(c.key)
	}
	if c.serial == 0 {
		c.serial, c.listAt, c.writtenAt = p.nextSerial(), p.now, -time.Hour
		if c.key.Kind != entry.Logs {
			c.group, c.contract = p.groupOf(c.key.Address), p.cellOf(protocol.ContractKey(c.key.Address))
			c.contract.members++
		}
		p.cache.listed.push(c)
	}
	if p.now-c.usedAt > tickEvery { // a write would take the cell out of every other core's cache
		c.usedAt = p.now
	}
	return c
}

func (c *cell) inUse() bool {
	return c.first != nil || c.members > 0 || c.fetching || c.holder != nil || c.locked() || c.sender != nil && len(c.sender.jobs) > 0
}

// sweep evicts the cells that have not been used lately.
func (p *Pool) sweep() {
	listed := &p.cache.listed
	for n := 0; listed.len() > 0; n++ {
		crowded := listed.len() > maxCells
		if n >= sweepAtOnce && (!crowded || n >= maxCells/8) || !crowded && p.now-listed.peek().listAt < cellLife {
			return
		}
		c := listed.pop()
		if c.inUse() || c.usedAt > c.listAt+cellLife/4 && !crowded {
			c.listAt = p.now
			listed.push(c)
			continue
		}
		if c.evicted = true; c.contract != nil {
			c.contract.members--
		}
		p.work.evicted = append(p.work.evicted, c)
	}
}
