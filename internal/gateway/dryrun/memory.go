package dryrun

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

const (
	memoryShards = 64
	shardKeys    = 4096 // in each of two generations
)

// A recollection is what earlier runs taught about a key.
type recollection struct {
	likely common.Hash    // only ever a guess, except for code that exists
	asOf   entry.Position // of the newest version seen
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

// witnessed remembers a version, unless a newer one is known.
func (m *memory) witnessed(k entry.Key, w entry.Witness) {
	s := m.shard(&k)
	s.Lock()
	defer s.Unlock()
	if w.AsOf >= s.young[k].asOf {
		s.put(k, recollection{w.Value, w.AsOf})
	}
}

// expect sets the guess at a key, which must not be code.
func (m *memory) expect(k entry.Key, value common.Hash) {
	s := m.shard(&k)
	s.Lock()
	defer s.Unlock()
	r := s.young[k]
	r.likely = value
	s.put(k, r)
}
