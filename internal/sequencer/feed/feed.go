// Package feed tells gateways and lanes what has just been written.
//
// Updates keep their caches current. Those are a hint: a reader that falls behind skips what it has missed.
// The sequencer stamps every claim with its real writer all the same, and Outputs says exactly what such a writer left.
//
// Every sequencer has a feed, with one page for each batch, so a reader can change between them. To add a batch only notes where
// its parts are. The first reader of a page encodes it, and the others get the same bytes. So a sequencer that has no readers pays almost nothing.
package feed

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A page is kept for keptBlocks, which is longer than a witness lasts, unless all pages would hold more than keptBytes.
	keptBlocks = 25
	keptBytes  = 384 << 20
	// A reader that is further behind than pages of readBytes skips the rest. Their updates are about a seventh of that.
	readBytes = 16 << 20
)

// A Feed holds the latest batches. It is safe for concurrent use, and its zero value is empty.
type Feed struct {
	mu    sync.Mutex
	pages step.FIFO[*page] // of consecutive batches
	bytes int              // that the pages hold
	found *page            // by the last find, or nil. The next usually wants the same
	grown chan struct{}

	finishers map[string]*finisher // by name
	heardMs   int64                // the leader's clock at the last request of any
}

// A page is a batch, with the hints that came in its requests.
type page struct {
	batch                          *entry.PackedBatch
	last                           entry.Position // the batch's
	written                        []written
	misleading, reserved, recalled []entry.Key
	bytes                          int

	results []result // for each of the batch's entries. They alone change, under the feed's lock
	encoding
}

// written is what an entry has left in its keys.
type written struct {
	entry   entry.PackedEntry
	outputs []byte
}

type result struct {
	verdict  entry.Verdict // 0 until the entry is settled
	delayed  bool          // see protocol.Output
	finisher *finisher     // or nil
	told     bool          // a page has its outputs
	outputs  []byte        // as its settlement in the log has them
}

// Add takes a record's requests, and the batch that the rules made of them. It keeps the batch, and nothing of the requests.
func (f *Feed) Add(requests []*protocol.SubmitRequest, batch *entry.PackedBatch) {
	p := &page{batch: batch, last: batch.Header.Last, results: make([]result, len(batch.Entries)), written: make([]written, 0, len(batch.Settled))}
	f.mu.Lock()
	defer f.mu.Unlock()
	if batch.Header.Seq != f.seq()+1 {
		f.pages, f.bytes = step.FIFO[*page]{}, 0
	}
	f.pages.Push(p)
	f.found = nil
	for _, packed := range batch.Settled {
		note, err := packed.UnpackNote()
		if e, r := f.find(note.Position); r != nil && err == nil {
			r.verdict, r.outputs = note.Verdict, note.Outputs
			p.tell(e, r, note.Outputs)
		}
	}
	for _, request := range requests {
		f.addHints(p, request)
	}
	f.forget(p)
	f.found = nil
	if f.grown != nil {
		close(f.grown)
		f.grown = nil
	}
}

func (p *page) tell(e entry.PackedEntry, r *result, outputs []byte) {
	if len(outputs) > 0 {
		p.written, r.told = append(p.written, written{e, outputs}), true
	}
}

func (f *Feed) addHints(p *page, request *protocol.SubmitRequest) {
	p.misleading, p.reserved = append(p.misleading, request.Misleading...), append(p.reserved, request.Reserved...)
	p.recalled = append(p.recalled, request.Recalled...)
	for _, position := range request.Delayed {
		if _, r := f.find(position); r != nil {
			r.delayed = true
		}
	}
	// The log makes an attempt void along with its sender's previous attempt, and so without outputs. Readers would wait for those
	// for ever, so they get the word of the attempt's finisher. That is not in the log, so Outputs does not use it.
	for i := range request.Settled {
		if note := &request.Settled[i]; note.Verdict == entry.Void {
			if e, r := f.find(note.Position); r != nil && r.verdict == entry.Void && !r.told {
				p.tell(e, r, bytes.Clone(note.Outputs))
				p.bytes += len(note.Outputs)
			}
		}
	}
}

// forget counts the newest page, and drops the pages that are then too old or too many.
func (f *Feed) forget(newest *page) {
	const perElement = int(unsafe.Sizeof(written{}) + unsafe.Sizeof(result{}))
	b := newest.batch
	newest.bytes += int(unsafe.Sizeof(*newest)+unsafe.Sizeof(*b)) + len(b.Bytes()) + perElement*(len(b.Entries)+len(b.Settled))
	newest.bytes += int(unsafe.Sizeof(entry.Key{})) * (len(newest.misleading) + len(newest.reserved) + len(newest.recalled))
	f.bytes += newest.bytes
	for f.pages.Len() > 1 && (f.bytes > keptBytes || f.pages.Peek().batch.Header.Block+keptBlocks < b.Header.Block) {
		f.bytes -= f.pages.Pop().bytes
	}
}

// IsEmpty reports whether no batch has been added yet.
func (f *Feed) IsEmpty() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.pages.Len() == 0
}

// seq returns that of the last batch, or 0.
func (f *Feed) seq() uint64 {
	if f.pages.Len() == 0 {
		return 0
	}
	return f.pages.Peek().batch.Header.Seq + uint64(f.pages.Len()) - 1
}

func (p *page) has(position entry.Position) bool {
	return position <= p.last && p.last-position < entry.Position(len(p.results))
}

// find returns an entry and its result, or nil if it is not kept.
func (f *Feed) find(position entry.Position) (entry.PackedEntry, *result) {
	if f.found == nil || !f.found.has(position) {
		pages := f.pages.All()
		n := sort.Search(len(pages), func(i int) bool { return pages[i].last >= position })
		if n == len(pages) || !pages[n].has(position) {
			return nil, nil
		}
		f.found = pages[n]
	}
	p := f.found
	i := len(p.results) - 1 - int(p.last-position)
	return p.batch.Entries[i], &p.results[i]
}

// Grown returns a channel that the next Add closes.
func (f *Feed) Grown() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.grown == nil {
		f.grown = make(chan struct{})
	}
	return f.grown
}

// Read returns the updates of the batches after the request's.
func (f *Feed) Read(request *protocol.UpdatesRequest) *protocol.UpdatesReply {
	pages, seq := f.after(request.After)
	if len(pages) == 1 {
		return &protocol.UpdatesReply{Updates: pages[0].updates(request.Seed), Seq: seq}
	}
	parts := make([][]byte, len(pages))
	for i, p := range pages {
		parts[i] = p.updates(request.Seed)
	}
	return &protocol.UpdatesReply{Updates: slices.Concat(parts...), Seq: seq}
}

func (f *Feed) after(seq uint64) (_ []*page, last uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	pages := f.pages.All()
	first := len(pages)
	for size := 0; seq != 0 && first > 0 && pages[first-1].batch.Header.Seq > seq && size < readBytes; size += pages[first].bytes {
		first--
	}
	return slices.Clone(pages[first:]), f.seq()
}

func (f *Feed) resultOf(position entry.Position) (entry.PackedEntry, result) {
	f.mu.Lock()
	defer f.mu.Unlock()
	e, r := f.find(position)
	if r == nil {
		return nil, result{}
	}
	if e.Position() != position {
		panic("feed: the entries of a batch do not have consecutive positions")
	}
	return e, *r
}
