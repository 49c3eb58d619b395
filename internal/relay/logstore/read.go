package logstore

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/rpc"
)

// A page of Cut covers at most this much of the log, however few of its entries are the group's.
const (
	stretchEntries = 1 << 14
	stretchBytes   = 16 << 20
)

// Entry returns the entry at a position.
func (v *View) Entry(p entry.Position) (*entry.Entry, error) {
	if e := v.sparedEntry(p); e != nil {
		return e, v.failure
	}
	switch {
	case p == 0:
		return nil, rpc.Errorf(rpc.Invalid, "position 0 is the genesis, which is no entry")
	case p > v.Head.Position:
		return nil, beyond("position", p, v.Head.Position)
	case p < v.Eras[0].First:
		return nil, pruned("position", p, v.Eras[0].First)
	}
	return v.entry(p), v.failure
}

// sparedEntry returns nil unless pruning has made a copy, which then stands for the entry.
func (v *View) sparedEntry(p entry.Position) *entry.Entry {
	if p > v.Spared {
		return nil
	}
	value, ok := v.get(v.Eras[0].table(spared).position(p))
	if !ok {
		return nil
	}
	e := new(entry.Entry)
	v.fail(stored.Entry(value, e))
	v.expect(e.Position == p, "entry", uint64(p))
	return e
}

// OldestSeq returns the first batch that has not been pruned.
func (v *View) OldestSeq() uint64 { return v.Eras[0].Seq }

// Tail returns a page of the batches after a Seq, as they are stored.
func (v *View) Tail(after uint64) (page entry.CompressedBatches, _ error) {
	if oldest := v.Eras[0].Seq; after+1 < oldest {
		return nil, pruned("batch", after+1, oldest)
	}
	for size := 0; size < limits.PageBytes && after < v.Head.Seq && v.failure == nil; after++ {
		if f, ok := v.frame(after + 1); ok {
			if b := v.compressed(f); b != nil {
				page, size = append(page, b), size+b.PackedBytes()
			}
		}
	}
	return page, v.failure
}

// Batches is Tail, decoded.
func (v *View) Batches(after uint64) ([]*entry.Batch, error) {
	page, err := v.Tail(after)
	batches, malformed := page.Unpack()
	v.fail(compat.UnknownShape(malformed))
	return batches, cmp.Or(err, v.failure)
}

// CanFollow returns rpc.Pruned if some of a group's entries after a position are gone.
func (v *View) CanFollow(g entry.Group, after entry.Position) error {
	if start := v.Dropped[g]; after < start {
		return pruned("position", after+1, start+1)
	}
	return nil
}

// Cut adds a page of the entries that a request asks for to a part, with their settlements. It returns the position that the page covers.
func (v *View) Cut(request *protocol.FollowRequest, part *entry.Part) (watermark entry.Position, err error) {
	if err := v.CanFollow(request.Group, request.After); err != nil {
		return 0, err
	}
	size, end, enough := 0, entry.Forever, v.batchBytes+stretchBytes
	for p := range v.positions(request.Group, request.After) {
		if size >= limits.PageBytes || p >= end || v.batchBytes >= enough {
			return p - 1, v.failure
		}
		end = min(end, p+stretchEntries)
		b, i, err := v.packedOrSpared(p)
		if err != nil {
			return 0, err
		}
		part.AddEntry(b, i)
		if note := v.Settlement(p); note != nil {
			part.AddSettlement(note, false)
		}
		size += b.Entries[i].Size()
	}
	return max(request.After, v.Head.Position), v.failure
}

// Packed returns the entry at a position as the log had it, and so none that was spared from pruning.
func (v *View) Packed(p entry.Position) (_ *entry.PackedBatch, i int, _ error) {
	switch {
	case p > v.Head.Position:
		return nil, 0, beyond("position", p, v.Head.Position)
	case p < v.Eras[0].First:
		return nil, 0, pruned("position", p, v.Eras[0].First)
	}
	b, i := v.packed(p)
	return b, i, v.failure
}

// packedOrSpared is Entry, as an element of a batch.
func (v *View) packedOrSpared(p entry.Position) (_ *entry.PackedBatch, i int, _ error) {
	if e := v.sparedEntry(p); e != nil {
		return e.PackAlone(), 0, v.failure
	}
	if p < v.Eras[0].First {
		return nil, 0, pruned("position", p, v.Eras[0].First)
	}
	b, i := v.packed(p)
	return b, i, v.failure
}

