package store_test

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// swaps makes results like a pool's: three hot slots, two of a million cold ones, four events.
type swaps struct {
	position entry.Position
	values   [1 << 20]uint64
}

func slot(i int) entry.Key {
	return entry.Key{Address: common.Address{19: byte(i % 3)}, Slot: crypto.Keccak256Hash(word(uint64(i)).Bytes())}
}

func (w *swaps) next(n int) []protocol.Result {
	results := make([]protocol.Result, n)
	for i := range results {
		w.position++
		o, user := &entry.Outcome{Position: w.position, Verdict: entry.Committed}, 3+2*rand.IntN(len(w.values)/2-2)
		for _, k := range []int{0, 1, 2, user, user + 1} {
			before := w.values[k]
			w.values[k] = rand.Uint64()
			o.Changes = append(o.Changes, entry.Change{Key: slot(k), Before: word(before), After: word(w.values[k])})
		}
		for _, c := range o.Changes[1:] {
			o.Logs = append(o.Logs, entry.Log{Address: c.Key.Address, Topics: []common.Hash{o.Changes[0].Key.Slot, o.Changes[1].Key.Slot, o.Changes[3].Key.Slot}, Data: c.After[:]})
		}
		results[i] = protocol.Result{Record: protocol.Record{Position: w.position, Hash: slot(-int(w.position)).Slot}, Outcome: o}
	}
	return results
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSwaps applies 750 results at a time. Its CPU figure includes flushes and compactions.
func BenchmarkSwaps(b *testing.B) {
	s, err := store.Open(vfs.Default, b.TempDir(), store.Options{})
	must(b, err)
	defer s.Close()
	w, began := new(swaps), processCPU()
	var making, applying time.Duration
	for b.Loop() {
		start := time.Now()
		results := w.next(750)
		making += time.Since(start)
		start = time.Now()
		must(b, s.Apply(results, w.position))
		if w.position%75_000 == 0 {
			must(b, s.Sync())
		}
		applying += time.Since(start)
	}
	must(b, s.Sync())
	perResult := func(d time.Duration) float64 { return float64(d.Microseconds()) / float64(w.position) }
	b.ReportMetric(perResult(applying), "apply-µs/result")
	b.ReportMetric(perResult(processCPU()-began-making), "cpu-µs/result")
	b.ReportMetric(float64(s.DiskBytes())/float64(w.position), "disk-B/result")

	keys := make([]entry.Key, 200_000)
	for i := range keys {
		keys[i] = slot(rand.IntN(len(w.values)))
	}
	start := time.Now()
	for _, k := range keys {
		_, err := s.Get(k, w.position)
		must(b, err)
	}
	b.ReportMetric(float64(time.Since(start).Microseconds())/float64(len(keys)), "µs/get")
}

// BenchmarkQuiet applies four results at a time, and syncs as often as a host would at that rate.
func BenchmarkQuiet(b *testing.B) {
	s, err := store.Open(vfs.Default, b.TempDir(), store.Options{})
	must(b, err)
	defer s.Close()
	w := new(swaps)
	results := w.next(4 * b.N)
	b.ReportAllocs()
	b.ResetTimer()
	began := processCPU()
	for i := range b.N {
		must(b, s.Apply(results[4*i:4*i+4], entry.Position(4*i+4)))
		if i%100 == 99 {
			must(b, s.Sync())
		}
	}
	b.ReportMetric(float64((processCPU()-began).Microseconds())/float64(b.N), "cpu-µs/op")
}
