// Package feed tells gateways and lanes what has just been written.
//
// Updates keep their caches current. Those are a hint: they are not replicated, and a reader that falls behind skips what it has
// missed. The sequencer stamps every claim with its real writer all the same, and Outputs says exactly what such a writer left.
package feed

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// These last two seconds at 50,000 transactions a second, which is as long as a witness does, and take 110 MiB.
	keptUpdates  = 1 << 20
	keptEntries  = 1 << 17
	chunkUpdates = 1 << 12
	// A reader that is further behind than pageUpdates skips the rest.
	pageUpdates = 1 << 17
)

// A Feed holds the latest updates. It is safe for concurrent use, and its zero value is empty.
type Feed struct {
	mu         sync.RWMutex
	first, seq uint64                                            // the batches that it has been given without a gap
	updates    [keptUpdates / chunkUpdates]*[chunkUpdates]update // a ring, which takes its memory as it fills
	count      uint64                                            // of all updates so far
	entries    []placed                                          // by position, modulo keptEntries
	grown      chan struct{}
}

type update struct {
	key      entry.Key
	news     entry.News
	value    common.Hash
	position entry.Position
}

type placed struct {
	position entry.Position
	claims   entry.Claims // until its outputs have been told
	verdict  entry.Verdict
	delayed  bool   // see protocol.Output
	from, to uint64 // the numbers of the updates that have its outputs
}

// Add takes a proposal, and what the rules made of it.
func (f *Feed) Add(proposal *protocol.Proposal, batch *entry.Batch, isHot func(entry.Key) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.first == 0 || batch.Seq != f.seq+1 {
		f.first, f.count, f.entries = batch.Seq, 0, make([]placed, keptEntries)
	}
	f.seq = batch.Seq
	for _, request := range proposal.Requests {
		for _, key := range request.Misleading {
			f.push(update{key: key, news: entry.Misleading})
		}
		for _, key := range request.Reserved {
			f.push(update{key: key, news: entry.Reserved})
		}
		for _, position := range request.Delayed {
			if p := &f.entries[position%keptEntries]; p.position == position {
				p.delayed = true
			}
		}
	}
	for _, e := range batch.Entries {
		f.addEntry(e, isHot)
	}
	for i := range batch.Settled {
		f.addSettlement(&batch.Settled[i])
	}
	for _, request := range proposal.Requests {
		for i := range request.Settled {
			if note := &request.Settled[i]; note.Verdict == entry.Void {
				f.addLateOutputs(note)
			}
		}
	}
	if f.grown != nil {
		close(f.grown)
		f.grown = nil
	}
}

func (f *Feed) update(n uint64) *update {
	return &f.updates[n%keptUpdates/chunkUpdates][n%chunkUpdates]
}

func (f *Feed) push(u update) {
	if chunk := &f.updates[f.count%keptUpdates/chunkUpdates]; *chunk == nil {
		*chunk = new([chunkUpdates]update)
	}
	*f.update(f.count) = u
	f.count++
}

func (f *Feed) addEntry(e *entry.Entry, isHot func(entry.Key) bool) {
	f.entries[e.Position%keptEntries] = placed{position: e.Position, claims: e.Claims}
	for i := range e.Claims {
		switch c := &e.Claims[i]; {
		case !c.Write:
		case isHot(c.Key):
			f.push(update{key: c.Key, news: entry.ClaimedHot, position: e.Position})
		default:
			f.push(update{key: c.Key, news: entry.Claimed, position: e.Position})
		}
	}
	f.push(update{key: protocol.TransactionKey(e.Hash), news: entry.Claimed, position: e.Position})
	f.push(update{protocol.SenderKey(e.Sender), entry.Written, protocol.NonceValue(e.Nonce + 1), e.Position})
}

func (f *Feed) addSettlement(note *entry.Settlement) {
	p := &f.entries[note.Position%keptEntries]
	if p.position != note.Position {
		return
	}
	p.from = f.count
	f.addOutputs(p, note)
	p.to, p.verdict = f.count, note.Verdict
}

func (f *Feed) addOutputs(p *placed, note *entry.Settlement) {
	for i, value := range entry.Unpack(note.Outputs, len(p.claims)) {
		f.push(update{p.claims[i].Key, entry.Written, value, note.Position})
	}
	if len(note.Outputs) > 0 || note.Verdict != entry.Void {
		p.claims = nil
	}
}

// addLateOutputs takes a node's word on an attempt that the log has made void already, along with its sender's
// previous one. Readers would otherwise wait for its writes for ever. It is not in the log, so Outputs does not repeat it.
func (f *Feed) addLateOutputs(note *entry.Settlement) {
	if p := &f.entries[note.Position%keptEntries]; p.position == note.Position && p.verdict == entry.Void {
		f.addOutputs(p, note)
	}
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

// Read returns the updates after the request's cursor.
func (f *Feed) Read(request *protocol.UpdatesRequest) *protocol.UpdatesReply {
	f.mu.RLock()
	defer f.mu.RUnlock()
	reply := &protocol.UpdatesReply{Next: protocol.Cursor{Feed: f.first, Updates: f.count}}
	if request.After.Feed == 0 { // what is kept may be very old
		return reply
	}
	from := f.count - min(f.count, pageUpdates)
	if request.After.Feed == f.first {
		from = max(from, request.After.Updates)
	}
	for n := from; n < f.count; n++ {
		u := f.update(n)
		reply.Updates = (&entry.Update{Tag: u.key.Tag(request.Seed), Position: u.position, News: u.news, Value: u.value}).Append(reply.Updates)
	}
	return reply
}

// Outputs looks each source up in its entry's settlement.
func (f *Feed) Outputs(request *protocol.OutputsRequest) *protocol.OutputsReply {
	f.mu.RLock()
	defer f.mu.RUnlock()
	reply := &protocol.OutputsReply{Outputs: make([]protocol.Output, len(request.Sources))}
	for i := 0; f.first != 0 && i < len(request.Sources); i++ {
		reply.Outputs[i] = f.output(&request.Sources[i])
	}
	return reply
}

func (f *Feed) output(source *protocol.Source) protocol.Output {
	p := &f.entries[source.Position%keptEntries]
	switch {
	case p.position != source.Position || p.verdict != 0 && f.count-p.from > keptUpdates:
		return protocol.Output{}
	case p.verdict == 0:
		return protocol.Output{Pending: true, Delayed: p.delayed}
	case source.Key.Kind == entry.Logs:
		return protocol.Output{Verdict: p.verdict}
	}
	for n := p.from; n < p.to; n++ {
		if u := f.update(n); u.key == source.Key {
			return protocol.Output{Verdict: p.verdict, Value: u.value}
		}
	}
	return protocol.Output{}
}
