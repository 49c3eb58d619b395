// Package cache holds what a node knows of the state: recent witnesses, and a guess at any other key.
//
// A witness is a host's word, and is kept under its own key. Everything else is kept under a key's tag, and may be wrong
// or missing. That decides only which keys are claimed, and where a transaction is predicted.
package cache

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	shards = 256
	// A shard keeps two generations of up to so many witnesses, and two of code that exists.
	generationKeys = 2048
	sitesPerShard  = 256

	// A key stays hot for so long after a write that the sequencers have called hot, and after it has spoiled a prediction.
	hotFor             = time.Second
	misleadingFor      = 2 * time.Minute
	misleadingPerShard = 64

	// ReservedFor is how long a key counts as reserved after the last news of that. A shard has room for its part of several transactions' keys.
	ReservedFor      = time.Second
	reservedPerShard = 512
)

// Codes holds code by its hash. It must be safe for concurrent use.
type Codes interface {
	Get(common.Hash) ([]byte, bool)
	Add(common.Hash, []byte) (evicted bool)
}

// A Cache is safe for concurrent use.
type Cache struct {
	Codes Codes
	Seed  uint64 // of its tags

	now     atomic.Int64  // a time.Duration
	horizon atomic.Uint64 // witnesses from before this position are of no more use
	shards  [shards]shard
	images  images

	reservedUntil atomic.Int64 // after this time.Duration no key is
}

type shard struct {
	sync.Mutex
	witnesses, code generations
	guesses         guessTable
	sites           [sitesPerShard]siteRecord

	misleadingUntil, reservedUntil expiring
}

// generations is a map that forgets half of itself at a time.
type generations struct {
	young, old         map[uint64]witnessed // by tag
	youngUpTo, oldUpTo entry.Position       // the newest witness in each
}

type witnessed struct {
	key entry.Key
	entry.Witness
}

func (g *generations) find(k *entry.Key, tag uint64) (entry.Witness, bool) {
	w, ok := g.young[tag]
	if !ok {
		w, ok = g.old[tag]
	}
	return w.Witness, ok && w.key == *k
}

func (g *generations) add(k *entry.Key, tag uint64, w entry.Witness, horizon entry.Position) {
	if g.young == nil || len(g.young) >= generationKeys || g.oldUpTo < horizon && len(g.young) > 0 {
		g.young, g.old, g.youngUpTo, g.oldUpTo = g.old, g.young, 0, g.youngUpTo
		if g.young == nil {
			g.young = map[uint64]witnessed{}
		}
		clear(g.young)
	}
	g.young[tag], g.youngUpTo = witnessed{*k, w}, max(g.youngUpTo, w.AsOf)
}

// New returns an empty cache. Clients must not learn the seed.
func New(seed uint64, codes Codes) *Cache {
	c := &Cache{Seed: seed, Codes: codes}
	for i := range c.shards {
		c.shards[i].guesses.onForget = c.dropOvertaken
	}
	return c
}

// dropOvertaken is called, under its shard's lock, for a guess that is being forgotten. An older witness of its key would then pass for current.
func (c *Cache) dropOvertaken(g *guess) {
	news := max(g.valueAt, g.writer)
	if news < entry.Position(c.horizon.Load()) { // such a witness is of no use anyway
		return
	}
	witnesses := &c.shards[g.tag%shards].witnesses
	for _, generation := range [...]map[uint64]witnessed{witnesses.young, witnesses.old} {
		if generation[g.tag].AsOf < news {
			delete(generation, g.tag)
		}
	}
}

// Advance tells the cache the time, and the position before which nobody wants a witness.
func (c *Cache) Advance(now time.Duration, horizon entry.Position) {
	c.now.Store(int64(now))
	c.horizon.Store(uint64(horizon))
}

// Tag returns what stands for a key here, and in this node's updates.
func (c *Cache) Tag(k *entry.Key) uint64 { return k.Tag(c.Seed) }

// Known is all that the cache has of one key.
type Known struct {
	// Value is the newest that was heard of, as of ValueAt. It means nothing unless Seen.
	Value   common.Hash
	ValueAt entry.Position
	Seen    bool

	Witness   entry.Witness // it may be too old for the sequencers
	Witnessed bool

	Writer entry.Position // the last entry that was heard to claim a write
	Hot    bool
}

// IsBeingWritten reports whether an entry that writes the key has yet to be settled.
func (k *Known) IsBeingWritten() bool { return k.Writer > k.ValueAt }

// Look returns what is known of a key.
func (c *Cache) Look(k *entry.Key, tag uint64) (known Known) {
	s := &c.shards[tag%shards]
	s.Lock()
	defer s.Unlock()
	now := time.Duration(c.now.Load())
	known.Hot = s.misleadingUntil[tag] > now
	if k.Kind == entry.Code {
		if w, ok := s.code.find(k, tag); ok {
			return Known{Value: w.Value, ValueAt: w.AsOf, Seen: true, Witness: w, Witnessed: true, Hot: known.Hot}
		}
	}
	if w, ok := s.witnesses.find(k, tag); ok {
		known = Known{Value: w.Value, ValueAt: w.AsOf, Seen: true, Witness: w, Witnessed: true, Hot: known.Hot}
	}
	if g := s.guesses.find(tag); g != nil {
		known.Writer, known.Hot = g.writer, known.Hot || g.hotUntil > now
		if g.valueAt > known.ValueAt {
			known.Value, known.ValueAt, known.Seen = g.value, g.valueAt, true
		}
	}
	return known
}

