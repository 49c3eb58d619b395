package logstore

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/rpc"
)

// BatchSize estimates a batch's bytes in memory.
func BatchSize(b *entry.Batch) int {
	size := 128
	for i := range b.Settled {
		size += 96 + len(b.Settled[i].Inputs) + len(b.Settled[i].Outputs)
	}
	for _, e := range b.Entries {
		size += e.Size()
	}
	for i := range b.Teams {
		size += b.Teams[i].Size()
	}
	for _, c := range b.Code {
		size += len(c)
	}
	return size
}

// Entry returns the entry at a position.
func (v *View) Entry(p entry.Position) (*entry.Entry, error) {
	if p <= v.Spared {
		if value, ok := v.get(v.Eras[0].table(spared).position(p)); ok {
			e := new(entry.Entry)
			v.fail(stored.Entry(value, e))
			v.expect(e.Position == p, "entry", uint64(p))
			return e, v.failure
		}
	}
	i := v.eraOf(p)
	switch {
	case p == 0:
		return nil, rpc.Errorf(rpc.Invalid, "position 0 is the genesis, which is no entry")
	case p > v.Head.Position:
		return nil, beyond("position", p, v.Head.Position)
	case i < 0:
		return nil, pruned("position", p, v.Eras[0].First)
	}
	return v.entry(v.Eras[i].table(entries).position(p)), v.failure
}

func (v *View) entry(k key) *entry.Entry {
	e := new(entry.Entry)
	if value, ok := v.need(k); ok {
		v.fail(stored.Entry(value, e))
		v.expect(e.Position == k.lastPosition(), "entry", k.lastNumber())
	}
	return e
}

// OldestSeq returns the first batch that has not been pruned.
func (v *View) OldestSeq() uint64 { return v.Eras[0].Seq }

// Batches returns a page of the batches after a Seq.
func (v *View) Batches(after uint64) ([]*entry.Batch, error) {
	if oldest := v.Eras[0].Seq; after+1 < oldest {
		return nil, pruned("batch", after+1, oldest)
	}
	var page []*entry.Batch
	for size := 0; size < limits.PageBytes && after < v.Head.Seq; after++ {
		in := v.Eras[v.find(func(e era) bool { return e.Seq > after+1 })]
		value, ok := v.need(in.table(batches).number(after + 1))
		if !ok {
			break
		}
		var count uint64
		b := new(entry.Batch)
		v.fail(stored.Batch(unpack(value, &count), b))
		if v.expect(b.Seq == after+1, "batch", after+1); v.failure != nil {
			break
		}
		for p := b.Last - entry.Position(count) + 1; p <= b.Last; p++ {
			b.Entries = append(b.Entries, v.entry(in.table(entries).position(p)))
		}
		page, size = append(page, b), size+BatchSize(b)
	}
	return page, v.failure
}

// Follow returns a page of a group's entries after a position, and the position that the page covers.
func (v *View) Follow(g entry.Group, after entry.Position) (page []*entry.Entry, watermark entry.Position, err error) {
	if start := v.Dropped[g]; after < start {
		return nil, 0, pruned("position", after+1, start+1)
	}
	size := 0
	for p := range v.positions(g, after) {
		if size >= limits.PageBytes {
			return page, p - 1, nil
		}
		e, err := v.Entry(p)
		if err != nil {
			return nil, 0, err
		}
		page, size = append(page, e), size+e.Size()
	}
	return page, max(after, v.Head.Position), v.failure
}

// shareEntries bounds a page of Share. The caller holds all their outcomes at once.
const shareEntries = 64

