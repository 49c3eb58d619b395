package cache

import (
	"sync"
	"time"

	"weft.dev/weft/internal/model/entry"
)

const gatheredUpdates = 32

// A hearer is what the cache keeps between pages of updates.
type hearer struct {
	sync.Mutex
	heat
	// Nearly every key's bucket has to come from memory, and a core can wait for many at once, but not across a lock.
	// So the buckets of so many updates are loaded before any is changed.
	gathered [gatheredUpdates]entry.Update
}

// Hear takes a page of the sequencers' updates.
func (c *Cache) Hear(updates []byte) {
	h := &c.hearer
	h.Lock()
	defer h.Unlock()
	gathered := h.gathered[:0]
	for u := range entry.Updates(updates) {
		if gathered = append(gathered, u); len(gathered) == cap(gathered) {
			c.hearAll(gathered)
			gathered = gathered[:0]
		}
	}
	c.hearAll(gathered)
}

func (c *Cache) hearAll(updates []entry.Update) {
	var buckets [gatheredUpdates]*bucket
	for i := range updates {
		tag := updates[i].Tag
		buckets[i] = c.shards[tag%shards].guesses.bucketOf(tag)
	}
	prefetch(buckets[:len(updates)])
	for i := range updates {
		if u := &updates[i]; u.News == entry.InBlock {
			c.hearer.enterBlock(u.Tag)
		} else {
			c.hear(u)
		}
	}
}

func (c *Cache) hear(u *entry.Update) {
	s := c.lockToChange(u.Tag)
	defer s.Unlock()
	switch u.News {
	case entry.Claimed:
		g := s.guesses.findOrAdd(u.Tag)
		g.writer = max(g.writer, u.Position)
		if c.hearer.countClaim(g, u.Position) {
			g.hotUntil = momentOf(c.time() + hotFor)
		}
		if len(s.misleadingUntil) > 0 && s.misleadingUntil[u.Tag] > c.time() {
			g.makeHot(c.time())
		}
	case entry.Ordered:
		s.guesses.findOrAdd(u.Tag).writer = u.Position
	case entry.Written:
		g := s.guesses.findOrAdd(u.Tag)
		g.learn(u.Value, u.Position)
		if isNonce := g.writer < u.Position; isNonce { // nobody claims one
			c.hearer.sender = uint8(u.Tag)
		}
	case entry.Misleading:
		s.misleadingUntil.note(u.Tag, c.time(), misleadingFor, misleadingPerShard)
		s.guesses.findOrAdd(u.Tag).makeHot(c.time())
	case entry.Reserved:
		c.reserve(s, u.Tag, ReservedFor)
	case entry.Recalled:
		c.reserve(s, u.Tag, RecalledFor)
	}
}

func (c *Cache) reserve(s *shard, tag uint64, lasts time.Duration) {
	now := c.time()
	s.reservedUntil.note(tag, now, max(lasts, s.reservedUntil[tag]-now), reservedPerShard)
	c.reservedUntil.Store(max(c.reservedUntil.Load(), int64(now+lasts)))
}