// Witness takes a host's word on a key. Code that exists must be as of entry.Forever.
func (c *Cache) Witness(k *entry.Key, tag uint64, w entry.Witness) {
	s := &c.shards[tag%shards]
	s.Lock()
	defer s.Unlock()
	if w.AsOf == entry.Forever {
		s.code.add(k, tag, w, 0)
		return
	}
	if old, ok := s.witnesses.find(k, tag); !ok || old.AsOf < w.AsOf {
		s.witnesses.add(k, tag, w, entry.Position(c.horizon.Load()))
	}
	s.guesses.findOrAdd(tag).learn(w.Value, w.AsOf)
}

// Learn takes a key's value as of a position, from anywhere but a witness.
func (c *Cache) Learn(tag uint64, value common.Hash, asOf entry.Position) {
	s := &c.shards[tag%shards]
	s.Lock()
	defer s.Unlock()
	s.guesses.findOrAdd(tag).learn(value, asOf)
}

// LearnWriter takes the news that an entry has claimed to write a key, as an update would bring it.
func (c *Cache) LearnWriter(tag uint64, position entry.Position) {
	s := &c.shards[tag%shards]
	s.Lock()
	defer s.Unlock()
	g := s.guesses.findOrAdd(tag)
	g.writer = max(g.writer, position)
}

// Hear takes a page of the sequencers' updates.
func (c *Cache) Hear(updates []byte) {
	now := time.Duration(c.now.Load())
	for u := range entry.Updates(updates) {
		s := &c.shards[u.Tag%shards]
		s.Lock()
		switch g := s.guesses.findOrAdd(u.Tag); u.News {
		case entry.Claimed:
			g.writer = max(g.writer, u.Position)
		case entry.ClaimedHot:
			g.writer, g.hotUntil = max(g.writer, u.Position), max(g.hotUntil, now+hotFor)
		case entry.Written:
			g.learn(u.Value, u.Position)
		case entry.Misleading:
			s.misleadingUntil.note(u.Tag, now, misleadingFor, misleadingPerShard)
		case entry.Reserved:
			s.reservedUntil.note(u.Tag, now, ReservedFor, reservedPerShard)
			c.reservedUntil.Store(int64(now + ReservedFor))
		}
		s.Unlock()
	}
}

// expiring says until when something holds of each tag. Those are kept apart from the guesses, which are soon pushed out.
type expiring map[uint64]time.Duration

func (e *expiring) note(tag uint64, now, lasts time.Duration, room int) {
	if *e == nil {
		*e = expiring{}
	}
	if _, isRenewed := (*e)[tag]; !isRenewed {
		for other, until := range *e {
			if until <= now || len(*e) >= room {
				delete(*e, other)
			}
		}
	}
	(*e)[tag] = now + lasts
}

// IsReserved reports whether a lane has lately asked for the writers of a key.
func (c *Cache) IsReserved(k *entry.Key) bool { return c.WasReserved(k, ReservedFor) }

// WasReserved is IsReserved for news that is younger than an age, of ReservedFor at most.
func (c *Cache) WasReserved(k *entry.Key, within time.Duration) bool {
	now := c.now.Load() + int64(ReservedFor-within)
	if c.reservedUntil.Load() <= now {
		return false
	}
	tag := c.Tag(k)
	s := &c.shards[tag%shards]
	s.Lock()
	defer s.Unlock()
	return s.reservedUntil[tag] > time.Duration(now)
}

// NextNonce returns the nonce after a sender's last attempt, if that has been heard of, and else 0.
func (c *Cache) NextNonce(sender common.Address) uint64 {
	k := protocol.SenderKey(sender)
	return protocol.NonceOf(c.Look(&k, c.Tag(&k)).Value)
}

// A Site is a point in a function at which it reads a contract.
//
// A key that was never seen is guessed to hold what such keys lately did at that site:
// one stranger's balance is a good guess at another's, and a new token's owner is always zero.
type Site uint32

type siteRecord struct {
	site  Site
	value common.Hash
	// trust is how many other values it takes to replace this one. A lane guesses hundreds of times before it learns of a mistake.
	trust uint8
}

const mostTrust = 8

// Guess returns the likeliest value of a key that has no witness.
func (c *Cache) Guess(k *entry.Key, known *Known, site Site) common.Hash {
	if known.Seen && known.ValueAt >= known.Writer && known.Writer != 0 { // the updates have kept it current
		return known.Value
	}
	if loaded, ok := c.images.guess(k, known.Seen, time.Duration(c.now.Load())); ok {
		return loaded
	}
	if known.Seen || k.Kind != entry.Storage {
		return known.Value
	}
	s := &c.shards[site%shards]
	s.Lock()
	defer s.Unlock()
	if r := &s.sites[site/shards%sitesPerShard]; r.site == site {
		return r.value
	}
	return common.Hash{}
}

// Train takes the real value of a key that was guessed at a site.
func (c *Cache) Train(site Site, actual common.Hash) {
	s := &c.shards[site%shards]
	s.Lock()
	defer s.Unlock()
	switch r := &s.sites[site/shards%sitesPerShard]; {
	case r.site == site && r.value == actual:
		r.trust = min(r.trust+1, mostTrust)
	case r.site == site && r.trust > 0:
		r.trust--
	default:
		*r = siteRecord{site: site, value: actual}
	}
}
