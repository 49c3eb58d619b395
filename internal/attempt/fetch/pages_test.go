package fetch

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// A pager is hosts that have only pages of slots, which take a millisecond.
type pager struct {
	Hosts
	fetcher *Fetcher
	cache   *cache.Cache
	clock   step.Clock
	page    func(*protocol.SlotsRequest) *protocol.SlotsReply
	replies []func()
	asked   []protocol.SlotsRequest
}

func newPager(page func(*protocol.SlotsRequest) *protocol.SlotsReply) *pager {
	w := &pager{page: page, cache: cache.New(1, lru.NewSizeConstrainedCache[common.Hash, []byte](1<<20))}
	w.fetcher = New(&w.clock, predict.NewLog(&w.clock), w.cache, w)
	return w
}

func (w *pager) GroupOf(common.Address) entry.Group { return 0 }

func (w *pager) Slots(_ entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error)) {
	w.asked, w.replies = append(w.asked, *request), append(w.replies, func() { done(w.page(request), nil) })
}

// run has an event happen every millisecond. It may be nil.
func (w *pager) run(d time.Duration, event func()) {
	for range d / time.Millisecond {
		w.clock.Advance(w.clock.Now() + time.Millisecond)
		w.cache.Advance(w.clock.Now(), 0)
		for _, reply := range w.replies {
			reply()
		}
		w.replies = nil
		if event != nil {
			event()
		}
		w.fetcher.Flush()
	}
}

func number(n uint64) (h common.Hash) {
	binary.BigEndian.PutUint64(h[24:], n)
	return h
}

func addressOf(n uint64) common.Address { return crypto.CreateAddress(common.Address{}, n) }

// endless answers for contracts in which each even slot holds its number plus one.
func endless(request *protocol.SlotsRequest) *protocol.SlotsReply {
	reply, n := new(protocol.SlotsReply), request.Start.Big().Uint64()
	for ; len(reply.Slots) < request.Limit; n += 2 {
		reply.Slots = append(reply.Slots, protocol.Slot{Key: number(n), Value: number(n + 1)})
	}
	reply.Next = number(n)
	return reply
}

func TestEachLoadAddsAPageToTheGuesses(t *testing.T) {
	w, contract := newPager(endless), addressOf(0)
	guesses := func(slot, want uint64, wantOne bool) {
		t.Helper()
		if got, ok := w.cache.Remembered(entry.Key{Address: contract, Slot: number(slot)}); got != number(want) || ok != wantOne {
			t.Errorf("slot %d: %v, %v", slot, got, ok)
		}
	}
	const second = 2 * firstPageSlots // where that page starts
	w.fetcher.Load("", contract)
	w.run(10*time.Millisecond, nil)
	guesses(second-2, second-1, true)
	guesses(second-1, 0, true)
	guesses(second, 0, false)
	w.fetcher.Load("", contract)
	w.run(10*time.Millisecond, nil)
	guesses(second, second+1, true)
	w.run(2*time.Second, nil)
	guesses(second, second+1, true)
	guesses(second-1, 0, false) // it may have been written since
}

func TestAFirstPageLeadsToTheContractsThatItNames(t *testing.T) {
	// Contract n has n+100 as a constant, and n+1 in a slot, between an amount and a hash.
	numbers := map[common.Address]uint64{}
	for n := range uint64(200) {
		numbers[addressOf(n)] = n
	}
	w := newPager(func(request *protocol.SlotsRequest) *protocol.SlotsReply {
		n, ok := numbers[request.Address]
		if !ok || n >= 100 {
			return new(protocol.SlotsReply)
		}
		code := slices.Concat([]byte{0x73}, addressOf(n+100).Bytes(), []byte{0x73}, common.MaxAddress[:], []byte{0x7f, 1})
		hash := crypto.Keccak256Hash(code)
		return &protocol.SlotsReply{Code: code, CodeHash: hash, Slots: []protocol.Slot{
			{Key: number(0), Value: number(1e18)}, {Key: number(1), Value: common.BytesToHash(addressOf(n + 1).Bytes())}, {Key: number(2), Value: hash},
		}}
	})
	w.fetcher.Load("", addressOf(0))
	w.run(time.Second, nil)
	if hash, _ := w.cache.Remembered(entry.Key{Address: addressOf(maxDepth), Kind: entry.Code}); w.fetcher.WantCode(protocol.CodeRef{Hash: hash}) != nil || len(w.asked) != 1+2*maxDepth {
		t.Errorf("it asked for %d pages, and guesses %v for the last one's code", len(w.asked), hash)
	}
}

func TestAFloodOfLoadsIsBoundedAndHoldsUpNobodyElse(t *testing.T) {
	w, n := newPager(endless), uint64(0)
	flood := func() {
		for range 10 {
			n++
			w.fetcher.Load("greedy", addressOf(1+n%5000))
		}
	}
	const lasts = 12 * time.Second
	w.run(lasts, flood)
	bytes := 0
	for _, request := range w.asked {
		bytes += request.Limit * slotBytes
	}
	const underWay = loadsAtOnce * protocol.MaxSlots * slotBytes
	if most := int((lasts+loadBurst).Seconds())*loadBytesPerSecond + underWay; bytes > most || bytes < maxImageBytes {
		t.Errorf("it loaded %d bytes", bytes)
	}
	if l := &w.fetcher.loads; l.bytes > maxImageBytes || l.queue.Len() > maxQueuedLoads+1 { // fair.HasRoom admits one at the limit
		t.Errorf("it keeps %d bytes, and %d loads wait", l.bytes, l.queue.Len())
	}
	for n := range uint64(5001) {
		_, isGuessed := w.cache.Remembered(entry.Key{Address: addressOf(n)})
		if c := w.fetcher.loads.byAddress[addressOf(n)]; isGuessed != (c != nil && c.image != nil) {
			t.Fatalf("the cache and the fetcher disagree on whether contract %d is loaded", n)
		}
	}
	before := len(w.asked)
	w.fetcher.Load("other", addressOf(0))
	if w.run(time.Second, flood); w.asked[before].Address != addressOf(0) {
		t.Error("another client's page did not go first")
	}
}
