package serial

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A cell that has not been used for cellLife is dropped. By then the cache has heard of the lane's own writes.
	cellLife = time.Second
	// maxCells is where they are dropped sooner.
	maxCells = 1 << 19
)

// state is the lane's private map. Each cell has two values: base, which the log has given it, and value, which it will have
// once the whole chain has run. A prediction reads value. When base proves to be other than the chain assumed, repair works value out again.
type state struct {
	cache   *cache.Cache
	clock   *step.Clock
	fetcher *fetch.Fetcher

	cells map[uint64]*cell // by tag; a key whose tag is taken has the next that is free
	kept  step.FIFO[*cell]
	// wrong means that an attempt in the chain may have other inputs than it was predicted on.
	wrong bool

	// Of the run at hand:
	expected []*cell // its gateway's run used these, in this order
	read     []*cell // one for each of its accesses
}

// A cell is all that the lane knows of one key.
type cell struct {
	key   entry.Key
	users int32       // the attempts in the chain that claim it
	value common.Hash // at the end of the chain: last's prediction, or else base
	last  *attempt    // the last of them that writes it

	// base is its value as of baseAt, by the newest witness, update or final outcome. If baseAt is 0 it may be a guess.
	base   common.Hash
	baseAt entry.Position

	witness   entry.Witness
	witnessed bool
	site      cache.Site // where base was guessed, until the witness has come

	mark           mark
	tag            uint64
	usedAt, keptAt time.Duration
}

func (s *state) init(c *cache.Cache, clock *step.Clock, fetcher *fetch.Fetcher) {
	s.cache, s.clock, s.fetcher, s.cells = c, clock, fetcher, map[uint64]*cell{}
}

// find returns a key's cell or else nil, and the tag that it has or would get.
func (s *state) find(k *entry.Key, tag uint64) (*cell, uint64) {
	for ; ; tag++ {
		if c := s.cells[tag]; c == nil || c.key == *k {
			return c, tag
		}
	}
}

type guesser interface {
	Guess(*entry.Key, *cache.Known) (common.Hash, cache.Site)
}

// cellOf returns a key's cell. A new one begins with what the cache knows or, if there is a guesser, with its guess.
func (s *state) cellOf(k *entry.Key, guesser guesser) *cell {
	tag := s.cache.Tag(k)
	c, free := s.find(k, tag)
	if c == nil {
		known := s.cache.Look(k, tag)
		c = &cell{key: *k, tag: free, base: known.Value, baseAt: known.ValueAt, witness: known.Witness, witnessed: known.Witnessed, keptAt: s.clock.Now()}
		if !known.Witnessed && guesser != nil {
			copied := known // so that the other stays on the stack
			if c.base, c.site = guesser.Guess(&c.key, &copied); c.base != known.Value {
				c.baseAt = 0
			}
		}
		c.value, s.cells[free] = c.base, c
		s.kept.Push(c)
	}
	c.usedAt = s.clock.Now()
	return c
}

// Read makes state a predict.Source.
func (s *state) Read(k *entry.Key, guesser *predict.Runner) common.Hash {
	var c *cell
	if len(s.expected) > 0 && s.expected[0].key == *k {
		c, s.expected = s.expected[0], s.expected[1:]
	} else {
		c = s.cellOf(k, guesser)
	}
	s.read = append(s.read, c)
	return c.value
}

// absorb takes the witnesses of an offer, and appends the cells of its keys.
func (s *state) absorb(keys entry.Claims, cells []*cell) []*cell {
	for i := range keys {
		claim := &keys[i]
		c := s.cellOf(&claim.Key, nil)
		if claim.AsOf == entry.Forever && c.witness.AsOf != entry.Forever {
			s.fetcher.WantCode(protocol.CodeRef{Address: claim.Address, Hash: claim.Value})
		}
		s.takeWitness(c, claim.Witness)
		cells = append(cells, c)
	}
	return cells
}

func (s *state) witnessArrived(k *entry.Key, tag uint64, w entry.Witness) {
	if c, _ := s.find(k, tag); c != nil {
		s.takeWitness(c, w)
	}
}

func (s *state) takeWitness(c *cell, w entry.Witness) {
	if c.witnessed && w.AsOf <= c.witness.AsOf {
		return
	}
	if c.site != 0 {
		s.cache.Train(c.site, w.Value)
	}
	c.witness, c.witnessed, c.site = w, true, 0
	if w.AsOf >= c.baseAt {
		s.setBase(c, w.Value, w.AsOf)
	}
}

// learn takes a key's value as of a position, unless the cell has one that is as new.
func (s *state) learn(c *cell, value common.Hash, asOf entry.Position) {
	if asOf > c.baseAt {
		s.setBase(c, value, asOf)
	}
}

func (s *state) setBase(c *cell, value common.Hash, asOf entry.Position) {
	overtaken := c.last != nil && c.last.isBefore(asOf) && c.value != value
	s.wrong = s.wrong || c.users > 0 && (value != c.base || overtaken)
	c.base, c.baseAt = value, asOf
	if c.last == nil {
		c.value = value
	}
}

// sweep drops the cells that have not been used lately.
func (s *state) sweep() {
	now := s.clock.Now()
	for n := s.kept.Len(); n > 0; n-- {
		crowded := s.kept.Len() > maxCells
		if !crowded && now-s.kept.Peek().keptAt < cellLife {
			return
		}
		c := s.kept.Pop()
		if c.users > 0 || !crowded && now-c.usedAt < cellLife/2 {
			c.keptAt = now
			s.kept.Push(c)
		} else {
			delete(s.cells, c.tag)
		}
	}
}
