package txpool

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/fair"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A key that depends on the value of another costs a round trip, unless that value is guessed right. So each such
// round trip buys one page of the contract's storage. The first page comes with the code, and the contracts
// that the two name are loaded next. All of it is only guessed from: the witnesses are still fetched, but in one round.
const (
	// The first page is small, since it is often of no use. Slots come in order, so it has the contract's plain variables.
	firstPageSlots = 256
	// An ordinary job has two rounds: one for its contract's code hash, and one for the keys that it guessed.
	steeredRounds = 3
	// So many of the addresses in a first page are followed, to this depth.
	maxPointers = 16
	maxDepth    = 4

	slotBytes = 2 * common.HashLength
	// pageBytes is charged for each page besides its content.
	pageBytes = 2 << 10
	// Pages are fetched at loadBytesPerSecond, after a burst. That takes less than a tenth of a core at their hosts.
	loadBytesPerSecond = 8 << 20
	loadBurst          = 2 * time.Second
	loadsAtOnce        = 32
	maxQueuedLoads     = 1024
	// maxImageBytes bounds all the pages that are kept. One contract may have half.
	maxImageBytes = 64 << 20
	// A contract that has been loaded to its end is loaded again after reloadAfter for each page, twice as long each time.
	reloadAfter = 50 * time.Millisecond
)

// An image is what has been loaded of one account.
type image struct {
	address common.Address

	// Runs read these, under the lock of images.
	codeHash common.Hash
	pages    []page
	fresh    bool // a page has come within cellLife, so it is newer than any value that an evicted cell has left
	used     atomic.Bool

	bytes    int
	loadedAt time.Duration
	passes   int
	load     *load // queued or under way
}

// A page has the slots from the end of the one before up to next, or to the end if that is zero. Those that it lacks are zero.
type page struct {
	slots []protocol.Slot
	next  common.Hash
}

func (p *page) isLast() bool { return p.next == common.Hash{} }

type images struct {
	sync.RWMutex // only the pool writes, so it reads without
	byAddress    map[common.Address]*image
}

// A load is the fetch of an image's next page.
type load struct {
	image  *image
	client uint64
	depth  int // how many pointers led to it
	sent   bool
	then   []func()
	place  fair.Item[*load]
}

type loads struct {
	queue     fair.Queue[*load]
	queued    map[uint64]int // by client
	underWay  int
	paidUntil time.Duration
	images    fifo[*image] // in the order of their eviction
	bytes     int
}

// guess returns a key's loaded value, unless the caller has one that is likely to be newer. Any goroutine may call it.
func (all *images) guess(k *entry.Key, hasOne bool) (value common.Hash, ok bool) {
	all.RLock()
	defer all.RUnlock()
	m := all.byAddress[k.Address]
	switch {
	case m == nil || hasOne && !m.fresh:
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
		return value, m.fresh
	}
	m.used.Store(true)
	return slots[i].Value, true
}

// Guess returns what the pool takes a key's value to be, if it has any idea. Any goroutine may call it, outside Step.
func (p *Pool) Guess(k entry.Key) (value common.Hash, ok bool) {
	tag := k.Tag(p.cache.seed)
	s := &p.cache.shards[tag%shards]
	s.Lock()
	c := s.find(&k, tag)
	if g := s.guesses.find(tag); c != nil {
		value = c.visible.load()
	} else if g != nil && g.valueAt != 0 {
		value, ok = g.value, true
	}
	if s.Unlock(); c != nil {
		return value, true
	}
	if loaded, found := p.cache.images.guess(&k, ok); found {
		return loaded, true
	}
	return value, ok
}

// loadIfSteered loads the contract of the first key that a run met only because an earlier guess was wrong.
func (p *Pool) loadIfSteered(j *job, r *run) {
	if !j.astray || j.rounds < steeredRounds && !r.locked {
		return
	}
	for i, c := range r.cells {
		if r.guessed[i] && !c.witnessed && !c.fetching && c.key.Kind == entry.Storage {
			p.Load(j.client.name, c.key.Address)
			return
		}
	}
}

// Load has the next page of a contract fetched, as far as the client's share allows.
func (p *Pool) Load(client string, address common.Address) {
	var id uint64
	for i := range len(client) {
		id = entry.Mix(id, uint64(client[i]))
	}
	p.queueLoad(id, address, 0)
}

func (p *Pool) queueLoad(client uint64, address common.Address, depth int) {
	l, m := &p.loads, p.cache.images.byAddress[address]
	switch {
	case !fits(l.queue.Len(), maxQueuedLoads, l.queued[client], len(l.queued)) || p.groupOf(address).suspected:
		return
	case m == nil:
		m = p.newImage(address)
	case m.load != nil || depth > 0 || m.bytes >= maxImageBytes/2 && m.isPartial():
		return
	case !m.isPartial() && p.now-m.loadedAt < reloadAfter*time.Duration(len(m.pages))<<min(m.passes, 10):
		return
	}
	m.load = &load{image: m, client: client, depth: depth}
	m.load.place.Value = m.load
	l.queued[client]++
	// What a job waits for is one flow, and each depth of pointers another.
	l.queue.Push(&m.load.place, client, uint64(depth), int64(p.nextSerial()), int64(m.request().Limit)<<depth)
}

