package workload

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	historian "weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/lab/probe"
)

// settledBatch gives attempts the positions after one, runs them, and returns a batch that also has their settlements.
// Every key that an attempt writes has a writer, so its value comes as an input.
func settledBatch(b *testing.B, runner *historian.Runner, attempts []*finished, after entry.Position) *entry.Batch {
	batch := &entry.Batch{Block: attempts[0].block.Number, Time: attempts[0].block.Time, Rules: compat.Written, Last: after}
	for _, f := range attempts {
		batch.Last++
		e, inputs := &entry.Entry{Attempt: f.Attempt, Place: entry.Place{Position: batch.Last}}, make([]common.Hash, len(f.Claims))
		e.SetBlock(new(batch.BlockInfo()))
		for i := range e.Claims {
			c := &e.Claims[i]
			if c.Group, inputs[i] = placement.ByHash(c.Address, 400), c.Value; c.Write {
				if c.Writer = e.Position - 1; !e.Involves(c.Group) {
					e.Groups = append(e.Groups, c.Group)
				}
			}
		}
		outcome, err := runner.Run(b.Context(), &entry.Work{Entry: e, Inputs: inputs})
		if err != nil {
			b.Error(err)
			break
		}
		note := outcome.Settlement(e.Sender, e.Nonce)
		note.Groups, note.Inputs = e.Groups, e.PackInputs(inputs)
		batch.Entries, batch.Settled = append(batch.Entries, e), append(batch.Settled, note)
	}
	return batch
}

// peakLog returns a log of so many transactions of the workload peak, at 100,000 a second, and then a minute of empty blocks.
func peakLog(b *testing.B, count int) entry.CompressedBatches {
	const batchSize = 200
	load, code := finishPeak(b, count)
	library := historian.NewLibrary(nil, nil)
	library.Known = map[common.Hash][]byte{}
	for _, c := range code {
		library.Known[crypto.Keccak256Hash(c)] = c
	}
	parts := slices.Collect(slices.Chunk(load, batchSize))
	batches, cores := make([]*entry.Batch, len(parts)), runtime.GOMAXPROCS(0)
	log := make(entry.CompressedBatches, len(parts)+600)
	chain := func(i int, batch *entry.Batch) {
		batch.Seq, batch.Parent, batch.Hash, batch.Checked = uint64(i+1), uint64(i)<<32, uint64(i+1)<<32, uint64(i)
		log[i] = batch.Pack().Compress()
	}
	var running sync.WaitGroup
	for first := range cores {
		running.Go(func() {
			runner := historian.NewRunner(1, library)
			for i := first; i < len(parts); i += cores {
				if batches[i] = settledBatch(b, runner, parts[i], entry.Position(i*batchSize)); i == 0 {
					batches[i].Code = code
				}
				chain(i, batches[i])
			}
		})
	}
	running.Wait()
	for i, last := len(parts), batches[len(parts)-1]; i < len(log); i++ {
		chain(i, &entry.Batch{Block: last.Block + uint64(1+i-len(parts)), Time: last.Time, Rules: last.Rules, Last: last.Last})
	}
	return log
}

// BenchmarkHistory has one history node, with the real disk, catch up with a log of the workload peak from a relay that is 2 ms away.
// An operation is a transaction. Give it a count and the node's cores, such as -benchtime 1000000x -cpu 8.
func BenchmarkHistory(b *testing.B) {
	if b.N == 1 { // the trial run is not worth the setup
		return
	}
	log := peakLog(b, b.N)
	c := nodetest.New(b, cluster.Shape{History: 1})
	c.File.ChainID, c.File.RetentionSeconds = 1, 40
	nameLog := func(env *node.Env) error {
		roster, _ := env.Roster()
		roster.Log, roster.Version = 1, roster.Version+1
		return env.Learn(&roster)
	}
	c.Start("sequencer-0", func(ctx context.Context, env *node.Env) error {
		protocol.Tail.Handle(env.Server, func(_ context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
			time.Sleep(2 * time.Millisecond)
			end := int(request.After)
			for bytes := 0; end < len(log) && bytes < limits.PageBytes; end++ {
				bytes += log[end].PackedBytes()
			}
			return &protocol.TailReply{Batches: log[request.After:end], End: uint64(len(log))}, nil
		})
		err := nameLog(env)
		<-ctx.Done()
		return err
	})
	runtime.GC()
	env := c.Start("history-0", func(ctx context.Context, env *node.Env) error {
		if err := nameLog(env); err != nil {
			return err
		}
		env.FS, env.Dir = vfs.Default, b.TempDir()
		return historian.Run(ctx, env)
	})
	await := func(metric string, least int) {
		for deadline := time.Now().Add(time.Minute); probe.Scrape(b.Context(), env.Self)[metric] < float64(least); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				b.Fatalf("%s does not reach %d: %s", metric, least, env.NotReady())
			}
		}
	}
	await("weft_history_writing", 1)
	b.ResetTimer()
	reportLoops(b, []*node.Env{env}, "", b.N, func() {
		await("weft_history_entries_total", b.N)
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "tx/s")
		await("weft_history_sealed_position", b.N)
	})
}
