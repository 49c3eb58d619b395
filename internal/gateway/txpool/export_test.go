package txpool

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const MaxSenderJobs, ShortQueue = maxSenderJobs, shortQueue

// KeptKeys returns how many keys the jobs keep, in their runs and offers.
func (p *Pool) KeptKeys() (count int) {
	for _, j := range p.jobs {
		if j.prepared != nil {
			count += len(j.prepared.Reads)
		}
		if j.offer != nil {
			count += len(j.offer.Keys)
		}
	}
	return count
}

// RequestsOf returns those that wait for a transaction.
func (p *Pool) RequestsOf(hash common.Hash) []*Request { return slices.Clone(p.find(hash).requests) }

// HearOfTakenNonce is an answer of the log's that a transaction's nonce has had an attempt, though the sender's next has not moved.
func (p *Pool) HearOfTakenNonce(hash common.Hash) {
	j := p.find(hash)
	p.raiseFree(j.sender, j.tx.Nonce+1)
}

// IsInInbox reports whether a transaction has yet to become a job.
func (p *Pool) IsInInbox(hash common.Hash) bool { return p.inboxes.byTag[p.tagOf(hash)] != nil }

// Shards returns those of which the pool is one.
func (p *Pool) Shards() Shards { return p.shards }

// Owner returns the index of a sender's shard.
func (s Shards) Owner(sender common.Address) int { return s.owner(sender).index }
