package cache

import (
	"weft.dev/weft/internal/model/entry"
)

const viewKeys = 512

// A View is one goroutine's way to look at a cache. It keeps what it has found, so a key that has not changed since takes no lock,
// and writes to no memory that other cores read. Nearly every transaction reads some such keys, as the code of a popular token.
type View struct {
	cache *Cache
	seen  *[viewKeys]seen // nil until the first Look
}

type seen struct {
	tag     uint64 // no key's is zero
	version uint32
	key     entry.Key
	known   Known
	until   expiries
}

// NewView returns a view, which is not safe for concurrent use.
func (c *Cache) NewView() *View { return &View{cache: c} }

// Look is Cache.Look, except that it may still know what the cache has forgotten.
func (v *View) Look(k *entry.Key, tag uint64) Known {
	if v.seen == nil {
		v.seen = new([viewKeys]seen)
	}
	c, s := v.cache, &v.seen[tag%viewKeys]
	// The version is read before the lock is taken, so a change in between only makes the next Look ask again.
	if version := c.versions[tag%versions].Load(); s.tag != tag || s.version != version || s.key != *k {
		s.tag, s.version, s.key = tag, version, *k
		s.until = c.look(k, tag, &s.known)
	}
	s.until.apply(&s.known, c)
	return s.known
}
