package order

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// BenchmarkSeal takes batches of 25 entries, each about as large as a swap.
func BenchmarkSeal(b *testing.B) {
	m, batch := New(&cluster.File{Groups: 1}), new(entry.Batch)
	for range 25 {
		e := &entry.Entry{Attempt: entry.Attempt{Raw: make([]byte, 370), Claims: make(entry.Claims, 16)}}
		for i := range e.Claims {
			e.Claims[i].Address[0], e.Claims[i].Slot[0], e.Claims[i].Value[16] = byte(i/4), byte(i), 1
		}
		batch.Entries = append(batch.Entries, e)
	}
	for b.Loop() {
		m.seal(batch)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(batch.Entries)), "ns/entry")
}
