package store

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// scanKeys is how many keys one page of a scan looks at.
const scanKeys = 4096

// Get returns a key's value as of a position. Beyond Position that is the newest value stored.
func (s *Store) Get(key entry.Key, at entry.Position) (common.Hash, error) {
	if err := s.enter(); err != nil {
		return zero, err
	}
	defer s.leave()
	if s.gets.Add(1); key.Kind != entry.Storage {
		key.Slot = zero // as on disk
	}
	if !s.isRead.Load() {
		s.isRead.Store(true)
	}
	newest, err := s.version(&key, at)
	if err != nil {
		return zero, err
	}
	value, err := s.rewind(&key, newest, at)
	return value, cmp.Or(s.retained(at), err)
}

// rewind returns the value that a key had at a position: what its first later change found.
func (s *Store) rewind(key *entry.Key, newest version, at entry.Position) (value common.Hash, err error) {
	if newest.position <= at {
		return newest.value, nil
	}
	epochs, found := s.head.Load().epochsFrom(at+1), false
	err = s.iterate(epochKey(nil, epochs[0]), []byte{historySpace + 1}, func(it *pebble.Iterator) error {
		var from, to []byte
		for _, epoch := range epochs {
			from, to = versionsKey(from[:0], epoch, key, at+1), versionsKey(to[:0], epoch, key, entry.Forever)
			if found = it.SeekGEWithLimit(from, to) == pebble.IterValid && bytes.Compare(it.Key(), to) < 0; found {
				break
			}
			if err := cmp.Or(it.Error(), s.retained(at)); err != nil {
				return err
			}
		}
		if !found {
			return nil
		}
		for versions := it.Value(); ; {
			position, before, rest, err := cutItem(versions)
			if err != nil || position > at {
				value = common.BytesToHash(before)
				return err
			}
			versions = rest
		}
	})
	if found || err != nil {
		return value, err
	}
	if err := s.retained(at); err != nil {
		return zero, err
	}
	return zero, s.corrupt(fmt.Errorf("key %x changed at %d, but its history does not say so", appendKey(nil, key), newest.position))
}

// Code returns code by its hash. What the store lacks is rpc.NotReady.
func (s *Store) Code(hash common.Hash) ([]byte, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	return s.code(hash)
}

func (s *Store) code(hash common.Hash) (code []byte, err error) {
	found, err := s.lookup(codeKey(hash), func(b []byte) error {
		if crypto.Keccak256Hash(b) != hash { // as from another database's blob file of the same size
			return fmt.Errorf("%w: the code that is stored under %x has another hash", errMalformed, hash)
		}
		code = slices.Clone(b)
		return nil
	})
	if err == nil && !found {
		err = rpc.Errorf(rpc.NotReady, "code %x is not stored here", hash)
	}
	return code, err
}

// Scan returns a page of the state as of a stored position. A page may be empty and not the last.
func (s *Store) Scan(request *protocol.ScanRequest) (*protocol.ScanReply, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	if err := s.head.Load().holds(request.At); err != nil {
		return nil, err
	}
	if request.At >= s.head.Load().spilled {
		if err := s.save(); err != nil {
			return nil, err
		}
	}
	reply := &protocol.ScanReply{}
	err := s.iterate(newestKey(nil, &request.Start), []byte{newestSpace + 1}, func(it *pebble.Iterator) error {
		for seen, ok := 0, it.First(); ok; seen, ok = seen+1, it.Next() {
			key := parseKey(it.Key()[1:])
			if seen == scanKeys {
				reply.Next = new(key)
				return nil
			}
			var newest version
			if err := newest.decode(it.Value()); err != nil {
				return err
			}
			value, err := s.rewind(&key, newest, request.At)
			if err != nil {
				return err
			}
			if value != zero {
				reply.Keys, reply.Values = append(reply.Keys, key), append(reply.Values, value)
			}
		}
		return nil
	})
	if err == nil && request.Owners {
		reply.Owners, err = s.storedOwners(reply.Keys)
	}
	if err := cmp.Or(s.retained(request.At), err); err != nil {
		return nil, err
	}
	return reply, nil
}

// Digest returns the sum of every key's Weight as of a stored position.
func (s *Store) Digest(at entry.Position) (uint64, error) {
	tally, err := s.Tally(at)
	return tally.State, err
}

// Tally sums up the results to a stored position.
func (s *Store) Tally(at entry.Position) (protocol.Tally, error) {
	if err := s.enter(); err != nil {
		return protocol.Tally{}, err
	}
	defer s.leave()
	h := s.head.Load()
	if err := h.holds(at); err != nil {
		return protocol.Tally{}, err
	}
	tally := h.tally
	if at >= h.lastResult {
		return tally, s.retained(at)
	}
	if i := sort.Search(len(h.tallies), func(i int) bool { return h.tallies[i].position > at }); i > 0 {
		return h.tallies[i-1].Tally, s.retained(at)
	}
	err := s.packs(h, at+1, func(pack []byte) (bool, error) {
		tally = parseTally(pack)
		return false, unpack(pack, 0, at, func(r protocol.Result, _ int) error {
			count(&tally, &r)
			return nil
		})
	})
	return tally, cmp.Or(s.retained(at), err)
}

// Scrub reads about a megabyte from a place on, so that damage is found before
// it is needed or copied. It returns the next place. The first and the last are nil.
func (s *Store) Scrub(place []byte) (next []byte, err error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	s.watchForIdleness()
	err = s.iterate(place, nil, func(it *pebble.Iterator) error {
		for size, ok := 0, it.First(); ok && next == nil; ok = it.Next() {
			if size += len(it.Key()) + len(it.Value()); size > 1<<20 {
				next = append(slices.Clone(it.Key()), 0)
			}
		}
		return nil
	})
	return next, err
}
