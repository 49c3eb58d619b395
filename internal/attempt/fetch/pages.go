package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

// A key that depends on the value of another costs a round trip, unless that value is guessed right. So each such
// round trip buys one page of the contract's storage. The first page comes with the code, and the contracts
// that the two name are loaded next. All of it is only guessed from: the witnesses are still fetched, but in one round.
const (
	// The first page is small, since it is often of no use. Slots come in order, so it has the contract's plain variables.
	firstPageSlots = 256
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

// A contract is one that has been loaded, or is about to be.
type contract struct {
	address  common.Address
	image    *cache.Image // nil until its first page
	pages    int
	next     common.Hash // where the next page begins; zero to start again
	bytes    int
	loadedAt time.Duration
	passes   int
	load     *load // queued or under way
}

func (c *contract) isPartial() bool { return c.next != common.Hash{} }

// A load is the fetch of a contract's next page.
type load struct {
	contract *contract
	client   uint64
	depth    int // how many pointers led to it
	sent     bool
	then     []func()
	place    fair.Item[*load]
}

type loads struct {
	byAddress map[common.Address]*contract
	kept      step.FIFO[*contract] // in the order of their eviction
	bytes     int

	queue    fair.Queue[*load]
	queued   map[uint64]int // by client
	serial   int64
	underWay int
	debt     fair.Debt
}

// Load has the next page of a contract fetched, as far as the client's share allows.
func (f *Fetcher) Load(client string, address common.Address) {
	f.queueLoad(fair.ClientID(client), address, 0)
}

func (f *Fetcher) queueLoad(client uint64, address common.Address, depth int) {
	l := &f.loads
	c := l.byAddress[address]
	switch {
	case !fair.HasRoom(l.queued[client], 2*maxQueuedLoads-l.queue.Len()) || f.groupOf(address).isSuspected():
		return
	case c == nil:
		c = &contract{address: address}
		l.byAddress[address] = c
		l.kept.Push(c)
		l.resize(c, pageBytes)
	case c.load != nil || depth > 0 || c.bytes >= maxImageBytes/2 && c.isPartial():
		return
	case !c.isPartial() && f.clock.Now()-c.loadedAt < reloadAfter*time.Duration(c.pages)<<min(c.passes, 10):
		return
	}
	c.load = &load{contract: c, client: client, depth: depth}
	c.load.place.Value = c.load
	l.queued[client]++
	l.serial++
	// What a transaction waits for is one flow, and each depth of pointers another.
	l.queue.Push(&c.load.place, client, uint64(depth), l.serial, int64(c.request().Limit)<<depth)
}

func (c *contract) request() *protocol.SlotsRequest {
	if c.isPartial() {
		return &protocol.SlotsRequest{Address: c.address, Start: c.next, Limit: protocol.MaxSlots}
	}
	return &protocol.SlotsRequest{Address: c.address, Limit: firstPageSlots}
}

// flushLoads sends what the rate allows, and returns when it allows more.
func (f *Fetcher) flushLoads() time.Duration {
	l := &f.loads
	f.evictImages()
	for l.queue.Len() > 0 && l.underWay < loadsAtOnce {
		if excess := l.debt.Owed(f.clock.Now()) - loadBurst; excess > 0 {
			return f.clock.Now() + excess
		}
		next := l.queue.Pop()
		l.queued[next.client]--
		if l.queued[next.client] == 0 {
			delete(l.queued, next.client)
		}
		l.underWay++
		next.sent = true
		c := next.contract
		f.hosts.Slots(f.hosts.GroupOf(c.address), c.request(), func(reply *protocol.SlotsReply, err error) {
			size := pageBytes
			if err == nil {
				size += slotBytes*len(reply.Slots) + len(reply.Code)
				f.loaded(next, reply)
			}
			l.underWay--
			c.load = nil
			l.debt.Add(f.clock.Now(), time.Duration(size)*time.Second/loadBytesPerSecond)
			for _, then := range next.then {
				then()
			}
		})
	}
	return step.Never
}

func (f *Fetcher) loaded(l *load, reply *protocol.SlotsReply) {
	f.Pages++
	c := l.contract
	if _, known := f.cache.Codes.Get(reply.CodeHash); !known && len(reply.Code) > 0 {
		f.cache.Codes.Add(reply.CodeHash, reply.Code)
	}
	first := !c.isPartial()
	if first {
		c.pages = 0
		f.loads.resize(c, 0)
	}
	c.image = f.cache.AddPage(c.address, reply, first)
	c.pages, c.next, c.loadedAt = c.pages+1, reply.Next, f.clock.Now()
	f.loads.resize(c, c.bytes+pageBytes+slotBytes*len(reply.Slots))
	if first && c.passes == 0 && l.depth < maxDepth {
		for _, address := range pointers(reply) {
			f.queueLoad(l.client, address, l.depth+1)
		}
	}
	if !c.isPartial() {
		c.passes++
	}
}

func (l *loads) resize(c *contract, bytes int) { l.bytes, c.bytes = l.bytes+bytes-c.bytes, bytes }

// evictImages drops the oldest, but gives those that have been of use a second chance.
func (f *Fetcher) evictImages() {
	l := &f.loads
	for n := l.kept.Len(); n > 0 && l.bytes > maxImageBytes; n-- {
		c := l.kept.Pop()
		if c.load != nil || c.image != nil && c.image.Used.Swap(false) {
			l.kept.Push(c)
			continue
		}
		l.resize(c, 0)
		delete(l.byAddress, c.address)
		f.cache.DropImage(c.address)
	}
}

// afterLoad calls then at once, unless a page of the contract is about to come.
func (f *Fetcher) afterLoad(address common.Address, then func()) {
	c := f.loads.byAddress[address]
	if c == nil || c.load == nil || !c.load.sent {
		then()
		return
	}
	once := sync.OnceFunc(then)
	c.load.then = append(c.load.then, once)
	f.clock.After(f.log.RoundTrip, once)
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
