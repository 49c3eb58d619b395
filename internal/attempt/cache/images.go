package cache

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// freshFor is how long a page counts as newer than any other guess.
const freshFor = 2 * time.Second

// An Image is what has been loaded of one account, in bulk. It is only guessed from.
type Image struct {
	// Used is set whenever one of its slots serves as a guess.
	Used atomic.Bool

	codeHash common.Hash
	pages    []page
	loadedAt time.Duration
}

// A page has the slots from the end of the one before up to next, or to the end if that is zero. Those that it lacks are zero.
type page struct {
	slots []protocol.Slot
	next  common.Hash
}

func (p *page) isLast() bool { return p.next == common.Hash{} }

type images struct {
	sync.RWMutex
	byAddress map[common.Address]*Image
}

// AddPage extends an account's image, or with first starts it again, and returns the image.
func (c *Cache) AddPage(address common.Address, reply *protocol.SlotsReply, first bool) *Image {
	all := &c.images
	all.Lock()
	defer all.Unlock()
	m := all.byAddress[address]
	if m == nil || first {
		if all.byAddress == nil {
			all.byAddress = map[common.Address]*Image{}
		}
		m = &Image{codeHash: reply.CodeHash}
		all.byAddress[address] = m
	}
	m.pages, m.loadedAt = append(m.pages, page{reply.Slots, reply.Next}), c.time()
	return m
}

// DropImage forgets an account's pages.
func (c *Cache) DropImage(address common.Address) {
	c.images.Lock()
	defer c.images.Unlock()
	delete(c.images.byAddress, address)
}

// Remembered returns a key's last value, from wherever it is to be had.
func (c *Cache) Remembered(k entry.Key) (value common.Hash, ok bool) {
	known := c.Look(&k, c.Tag(&k))
	if !known.Witnessed {
		if loaded, ok := c.images.guess(&k, known.Seen, c.time()); ok {
			return loaded, true
		}
	}
	return known.Value, known.Seen
}

// guess returns a key's loaded value, unless the caller has one that is likely to be newer.
func (all *images) guess(k *entry.Key, hasOne bool, now time.Duration) (value common.Hash, ok bool) {
	all.RLock()
	defer all.RUnlock()
	m := all.byAddress[k.Address]
	if m == nil {
		return value, false
	}
	fresh := now-m.loadedAt < freshFor
	switch {
	case hasOne && !fresh:
		return value, false
	case k.Kind == entry.Code:
		return m.codeHash, m.codeHash != common.Hash{}
	case k.Kind != entry.Storage:
		return value, false
	}
	n := sort.Search(len(m.pages), func(i int) bool { return m.pages[i].isLast() || k.Slot.Cmp(m.pages[i].next) < 0 })
	if n == len(m.pages) {
		return value, false
	}
	slots := m.pages[n].slots
	i, found := slices.BinarySearchFunc(slots, k.Slot, func(s protocol.Slot, key common.Hash) int { return s.Key.Cmp(key) })
	if !found {
		return value, fresh
	}
	m.Used.Store(true)
	return slots[i].Value, true
}
