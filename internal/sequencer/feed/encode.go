package feed

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// An encoding is a page's updates, as its last reader wanted them. All nodes of a network have the same seed.
type encoding struct {
	mu      sync.Mutex
	seed    uint64
	encoded []byte // nil until somebody has read the page
}

// updates returns bytes that the caller must not change.
func (p *page) updates(seed uint64) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.encoded == nil || p.seed != seed {
		s := scratches.Get().(*scratch)
		defer s.release()
		s.encode(p, seed)
		p.seed, p.encoded = seed, slices.Clip(bytes.Clone(s.updates))
	}
	return p.encoded
}

// A scratch is the memory in which a reader unpacks entries, and packs updates.
type scratch struct {
	entry   entry.Entry // the last that was unpacked since the scratch left the pool, unless its position is 0
	updates []byte
}

var scratches = sync.Pool{New: func() any { return &scratch{updates: []byte{}} }}

func (s *scratch) release() {
	s.entry.Position, s.entry.Raw, s.updates = 0, nil, s.updates[:0]
	scratches.Put(s)
}

// unpack returns an entry that is good until the next call.
func (s *scratch) unpack(packed entry.PackedEntry) *entry.Entry {
	if s.entry.Position != packed.Position() {
		if err := packed.UnpackInto(&s.entry, new(entry.BlockInfo)); err != nil {
			panic(fmt.Sprintf("feed: this sequencer has packed an entry wrongly: %v", err))
		}
	}
	return &s.entry
}

func (s *scratch) encode(p *page, seed uint64) {
	add := func(k *entry.Key, u entry.Update) {
		u.Tag = k.Tag(seed)
		s.updates = u.Append(s.updates)
	}
	for i := range p.misleading {
		add(&p.misleading[i], entry.Update{News: entry.Misleading})
	}
	for i := range p.reserved {
		add(&p.reserved[i], entry.Update{News: entry.Reserved})
	}
	for i := range p.recalled {
		add(&p.recalled[i], entry.Update{News: entry.Recalled})
	}
	if len(p.batch.Entries) > 0 {
		s.updates = (&entry.Update{Tag: p.batch.Header.Block, News: entry.InBlock}).Append(s.updates)
	}
	for _, packed := range p.batch.Entries {
		e := s.unpack(packed)
		for account, next := range e.NextNonces() {
			value := protocol.NonceValue(next)
			if isAuthority := account != e.Sender || next != e.Nonce+1; isAuthority || e.Delegations.SenderHasDelegated() {
				value = protocol.DelegatedValue(next)
			}
			add(new(protocol.SenderKey(account)), entry.Update{News: entry.Written, Position: e.Position, Value: value})
		}
		add(new(protocol.TransactionKey(e.Hash)), entry.Update{News: entry.Ordered, Position: e.Position})
		for i := range e.Claims {
			if c := &e.Claims[i]; c.Write {
				add(&c.Key, entry.Update{News: entry.Claimed, Position: e.Position})
			}
		}
	}
	for _, w := range p.written {
		e := s.unpack(w.entry)
		for i, value := range entry.Unpack(w.outputs, len(e.Claims)) {
			add(&e.Claims[i].Key, entry.Update{News: entry.Written, Position: e.Position, Value: value})
		}
	}
}
