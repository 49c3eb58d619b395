package store_test

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

var holders = flag.Int("holders", 1_000_000, "the number of balances in BenchmarkToken")

// A token makes the results of payments.
type token struct {
	position entry.Position
	balances []uint32
}

func balanceOf(holder uint64) entry.Key {
	k := entry.Key{Address: common.Address{19: 1}}
	for i := range uint64(4) {
		binary.BigEndian.PutUint64(k.Slot[8*i:], 4*holder+i)
		binary.BigEndian.PutUint64(k.Slot[8*i:], xxhash.Sum64(k.Slot[8*i:][:8]))
	}
	return k
}

func (t *token) pay(n int, holder func() uint64) []protocol.Result {
	results := make([]protocol.Result, n)
	for i := range results {
		t.position++
		o := &entry.Outcome{Position: t.position, Verdict: entry.Committed}
		for range 2 {
			h := holder()
			o.Changes = append(o.Changes, entry.Change{Key: balanceOf(h), Before: word(uint64(t.balances[h])), After: word(uint64(t.position))})
			t.balances[h] = uint32(t.position)
		}
		o.Logs = []entry.Log{{Address: o.Changes[0].Key.Address, Topics: []common.Hash{{1}, o.Changes[0].Key.Slot, o.Changes[1].Key.Slot}, Data: o.Changes[0].After[:]}}
		results[i] = protocol.Result{Record: protocol.Record{Position: t.position, Hash: balanceOf(-uint64(t.position)).Slot}, Outcome: o}
	}
	return results
}

// BenchmarkToken fills a store with one token's balances. Then it reads two balances for each payment, as witnesses do, and applies
// the payment. Its figures are for each payment, and the CPU figure includes flushes and compactions. Use -benchtime 1000000x.
func BenchmarkToken(b *testing.B) {
	const atOnce, betweenSyncs = 2000, 300_000
	s, err := store.Open(vfs.Default, b.TempDir(), store.Options{})
	must(b, err)
	defer s.Close()
	t, next := &token{balances: make([]uint32, *holders)}, uint64(0)
	for range *holders / atOnce / 2 {
		must(b, s.Apply(t.pay(atOnce, func() uint64 { next++; return next - 1 }), t.position))
	}
	must(b, s.Sync())
	random := rand.New(rand.NewPCG(1, 2))
	run := func(name string, holder func() uint64) {
		b.Run(name, func(b *testing.B) {
			var making, reading, applying, longest time.Duration
			began := processCPU()
			for done := 0; done < b.N; done += atOnce {
				start := time.Now()
				results := t.pay(atOnce, holder)
				making, start = making+time.Since(start), time.Now()
				for _, r := range results {
					for _, c := range r.Outcome.Changes {
						if _, err := s.Get(c.Key, entry.Forever); err != nil {
							b.Fatal(err)
						}
					}
				}
				reading, start = reading+time.Since(start), time.Now()
				must(b, s.Apply(results, t.position))
				applying, longest = applying+time.Since(start), max(longest, time.Since(start))
				if t.position%betweenSyncs == 0 {
					go s.Sync()
				}
			}
			for unit, took := range map[string]time.Duration{"read": reading, "apply": applying, "cpu": processCPU() - began - making} {
				b.ReportMetric(float64(took.Microseconds())/float64(b.N), unit+"-µs")
			}
			b.ReportMetric(float64(longest.Milliseconds()), "longest-ms")
			b.ReportMetric(float64(s.DiskBytes()>>20), "disk-MiB")
		})
	}
	run("zipf", rand.NewZipf(random, 1.01, 1, uint64(*holders-1)).Uint64)
	run("uniform", func() uint64 { return random.Uint64N(uint64(*holders)) })
}

// BenchmarkSlots reads a page of a token that has 80,000 changed balances in memory, as a busy one has before a spill.
func BenchmarkSlots(b *testing.B) {
	s, err := store.Open(vfs.Default, b.TempDir(), store.Options{})
	must(b, err)
	defer s.Close()
	t, next := &token{balances: make([]uint32, 880_000)}, uint64(0)
	newHolder := func() uint64 { next++; return next - 1 }
	for range 11 {
		must(b, s.Sync())
		must(b, s.Apply(t.pay(40_000, newHolder), t.position))
	}
	for b.Loop() {
		_, err := s.Slots(&protocol.SlotsRequest{Address: balanceOf(0).Address, Limit: protocol.MaxSlots}, nil)
		must(b, err)
	}
}
