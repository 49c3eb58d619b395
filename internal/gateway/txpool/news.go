package txpool

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// News is what pools need of a page of the sequencers' updates. Every shard hears of the whole network's
// traffic, so the page is decoded once for all of them, and a shard passes over most of it without a look at its maps.
type News []newsItem

type newsItem struct {
	tag       uint64
	nonce     uint64 // if the key is a sender's
	isOrdered bool   // the key is a transaction's. Otherwise it has been written
}

// NewsOf decodes a page. Any goroutine may call it.
func NewsOf(updates []byte) News {
	const leastBytes = 22 // of the page, for each item, on all but rare loads
	news := make(News, 0, len(updates)/leastBytes)
	for u := range entry.Updates(updates) {
		if u.News == entry.Ordered || u.News == entry.Written {
			news = append(news, newsItem{u.Tag, protocol.NonceOf(u.Value), u.News == entry.Ordered})
		}
	}
	return news
}

// interests counts some tags by their high bits.
type interests [1 << 14]uint32

func (all *interests) of(tag uint64) *uint32 { return &all[tag>>(64-14)] }

// Hear takes news that the cache has had.
func (p *Pool) Hear(news News) {
	for _, item := range news {
		interests := &p.interests
		if item.isOrdered {
			interests = &p.unchecked
		}
		if *interests.of(item.tag) == 0 {
			continue
		}
		if item.isOrdered {
			if j := p.jobs[item.tag]; j != nil && j.sender == nil && j.state == queued {
				j.nature.isCopy = true
				p.wake(j)
			}
		} else if s := p.senders.byTag[item.tag]; s != nil {
			p.advanceSender(s, item.nonce)
		} else {
			p.wakeListeners(item.tag)
		}
	}
}

const (
	probeEvery   = 500 * time.Microsecond
	probesAtOnce = 4096
)

// probes gathers questions about senders' nonces. Only the answer to a confirmed one is sure to cover all that was saved before it was asked.
type probes struct {
	quick, confirmed questions
	sentAt           time.Duration
	seq              uint64 // the furthest batch that an answer has come from
}

type questions []question

type question struct {
	sender  *sender
	changes uint32
	done    func(error)
}

func (q *questions) add(s *sender, done func(error)) {
	*q = append(*q, question{sender: s, done: done})
}

func (p *Pool) flushProbes() time.Duration {
	q := &p.probes
	if len(q.quick)+len(q.confirmed) == 0 {
		return step.Never
	}
	if due := q.sentAt + probeEvery; due > p.clock.Now() {
		return due
	}
	for some := range slices.Chunk(q.quick, probesAtOnce) {
		p.askNonces(some, false)
	}
	for some := range slices.Chunk(q.confirmed, probesAtOnce) {
		p.askNonces(some, true)
	}
	q.quick, q.confirmed, q.sentAt = nil, nil, p.clock.Now()
	return step.Never
}

func (p *Pool) askNonces(asked questions, confirmed bool) {
	addresses := make([]common.Address, len(asked))
	for i := range asked {
		q := &asked[i]
		addresses[i], q.changes = q.sender.address, q.sender.changes
	}
	p.world.Nonces(addresses, confirmed, func(reply *protocol.NoncesReply, err error) {
		for i, q := range asked {
			if s := q.sender; err == nil {
				p.probes.seq = max(p.probes.seq, reply.Seq)
				s.ended = max(s.ended, reply.FirstUnended(i))
				s.hasDelegated = s.hasDelegated || reply.Nonces[i].HasDelegated
				p.raiseFree(s, reply.Nonces[i].Free)
				p.advanceSender(s, reply.Nonces[i].Next)
				if s.changes == q.changes { // or else the answer may be older than what has been heard since
					p.stopSender(s, reply.Nonces[i].Next)
				}
			}
			q.done(err)
		}
	})
}
