package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// isHotAfter gives a cache two seconds of a log, in which each entry writes one key, and one key is written at its own rate.
func isHotAfter(k *entry.Key, entriesPerSecond, writesPerSecond, senders int, flight time.Duration) bool {
	c := New(1, nil)
	tagAt := func(p int) uint64 {
		if p%(entriesPerSecond/writesPerSecond) == 0 {
			return c.Tag(k)
		}
		return entry.Mix(0, uint64(p))
	}
	gap := time.Second / time.Duration(entriesPerSecond)
	var page []byte
	for p := 1; p <= 2*entriesPerSecond; p++ {
		now := time.Duration(p) * gap
		page = (&entry.Update{News: entry.InBlock, Tag: uint64(now / entry.BlockInterval)}).Append(page[:0])
		page = (&entry.Update{News: entry.Written, Tag: entry.Mix(1<<40, uint64(p%senders)), Position: entry.Position(p)}).Append(page)
		page = (&entry.Update{News: entry.Claimed, Tag: tagAt(p), Position: entry.Position(p)}).Append(page)
		if settled := p - int(flight/gap); settled > 0 {
			page = (&entry.Update{News: entry.Written, Tag: tagAt(settled), Position: entry.Position(settled)}).Append(page)
		}
		c.Advance(now, 0)
		c.Hear(page)
	}
	return c.Look(k, c.Tag(k)).Hot
}

var balance = &entry.Key{Slot: common.Hash{1}}

func TestAContractsVariableIsHotAtThirtyWritesASecondOnAnyLog(t *testing.T) {
	for writes, want := range map[int]bool{10: false, 50: true} {
		if got := isHotAfter(&entry.Key{}, 50_000, writes, 9973, 10*time.Millisecond); got != want {
			t.Errorf("with %d writes hot is %v", writes, got)
		}
	}
}

func TestOnABusyLogOnlyKeysWhoseWritesOverlapAreHot(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		entries, writes int // a second
		flight          time.Duration
		hot             bool
	}{
		{50_000, 50, 10 * ms, false},
		{50_000, 200, 10 * ms, true},
		{50_000, 10, 500 * ms, false}, // a stall must not send all traffic to the lane
		{50_000, 50, 400 * ms, false}, // nor must a backlog
		{2_000, 50, 10 * ms, true},
		{2_000, 10, 10 * ms, false},
		{100, 100, ms, true},
	} {
		if got := isHotAfter(balance, c.entries, c.writes, 9973, c.flight); got != c.hot {
			t.Errorf("%+v: hot is %v", c, got)
		}
	}
}

func TestAKeyThatOnlyOneSenderWritesIsNotHot(t *testing.T) {
	for senders, want := range map[int]bool{1: false, 2: true} {
		if got := isHotAfter(balance, 1000, 1000, senders, 10*time.Millisecond); got != want {
			t.Errorf("with %d senders hot is %v", senders, got)
		}
	}
}

func TestOneBlameOfAContractDivertsOnlySoManyTransactions(t *testing.T) {
	c, code := New(1, nil), &entry.Key{Kind: entry.Code}
	for range 2 {
		c.Hear((&entry.Update{Tag: c.Tag(code), News: entry.Misleading}).Append(nil))
		diverted := 0
		for ; diverted <= mostDiverted && c.Look(code, c.Tag(code)).Hot; diverted++ {
			c.NoteDiverted(c.Tag(code))
		}
		if diverted != mostDiverted {
			t.Errorf("it diverted %d", diverted)
		}
	}
}

// sharesOfPayments has Zipf users pay each other, as in the workloads. It returns how many of the payments find a hot key, and a write in flight.
func sharesOfPayments(perSecond int, users uint64, flight time.Duration) (hot, overlapping float64) {
	c, user := New(1, nil), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.05, 200, users-1)
	gap := time.Second / time.Duration(perSecond)
	var tags []uint64 // two for each payment
	var page []byte
	tell := func(news entry.News, tag uint64, p int) {
		page = (&entry.Update{News: news, Tag: tag, Position: entry.Position(p + 1)}).Append(page)
	}
	for p := range 3 * perSecond {
		now, payer, payee := time.Duration(p)*gap, user.Uint64(), user.Uint64()
		c.Advance(now, 0)
		tell(entry.InBlock, uint64(now/entry.BlockInterval), p)
		tell(entry.Written, entry.Mix(1<<40, payer), p)
		var isHot, overlaps bool
		for _, owner := range [...]uint64{payer, payee} {
			tag := entry.Mix(1<<41, owner)
			known := c.Look(balance, tag)
			isHot, overlaps, tags = isHot || known.Hot, overlaps || known.IsBeingWritten(), append(tags, tag)
			tell(entry.Claimed, tag, p)
		}
		if settled := p - int(flight/gap); settled >= 0 {
			tell(entry.Written, tags[2*settled], settled)
			tell(entry.Written, tags[2*settled+1], settled)
		}
		c.Hear(page)
		page = page[:0]
		if p >= 2*perSecond && isHot {
			hot++
		}
		if p >= 2*perSecond && overlaps {
			overlapping++
		}
	}
	return hot / float64(perSecond), overlapping / float64(perSecond)
}

func TestFewPlainPaymentsFindAHotKey(t *testing.T) {
	if hot, overlapping := sharesOfPayments(50_000, 1_000_000, 10*time.Millisecond); hot > min(overlapping, 0.2) {
		t.Errorf("%.0f%% do, and %.0f%% meet a write in flight", 100*hot, 100*overlapping)
	}
}
