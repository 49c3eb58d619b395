package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
)

// Export yields the records of a closed store in the order of their keys, as if it had been pruned up to its own position.
// So two replicas, or one at two times, yield the same but for what has changed. Only results that two runs have not confirmed
// stay, so that a restore can compare them. It returns the origin of the store that Import makes of the records.
func Export(fs vfs.FS, dir string, yield func(key, value []byte) error) (_ Origin, err error) {
	db, err := database.OpenToRead(fs, dir)
	if err != nil {
		return Origin{}, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	s, h := readerOf(db), new(head)
	if err := s.loadHead(h); err != nil || !h.started {
		return Origin{}, cmp.Or(err, errors.New("the store holds no state yet"))
	}
	if confirmed := s.Checks().Through; confirmed >= h.lastResult {
		h.oldest = h.position
	} else {
		h.oldest = max(h.oldest, confirmed)
	}
	h.epochs = h.epochsFrom(h.oldest)
	spans := [][2][]byte{
		{nil, {historySpace}},
		{epochKey(nil, h.epochs[0]), {packSpace}},
		{packKey(nil, h.oldest), nil},
	}
	for _, span := range spans {
		err := s.iterate(span[0], span[1], func(it *pebble.Iterator) error {
			for ok := it.First(); ok; ok = it.Next() {
				value, err := h.exportedValue(it)
				if err == nil && h.needs(it.Key(), value) {
					err = yield(it.Key(), value)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return Origin{}, err
		}
	}
	return s.originAt(h), nil
}

// exportedValue gives the head its new oldest position, and takes the results before that out of a pack.
func (h *head) exportedValue(it *pebble.Iterator) (value []byte, err error) {
	if bytes.Equal(it.Key(), headKey) {
		return h.encode(), nil
	} else if it.Key()[0] != packSpace {
		return it.ValueAndErr()
	}
	_, err = visitPack(it, func(pack []byte) (bool, error) {
		tally, kept := parseTally(pack), pack[tallyBytes:]
		err := unpack(pack, 0, max(h.oldest, 1)-1, func(r protocol.Result, _ int) (err error) {
			count(&tally, &r)
			_, _, kept, err = cutItem(kept)
			return err
		})
		value = s2.Encode(nil, append(appendTally(nil, tally), kept...))
		return false, err
	})
	return value, err
}

// needs reports whether a record says anything of the positions from the head's oldest on.
func (h *head) needs(key, value []byte) bool {
	switch key[0] {
	case newestSpace:
		position, digits, _, err := cutItem(value)
		return err != nil || len(digits) > 0 || position > h.oldest
	case historySpace:
		_, space, _ := splitHistoryKey(key)
		if space == zeroSpace {
			return h.oldest < h.position
		}
		last := entry.Position(binary.BigEndian.Uint64(key[len(key)-8:]))
		return last > h.oldest || last == h.oldest && space == logSpace // a version is what a change found, so it is of the position before
	}
	return true
}

// Import makes a store in a new folder, of the records that Export has yielded. After a failure the folder is of no use.
func Import(fs vfs.FS, dir string, records func(yield func(key, value []byte) error) error) (err error) {
	s, err := Open(fs, dir, Options{Unfiltered: true})
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close(), s.Close()) }()
	err = records(func(key, value []byte) error {
		if put(batch, key, value); batch.Len() < importBatchBytes {
			return nil
		}
		full := batch
		batch = s.db.NewBatch()
		return errors.Join(full.Commit(pebble.NoSync), full.Close())
	})
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync) // Close syncs it
}
