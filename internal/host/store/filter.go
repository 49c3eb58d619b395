package store

import (
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/bloom"
)

const (
	// Each layer has room for eight times as many keys as the one before. The first four take 9 MB, and hold 3.6 million.
	// The last takes 31 MB for 25 million more, and so errs for about one key in 80.
	firstLayerKeys                        = 6 << 10
	maxLayers                             = 5
	filterBitsPerKey, lastLayerBitsPerKey = 20, 10
	// A step of the survey adds as many keys as all earlier steps did, within these bounds. The first is part of Open.
	leastSurveyKeys, mostSurveyKeys = 1 << 16, 1 << 20
	// A state of this size has more keys than all layers hold. To survey it would be work for nothing.
	unfilteredBytes = 1500 << 20
)

// A filter tells that the database lacks a key, as it does most users' slots in most contracts.
// Pebble's own filters are slow at that: it opens each level's table first, and ignores the last level's.
//
// It is a Bloom filter that grows by layers. It is of no use until it has surveyed the
// keys that the store was opened with, or once there are too many.
type filter struct {
	layers         []bloom.Filter
	room           int // for keys in the last layer
	surveyed, full bool
}

var filterSeed = maphash.MakeSeed()

func hashOf(key *entry.Key) uint64 {
	var b [maxKeyBytes]byte
	return maphash.Bytes(filterSeed, appendKey(b[:0], key))
}

func (f *filter) has(hash uint64) bool {
	for _, layer := range slices.Backward(f.layers) {
		if layer.MayHave(hash) {
			return true
		}
	}
	return false
}

// lacks is never wrongly true.
func (f *filter) lacks(hash uint64) bool { return f.surveyed && !f.full && !f.has(hash) }

func (f *filter) add(hash uint64) {
	if f.full || f.has(hash) {
		return
	}
	if f.room == 0 {
		if len(f.layers) == maxLayers {
			f.layers, f.full = nil, true
			return
		}
		f.room = firstLayerKeys << (3 * len(f.layers))
		bits := int64(filterBitsPerKey)
		if len(f.layers) == maxLayers-1 {
			bits = lastLayerBitsPerKey
		}
		f.layers = append(f.layers, bloom.New(int64(f.room), bits))
	}
	f.layers[len(f.layers)-1].Add(hash)
	f.room--
}

// IsSurveying reports whether the filter has yet to learn the keys that the store was opened with. Each Sync takes that a step further.
func (s *Store) IsSurveying() bool {
	s.buffer.mu.RLock()
	defer s.buffer.mu.RUnlock()
	return !s.buffer.filter.surveyed && !s.buffer.filter.full
}

// survey adds some more of the database's keys to the filter. Keys that are
// written meanwhile are added by Apply, which does not wait.
func (s *Store) survey() error {
	s.surveying.Lock()
	defer s.surveying.Unlock()
	b := &s.buffer
	if !s.IsSurveying() {
		return nil
	}
	if size, err := s.db.EstimateDiskUsage([]byte{newestSpace}, []byte{newestSpace + 1}); err == nil && size > unfilteredBytes {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.filter = filter{full: true}
		return nil
	}
	var hashes []uint64
	var next []byte
	err := s.iterate(append([]byte{newestSpace}, s.unsurveyed...), []byte{newestSpace + 1}, func(it *pebble.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			if len(hashes) == min(max(s.surveyedKeys, leastSurveyKeys), mostSurveyKeys) {
				next = slices.Clone(it.Key()[1:])
				break
			}
			hashes = append(hashes, maphash.Bytes(filterSeed, it.Key()[1:]))
		}
		return nil
	})
	if err != nil {
		return err
	}
	for some := range slices.Chunk(hashes, keysPerLock) {
		b.mu.Lock()
		for _, hash := range some {
			b.filter.add(hash)
		}
		b.mu.Unlock()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	s.surveyedKeys, s.unsurveyed, b.filter.surveyed = s.surveyedKeys+len(hashes), next, next == nil
	return nil
}
