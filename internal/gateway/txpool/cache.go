package txpool

import (
	"encoding/binary"
	"slices"
	"sync"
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

	shards = 256
	// The guesses take 40 bytes each. Their table grows with them, to 160 MiB.
	guessesPerShard = 1 << 14
	guessWays       = 4
	sitesPerShard   = 256
)

// A cell is all that the pool knows of one key.
type cell struct {
	key   entry.Key
	shard *shard

	// Runs read these, under the shard's lock.
	visible   common.Hash // the overlay's value, or a guess
	elsewhere bool        // another gateway has to predict whoever reads it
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
	// after an outcome that only this gateway computed.
	value     common.Hash
	valueAt   entry.Position
	witness   entry.Witness
	witnessed bool
	writer    entry.Position // the last finished attempt of this gateway that wrote it
	foreign   entry.Position // the last writer that is known of, if its value has not been seen
	changedAt time.Duration  // when another gateway was last found to have written it
	writtenAt time.Duration  // when this one last predicted a write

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

// publish shows the current value to runs.
func (c *cell) publish() {
	value := c.current()
	c.shard.Lock()
	c.visible = value
	c.shard.Unlock()
}

// immutable reports whether the key is code that exists.
func (c *cell) immutable() bool { return c.witness.AsOf == entry.Forever }

// A cache holds the cells. Runs on other goroutines read it, and add cells for keys that it lacks.
type cache struct {
	shards [shards]shard
	codes  Codes
	images images
	listed fifo[*cell] // only the pool uses this
}

type shard struct {
	sync.Mutex
	cells map[entry.Key]*cell
	// guesses has the last values of keys that have no cell. A tag can be another key's, which only makes a guess wrong.
	guesses []guess
	stored  int // ever, which also picks whom to replace
	sites   [sitesPerShard]siteRecord
}

type guess struct {
	tag   uint64
	value common.Hash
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

func newCache(codes Codes) *cache {
	c := &cache{codes: codes}
	for i := range c.shards {
		c.shards[i].cells = map[entry.Key]*cell{}
	}
	return c
}

// hashOf is the same in every process, so that a simulation repeats. A collision costs only a guess.
func hashOf(k *entry.Key) uint64 {
	h := uint64(k.Kind)
	for _, word := range [...][]byte{k.Address[4:], k.Address[12:], k.Slot[:], k.Slot[8:], k.Slot[16:], k.Slot[24:]} {
		h = mix(h, binary.LittleEndian.Uint64(word))
	}
	return h | 1<<63
}

func mix(h, word uint64) uint64 {
	h = (h ^ word) * 0x9e3779b97f4a7c15
	h = (h ^ h>>32) * 0xd6e8feb86659fd93
	return h ^ h>>32
}

// read returns a key's cell and its visible value. siteOf is called only if the cell is new.
func (c *cache) read(k *entry.Key, siteOf func(*entry.Key) uint32) (found *cell, value common.Hash, elsewhere, isNew bool) {
	tag := hashOf(k)
	s := &c.shards[tag%shards]
	s.Lock()
	if found = s.cells[*k]; found != nil {
		value, elsewhere = found.visible, found.elsewhere
		s.Unlock()
		return found, value, elsewhere, false
	}
	made := &cell{key: *k, shard: s}
	if g := s.findGuess(tag); g != nil {
		made.visible, made.site.remembered = g.value, true
	}
	if siteOf != nil {
		s.Unlock()
		if loaded, ok := c.images.guess(k, made.site.remembered); ok {
			made.visible, made.site.remembered = loaded, true
		}
		made.site.hash = siteOf(k)
		if !made.site.remembered && k.Kind == entry.Storage {
			c.withSite(made.site, func(r *siteRecord) { made.visible = r.value })
		}
		s.Lock()
	}
	if found = s.cells[*k]; found == nil {
		made.value, found, s.cells[*k] = made.visible, made, made
	}
	value, elsewhere = found.visible, found.elsewhere
	s.Unlock()
	return found, value, elsewhere, true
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

func (s *shard) ways(tag uint64) []guess {
	if s.guesses == nil {
		return nil
	}
	first := tag / shards % uint64(len(s.guesses)/guessWays) * guessWays
	return s.guesses[first : first+guessWays]
}

func (s *shard) findGuess(tag uint64) *guess {
	ways := s.ways(tag)
	for i := range ways {
		if ways[i].tag == tag {
			return &ways[i]
		}
	}
	return nil
}

// remember is called with the lock held.
func (s *shard) remember(tag uint64, value common.Hash) {
	if old := s.guesses; s.stored >= len(old)/2 && len(old) < guessesPerShard {
		s.guesses, s.stored = make([]guess, max(4*len(old), guessesPerShard>>8)), 0
		for _, g := range old {
			if g.tag != 0 {
				s.remember(g.tag, g.value)
			}
		}
	}
	g := s.findGuess(tag)
	if g == nil {
		ways := s.ways(tag)
		s.stored++
		if i := slices.IndexFunc(ways, func(g guess) bool { return g.tag == 0 }); i >= 0 {
			g = &ways[i]
		} else {
			g = &ways[s.stored%guessWays]
		}
	}
	*g = guess{tag, value}
}

// forget takes an evicted cell out of its shard, unless that has been done. Any goroutine may call it.
func (c *cell) forget() {
	c.shard.Lock()
	defer c.shard.Unlock()
	if c.shard.cells[c.key] == c {
		if delete(c.shard.cells, c.key); c.witnessed {
			c.shard.remember(hashOf(&c.key), c.value)
		}
	}
}

// cellOf returns a key's cell.
func (p *Pool) cellOf(k entry.Key) *cell {
	c, _, _, _ := p.cache.read(&k, nil)
	return p.listed(c)
}

// listed returns a cell that a run has used or, if that has been evicted since, its successor.
func (p *Pool) listed(c *cell) *cell {
	if c.evicted {
		c.forget()
		return p.cellOf(c.key)
	}
	if c.serial == 0 {
		c.serial, c.listAt, c.changedAt, c.writtenAt = p.nextSerial(), p.now, -time.Hour, -time.Hour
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