func (p *Pool) newImage(address common.Address) *image {
	m, all := &image{address: address}, &p.cache.images
	if all.Lock(); all.byAddress == nil {
		all.byAddress, p.loads.queued = map[common.Address]*image{}, map[uint64]int{}
	}
	all.byAddress[address] = m
	all.Unlock()
	p.loads.images.push(m)
	p.resize(m, pageBytes)
	return m
}

// isPartial reports whether the next page goes on from the last, rather than start again.
func (m *image) isPartial() bool { return len(m.pages) > 0 && !m.pages[len(m.pages)-1].isLast() }

func (m *image) request() *protocol.SlotsRequest {
	if m.isPartial() {
		return &protocol.SlotsRequest{Address: m.address, Start: m.pages[len(m.pages)-1].next, Limit: protocol.MaxSlots}
	}
	return &protocol.SlotsRequest{Address: m.address, Limit: firstPageSlots}
}

// flushLoads sends what the rate allows, and returns when it allows more.
func (p *Pool) flushLoads() time.Duration {
	l := &p.loads
	p.evictImages()
	for l.queue.Len() > 0 && l.underWay < loadsAtOnce {
		if due := l.paidUntil - loadBurst; due > p.now {
			return due
		}
		next := l.queue.Pop()
		if l.queued[next.client]--; l.queued[next.client] == 0 {
			delete(l.queued, next.client)
		}
		l.underWay++
		next.sent = true
		m := next.image
		p.world.Slots(p.world.GroupOf(m.address), m.request(), func(reply *protocol.SlotsReply, err error) {
			size := pageBytes
			if l.underWay--; err == nil {
				size += slotBytes*len(reply.Slots) + len(reply.Code)
				p.loaded(next, reply)
			}
			m.load, l.paidUntil = nil, max(l.paidUntil, p.now)+time.Duration(size)*time.Second/loadBytesPerSecond
			for _, then := range next.then {
				then()
			}
		})
	}
	return never
}

func (p *Pool) loaded(l *load, reply *protocol.SlotsReply) {
	p.Counts.Loads++
	m, all := l.image, &p.cache.images
	first := !m.isPartial()
	if len(reply.Code) > 0 && !p.hasCode(reply.CodeHash) {
		p.cache.codes.Add(reply.CodeHash, reply.Code)
	}
	all.Lock()
	if first {
		m.pages, m.codeHash = nil, reply.CodeHash
		p.resize(m, 0)
	}
	m.pages, m.fresh = append(m.pages, page{reply.Slots, reply.Next}), true
	all.Unlock()
	p.resize(m, m.bytes+pageBytes+slotBytes*len(reply.Slots))

	m.loadedAt = p.now
	p.after(cellLife, func() {
		all.Lock()
		defer all.Unlock()
		m.fresh = p.now-m.loadedAt < cellLife
	})
	if first && m.passes == 0 && l.depth < maxDepth {
		for _, address := range pointers(reply) {
			p.queueLoad(l.client, address, l.depth+1)
		}
	}
	if !m.isPartial() {
		m.passes++
	}
}

func (p *Pool) resize(m *image, bytes int) {
	p.loads.bytes, m.bytes = p.loads.bytes+bytes-m.bytes, bytes
}

// evictImages drops the oldest, but gives those that have been of use a second chance.
func (p *Pool) evictImages() {
	l, all := &p.loads, &p.cache.images
	for n := l.images.len(); n > 0 && l.bytes > maxImageBytes; n-- {
		m := l.images.pop()
		if m.used.Swap(false) || m.load != nil {
			l.images.push(m)
			continue
		}
		p.resize(m, 0)
		all.Lock()
		delete(all.byAddress, m.address)
		all.Unlock()
	}
}

// afterLoad calls then at once, unless a page of the contract is about to come.
func (p *Pool) afterLoad(address common.Address, then func()) {
	m := p.cache.images.byAddress[address]
	if m == nil || m.load == nil || !m.load.sent {
		then()
		return
	}
	once := sync.OnceFunc(then)
	m.load.then = append(m.load.then, once)
	p.after(p.log.roundTrip, once)
}

// pointers returns the words of a first page that look like addresses: the constants of its code, and then its slots.
func pointers(page *protocol.SlotsReply) (found []common.Address) {
	consider := func(word common.Hash) {
		address := common.BytesToAddress(word[:])
		// Amounts are shorter, hashes are longer, and masks and text repeat their bytes.
		var seen [256]bool
		different := 0
		for _, b := range address {
			if !seen[b] {
				seen[b], different = true, different+1
			}
		}
		if [12]byte(word[:]) == [12]byte{} && [2]byte(address[:]) != [2]byte{} && different >= 15 && len(found) < maxPointers && !slices.Contains(found, address) {
			found = append(found, address)
		}
	}
	for code := page.Code; len(code) > 0; {
		const push0, push32 = 0x5f, 0x7f
		width := 0
		if op := int(code[0]); op > push0 && op <= push32 {
			width = min(op-push0, len(code)-1)
		}
		if width == common.AddressLength || width == common.HashLength {
			consider(common.BytesToHash(code[1 : 1+width]))
		}
		code = code[1+width:]
	}
	for _, slot := range page.Slots {
		consider(slot.Value)
	}
	return found
}
