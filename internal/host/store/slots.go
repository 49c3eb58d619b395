package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Slots returns the newest values of a contract's slots, with the caller's newer ones, oldest first, on top.
// Unlike Scan it neither waits nor writes, so the values are of no one position.
func (s *Store) Slots(request *protocol.SlotsRequest, newer []protocol.Slot) (*protocol.SlotsReply, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	limit := min(max(request.Limit, 1), protocol.MaxSlots)
	buffered := s.buffer.slotsOf(request.Address) // first, so that a spill meanwhile hides nothing

	var stored []protocol.Slot
	from, to := entry.Key{Address: request.Address, Slot: request.Start}, entry.Key{Address: request.Address, Kind: entry.Storage + 1}
	err := s.iterate(newestKey(nil, &from), newestKey(nil, &to), func(it *pebble.Iterator) error {
		for ok := it.First(); ok && len(stored) <= limit; ok = it.Next() {
			var newest version
			if err := newest.decode(it.Value()); err != nil {
				return err
			}
			stored = append(stored, protocol.Slot{Key: parseKey(it.Key()[1:]).Slot, Value: newest.value})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}

	changed := map[common.Hash]common.Hash{}
	for _, slot := range slices.Concat(buffered, newer) {
		if slot.Key.Cmp(request.Start) >= 0 && (len(stored) <= limit || slot.Key.Cmp(stored[limit].Key) < 0) {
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

func (b *buffer) slotsOf(address common.Address) (slots []protocol.Slot) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for i := range b.writes {
		if w := &b.writes[i]; w.key.Address == address && w.key.Kind == entry.Storage {
			slots = append(slots, protocol.Slot{Key: w.key.Slot, Value: w.newest.value})
		}
	}
	return slots
}
