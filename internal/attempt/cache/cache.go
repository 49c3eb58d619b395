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
	// Keys share so many counters of their changes. See View.
	versions      = 1 << 15
	sitesPerShard = 256

	// A key stays hot for hotFor after a write that has found it so.
	hotFor = time.Second
	// For misleadingFor after a key has spoiled a prediction, its writers go to the lane, and each of their writes makes it hot.
	// Its readers have nothing to fear between those, and may be all the network's traffic.
	misleadingFor      = 2 * time.Minute
	misleadingPerShard = 64
	// A whole contract stays hot only until it has sent so many of this node's transactions to the lane that had no other reason to go.
	mostDiverted = 10_000

	// ReservedFor is how long a key counts as reserved after the last news of that. A shard has room for its part of several transactions' keys.
	ReservedFor      = time.Second
	reservedPerShard = 512
	// A recalled key is as one whose reservation has only RecalledFor left. That sends its writers to the lane, and no lane stops them for it.
	RecalledFor = ReservedFor / 3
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

	reservedUntil atomic.Int64 // after this time.Duration no key is

	// A key's version grows, under its shard's lock, whenever anything is learned of the key.
	versions [versions]atomic.Uint32
	shards   [shards]shard
	images   images
	hearer   hearer

	now     atomic.Uint64 // a time.Duration
	horizon atomic.Uint64 // witnesses from before this position are of no more use
}

type shard struct {
	sync.Mutex
	misleadingUntil, reservedUntil expiring

	witnesses, code generations
	guesses         guessTable
	sites           [sitesPerShard]siteRecord
}

// New returns an empty cache. Clients must not learn the seed, and all nodes of a network should have the same: a sequencer hashes the updates anew for each other seed.
func New(seed uint64, codes Codes) *Cache {
	c := &Cache{Seed: seed, Codes: codes}
	for i := range c.shards {
		c.shards[i].guesses.onForget = c.dropOvertaken
	}
	return c
}

// dropOvertaken is called, under its shard's lock, for a guess that is being forgotten. An older witness of its key would then pass for current.
func (c *Cache) dropOvertaken(g *guess) {
	newest := max(g.valueAt, g.writer)
	if newest < entry.Position(c.horizon.Load()) { // such a witness is of no use anyway
		return
	}
	witnesses := &c.shards[g.tag%shards].witnesses
	witnesses.young.dropBefore(g.tag, newest)
	witnesses.old.dropBefore(g.tag, newest)
}

// Advance tells the cache the time, and the position before which nobody wants a witness. Several loops may call it: neither figure goes back.
func (c *Cache) Advance(now time.Duration, horizon entry.Position) {
	raise(&c.now, uint64(now))
	raise(&c.horizon, uint64(horizon))
}

func raise(n *atomic.Uint64, to uint64) {
	for old := n.Load(); old < to && !n.CompareAndSwap(old, to); {
		old = n.Load()
	}
}

func (c *Cache) time() time.Duration { return time.Duration(c.now.Load()) }

// lockToChange returns the shard of a key that is about to change. The caller unlocks it.
func (c *Cache) lockToChange(tag uint64) *shard {
	s := &c.shards[tag%shards]
	s.Lock()
	c.versions[tag%versions].Add(1)
	return s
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
	// Misleading means that a write of the key has lately spoiled a prediction.
	Misleading bool
}

// IsHotFor reports whether the key is hot for a call that reads it, or writes it too.
func (k *Known) IsHotFor(writes bool) bool { return k.Hot || writes && k.Misleading }

// IsBeingWritten reports whether an entry that writes the key has yet to be settled.
func (k *Known) IsBeingWritten() bool { return k.Writer > k.ValueAt }

// Look returns what is known of a key. A goroutine that looks often uses a View.
func (c *Cache) Look(k *entry.Key, tag uint64) (known Known) {
	c.look(k, tag, &known).apply(&known, c)
	return known
}

