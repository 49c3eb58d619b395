package store_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sys/unix"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

var (
	holders  = flag.Int("holders", 1_000_000, "the number of balances in BenchmarkToken")
	cacheMiB = flag.Int64("cache", 0, "the store's CacheBytes, in MiB")
	uncached = flag.Bool("uncached", false, "have the system forget what the store reads, as if its state were far larger than memory")
	recorded = flag.String("recorded", "", "a stopped host's state folder, for BenchmarkRecorded")
)

// A token makes the results of payments.
type token struct {
	position entry.Position
	balances []uint32
	empties  bool // one payment in ten takes all that its sender has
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
		for side := range 2 {
			h, after := holder(), uint32(t.position)
			if t.empties && side == 0 && t.position%10 == 0 {
				after = 0
			}
			o.Changes = append(o.Changes, entry.Change{Key: balanceOf(h), Before: word(uint64(t.balances[h])), After: word(uint64(after))})
			t.balances[h] = after
		}
		o.Logs = []entry.Log{{Address: o.Changes[0].Key.Address, Topics: []common.Hash{{1}, o.Changes[0].Key.Slot, o.Changes[1].Key.Slot}, Data: o.Changes[0].After[:]}}
		results[i] = protocol.Result{Record: protocol.Record{Position: t.position, Hash: balanceOf(-uint64(t.position)).Slot}, Outcome: o, Payer: 1}
	}
	return results
}

// A countedFS counts the bytes that are written to new files, and the reads of files.
type countedFS struct {
	vfs.FS
	written, reads atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countedFS
}

func (c *countedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	return countedFile{file, c}, err
}

func (c *countedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return countedFile{file, c}, nil
}

func (f countedFile) Write(p []byte) (int, error) {
	f.fs.written.Add(int64(len(p)))
	return f.File.Write(p)
}

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.reads.Add(1); *uncached {
		defer unix.Fadvise(int(f.Fd()), offset&^0xfff, int64(len(p))+0x2000, unix.FADV_DONTNEED)
	}
	return f.File.ReadAt(p, offset)
}

