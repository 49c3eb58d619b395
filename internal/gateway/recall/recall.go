// Package recall is what a pool remembers of transactions that it no longer has, so that their resends cost little and hear the truth.
//
// All of it is bounded, and any of it may be forgotten. That costs a resend time or its place in a queue. Only
// what Unanswered forgets can be seen by a client: it may be told to try again while an earlier copy can still run.
package recall

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
)

// These bounds are for all of a gateway's shards together.
const (
	mostUnanswered  = 1 << 16 // about 10 MiB
	mostSigners     = 1 << 18 // about 40 MiB
	mostUnheardGaps = 1 << 16 // about 10 MiB
	mostHeldUp      = 1 << 16 // about 5 MiB
	keptBytes       = 64 << 20
	// The sightings are of all gateways' backlogs, so there are many for each job of one backlog. Each takes 16 bytes.
	sightingsPerJob = 16
)

// A Memory is one shard's. It is not safe for concurrent use.
type Memory[Result any] struct {
	Sightings Sightings
	Results   Results[Result]
	// Unanswered has the transactions whose jobs have ended while a lane or a leader may still have them.
	Unanswered lru.BasicLRU[common.Hash, struct{}]
	// Signers has the senders of transactions that were refused for now.
	//
	// Such a transaction comes again and again until its turn is near. If each time took a core, a long chain's resends would take them all.
	// The nonces that the chain waits for would then be shed unchecked, since nothing else tells them from the others.
	Signers lru.BasicLRU[common.Hash, common.Address]
	// UnheardGaps has the transactions that were refused for a gap, and of which no request has heard a refusal since.
	//
	// Their clients wait for less than a gap is waited for, and are then elsewhere. If each resend began a new wait, they might never hear.
	// So a resend goes on with the old wait, as long as the same nonce is missing. That decides only when a refusal comes, and not whether it is true.
	UnheardGaps lru.BasicLRU[common.Hash, Gap]
	// HeldUp says when a sender or a client last had a transaction here that other gateways may be waiting for. It too decides only when a gap is refused.
	HeldUp lru.BasicLRU[uint64, time.Duration]
}

// New returns a shard's part of the memory of a gateway whose backlog may have so many transactions.
func New[Result any](waiting, shards int) Memory[Result] {
	return Memory[Result]{
		Sightings:   Sightings{size: sightingsPerJob * waiting / shards},
		Results:     Results[Result]{mostBytes: keptBytes / shards},
		Unanswered:  lru.NewBasicLRU[common.Hash, struct{}](mostUnanswered / shards),
		Signers:     lru.NewBasicLRU[common.Hash, common.Address](mostSigners / shards),
		UnheardGaps: lru.NewBasicLRU[common.Hash, Gap](mostUnheardGaps / shards),
		HeldUp:      lru.NewBasicLRU[uint64, time.Duration](mostHeldUp / shards),
	}
}

// A Gap is a sender's missing nonce, and since when a transaction has waited for it. The zero value is none.
type Gap struct {
	IsSet bool
	Nonce uint64
	Since time.Duration
}

// Waited returns for how long the gap has been there, if it is still at the sender's next nonce.
func (g Gap) Waited(next uint64, now time.Duration) time.Duration {
	if !g.IsSet || g.Nonce != next {
		return 0
	}
	return now - g.Since
}
