package store

import (
	"errors"
	"sync"
	"sync/atomic"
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

// raising returns a result that takes so many keys from p-1 to p, at position p.
func raising(keys int, p byte) protocol.Result {
	o := &entry.Outcome{Position: entry.Position(p), Verdict: entry.Committed}
	for i := range keys {
		o.Changes = append(o.Changes, entry.Change{Key: nthKey(i), Before: common.Hash{p - 1}, After: common.Hash{p}})
	}
	return protocol.Result{Record: protocol.Record{Position: o.Position}, Outcome: o}
}

func (s *Store) raise(keys int, p byte) error {
	return s.Apply([]protocol.Result{raising(keys, p)}, entry.Position(p))
}

func TestASpillTooLargeToCacheLeavesNoOldValue(t *testing.T) {
	s := openInMemory(t)
	err := errors.Join(s.raise(1, 1), s.Sync(), s.raise(2*fewWrites, 2), s.Sync())
	if v, unread := s.Get(nthKey(0), 2); errors.Join(err, unread) != nil || v != (common.Hash{2}) {
		t.Fatalf("%x, %v, %v", v, err, unread)
	}
}

// The keys are more than the cache holds, and every third write of them is a move's.
func TestNoReadIsStaleWhileTheCacheIsFilledAndEmptied(t *testing.T) {
	const keys = 3000
	s := openInMemory(t)
	s.buffer.cached.mostKeys = 2048
	err := s.raise(keys, 1)
	var readers sync.WaitGroup
	var isOver atomic.Bool
	for _, stride := range []int{1, 7, keys / 4} {
		readers.Go(func() {
			for i := 0; !isOver.Load(); i = (i + stride) % keys {
				at, _ := s.Position()
				if v, err := s.Get(nthKey(i), at); err != nil || v != (common.Hash{byte(at)}) {
					t.Errorf("at %d, key %d is %x: %v", at, i, v, err)
					return
				}
			}
		})
	}
	for p := byte(2); p < 60 && err == nil; p++ {
		r := raising(keys, p)
		if p%3 == 0 {
			r.Moved, r.Outcome.Changes = r.Outcome.Changes, nil
		}
		if err = s.Apply([]protocol.Result{r}, r.Record.Position); p%4 != 0 {
			err = errors.Join(err, s.Sync())
		}
	}
	isOver.Store(true)
	if readers.Wait(); err != nil {
		t.Fatal(err)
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
