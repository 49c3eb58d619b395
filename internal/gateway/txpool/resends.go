package txpool

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

const (
	// The sightings are of all gateways' backlogs, so there are many for each of Config.Waiting. Each takes 16 bytes.
	sightingsPerJob = 16
	// mostSigners bounds Pool.signers in all shards together, to about 40 MiB.
	mostSigners = 1 << 18
	// A transaction that is larger than this would take the pool's loop too long to decode.
	mostRecalledBytes = 4096
)

// sightings has the transactions that have lately left this shard without an outcome, or that other gateways have told of. So a resend
// goes straight to the original, and a transaction that was turned away keeps its place before its sender's later nonces, at any gateway.
//
// A bucket is one line of the processor's cache, and forgets the sighting that was added first.
type sightings struct {
	buckets [][4]sighting // nil until the first is added
	size    int
}

type sighting struct {
	rank   time.Duration
	check  uint32 // some bits of its id; 0 if the place is free
	shard  uint16
	holder uint16 // the peer that has it in its backlog, or 0
}

func (s *sightings) bucket(id uint64) (bucket *[4]sighting, check uint32) {
	return &s.buckets[entry.Mix(0, id)%uint64(len(s.buckets))], uint32(id>>32) | 1
}

// find returns nil, or a pointer that is good until the next add.
func (s *sightings) find(id uint64) *sighting {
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

// add leaves a known sighting as it is, but for the earlier of the ranks.
func (s *sightings) add(id uint64, rank time.Duration, shard int) *sighting {
	if seen := s.find(id); seen != nil {
		seen.rank = min(seen.rank, rank)
		return seen
	}
	if s.buckets == nil {
		s.buckets = make([][4]sighting, max(s.size/4, 4096))
	}
	bucket, check := s.bucket(id)
	copy(bucket[1:], bucket[:])
	bucket[0] = sighting{rank: rank, check: check, shard: uint16(shard)}
	return &bucket[0]
}

// keepPlace is for a transaction that is turned away.
func (p *Pool) keepPlace(hash common.Hash, rank time.Duration) {
	if p.seen.find(idOf(hash)) == nil {
		p.seen.add(idOf(hash), rank, p.index)
		p.announce(hash, rank, false)
	}
}

// rememberSigner is for a job that is refused, and may be sent again.
//
// Such a job comes again and again until its turn is near. If each time took a core, a long chain's resends would take them all.
// The nonces that the chain waits for would then be shed unchecked, since nothing else tells them from the others.
func (p *Pool) rememberSigner(j *job) {
	if j.tx.Bytes() <= mostRecalledBytes {
		p.signers.Add(j.tx.Hash, j.tx.From)
	}
}

// recallSigner gives a request its sender, if the same bytes have passed evm.Check here. Their hash covers the signature.
func (p *Pool) recallSigner(r *Request) {
	from, ok := p.signers.Peek(r.Tx.Hash)
	if !ok {
		return
	}
	p.signers.Remove(r.Tx.Hash)
	if tx, err := evm.Decode(r.Tx.Raw, from); err == nil {
		tx.Hash = r.Tx.Hash
		r.Tx, r.Checked = tx, true
	}
}
