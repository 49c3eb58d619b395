// Package ahead runs every entry of the log as soon as it is saved, ahead of its settlement. It is the core of a forerunner.
//
// Each input of a run is one of these:
//
//   - the claim's witness, if the sequencers have stamped no writer on it;
//   - what the stamped writer left in the key, by its run here or by its settlement in the log.
//
// So a run here rests on no other machine's word, but for what the log holds. It is never final by itself: finishers compare it with another.
//
// A Forerunner keeps only the last few seconds, and has one remedy for all that can go wrong: it starts again, from the next batch.
// It does so after a gap in its batches, when a settlement differs from its own run, and when its cores are far behind.
// An entry that needs a writer from before the start is skipped, and its settlement then gives its outputs to the entries that follow.
// Nor is an entry run that is settled before its turn comes, unless it may have written code, which no settlement tells.
// So a forerunner that lags has less to do, and catches up.
//
// It is a step function. Its driver reads the log as a Cursor says, has any goroutine Decode each batch, and gives the batches to Take, in order.
// After each step it calls Flush, and it steps again no later than the time that Flush returns. See journal/forerunners.md.
package ahead

import (
	"time"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// An entry is kept for keepFor, which is longer than the sequencers remember a writer.
	keepFor = 5 * time.Second
	// Cores that leave an entry waiting for mostWait are too far behind to be of use to any finisher.
	mostWait = time.Second
)

// A World is the relays and this node's other cores. No method blocks or calls back before it returns.
type World interface {
	// Code adds code to the Config's Codes, unless it is not to be had.
	Code(code protocol.CodeRef, done func(error))
	// Execute has another core drive a worker.
	Execute(w *Worker)
}

// A Config describes the node.
type Config struct {
	Codes cache.Codes
	Cores int
	// KeptBytes bounds the entries and runs that are kept. The oldest go first.
	KeptBytes int
}

// Counts are totals since the forerunner was made.
type Counts struct {
	Read    uint64 // entries
	Ran     uint64 // those of them that it has run
	Heavy   uint64 // those of them that it has run on the cores for heavy entries
	Skipped uint64 // those that it could not run
	Late    uint64 // those that were settled, or forgotten, before their turn
	// LogWait is for how long questions have waited for their entries to be read. The rest of their wait is for cores.
	LogWait time.Duration

	// It has started again so often, because
	Gaps        uint64 // a batch did not follow the one before
	Overloads   uint64 // its cores were far behind
	Differences uint64 // a settlement differed from its own run
}

// A Forerunner is not safe for concurrent use.
type Forerunner struct {
	Counts Counts
	// Differed is the position of the last settlement that has differed from its run.
	Differed entry.Position

	config Config
	clock  *step.Clock
	world  World

	last protocol.Head // the Seq, Position and Hash of the last batch; zero before the first
	// These two are replaced whenever it starts again. Workers of the old graph end after their runs.
	window *window
	graph  *graph

	collected []*node // empty between steps
	questions questions
}

// New returns a forerunner that has read nothing.
func New(config Config, clock *step.Clock, world World) *Forerunner {
	f := &Forerunner{config: config, clock: clock, world: world}
	f.window, f.graph = new(window), newGraph(config.Cores)
	return f
}

// Last returns the Seq and the Position of the last batch.
func (f *Forerunner) Last() protocol.Head { return f.last }

// KeptBytes returns how much of the Config's is in use.
func (f *Forerunner) KeptBytes() int { return f.window.bytes }

// Take reads a batch. If that does not follow the last one, the forerunner starts again with it.
func (f *Forerunner) Take(b *Batch) {
	before := b.head.Position - entry.Position(len(b.nodes))
	if follows := b.head.Seq == f.last.Seq+1 && b.parent == f.last.Hash && before == f.last.Position; !follows {
		if f.last.Seq != 0 {
			f.Counts.Gaps++
		}
		f.startAfter(before)
	}
	f.last = b.head
	f.Counts.Read += uint64(len(b.nodes))
	f.window.add(b.nodes, f.clock.Now())
	f.graph.now.Store(int64(f.clock.Now()))
	f.graph.add(b.nodes, f.window)
	for i := range b.settled {
		if n := f.window.get(b.settled[i].Position); n != nil {
			f.settle(n, &b.settled[i])
		}
	}
}

func (f *Forerunner) startAfter(p entry.Position) {
	f.graph.abandon()
	f.window, f.graph = &window{start: p, forgotten: p}, newGraph(f.config.Cores)
}

// settle takes an entry's settlement.
func (f *Forerunner) settle(n *node, s *entry.Settlement) {
	switch {
	case n.isCollected:
		f.compare(n, s)
	case !f.graph.settle(n, s):
		n.settlement = new(*s)
	}
}

// compare has the forerunner start again if it has run an entry wrongly, since any later run may rest on that.
func (f *Forerunner) compare(n *node, s *entry.Settlement) {
	if n.state() == protocol.RunDone && !n.run.checksums.Match(s) {
		f.Counts.Differences++
		f.Differed = n.position
		f.startAfter(f.last.Position)
	}
}

// Flush starts workers and answers questions, and returns when the next step is due.
func (f *Forerunner) Flush() time.Duration {
	now := f.clock.Now()
	f.graph.now.Store(int64(now))
	f.collect()
	if since, waits := f.graph.longestWait(); waits && now-since > mostWait {
		f.Counts.Overloads++
		f.startAfter(f.last.Position)
	}
	for n := range f.window.forget(now-keepFor, f.config.KeptBytes) {
		if !n.isCollected {
			f.graph.giveUp(n)
		}
	}
	for _, isHeavy := range f.graph.hire() {
		f.world.Execute(newWorker(f.graph, f.config.Codes, isHeavy))
	}
	return min(f.questions.answer(f.window, now, &f.Counts), f.window.dueAt(keepFor))
}

// collect takes the entries that workers have returned, and those that have ended without a run.
func (f *Forerunner) collect() {
	g := f.graph
	returned := g.collect(f.collected)
	for _, n := range returned {
		if f.graph == g && !n.isCollected { // one that was stuck, and has been settled since, is listed twice
			f.takeBack(n)
		}
	}
	clear(returned)
	f.collected = returned[:0]
}

func (f *Forerunner) takeBack(n *node) {
	switch s := n.settlement; n.stage { // no worker has it
	case lacksCode:
		f.fetchCode(n)
	case stuck:
		if s != nil {
			f.graph.settle(n, s)
		}
	case final:
		f.count(n)
		n.isCollected, n.settlement, n.job = true, nil, nil
		f.window.resize(n, n.size())
		if s != nil {
			f.compare(n, s)
		}
	}
}

func (f *Forerunner) count(n *node) {
	switch {
	case n.state() == protocol.RunDone:
		if f.Counts.Ran++; n.isHeavy {
			f.Counts.Heavy++
		}
	case n.wasStuck:
		f.Counts.Skipped++
	default:
		f.Counts.Late++
	}
}

// fetchCode gives an entry back to the workers once all its code has come, or is not to be had.
func (f *Forerunner) fetchCode(n *node) {
	g, left := f.graph, len(n.job.lackingCode)
	for _, code := range n.job.lackingCode {
		f.world.Code(code, func(error) {
			if left--; left == 0 {
				g.retry(n)
			}
		})
	}
}
