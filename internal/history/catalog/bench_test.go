package catalog_test

import (
	"cmp"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
)

// BenchmarkLookups times questions to a store with WEFT_BENCH_MILLIONS of transactions, each of which it checks.
// WEFT_BENCH_STORE keeps the store, a folder or a bucket, for the next run. The catalog's caches start empty.
func BenchmarkLookups(b *testing.B) {
	const blocksPerSegment = 32
	millions, err := strconv.ParseUint(cmp.Or(os.Getenv("WEFT_BENCH_MILLIONS"), "1"), 10, 64)
	must(b, err)
	store, err := objects.Open(cmp.Or(os.Getenv("WEFT_BENCH_STORE"), b.TempDir()))
	must(b, err)
	must(b, store.Create(b.Context()))
	l, c := log{perBlock: 2500, contracts: 60_000, senders: 1_000_000}, open(b, store)
	var sealers errgroup.Group
	sealers.SetLimit(runtime.GOMAXPROCS(0))
	for first := c.End().LastBlock + 1; (first-1)*l.perBlock < millions*1e6; first += blocksPerSegment {
		sealers.Go(func() error { l.seal(b, c, first, first+blocksPerSegment-1); return nil })
	}
	must(b, sealers.Wait())
	began := time.Now()
	mergeAll(b, c)
	end, bytes := c.End(), map[string]float64{}
	for _, directory := range []string{segment.Segments, segment.Indexes} {
		listed, err := store.List(b.Context(), directory, "")
		for must(b, err); len(listed) > 0; listed = listed[1:] {
			bytes[directory] += float64(listed[0].Bytes) / float64(end.Last)
		}
	}
	b.Logf("%d transactions, %d segments, %d indexes after %v of merging; %.0f + %.0f bytes a transaction",
		end.Last, len(c.Segments(0)), c.Indexes(), time.Since(began), bytes[segment.Segments], bytes[segment.Indexes])

	// measure takes a question that returns how many things it found.
	measure := func(name string, ask func() (int, error)) {
		b.Run(name, func(b *testing.B) {
			c = open(b, store)
			var waits []time.Duration
			found := 0
			for b.Loop() {
				began := time.Now()
				n, err := ask()
				must(b, err)
				waits, found = append(waits, time.Since(began)), found+n
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(found)/float64(len(waits)), "found/op")
		})
	}
	measure("receipt", func() (int, error) {
		p := 1 + rand.N(end.Last)
		attempts, err := c.Attempts(b.Context(), hashAt(p), end.LastBlock)
		if must(b, err); len(attempts) != 1 || attempts[0].Position != p {
			b.Fatalf("position %d is found as %v", p, attempts)
		}
		_, err = c.Record(b.Context(), p)
		return 1, err
	})
	measure("unknown-hash", func() (int, error) {
		attempts, err := c.Attempts(b.Context(), hashAt(end.Last+1+rand.N(entry.Forever/2)), end.LastBlock)
		return len(attempts), err
	})
	for name, address := range map[string]func() common.Address{
		"the-busiest-contract": func() common.Address { return contract(0) },
		"a-contract":           func() common.Address { return contract(1 + rand.N(l.contracts-1)) },
		"an-unknown-address":   func() common.Address { return account(l.senders + rand.N(l.senders)) },
	} {
		measure("a-page-of-"+name, func() (int, error) {
			page, err := c.Activity(b.Context(), &protocol.FindActivityRequest{Addresses: []common.Address{address()}, Last: end.Last, NewestFirst: true, Limit: 25}, asSealed)
			must(b, err)
			return len(page.Transactions), nil
		})
	}
	logs := func(filter protocol.Filter) (int, error) {
		found, err := events(b.Context(), c, protocol.LogsRequest{First: 1, Last: end.Last, Filter: filter})
		return len(found), err
	}
	measure("logs-of-a-contract", func() (int, error) {
		return logs(protocol.Filter{Addresses: []common.Address{contract(1 + rand.N(l.contracts-1))}})
	})
	measure("logs-of-the-busiest-contract-for-one-account", func() (int, error) {
		return logs(protocol.Filter{Addresses: []common.Address{contract(0)}, Topics: [][]common.Hash{{transferTopic}, {topicOf(account(rand.N(l.senders)))}}})
	})
}