// Share returns a page of the summaries of a group's entries.
func (v *View) Share(request *protocol.ShareRequest) (*protocol.ShareReply, error) {
	if start := v.Dropped[request.Group]; request.After < start {
		return nil, pruned("position", request.After+1, start+1)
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

// positions yields those of a group's entries after a position.
func (v *View) positions(g entry.Group, after entry.Position) iter.Seq[entry.Position] {
	return func(yield func(entry.Position) bool) {
		for _, in := range v.Eras[max(v.eraOf(after+1), 0):] {
			for _, steps := range v.ascend(in.table(groups).group(g).position(after+1), prefixBytes+2) {
				for p := range walk(steps) {
					if p > after && !yield(p) {
						return
					}
				}
			}
		}
	}
}

// walk yields the positions in a value of the groups table.
func walk(steps []byte) iter.Seq[entry.Position] {
	return func(yield func(entry.Position) bool) {
		for p, step := entry.Position(0), uint64(0); len(steps) > 0; {
			steps = unpack(steps, &step)
			if p += entry.Position(step); !yield(p) {
				return
			}
		}
	}
}

// Find returns a transaction's attempts, oldest first. Of more than a reply can hold, it returns the latest.
func (v *View) Find(hash common.Hash) []*entry.Entry {
	var attempts []*entry.Entry
	lately, size := v.sieves.mayHold(hash), 0
	for _, in := range v.Eras {
		if !lately && in.First >= v.sieves.from {
			break
		}
		for k := range v.ascend(in.table(hashes).bytes(hash[:hashBytes]), prefixBytes+hashBytes) {
			if e := v.entry(in.table(entries).position(k.lastPosition())); e.Hash == hash {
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
				block = v.entry(in.table(entries).position(void)).Block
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
	first := max(in.Block, 1)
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
	case number == 0:
		return &protocol.BlockReply{First: 1}, nil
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
		s := protocol.Summarize(v.entry(in.table(entries).position(p)), raw)
		if size += len(s.Raw); size > limits.ListBytes {
			return nil, rpc.Errorf(rpc.Invalid, "block %d has over %d MiB of transactions: ask for each by its hash", number, limits.ListBytes>>20)
		}
		block.Entries = append(block.Entries, s)
	}
	for i := range block.Entries { // a pass of its own, so that each seeks only forwards
		s := &block.Entries[i]
		s.Verdict, s.GasUsed = v.verdict(in, s.Place.Position)
	}
	return block, v.failure
}

// verdict returns 0 for an entry that is not settled.
func (v *View) verdict(in era, p entry.Position) (entry.Verdict, uint64) {
	var verdict, gasUsed uint64
	value, _ := v.get(in.table(verdicts).position(p))
	unpack(value, &verdict, &gasUsed)
	return entry.Verdict(verdict), gasUsed
}

// Settlement returns an entry's, or nil if it has none. An entry that is spared from pruning keeps it.
func (v *View) Settlement(e *entry.Entry) *entry.Settlement {
	note := v.SettlementAt(e.Position)
	if note != nil {
		note.Sender, note.Nonce = e.Sender, e.Nonce
	}
	return note
}

// SettlementAt is Settlement without the sender and the nonce, which only the entry has.
func (v *View) SettlementAt(p entry.Position) *entry.Settlement {
	value, ok := v.settled(p)
	if !ok {
		return nil
	}
	var verdict, gasUsed, block, receipt, writes, source, answerer uint64
	inputs := bytes.Clone(unpack(value, &verdict, &gasUsed, &block, &receipt, &writes, &source, &answerer))
	return &entry.Settlement{
		Position: p, Verdict: entry.Verdict(verdict), GasUsed: gasUsed, Inputs: inputs,
		Receipt: receipt, Writes: writes, Source: entry.NodeID(source), Answerer: entry.NodeID(answerer),
	}
}

// settled lends a position's value in the table of verdicts, or the copy of it that was spared.
func (v *View) settled(p entry.Position) ([]byte, bool) {
	if i := v.eraOf(p); i >= 0 {
		return v.get(v.Eras[i].table(verdicts).position(p))
	}
	return v.get(v.Eras[0].table(sparedVerdicts).position(p))
}

// A count sums up a sender's pruned attempts.
type count struct {
	nonce   uint64 // the first that has not run
	pending uint64 // the first that was never tried
}

func (v *View) count(sender common.Address) count {
	genesis := v.archive.options.Nonces[sender]
	c := count{genesis, genesis}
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
	// Every era has to be asked: an old one may hold a void attempt with the highest nonce.
	untried := make([]uint64, len(v.Eras)) // by the end of each era; 0 if the sender has no attempt in it
	for i, in := range v.Eras {
		prefix := in.table(senders).address(sender)
		for k := range v.descend(prefix, prefix.end(len(prefix))) {
			_, nonce, p := k.attempt()
			if untried[i] = nonce + 1; p > at && in.First <= at {
				untried[i] = v.firstUntried(in, sender, reply.Pending, nonce+1, at)
			}
			reply.Pending = max(reply.Pending, nonce+1)
			break
		}
	}
	// What is left to walk over are the attempts at the nonces that were under way at that position.
	for i, in := range slices.Backward(v.Eras) {
		if in.First > at || untried[i] <= reply.Nonce {
			continue
		}
		for k := range v.descend(in.table(senders).address(sender), in.table(senders).address(sender).number(untried[i])) {
			_, nonce, p := k.attempt()
			if nonce < reply.Nonce {
				break
			}
			if p > at {
				continue
			}
			switch verdict, _ := v.verdict(in, p); verdict {
			case 0:
				reply.Unsettled = append(reply.Unsettled, protocol.Summarize(v.entry(in.table(entries).position(p)), false))
			case entry.Committed, entry.Reverted:
				reply.Nonce = nonce + 1
			}
		}
	}
	return reply, v.failure
}

// firstUntried returns the first nonce from low up to high that had no attempt by a position. Their first attempts
// must all be in this era. The sequencers admit no gap, so those come in the order of their nonces.
func (v *View) firstUntried(in era, sender common.Address, low, high uint64, at entry.Position) uint64 {
	if high <= low {
		return high
	}
	return low + uint64(sort.Search(int(high-low), func(n int) bool {
		for k := range v.ascend(in.table(senders).address(sender).number(low+uint64(n)), prefixBytes+common.AddressLength) {
			return k.lastPosition() > at
		}
		return true
	}))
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