// shareEntries bounds a page of Share. The caller holds all their outcomes at once.
const shareEntries = 64

// Share returns a page of the summaries of a group's entries.
func (v *View) Share(request *protocol.ShareRequest) (*protocol.ShareReply, error) {
	if err := v.CanFollow(request.Group, request.After); err != nil {
		return nil, err
	}
	page := &protocol.ShareReply{Through: request.Last}
	for p := range v.positions(request.Group, request.After) {
		if p > request.Last || len(page.Entries) == shareEntries {
			page.Through = min(p-1, request.Last)
			break
		}
		e, err := v.Entry(p)
		if err != nil {
			return nil, err
		}
		page.Entries = append(page.Entries, protocol.Summarize(e, false))
	}
	return page, v.failure
}

// Find returns a transaction's attempts, oldest first. Of more than a reply can hold, it returns the latest.
func (v *View) Find(hash common.Hash) (attempts []*entry.Entry) {
	size := 0
	for x := range v.indexes(slices.All(v.segments)) {
		candidates, err := x.withHash(hashPrefix(hash))
		v.fail(err)
		for _, p := range candidates {
			if p > v.Head.Position {
				break
			}
			if e := v.entry(p); e.Hash == hash {
				attempts, size = append(attempts, e), size+e.Size()
			}
			for size > limits.ListBytes {
				size -= attempts[0].Size()
				attempts = slices.Delete(attempts, 0, 1)
			}
		}
	}
	return attempts
}

// Locate finds the block that has a hash, or that holds a system transaction with it.
func (v *View) Locate(hash common.Hash) (block uint64, found bool) {
	for _, in := range slices.Backward(v.Eras) {
		if value, ok := v.get(in.table(located).bytes(hash[:])); ok {
			var void entry.Position
			if unpack(value, &block, (*uint64)(&void)); void != 0 {
				e := v.entry(void)
				return e.Block, entry.Voided(e.Rules, void).Hash == hash
			}
			return block, true
		}
	}
	return 0, false
}

// BlockOf returns the number of the block that holds a position. It does not read the entry, which may be large.
func (v *View) BlockOf(p entry.Position) (uint64, error) {
	i := v.eraOf(p)
	switch {
	case p > v.Head.Position:
		return 0, beyond("position", p, v.Head.Position)
	case i < 0:
		return 0, pruned("position", p, v.Eras[0].First)
	}
	in, end := v.Eras[i], v.Head.Block+1
	if i+1 < len(v.Eras) {
		end = v.Eras[i+1].Block
	}
	first := max(in.Block, v.archive.options.GenesisBlock+1)
	return first + uint64(sort.Search(int(end-first), func(n int) bool {
		var time, begins, ends uint64
		value, _ := v.need(in.table(blocks).number(first + uint64(n)))
		unpack(value, &time, &begins, &ends)
		return entry.Position(ends) >= p
	})), v.failure
}

// Block describes a block so far. It lists the entries if asked to, with their signed bytes if raw.
func (v *View) Block(number uint64, list, raw bool) (*protocol.BlockReply, error) {
	i := v.find(func(e era) bool { return e.Block > number })
	switch {
	case number <= v.archive.options.GenesisBlock:
		return protocol.BlockBeforeLog(number, v.archive.options.GenesisBlock)
	case number > v.Head.Block:
		return nil, beyond("block", number, v.Head.Block)
	case i < 0:
		return nil, pruned("block", number, v.Eras[0].Block)
	}
	in, block := v.Eras[i], &protocol.BlockReply{Number: number}
	value, _ := v.need(in.table(blocks).number(number))
	block.Ancestry = entry.Ancestry(unpack(value, &block.Time, (*uint64)(&block.First), (*uint64)(&block.Last)))
	if !list || v.failure != nil {
		return block, v.failure
	}
	for p, size := block.First, 0; p <= block.Last; p++ {
		s := protocol.Summarize(v.entry(p), raw)
		if size += len(s.Raw); size > limits.ListBytes {
			return nil, rpc.Errorf(rpc.Invalid, "block %d has over %d MiB of transactions: ask for each by its hash", number, limits.ListBytes>>20)
		}
		block.Entries = append(block.Entries, s)
	}
	v.fates(block.First, block.Last, func(p entry.Position, f fate) {
		s := &block.Entries[p-block.First]
		s.Verdict, s.GasUsed = f.verdict, f.gasUsed
	})
	return block, v.failure
}

