package recall

import (
	"time"

	"weft.dev/weft/internal/model/entry"
)

// Sightings has the transactions that have lately left this shard without an outcome, or that other gateways have told of. So a resend
// goes straight to the original, and a transaction that was turned away keeps its place before its sender's later nonces, at any gateway.
//
// A bucket is one line of the processor's cache, and forgets the sighting that was added first.
type Sightings struct {
	buckets [][4]Sighting // nil until the first is added
	size    int
}

// A Sighting is when a transaction first came to any gateway, and where it is.
type Sighting struct {
	Rank   time.Duration
	check  uint32 // some bits of its id; 0 if the place is free
	Shard  uint16
	Holder uint16 // the peer that has it in its backlog, or 0
}

func (s *Sightings) bucket(id uint64) (bucket *[4]Sighting, check uint32) {
	return &s.buckets[entry.Mix(0, id)%uint64(len(s.buckets))], uint32(id>>32) | 1
}

// Find returns nil, or a pointer that is good until the next Add.
func (s *Sightings) Find(id uint64) *Sighting {
	if s.buckets == nil {
		return nil
	}
	bucket, check := s.bucket(id)
	for i := range bucket {
		if bucket[i].check == check {
			return &bucket[i]
		}
	}
	return nil
}

// Add leaves a known sighting as it is, but for the earlier of the ranks.
func (s *Sightings) Add(id uint64, rank time.Duration, shard int) *Sighting {
	if seen := s.Find(id); seen != nil {
		seen.Rank = min(seen.Rank, rank)
		return seen
	}
	if s.buckets == nil {
		s.buckets = make([][4]Sighting, max(s.size/4, 4096))
	}
	bucket, check := s.bucket(id)
	copy(bucket[1:], bucket[:])
	bucket[0] = Sighting{Rank: rank, check: check, Shard: uint16(shard)}
	return &bucket[0]
}
