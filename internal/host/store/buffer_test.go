package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func nthKey(i int) entry.Key {
	return entry.Key{Address: common.Address{byte(i), byte(i >> 8)}, Kind: entry.Balance}
}

func openInMemory(t *testing.T) *Store {
	s, err := Open(vfs.NewMem(), "state", Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// raise takes so many keys from p-1 to p, at position p.
func (s *Store) raise(keys int, p byte) error {
	o := &entry.Outcome{Position: entry.Position(p), Verdict: entry.Committed}
	for i := range keys {
		o.Changes = append(o.Changes, entry.Change{Key: nthKey(i), Before: common.Hash{p - 1}, After: common.Hash{p}})
	}
	return s.Apply([]protocol.Result{{Record: protocol.Record{Position: o.Position}, Outcome: o}}, o.Position)
}

func TestASpillTooLargeToCacheLeavesNoOldValue(t *testing.T) {
	s := openInMemory(t)
	err := errors.Join(s.raise(1, 1), s.Sync(), s.raise(maxCachedKeys, 2), s.Sync())
	if v, unread := s.Get(nthKey(0), 2); errors.Join(err, unread) != nil || v != (common.Hash{2}) {
		t.Fatalf("%x, %v, %v", v, err, unread)
	}
}

func TestASpillDuringAReadRepeatsNoResult(t *testing.T) {
	s := openInMemory(t)
	err := errors.Join(s.raise(1, 1), s.Sync(), s.raise(1, 2))
	before, packs := s.head.Load(), 0
	err = errors.Join(err, s.Sync(), s.packs(before, 1, func([]byte) (bool, error) { packs++; return true, nil }))
	if err != nil || packs != 2 {
		t.Fatalf("%d packs, %v", packs, err)
	}
}