// Settlement returns an entry's, or nil if it has none. An entry that is spared from pruning keeps it.
func (v *View) Settlement(p entry.Position) entry.PackedSettlement {
	if p >= v.Eras[0].First {
		return v.packedSettlement(p)
	}
	value, ok := v.get(v.Eras[0].table(sparedSettled).position(p))
	if !ok {
		return nil
	}
	v.fail(compat.Archive.Check(compat.Version(value[0])))
	return bytes.Clone(value[1:])
}

// SettlementAt is Settlement, decoded.
func (v *View) SettlementAt(p entry.Position) *entry.Settlement {
	packed := v.Settlement(p)
	if packed == nil {
		return nil
	}
	note, err := slices.Clone(packed).UnpackNote()
	v.fail(compat.UnknownShape(err))
	return &note
}

// A count sums up a sender's pruned attempts.
type count struct {
	nonce   uint64 // the first that has not run
	pending uint64 // the first that was never tried
}

func (v *View) count(sender common.Address) (c count) {
	if genesis := v.archive.options.Genesis; genesis != nil {
		first, err := genesis.Sender(sender)
		v.fail(err)
		c = count{first.Nonce, first.Nonce}
	}
	if value, ok := v.get(lasting.table(nonces).address(sender)); ok {
		unpack(value, &c.nonce, &c.pending)
	}
	return c
}

// Sender counts a sender's transactions up to a position.
func (v *View) Sender(sender common.Address, at entry.Position) (*protocol.SenderReply, error) {
	if oldest := v.Eras[0].First; at < oldest-1 {
		return nil, pruned("position", at, oldest-1)
	}
	base := v.count(sender)
	reply := &protocol.SenderReply{Nonce: base.nonce, Pending: base.pending}
	// Every segment has to be asked: an old one may hold a void attempt with the highest nonce.
	at, counted := min(at, v.Head.Position), false
	for x := range v.indexes(slices.Backward(v.segments)) {
		newest, err := x.attempts(sender, v.Head.Position, 1)
		if v.fail(err); len(newest) > 0 {
			reply.Pending = max(reply.Pending, newest[0].untried)
			counted = counted || v.countBack(x, sender, at, reply)
		}
	}
	reply.Unsettled = slices.DeleteFunc(reply.Unsettled, func(s protocol.Summary) bool { return s.Nonce < reply.Nonce })
	return reply, v.failure
}

// countBack walks back from a position over a sender's attempts in one segment, and reports whether it has met one that ran.
// Nonces run in order, so that one gives the count. Only the attempts that were under way at the position come before it.
func (v *View) countBack(x index, sender common.Address, at entry.Position, reply *protocol.SenderReply) bool {
	const atOnce = 16
	for v.failure == nil {
		found, err := x.attempts(sender, at, atOnce)
		v.fail(err)
		v.visited += len(found)
		for _, a := range found {
			switch at = a.position - 1; v.fate(a.position).verdict {
			case 0:
				summary := protocol.Summarize(v.entry(a.position), false)
				summary.Nonce = a.nonce // which is an authorization's, if the account is an authority
				reply.Unsettled = append(reply.Unsettled, summary)
			case entry.Committed, entry.Reverted:
				reply.Nonce = max(reply.Nonce, a.nonce+1)
				return true
			}
		}
		if len(found) < atOnce {
			break
		}
	}
	return false
}

// Code returns the code with a hash, if the log has brought it.
func (v *View) Code(hash common.Hash) ([]byte, bool) {
	value, ok := v.get(lasting.table(code).bytes(hash[:]))
	if ok && crypto.Keccak256Hash(value) != hash {
		v.misplaced("code", hash)
		return nil, false
	}
	return bytes.Clone(value), ok
}

// AllCode yields all that has been witnessed, by its hash.
func (v *View) AllCode() iter.Seq2[common.Hash, []byte] {
	return func(yield func(common.Hash, []byte) bool) {
		for _, value := range v.ascend(lasting.table(code), prefixBytes) {
			if !yield(crypto.Keccak256Hash(value), bytes.Clone(value)) {
				return
			}
		}
	}
}

// Placements returns all of the log's, oldest first.
func (v *View) Placements() (all []entry.Placement) {
	for _, value := range v.ascend(lasting.table(placements), prefixBytes) {
		var p entry.Placement
		v.fail(stored.Placement(value, &p))
		all = append(all, p)
	}
	return all
}
