package cache

import (
	"math/bits"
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
	tag             uint64
	value           common.Hash
	valueAt, writer entry.Position // as in Known
	hotUntil        time.Duration
}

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
	pages           []*[bucketsPerPage]bucket
	buckets, stored uint
	onForget        func(*guess) // may be nil
}

func (t *guessTable) bucket(i uint) *bucket { return &t.pages[i/bucketsPerPage][i%bucketsPerPage] }

func (t *guessTable) indexOf(tag uint64) uint {
	mask := uint(1)<<bits.Len(t.buckets) - 1
	i := uint(tag/shards) & mask
	if i >= t.buckets {
		i &= mask >> 1
	}
	return i
}

func (t *guessTable) find(tag uint64) *guess {
	if t.buckets == 0 {
		return nil
	}
	b := t.bucket(t.indexOf(tag))
	for i := range b {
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
	if t.stored++; 2*t.stored > 3*t.buckets && t.buckets < maxBuckets {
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
	*oldest = guess{tag: tag}
	return oldest
}

// split adds a bucket, and moves the guesses that now belong there.
func (t *guessTable) split() {
	added := t.buckets
	if t.buckets++; added%bucketsPerPage == 0 {
		t.pages = append(t.pages, new([bucketsPerPage]bucket))
	}
	if added == 0 {
		return
	}
	var moved bucket
	from := t.bucket(added - 1<<(bits.Len(added)-1))
	for i, g := range from {
		if g.tag != 0 && t.indexOf(g.tag) == added {
			moved[i], from[i] = g, guess{}
		}
	}
	*t.bucket(added) = moved // to read new memory before writing it would fault twice
}
