package dryrun

import (
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/entry"
)

const (
	// freshFor is how long a witness is used again. Any witness is safe; an old one
	// only predicts worse, and lets in more entries for a group that has just stopped.
	freshFor = 8 * time.Millisecond

	memoryShards = 64
	shardKeys    = 4096 // in each of two generations
)

// A recollection is what earlier runs taught about a key.
type recollection struct {
	likely     common.Hash // only ever a guess
	witness    entry.Witness
	freshUntil time.Duration
}

func (r *recollection) fresh(clock func() time.Duration) bool {
	return r.freshUntil != 0 && clock() < r.freshUntil
}

// memory keeps the keys used lately.
type memory [memoryShards]shard

type shard struct {
	sync.Mutex
	young, old map[entry.Key]recollection
}

func (m *memory) shard(k *entry.Key) *shard { return &m[(k.Address[19]^k.Slot[31])%memoryShards] }

func (m *memory) get(k entry.Key) (recollection, bool) {
	s := m.shard(&k)
	s.Lock()
	defer s.Unlock()
	r, ok := s.young[k]
	if !ok {
		if r, ok = s.old[k]; ok {
			s.put(k, r)
		}
	}
	return r, ok
}

func (s *shard) put(k entry.Key, r recollection) {
	if s.young == nil || len(s.young) >= shardKeys {
		s.old, s.young = s.young, map[entry.Key]recollection{}
	}
	s.young[k] = r
}

// witnessed remembers a version. It is fresh only if it was the newest when asked for.
func (m *memory) witnessed(k entry.Key, w entry.Witness, newest bool, now time.Duration) {
	s := m.shard(&k)
	s.Lock()
	defer s.Unlock()
	if w.AsOf < s.young[k].witness.AsOf {
		return
	}
	r := recollection{likely: w.Value, witness: w}
	if newest {
		r.freshUntil = now + freshFor
	}
	s.put(k, r)
}

// expect sets the guess at a key.
func (m *memory) expect(k entry.Key, value common.Hash) {
	s := m.shard(&k)
	s.Lock()
	defer s.Unlock()
	r := s.young[k]
	r.likely = value
	s.put(k, r)
}
