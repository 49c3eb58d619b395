package segment_test

import (
	"testing"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/history/segment/segmenttest"
)

// BenchmarkSealSwaps times all that a Builder does for a busy block.
func BenchmarkSealSwaps(b *testing.B) {
	const swaps = 10_000
	block, records := segmenttest.Swaps(swaps)
	for b.Loop() {
		builder := segment.NewBuilder()
		builder.Add(block, records, nil)
		ref, _ := builder.Finish()
		b.ReportMetric(float64(ref.Bytes)/swaps, "bytes/swap")
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*swaps), "ns/swap")
}
