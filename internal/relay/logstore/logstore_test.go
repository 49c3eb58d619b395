package logstore_test

import (
	"errors"
	"log/slog"
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

const groups = 5

var file = &cluster.File{Groups: groups, Genesis: map[common.Address]cluster.Account{logtest.Address(0): {Nonce: 7}}}

func open(t testing.TB, fs vfs.FS, dir string, retention time.Duration) *logstore.Archive {
	a, err := logstore.Open(logstore.Options{
		FS: fs, Dir: dir, Retention: retention, Genesis: genesis.Listed(file), Log: slog.Default(),
		Damaged: func(err error) { t.Error(err) },
	})
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	a.SetSegmentEntries(40) // so that an era has several segments
	return a
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

func positions(entries []*entry.Entry) (ps []entry.Position) {
	for _, e := range entries {
		ps = append(ps, e.Position)
	}
	return ps
}

// grow writes batches to the log and the archive, a few at a time, and prunes what is due.
func grow(t *testing.T, log *logtest.Log, a *logstore.Archive, batches int) {
	for i := range batches {
		log.Grow(i % 7)
		if i%4 == 0 || i == batches-1 {
			must(t, errors.Join(a.Write(log.Batches[a.Head().Seq:]), a.Seal()))
		}
		for a.Due(math.MaxUint64) {
			must(t, a.Prune(nil))
		}
	}
}

// check compares every answer with the log's, and returns the last pruned batch.
func check(t *testing.T, log *logtest.Log, a *logstore.Archive) (pruned uint64) {
	must(t, a.Read(func(v *logstore.View) error {
		equal(t, "head", v.Head, log.Head())
		var gone entry.Position
		for ; ; pruned++ {
			if _, err := v.Batches(pruned); rpc.CodeOf(err) != rpc.Pruned {
				break
			}
			gone = log.Batches[pruned].Last
		}
		checkBatches(t, log, v, pruned)
		checkEntries(t, log, v, gone)
		for at := gone; at <= v.Head.Position; at += 13 {
			checkSenders(t, log, v, at)
		}
		return nil
	}))
	return pruned
}

func checkBatches(t *testing.T, log *logtest.Log, v *logstore.View, pruned uint64) {
	for seq := pruned; seq < v.Head.Seq; {
		page, err := v.Batches(seq)
		must(t, err)
		for _, b := range page {
			got, _ := b.MarshalMsg(nil)
			want, _ := log.Batches[seq].MarshalMsg(nil)
			equal(t, "batch", got, want)
			seq++
		}
	}
	for _, b := range log.Batches {
		for _, code := range b.Code {
			got, _ := v.Code(crypto.Keccak256Hash(code))
			equal(t, "code", got, code)
		}
		block, err := v.Block(b.Block, true, false)
		if b.Seq <= pruned {
			equal(t, "an old block", rpc.CodeOf(err), rpc.Pruned)
			continue
		}
		must(t, err)
		want := log.Select(0, func(e *entry.Entry) bool { return e.Block == b.Block })
		equal(t, "block", []uint64{block.Time, uint64(len(block.Entries)), uint64(block.Last + 1 - block.First)}, []uint64{b.Time, uint64(len(want)), uint64(len(want))})
		for i, s := range block.Entries {
			equal(t, "place", s.Place, want[i].Place)
			equal(t, "verdict", s.Verdict, log.Verdicts[s.Place.Position])
		}
	}
}

func checkEntries(t *testing.T, log *logtest.Log, v *logstore.View, gone entry.Position) {
	for _, e := range log.Entries {
		attempts := log.Select(gone, func(other *entry.Entry) bool { return other.Hash == e.Hash })
		equal(t, "attempts", positions(v.Find(e.Hash)), positions(attempts))
		if _, err := v.Entry(e.Position); e.Position > gone {
			must(t, err)
		}
	}
	for g := range entry.Group(groups) {
		for after := gone; after <= v.Head.Position; after += 97 {
			equal(t, "a group's entries", positions(follow(t, v, g, after)), positions(log.Of(g, after)))
		}
	}
}

func follow(t *testing.T, v *logstore.View, g entry.Group, after entry.Position) (all []*entry.Entry) {
	for after < v.Head.Position {
		page, watermark, err := v.Follow(g, after)
		must(t, err)
		all, after = append(all, page...), watermark
	}
	return all
}

func checkSenders(t *testing.T, log *logtest.Log, v *logstore.View, at entry.Position) {
	for n := range log.Senders + 1 {
		sender := logtest.Address(n)
		nonce := file.GenesisNonces()[sender]
		pending, unsettled := nonce, []entry.Position(nil)
		for _, e := range log.Select(0, func(e *entry.Entry) bool { return e.Sender == sender }) {
			pending = max(pending, e.Nonce+1)
			switch verdict := log.Verdicts[e.Position]; {
			case e.Position > at || verdict == entry.Void:
			case verdict == 0:
				unsettled = append(unsettled, e.Position)
			default:
				nonce, unsettled = e.Nonce+1, nil
			}
		}
		reply, err := v.Sender(sender, at)
		must(t, err)
		equal(t, "nonce and pending", []uint64{reply.Nonce, reply.Pending}, []uint64{nonce, pending})
		var listed []entry.Position
		for _, s := range reply.Unsettled {
			listed = append(listed, s.Place.Position)
		}
		slices.Sort(listed)
		equal(t, "unsettled", listed, unsettled)
	}
}

func TestAnswersAreTheLogsThroughPruningAndPowerLoss(t *testing.T) {
	const retention = 8 * time.Second
	log, fs := logtest.New(file, 1), vfs.NewCrashableMem()
	a := open(t, fs, "a", retention)
	grow(t, log, a, 150)
	equal(t, "pruned within the retention", check(t, log, a), 0)
	grow(t, log, a, 300)
	durable, err := a.Flush(t.Context())
	must(t, err)
	grow(t, log, a, 50)

	a = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), "a", retention)
	if a.Head().Seq < durable {
		t.Fatalf("batch %d was flushed, but the archive ends at %d", durable, a.Head().Seq)
	}
	grow(t, log, a, 50)
	pruned := check(t, log, a)
	if kept := time.Duration(log.Head().Seq-pruned) * time.Duration(log.StepMs) * time.Millisecond; kept < retention || kept > retention+3*time.Second {
		t.Fatalf("%v is kept, with a retention of %v", kept, retention)
	}
	must(t, a.Read(func(v *logstore.View) error {
		_, err := v.Sender(logtest.Address(1), 1)
		equal(t, "an old nonce", rpc.CodeOf(err), rpc.Pruned)
		_, err = v.Entry(v.Head.Position + 1)
		equal(t, "a future entry", rpc.CodeOf(err), rpc.NotReady)
		return nil
	}))
}

