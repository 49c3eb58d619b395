package cache

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

const (
	// A guess takes 64 bytes, so all the shards' tables grow to 256 MiB.
	maxBuckets     = 1 << 12
	guessWays      = 4
	bucketsPerPage = 64
)

// A guess is the last news of a key. Its tag can be another key's, which only makes it wrong.
type guess struct {
	tag uint64 // 0 if the place is free. It is stored atomically, for prefetch
	news
}

type news struct {
	value              common.Hash
	valueAt, writer    entry.Position // as in Known
	hotUntil           moment
	heat               uint8
	isMild             bool  // at its last claim, it had too little heat for so busy a log
	heatedIn, heatedBy uint8 // the last bits of the block of its last claim, and some of the tag of that claim's sender
}

// A moment is a time in sixteenths of a second, which lasts for eight years.
type moment uint32

func momentOf(t time.Duration) moment { return moment(t / (time.Second / 16)) }

func (m moment) time() time.Duration { return time.Duration(m) * (time.Second / 16) }

func (g *guess) replace(with guess) {
	atomic.StoreUint64(&g.tag, with.tag)
	g.news = with.news
}

// makeHot has a key be hot for hotFor, whatever its heat.
func (g *guess) makeHot(now time.Duration) { g.hotUntil, g.isMild = momentOf(now+hotFor), false }

func (g *guess) learn(value common.Hash, asOf entry.Position) {
	if asOf >= g.valueAt {
		g.value, g.valueAt = value, asOf
	}
}

type bucket [guessWays]guess

// A guessTable forgets the oldest guess of a full bucket.
//
// It grows by linear hashing, one bucket at a time. All shards of all gateways fill at the same
// pace, so tables that doubled would all stop at once, to take hundreds of megabytes of page faults.
type guessTable struct {
	pages    [maxBuckets / bucketsPerPage][]bucket // not pointers to arrays: to check one for nil would load another line from memory
	size     atomic.Uint32                         // in buckets. It grows only once the new bucket's page is there, for prefetch
	stored   uint
	onForget func(*guess) // may be nil
}

func (t *guessTable) bucket(i uint) *bucket { return &t.pages[i/bucketsPerPage][i%bucketsPerPage] }

func (t *guessTable) buckets() uint { return uint(t.size.Load()) }

// bucketOf returns nil if the table is empty. It needs no lock, if the bucket is only for prefetch.
func (t *guessTable) bucketOf(tag uint64) *bucket {
	if t.buckets() == 0 {
		return nil
	}
	return t.bucket(t.indexOf(tag))
}

// prefetch loads buckets into the processor's cache. The fewer instructions lie between the loads, the more of them it has under way at once.
func prefetch(buckets []*bucket) {
	for way := range guessWays {
		for _, b := range buckets {
			if b != nil {
				atomic.LoadUint64(&b[way].tag)
			}
		}
	}
}

func (t *guessTable) indexOf(tag uint64) uint {
	buckets := t.buckets()
	mask := uint(1)<<bits.Len(buckets) - 1
	i := uint(tag/shards) & mask
	if i >= buckets {
		i &= mask >> 1
	}
	return i
}

func (t *guessTable) find(tag uint64) *guess {
	b := t.bucketOf(tag)
	for i := 0; b != nil && i < len(b); i++ {
		if b[i].tag == tag {
			return &b[i]
		}
	}
	return nil
}

func (t *guessTable) findOrAdd(tag uint64) *guess {
	if g := t.find(tag); g != nil {
		return g
	}
	if t.stored++; 2*t.stored > 3*t.buckets() && t.buckets() < maxBuckets {
		t.split()
	}
	b := t.bucket(t.indexOf(tag))
	oldest := &b[0]
	for i := range b {
		if g := &b[i]; g.tag == 0 || oldest.tag != 0 && max(g.valueAt, g.writer) < max(oldest.valueAt, oldest.writer) {
			oldest = g
		}
	}
	if oldest.tag != 0 && t.onForget != nil {
		t.onForget(oldest)
	}
	oldest.replace(guess{tag: tag})
	return oldest
}

// split adds a bucket, and moves the guesses that now belong there.
func (t *guessTable) split() {
	added := t.buckets()
	if added%bucketsPerPage == 0 {
		t.pages[added/bucketsPerPage] = make([]bucket, bucketsPerPage)
	}
	to := t.bucket(added)
	*to = bucket{} // to read new memory before writing it would fault twice
	if t.size.Add(1) == 1 {
		return
	}
	from := t.bucket(added - 1<<(bits.Len(added)-1))
	for i, g := range from {
		if g.tag != 0 && t.indexOf(g.tag) == added {
			to[i].replace(g)
			from[i].replace(guess{})
		}
	}
}
