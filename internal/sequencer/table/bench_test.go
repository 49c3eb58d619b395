package table

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
)

func sender(n int) (key common.Hash) {
	sum := sha256.Sum256(binary.AppendUvarint(nil, uint64(n)))
	copy(key[:common.AddressLength], sum[:])
	return key
}

// BenchmarkGet looks senders up among 20 million, on the real disk.
func BenchmarkGet(b *testing.B) {
	const senders, perSnapshot = 20_000_000, 250_000
	table, err := Open(vfs.Default, b.TempDir())
	must(b, err)
	defer table.Close()
	for n := range senders {
		if table.Set(sender(n), 1); (n+1)%perSnapshot == 0 {
			files, err := table.Freeze()(context.Background())
			must(b, err)
			if inputs := table.pick(func(*run) bool { return false }); inputs != nil {
				must(b, table.merge(b.Context(), inputs))
				table.release(filesOf(inputs)...)
			}
			must(b, table.Trim(uint64(n), files))
		}
	}
	for name, among := range map[string][2]int{"new": {senders, senders}, "recent": {senders - 1_000_000, 1_000_000}, "any": {0, senders}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				table.Get(sender(among[0] + rand.IntN(among[1])))
			}
			runs, bytes := table.Size()
			b.ReportMetric(float64(runs), "runs")
			b.ReportMetric(float64(bytes)/senders, "disk-B/sender")
		})
	}
}