// expiries say until when a key is Hot and Misleading.
type expiries struct{ hot, misleading time.Duration }

func (e expiries) apply(known *Known, c *Cache) {
	if e != (expiries{}) {
		now := c.time()
		known.Hot, known.Misleading = e.hot > now, e.misleading > now
	}
}

// look sets all of known that does not expire.
func (c *Cache) look(k *entry.Key, tag uint64, known *Known) (until expiries) {
	s := &c.shards[tag%shards]
	s.Lock()
	defer s.Unlock()
	blamedUntil, isBlamed := s.misleadingUntil[tag]
	*known, until.misleading = Known{}, blamedUntil
	isWholeContract := isBlamed && k.Kind == entry.Code // whose slots are what is written. See NoteDiverted
	if isWholeContract {
		until.hot = blamedUntil
	}
	if k.Kind == entry.Code {
		if w := s.code.find(k, tag); w != nil {
			*known = Known{Value: w.Value, ValueAt: w.AsOf, Seen: true, Witness: w.Witness, Witnessed: true}
			return until
		}
	}
	if w := s.witnesses.find(k, tag); w != nil {
		*known = Known{Value: w.Value, ValueAt: w.AsOf, Seen: true, Witness: w.Witness, Witnessed: true}
	}
	if g := s.guesses.find(tag); g != nil {
		if known.Writer = g.writer; !isWholeContract && (!g.isMild || IsVariable(k)) {
			until.hot = g.hotUntil.time()
		}
		if g.valueAt > known.ValueAt {
			known.Value, known.ValueAt, known.Seen = g.value, g.valueAt, true
		}
	}
	return until
}

// Witness takes a host's word on a key. A hash of code must be as of entry.Forever.
func (c *Cache) Witness(k *entry.Key, tag uint64, w entry.Witness) {
	s := c.lockToChange(tag)
	defer s.Unlock()
	if w.AsOf == entry.Forever {
		s.code.add(k, tag, w, 0)
		return
	}
	if old := s.witnesses.find(k, tag); old == nil || old.AsOf < w.AsOf {
		s.witnesses.add(k, tag, w, entry.Position(c.horizon.Load()))
	}
	s.guesses.findOrAdd(tag).learn(w.Value, w.AsOf)
}

// Learn takes a key's value as of a position, from anywhere but a witness.
func (c *Cache) Learn(tag uint64, value common.Hash, asOf entry.Position) {
	s := c.lockToChange(tag)
	defer s.Unlock()
	s.guesses.findOrAdd(tag).learn(value, asOf)
}

// LearnWriter takes the news that an entry has claimed to write a key, as an update would bring it.
func (c *Cache) LearnWriter(tag uint64, position entry.Position) {
	s := c.lockToChange(tag)
	defer s.Unlock()
	g := s.guesses.findOrAdd(tag)
	g.writer = max(g.writer, position)
}

// NoteDiverted takes the tag of a contract's code, if a transaction goes to the lane only because that whole contract is hot.
// So a popular contract that was blamed by mistake costs the lane a bounded amount of work.
func (c *Cache) NoteDiverted(tag uint64) {
	s := c.lockToChange(tag)
	defer s.Unlock()
	if until, ok := s.misleadingUntil[tag]; ok {
		s.misleadingUntil[tag] = until - misleadingFor/mostDiverted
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
	now := int64(c.time() + ReservedFor - within)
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
func (c *Cache) NextNonce(sender common.Address) (next uint64, hasDelegated bool) {
	k := protocol.SenderKey(sender)
	tag := c.Tag(&k)
	s := &c.shards[tag%shards]
	s.Lock()
	defer s.Unlock()
	if g := s.guesses.find(tag); g != nil {
		return protocol.NonceOf(g.value), protocol.HasDelegated(g.value)
	}
	return 0, false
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
	if loaded, ok := c.images.guess(k, known.Seen, c.time()); ok {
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
