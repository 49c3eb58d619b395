package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	mostPageTries = 3
	// A search of the buffer lets writers in after so many keys, since every witness queues behind a writer that waits.
	writesPerLock = 1 << 15
)

// Slots returns the newest values of a contract's slots, with the caller's newer ones, oldest first, on top.
// Unlike Scan it neither waits nor writes, so the values are of no one position.
func (s *Store) Slots(request *protocol.SlotsRequest, newer []protocol.Slot) (*protocol.SlotsReply, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	limit := min(max(request.Limit, 1), protocol.MaxSlots)
	var stored, buffered []protocol.Slot
	isInPage := func(slot *common.Hash) bool {
		return slot.Cmp(request.Start) >= 0 && (len(stored) <= limit || slot.Cmp(stored[limit].Key) < 0)
	}
	// The database says where the page ends, so it is read first. A spill after that would hide the slots that it takes from the buffer.
	for tries, isWhole := 0, false; !isWhole; tries++ {
		if tries == mostPageTries {
			return nil, rpc.Errorf(rpc.NotReady, "the store changes too fast for a page of slots")
		}
		spills := s.buffer.spillCount()
		var err error
		if stored, err = s.storedSlots(request, limit); err != nil {
			return nil, err
		}
		last := common.MaxHash
		if len(stored) > limit {
			last = stored[limit].Key
		}
		buffered, isWhole = s.buffer.slotsOf(request.Address, request.Start, last, spills)
	}

	changed := map[common.Hash]common.Hash{}
	for _, slot := range slices.Concat(buffered, newer) {
		if isInPage(&slot.Key) {
			changed[slot.Key] = slot.Value
		}
	}
	all := slices.DeleteFunc(stored, func(slot protocol.Slot) bool {
		_, ok := changed[slot.Key]
		return ok
	})
	for key, value := range changed {
		all = append(all, protocol.Slot{Key: key, Value: value})
	}
	slices.SortFunc(all, func(a, b protocol.Slot) int { return a.Key.Cmp(b.Key) })

	reply := new(protocol.SlotsReply)
	if len(all) > limit {
		all, reply.Next = all[:limit], all[limit].Key
	}
	reply.Slots = slices.DeleteFunc(all, func(slot protocol.Slot) bool { return slot.Value == zero })
	return reply, nil
}

// storedSlots returns one more than the limit, if the database has that.
func (s *Store) storedSlots(request *protocol.SlotsRequest, limit int) (stored []protocol.Slot, err error) {
	from, to := entry.Key{Address: request.Address, Slot: request.Start}, entry.Key{Address: request.Address, Kind: entry.Storage + 1}
	err = s.iterate(newestKey(nil, &from), newestKey(nil, &to), func(it *pebble.Iterator) error {
		for ok := it.First(); ok && len(stored) <= limit; ok = it.Next() {
			var newest version
			if err := newest.decode(it.Value()); err != nil {
				return err
			}
			stored = append(stored, protocol.Slot{Key: parseKey(it.Key()[1:]).Slot, Value: newest.value})
		}
		return nil
	})
	return stored, err
}

func (b *buffer) spillCount() uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.spills
}

// slotsOf returns a contract's changed slots from first to last, and perhaps a few more. isWhole is false if the count of spills is no longer the given one.
func (b *buffer) slotsOf(address common.Address, first, last common.Hash, spills uint64) (slots []protocol.Slot, isWhole bool) {
	lowest, highest := sortKeyOf(&address, &first), sortKeyOf(&address, &last)
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, g := range [...]*generation{b.frozen, b.active} { // oldest first
		for from := 0; g != nil && b.spills == spills && from < g.count; {
			sortKeys := g.sortKeys[from:min(from+writesPerLock, g.count)]
			for i, sortKey := range sortKeys {
				if sortKey-lowest > highest-lowest {
					continue
				}
				if w := g.at(from + i); w.key.Address == address && w.key.Kind == entry.Storage {
					slots = append(slots, protocol.Slot{Key: w.key.Slot, Value: w.newest.value})
				}
			}
			from += len(sortKeys)
			b.mu.RUnlock()
			b.mu.RLock()
		}
	}
	return slots, b.spills == spills
}
