package txpool

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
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
	const usualBytes = 32 // of the page, for each item
	news := make(News, 0, len(updates)/usualBytes)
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