func TestAnUnsettledAttemptIsNotPruned(t *testing.T) {
	log, a := logtest.New(file, 2), open(t, vfs.NewMem(), "a", 2*time.Second)
	log.StepMs = 100
	fiveSecondsOn := func(entries int) *entry.Batch {
		b := log.Grow(entries)
		b.Block *= 50
		return b
	}
	must(t, a.Write([]*entry.Batch{fiveSecondsOn(3), fiveSecondsOn(0), fiveSecondsOn(0)}))
	must(t, a.Prune(nil)) // the genesis
	if !a.Due(math.MaxUint64) || a.Prune(nil) == nil {
		t.Fatal("the era of an unsettled attempt was pruned, or was never due")
	}
	must(t, a.Write([]*entry.Batch{fiveSecondsOn(0)}))
	if a.Prune(nil) == nil {
		t.Fatal("the era was pruned as soon as its last attempt was settled")
	}
	must(t, a.Write([]*entry.Batch{fiveSecondsOn(0)}))
	must(t, a.Prune(nil))
}

func TestAJumpOfTheClockNeitherHastensNorStopsPruning(t *testing.T) {
	log, a := logtest.New(file, 1), open(t, vfs.NewMem(), "a", 8*time.Second)
	grow(t, log, a, 100)
	for _, jump := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		log.StepMs = jump.Milliseconds()
		grow(t, log, a, 1)
	}
	log.StepMs = 40
	grow(t, log, a, 50)
	equal(t, "pruned within the retention", check(t, log, a), 0)
	if grow(t, log, a, 500); check(t, log, a) < 300 {
		t.Fatal("pruning stopped while the log's time stood still")
	}
}

// BenchmarkWrite reports the CPU time for an entry at 100,000 a second of log time, with compression,
// sealing, flushes and pruning. Run it with -benchtime 20000x or more.
func BenchmarkWrite(b *testing.B) {
	log := logtest.New(&cluster.File{Groups: 400}, 1)
	log.Senders, log.Contracts, log.StepMs = 1e6, 60000, 1
	a, err := logstore.Open(logstore.Options{FS: vfs.Default, Dir: b.TempDir(), Retention: 8 * time.Second, Log: quiet, Damaged: func(err error) { b.Error(err) }})
	must(b, err)
	defer a.Close()
	encoded := make([][]byte, b.N) // so that the collector need not look at it
	for i := range encoded {
		encoded[i] = log.Grow(100).Pack().Bytes()
	}
	entries := float64(len(log.Entries))
	runtime.GC()
	before, appending := workers.CPUTime(), time.Duration(0)
	b.ResetTimer()
	for chunk := range slices.Chunk(encoded, 100) {
		batches := make([]*logstore.Batch, len(chunk))
		for i := range chunk {
			packed, err := entry.ParseBatch(chunk[i])
			must(b, err)
			batches[i] = logstore.NewBatch(packed, nil)
		}
		began := time.Now()
		must(b, a.Append(batches))
		appending += time.Since(began)
		for must(b, a.Seal()); a.Due(math.MaxUint64); {
			must(b, a.Prune(nil))
		}
	}
	_, err = a.Flush(b.Context())
	must(b, err)
	b.ReportMetric(float64(workers.CPUTime()-before)/entries/1000, "cpu-µs/entry")
	b.ReportMetric(float64(appending)/entries/1000, "loop-µs/entry")
	b.ReportMetric(float64(a.DiskBytes())/1e6, "disk-MB")
}
