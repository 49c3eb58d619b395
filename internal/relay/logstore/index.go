package logstore

import (
	"encoding/binary"
	"hash/maphash"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/platform/flat"
)

// An index finds things in one segment. It may know of batches that came after a View was taken.
type index interface {
	// withHash returns, in order, the positions of the attempts whose hashes have a prefix.
	withHash(prefix uint64) ([]entry.Position, error)
	// attempts returns at most n of a sender's, from a position backwards.
	attempts(sender common.Address, last entry.Position, n int) ([]attempt, error)
	// members returns the first n positions of a group's entries after a position.
	members(g entry.Group, after entry.Position, n int) ([]entry.Position, error)
	// fates visits, in any order, what the segment's settlements say of some positions. Those may be of earlier segments.
	fates(first, last entry.Position, visit func(entry.Position, fate)) error
}

// An attempt is an entry, as the index of senders has it. The authority of a valid authorization counts as a sender too, with the last nonce that the entry uses.
type attempt struct {
	position entry.Position
	nonce    uint64
	untried  uint64 // one more than the sender's highest nonce in the segment so far
}

// A fate is what the index keeps of a settlement.
type fate struct {
	seq     uint64 // of the batch that has the settlement
	gasUsed uint64
	number  uint32        // among that batch's settlements
	verdict entry.Verdict // 0 if the entry is not settled
	// hasInputs means that the entry needs no other to be run: its settlement states its inputs, or it has none. It may be false though that is so.
	hasInputs bool
}

// hashPrefix is long enough to make a wrong candidate rare.
func hashPrefix(hash common.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// An openIndex is in memory, until its segment is sealed. It names an entry by its distance from the first.
type openIndex struct {
	seq   uint64
	first entry.Position

	mu       sync.RWMutex
	entries  []indexed
	hashes   flat.Table[uint64, int32]         // by prefix: one more than the newest entry
	senders  flat.Table[common.Address, int32] // one more than the index in tried
	tried    [][]attempt                       // each in the order of the log
	firsts   []attempt                         // the memory of each sender's first attempt
	upcoming [2][]uint64                       // the hashes that a batch will look up in each table
	groups   [][]int32
	earlier  map[entry.Position]fate // of entries before the first
}

type indexed struct {
	fate
	sameHash int32 // the previous entry with the same prefix, or -1
}

func newOpenIndex(seq uint64, first entry.Position) *openIndex {
	return &openIndex{seq: seq, first: first, hashes: flat.New[uint64, int32](0), senders: flat.New[common.Address, int32](0), earlier: map[entry.Position]fate{}}
}

// seed is secret, so that no client can choose keys that crowd one part of a table.
var seed = maphash.MakeSeed()

func hashOf[K comparable](key K) uint64 { return maphash.Comparable(seed, key) }

// touch has the cache misses of a batch's look-ups overlap.
func (x *openIndex) touch(b *entry.PackedBatch) {
	hashes, senders := x.upcoming[0][:0], x.upcoming[1][:0]
	for _, e := range b.Entries {
		hashes, senders = append(hashes, hashOf(hashPrefix(e.Hash()))), append(senders, hashOf(e.Sender()))
	}
	x.hashes.Touch(hashes)
	x.senders.Touch(senders)
	x.upcoming = [...][]uint64{hashes, senders}
}

func (x *openIndex) add(b *entry.PackedBatch) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.touch(b)
	for i, e := range b.Entries {
		n := int32(len(x.entries))
		x.entries = append(x.entries, indexed{fate{hasInputs: e.StandsAlone()}, -1})
		for g := range e.Groups() {
			for int(g) >= len(x.groups) {
				x.groups = append(x.groups, nil)
			}
			x.groups[g] = append(x.groups[g], n)
		}
		if moving := withMoves(b, i); moving == nil || !moving.IsStep() {
			x.addAttempt(n, e)
		}
	}
	for i, packed := range b.Settled {
		note, _ := packed.UnpackNote() // whoever reads the settlement gets the error
		f := fate{b.Header.Seq, note.GasUsed, uint32(i), note.Verdict, len(note.Inputs) > 0}
		if note.Position < x.first {
			x.earlier[note.Position] = f
		} else if n := note.Position - x.first; n < entry.Position(len(x.entries)) {
			f.hasInputs = f.hasInputs || x.entries[n].hasInputs
			x.entries[n].fate = f
		}
	}
}

func (x *openIndex) addAttempt(n int32, e entry.PackedEntry) {
	prefix, position := hashPrefix(e.Hash()), x.first+entry.Position(n)
	newest := x.hashes.Add(hashOf(prefix), &prefix)
	x.entries[n].sameHash, *newest = *newest-1, n+1
	if !e.HasAuthorizations() {
		x.addNonce(e.Sender(), position, e.Nonce())
	} else if whole, err := e.Unpack(new(entry.BlockInfo)); err == nil { // whoever reads the entry gets the error
		for account, next := range whole.NextNonces() {
			x.addNonce(account, position, next-1)
		}
	}
}

func (x *openIndex) addNonce(sender common.Address, position entry.Position, nonce uint64) {
	a := attempt{position: position, nonce: nonce, untried: nonce + 1}
	number := x.senders.Add(hashOf(sender), &sender)
	if *number == 0 {
		x.tried = append(x.tried, packing.Carve(&x.firsts, 1)[:0])
		*number = int32(len(x.tried))
	}
	tried := &x.tried[*number-1]
	if len(*tried) > 0 {
		a.untried = max(a.untried, (*tried)[len(*tried)-1].untried)
	}
	*tried = append(*tried, a)
}

func (x *openIndex) withHash(prefix uint64) (found []entry.Position, _ error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	newest := x.hashes.Find(hashOf(prefix), &prefix)
	if newest == nil {
		return nil, nil
	}
	for n := *newest - 1; n >= 0; n = x.entries[n].sameHash {
		found = append([]entry.Position{x.first + entry.Position(n)}, found...)
	}
	return found, nil
}

func (x *openIndex) attempts(sender common.Address, last entry.Position, n int) (found []attempt, _ error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if number := x.senders.Find(hashOf(sender), &sender); number != nil {
		all := x.tried[*number-1]
		for i := sort.Search(len(all), func(i int) bool { return all[i].position > last }) - 1; i >= 0 && len(found) < n; i-- {
			found = append(found, all[i])
		}
	}
	return found, nil
}

func (x *openIndex) members(g entry.Group, after entry.Position, n int) (found []entry.Position, _ error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if int(g) < len(x.groups) {
		all := x.groups[g]
		for i := sort.Search(len(all), func(i int) bool { return x.first+entry.Position(all[i]) > after }); i < len(all) && len(found) < n; i++ {
			found = append(found, x.first+entry.Position(all[i]))
		}
	}
	return found, nil
}

func (x *openIndex) fates(first, last entry.Position, visit func(entry.Position, fate)) error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if f, ok := x.earlier[first]; ok && first == last {
		visit(first, f)
	} else if first < min(last, x.first) {
		for p, f := range x.earlier {
			if first <= p && p <= last {
				visit(p, f)
			}
		}
	}
	for p := max(first, x.first); p <= last && p-x.first < entry.Position(len(x.entries)); p++ {
		if f := x.entries[p-x.first].fate; f.verdict != 0 {
			visit(p, f)
		}
	}
	return nil
}
