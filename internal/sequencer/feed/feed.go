// Package feed tells each gateway what the others have just written, so that its cache stays current.
//
// The feed is a hint. It is not replicated, and a gateway that falls behind skips what it has missed:
// the sequencer stamps every claim with its real writer all the same.
package feed

import (
	"iter"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// keptUpdates is half a second's at 25,000 transactions a second, in 13 MiB.
	keptUpdates = 1 << 17
	keptLeases  = 1 << 12
)

// A Feed holds the latest updates. It is safe for concurrent use, and its zero value is empty.
type Feed struct {
	mu         sync.RWMutex
	first, seq uint64 // the batches that it has been given without a gap
	updates    ring[update]
	leases     ring[protocol.Lease]
	unsettled  map[entry.Position]*placed
	grown      chan struct{}
}

// A ring numbers its items from 0, and keeps the last few.
type ring[T any] struct {
	items []T
	count uint64
}

func (r *ring[T]) push(item T, kept int) {
	if len(r.items) < kept {
		r.items = append(r.items, item)
	} else {
		r.items[r.count%uint64(kept)] = item
	}
	r.count++
}

// from yields those of the items from a number on that are still kept.
func (r *ring[T]) from(first uint64) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		n := uint64(len(r.items))
		for i := max(first, r.count-n); i < r.count && yield(&r.items[i%n]); i++ {
		}
	}
}

type update struct {
	key      entry.Key
	settled  bool
	value    common.Hash
	position entry.Position
	gateway  uint64 // the hash of the name of the one that submitted the entry
}

type placed struct {
	claims  entry.Claims
	gateway uint64
	// waits is set if an input comes from an unsettled entry, other than the sender's previous.
	waits bool
	next  entry.Position // the sender's attempt that is chained to it
}

// Add takes a proposal, and what the rules made of it.
func (f *Feed) Add(proposal *protocol.Proposal, batch *entry.Batch, replies []*protocol.SubmitReply, moved []protocol.Lease) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.first == 0 || batch.Seq != f.seq+1 {
		f.first, f.updates, f.leases, f.unsettled = batch.Seq, ring[update]{}, ring[protocol.Lease]{}, map[entry.Position]*placed{}
	}
	f.seq = batch.Seq
	entries := batch.Entries
	for i, reply := range replies {
		gateway := xxhash.Sum64String(proposal.Requests[i].Gateway)
		for _, admission := range reply.Admissions {
			for len(entries) > 0 && entries[0].Position <= admission.Place.Position {
				f.addEntry(entries[0], gateway)
				entries = entries[1:]
			}
		}
	}
	for i := range batch.Settled {
		f.addSettlement(&batch.Settled[i])
	}
	for _, l := range moved {
		f.leases.push(l, keptLeases)
	}
	if f.grown != nil {
		close(f.grown)
		f.grown = nil
	}
}

func (f *Feed) addEntry(e *entry.Entry, gateway uint64) {
	p := &placed{claims: e.Claims, gateway: gateway}
	for i := range e.Claims {
		c := &e.Claims[i]
		if c.Write {
			f.updates.push(update{key: c.Key, position: e.Position, gateway: gateway}, keptUpdates)
		}
		p.waits = p.waits || c.Writer != 0 && c.Writer != e.Previous && f.unsettled[c.Writer] != nil
	}
	previous := f.unsettled[e.Previous]
	if f.unsettled[e.Position] = p; previous != nil {
		previous.next = e.Position
	}
	f.addNonce(e.Sender, e.Nonce, p.waits || previous != nil, e.Position, gateway)
}

func (f *Feed) addSettlement(note *entry.Settlement) {
	p := f.unsettled[note.Position]
	if p == nil {
		return
	}
	delete(f.unsettled, note.Position)
	for i, value := range entry.Unpack(note.Outputs, len(p.claims)) {
		f.updates.push(update{p.claims[i].Key, true, value, note.Position, p.gateway}, keptUpdates)
	}
	switch next := f.unsettled[p.next]; {
	case note.Verdict == entry.Void:
	case next == nil:
		f.addNonce(note.Sender, note.Nonce, false, note.Position, p.gateway)
	case !next.waits:
		f.addNonce(note.Sender, note.Nonce+1, false, p.next, next.gateway)
	}
}

func (f *Feed) addNonce(sender common.Address, nonce uint64, waits bool, position entry.Position, gateway uint64) {
	f.updates.push(update{protocol.SenderKey(sender), true, protocol.NonceValue(nonce+1, waits), position, gateway}, keptUpdates)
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

// Read returns all that is kept after the request's cursor, but for the updates of the caller's own entries.
func (f *Feed) Read(request *protocol.UpdatesRequest) *protocol.UpdatesReply {
	f.mu.RLock()
	defer f.mu.RUnlock()
	after, caller := request.After, xxhash.Sum64String(request.Gateway)
	reply := &protocol.UpdatesReply{Seq: f.seq, Next: protocol.Cursor{Feed: f.first, Updates: f.updates.count, Leases: f.leases.count}}
	switch {
	case after.Feed == 0: // what is kept may be very old
		return reply
	case after.Feed != f.first:
		after = protocol.Cursor{}
	}
	for u := range f.updates.from(after.Updates) {
		if u.gateway != caller {
			reply.Updates = (&entry.Update{Tag: u.key.Tag(request.Seed), Position: u.position, Settled: u.settled, Value: u.value}).Append(reply.Updates)
		}
	}
	for l := range f.leases.from(after.Leases) {
		reply.Leases = append(reply.Leases, *l)
	}
	return reply
}