// BenchmarkToken takes a store with one token's balances, and follows payments between its holders. Use -benchtime 4000000x.
func BenchmarkToken(b *testing.B) {
	run := func(name string, empties bool, holder func() uint64) {
		b.Run(name, func(b *testing.B) {
			if b.N < atOnce {
				return
			}
			fs := &countedFS{FS: vfs.Default}
			s, t := openToken(b, fs, empties)
			defer s.Close()
			follow(b, fs, s, func() []protocol.Result { return t.pay(atOnce, holder) })
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	run("zipf", false, rand.NewZipf(random, 1.01, 1, uint64(*holders-1)).Uint64)
	uniform := func() uint64 { return random.Uint64N(uint64(*holders)) }
	run("uniform", false, uniform)
	run("emptying", true, uniform)
}

// BenchmarkRecorded follows the results of a real host again and again. In each lap, the keys that are written only once are others.
func BenchmarkRecorded(b *testing.B) {
	if *recorded == "" || b.N < atOnce {
		return
	}
	source, err := store.Open(vfs.Default, *recorded, store.Options{})
	must(b, err)
	var laps [][]byte
	writes, options := map[entry.Key]int{}, store.Options{CacheBytes: *cacheMiB << 20}
	for after, end := entry.Position(0), source.LastResult(); after < end; {
		var page []protocol.Result
		page, after, err = source.Results(after, 0, 1<<20)
		must(b, err)
		for _, r := range page {
			if len(r.Outcome.Code) > 0 || len(r.Outcome.Changes) > 50 { // of the workload's set-up
				continue
			}
			for _, c := range r.Outcome.Changes {
				writes[c.Key]++
				options.Group = c.Group
			}
			laps = append(laps, stored.AppendResult(nil, &r))
		}
	}
	must(b, source.Close())
	fs := &countedFS{FS: vfs.Default}
	s, err := store.Open(fs, b.TempDir(), options)
	must(b, err)
	defer s.Close()
	position, values := entry.Position(0), map[entry.Key]common.Hash{}
	follow(b, fs, s, func() []protocol.Result {
		results := make([]protocol.Result, atOnce)
		for i := range results {
			r, lap := &results[i], int(position)/len(laps)
			must(b, stored.Result(laps[int(position)%len(laps)], r))
			position++
			r.Record.Position, r.Outcome.Position = position, position
			for j := range r.Outcome.Changes {
				if c := &r.Outcome.Changes[j]; writes[c.Key] > 1 {
					if isChanged := c.Before != c.After; !isChanged || r.Outcome.Verdict == entry.Void {
						c.After = values[c.Key]
					}
					c.Before, values[c.Key] = values[c.Key], c.After
				} else if c.Key.Kind == entry.Storage {
					c.Key.Slot[0], c.Before = c.Key.Slot[0]+byte(lap), common.Hash{}
				} else {
					c.Key.Address[19], c.Before = c.Key.Address[19]+byte(lap), common.Hash{}
				}
			}
			r.Encoded = stored.AppendResult(nil, r)
		}
		return results
	})
}

const atOnce = 2000

// follow reads the keys that each result changes, as witnesses do, on four goroutines. Then it applies the results. It syncs and prunes
// as a host would at 130,000 a second, if it kept results for 40 seconds. Its figures are for each result, and the CPU's includes spills and compactions.
func follow(b *testing.B, fs *countedFS, s *store.Store, next func() []protocol.Result) {
	const readers, betweenSyncs, kept = 4, 650_000, 8 * 650_000
	var making, reading, applying, longest time.Duration
	var upkeep sync.WaitGroup
	began, allocated, makingAllocs := processCPU(), allocations(), uint64(0)
	fs.written.Store(0)
	fs.reads.Store(0)
	slowReads := probe(s)
	b.ResetTimer()
	for done := 0; done < b.N; done += atOnce {
		runtime.LockOSThread()
		cpu, before := threadCPU(), allocations()
		results := next()
		making, makingAllocs = making+threadCPU()-cpu, makingAllocs+allocations()-before
		runtime.UnlockOSThread()
		position, start := results[atOnce-1].Record.Position, time.Now()
		var reads sync.WaitGroup
		for part := range slices.Chunk(results, atOnce/readers) {
			reads.Go(func() { readChanged(b, s, part) })
		}
		reads.Wait()
		reading, start = reading+time.Since(start), time.Now()
		must(b, s.Apply(results, position))
		applying, longest = applying+time.Since(start), max(longest, time.Since(start))
		if old := position - min(position, kept); position%betweenSyncs == 0 {
			upkeep.Go(func() {
				if err := s.Sync(); err != nil || old > 0 && s.Prune(old) != nil {
					b.Error("the sync or the pruning failed:", err)
				}
			})
		}
	}
	upkeep.Wait()
	must(b, s.Sync())
	b.StopTimer()
	for unit, total := range map[string]int64{
		"read-µs": reading.Microseconds(), "apply-µs": applying.Microseconds(), "cpu-µs": (processCPU() - began - making).Microseconds(),
		"written-B": fs.written.Load(), "file-reads": fs.reads.Load(), "allocs": int64(allocations() - allocated - makingAllocs),
	} {
		b.ReportMetric(float64(total)/float64(b.N), unit)
	}
	b.ReportMetric(float64(longest.Milliseconds()), "longest-ms")
	b.ReportMetric(slowReads().Seconds()*1e3, "read-p99-ms")
	b.ReportMetric(float64(s.DiskBytes()>>20), "disk-MiB")
}

// openToken returns a store in which every holder has a balance of 1, and whose caches are empty. If payments are to empty them, two teams own those.
func openToken(b *testing.B, fs vfs.FS, empties bool) (*store.Store, *token) {
	dir, options := b.TempDir(), store.Options{CacheBytes: *cacheMiB << 20}
	s, err := store.Open(fs, dir, options)
	must(b, err)
	must(b, s.Apply([]protocol.Result{{Outcome: new(entry.Outcome)}}, 0))
	t, starts := &token{balances: slices.Repeat([]uint32{1}, *holders), empties: empties}, make([][2]uint64, *holders)
	for h := range starts {
		slot := balanceOf(uint64(h)).Slot
		starts[h] = [2]uint64{binary.BigEndian.Uint64(slot[:]), uint64(h)}
	}
	slices.SortFunc(starts, func(a, b [2]uint64) int { return cmp.Compare(a[0], b[0]) })
	for table := range slices.Chunk(starts, 1<<19) {
		if empties {
			results := make([]protocol.Result, len(table))
			for i := range results {
				t.position++
				o := &entry.Outcome{Position: t.position, Verdict: entry.Committed, Changes: []entry.Change{{Key: balanceOf(table[i][1]), After: word(1)}}}
				results[i] = protocol.Result{Record: protocol.Record{Position: t.position}, Outcome: o, Payer: uint16(1 + i%2)}
			}
			must(b, s.Apply(results, t.position))
			continue
		}
		must(b, s.Preload(b.Context(), func(yield func(entry.Key, common.Hash) bool) {
			for i := 0; i < len(table) && yield(balanceOf(table[i][1]), word(1)); i++ {
			}
		}))
	}
	t.position += atOnce - t.position%atOnce
	must(b, errors.Join(s.Apply(nil, t.position), s.Close()))
	s, err = store.Open(fs, dir, options)
	must(b, err)
	return s, t
}

// probe reads one key a thousand times a second, beside all else. What it returns ends that, and gives the 99th percentile.
func probe(s *store.Store) func() time.Duration {
	var isOver atomic.Bool
	var waits []time.Duration
	var prober sync.WaitGroup
	prober.Go(func() {
		for ; !isOver.Load(); time.Sleep(time.Millisecond) {
			start := time.Now()
			_, _ = s.Get(balanceOf(0), entry.Forever) // the others' reads are checked
			waits = append(waits, time.Since(start))
		}
	})
	return func() time.Duration {
		isOver.Store(true)
		prober.Wait()
		slices.Sort(waits)
		return waits[len(waits)*99/100]
	}
}

// readChanged checks that each key is as the store's last Apply left it, if the value shows that.
func readChanged(b *testing.B, s *store.Store, results []protocol.Result) {
	end, _ := s.Position()
	for _, r := range results {
		for _, c := range r.Outcome.Changes {
			isKnown := *recorded == "" && c.Before != word(0) && c.Before.Cmp(word(uint64(end))) <= 0 // a token's balance is its writer's position
			if value, err := s.Get(c.Key, entry.Forever); err != nil || isKnown && value != c.Before {
				b.Errorf("a value is %x and not %x: %v", value, c.Before, err)
				return
			}
		}
	}
}

func threadCPU() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}

func allocations() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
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
