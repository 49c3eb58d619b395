package order

import (
	"hash/maphash"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/platform/flat"
)

// No result depends on these.
const (
	leastBuckets = 64
	spareQueues  = 4096
)

// A queue is a sender's pending attempts. There is at least one.
type queue struct {
	sender   common.Address
	hash     uint32
	next     *queue // in its bucket
	attempts []*attempt
	first    [1]*attempt // the memory of attempts, for most senders
}

// queues is a hash table of the senders that have pending attempts. Nearly every transaction adds a sender and removes one,
// which in a Go map takes an allocation, and cache misses that can't overlap. Its zero value is empty.
type queues struct {
	buckets []*queue // empty, or a power of two
	count   int
	spare   []*queue
	touched uint32

	// old has every sender with an attempt that was placed before oldBeforeMs, and perhaps others.
	// That time had come when the list was made, so no later attempt belongs in it.
	old         []common.Address
	oldBeforeMs int64
}

func hashOfSender(sender *common.Address) uint32 { return uint32(maphash.Bytes(hashSeed, sender[:])) }

func (qs *queues) bucket(hash uint32) **queue { return &qs.buckets[hash&uint32(len(qs.buckets)-1)] }

// find returns the sender's queue, or nil.
func (qs *queues) find(sender *common.Address) *queue {
	if qs.count == 0 {
		return nil
	}
	hash := hashOfSender(sender)
	q := *qs.bucket(hash)
	for q != nil && (q.hash != hash || q.sender != *sender) {
		q = q.next
	}
	return q
}

// of returns the sender's pending attempts, in the order of their nonces.
func (qs *queues) of(sender common.Address) []*attempt {
	if q := qs.find(&sender); q != nil {
		return q.attempts
	}
	return nil
}

// begin makes the queue of a sender that has none.
func (qs *queues) begin(a *attempt) {
	if qs.count++; 2*qs.count > len(qs.buckets) {
		qs.resize(max(2*len(qs.buckets), leastBuckets))
	}
	q := takeSpare(&qs.spare)
	q.sender, q.hash, q.first[0], q.attempts = a.Sender, hashOfSender(&a.Sender), a, q.first[:]
	qs.link(q)
}

func (qs *queues) link(q *queue) {
	bucket := qs.bucket(q.hash)
	q.next, *bucket = *bucket, q
}

func (qs *queues) remove(q *queue) {
	link := qs.bucket(q.hash)
	for *link != q {
		link = &(*link).next
	}
	*link, *q = q.next, queue{}
	if len(qs.spare) < spareQueues {
		qs.spare = append(qs.spare, q)
	}
	if qs.count--; 64*qs.count < len(qs.buckets) && len(qs.buckets) > spareQueues {
		qs.resize(len(qs.buckets) / 2)
	}
}

func (qs *queues) resize(buckets int) {
	old := qs.buckets
	qs.buckets = make([]*queue, buckets)
	for _, q := range old {
		for q != nil {
			next := q.next
			qs.link(q)
			q = next
		}
	}
}

// all yields each sender with its attempts, in an order that differs from one process to the next.
func (qs *queues) all() iter.Seq2[common.Address, []*attempt] {
	return func(yield func(common.Address, []*attempt) bool) {
		for _, q := range qs.buckets {
			for ; q != nil; q = q.next {
				if !yield(q.sender, q.attempts) {
					return
				}
			}
		}
	}
}

// mayHaveWaited lists at least the senders that have an attempt of that age. Every gateway asks several times
// a second, so one search serves for half of the age.
func (qs *queues) mayHaveWaited(ageMs, clockMs int64) []common.Address {
	if clockMs-ageMs < qs.oldBeforeMs {
		return qs.old
	}
	through := clockMs - ageMs/2
	qs.old, qs.oldBeforeMs = nil, through
	for sender, attempts := range qs.all() {
		if slices.ContainsFunc(attempts, func(a *attempt) bool { return a.PlacedMs <= through }) {
			qs.old = append(qs.old, sender)
		}
	}
	return qs.old
}

// touch loads the buckets of some senders, and the first queue of each, with many cache misses under way at once.
func (qs *queues) touch(hashes []uint32) {
	if qs.count == 0 {
		return
	}
	var none queue
	var sum uint32
	for _, hash := range hashes {
		q := *qs.bucket(hash)
		sum += [2]*queue{q, &none}[flat.OneIf(q == nil)].hash
	}
	qs.touched = sum
}

// takeSpare returns the value that was put back last, whose memory is the likeliest to be in a cache, or else a new one.
func takeSpare[T any](spare *[]*T) (value *T) {
	last := len(*spare) - 1
	if last < 0 {
		return new(T)
	}
	value, *spare = (*spare)[last], (*spare)[:last]
	return value
}
