package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Rewind takes a closed store back to a position that it has not pruned, and keeps all of the past before that.
// It is not atomic, so give it a copy. Its work and its memory grow with what it undoes, and not with the store.
//
// The store then answers as one that never had the later results, with two exceptions if it has pruned some. A key that was filled before
// Oldest, and cleared after the position, gets its contract's usual owner. If the last result is pruned, LastResult is the last pruned position.
// The proof stays, since the batch that covers the later results also covers the earlier.
func Rewind(fs vfs.FS, dir string, group entry.Group, to entry.Position) (err error) {
	s, err := Open(fs, dir, Options{Group: group, Unfiltered: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	r := rewinding{Store: s, to: to, next: *s.head.Load(), keys: map[entry.Key]*undoneKey{}, cleared: map[creditor]int64{}}
	if to >= r.next.position {
		return nil
	}
	if r.next.tally, err = s.Tally(to); err != nil {
		return err
	}
	r.next.position, r.batch = to, s.db.NewBatch()
	defer r.batch.Close()
	for _, step := range []func() error{r.readUndone, r.cutEpochs, r.cutKeys, r.cutPacks, r.cutLoggers, r.commit} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// A rewinding is one run of Rewind. Its steps read the store as it was, and only commit changes that.
type rewinding struct {
	*Store
	to      entry.Position
	next    head
	batch   *pebble.Batch
	keys    map[entry.Key]*undoneKey
	cleared map[creditor]int64 // the bytes that the undone results have credited
}

// An undoneKey is one that some result after the position has changed.
type undoneKey struct {
	value common.Hash // at the position
	// emptied says that it has been zero at or after the position, so that its present owner says nothing of that time.
	emptied      bool
	owner, later uint16 // at the position if it was emptied, and after the last result that has been read
}

func (r *rewinding) readUndone() error {
	return r.eachEffect(r.to, r.head.Load().position, func(result *protocol.Result, i int, c entry.Change) (bool, error) {
		return true, r.noteChange(result, i, c)
	})
}

// eachEffect visits the Effects of the results after one position, up to another.
func (r *rewinding) eachEffect(after, last entry.Position, visit func(result *protocol.Result, i int, c entry.Change) (more bool, _ error)) error {
	for after < last {
		results, through, err := r.Results(after, last, packBytes)
		if err != nil {
			return err
		}
		for i := range results {
			for j, c := range Effects(&results[i]) {
				if c.Key.Kind != entry.Storage {
					c.Key.Slot = zero // as on disk
				}
				if more, err := visit(&results[i], j, c); !more || err != nil {
					return err
				}
			}
		}
		after = through
	}
	return nil
}

// noteChange takes the i-th of a result's Effects, and follows the key's owner as trackOwners did.
func (r *rewinding) noteChange(result *protocol.Result, i int, c entry.Change) (err error) {
	k := r.keys[c.Key]
	if k == nil {
		k = &undoneKey{value: c.Before, emptied: c.Before == zero, later: entry.UnknownOwner}
		r.keys[c.Key] = k
	}
	filler, isMoved := ownerOfEffect(result, i)
	if c.Before == zero || isMoved && k.later == entry.UnknownOwner {
		k.later = filler
	}
	if c.Before == zero || c.After != zero || !c.Key.IsClearable() {
		return nil
	}
	if !k.emptied {
		k.owner, err = r.formerOwner(&c.Key)
		if k.emptied = true; k.owner != entry.UnknownOwner {
			k.later = k.owner
		}
	}
	if who, isCredited := creditorOf(&c.Key, k.later, result); isCredited && !isMoved {
		r.cleared[who] += entry.KeyBytes
	}
	return err
}

// ownerOfEffect returns who owns the key that the i-th of a result's Effects fills, and whether that is part of a move.
func ownerOfEffect(result *protocol.Result, i int) (owner uint16, isMoved bool) {
	if i -= len(Effects(result)) - len(result.Moved); i >= 0 {
		return entry.OwnerAt(result.Owners, i), true
	}
	return result.Payer, false
}

// formerOwner returns that of a key which is not zero at the position, and has lost its record since.
func (r *rewinding) formerOwner(key *entry.Key) (uint16, error) {
	contract, _, err := r.contractOwners(key.Contract())
	if err != nil || !contract.mixed {
		return contract.usual, err
	}
	filled, err := r.lastChange(key, func(before common.Hash) bool { return before == zero })
	switch {
	case err != nil:
		return 0, err
	case filled == 0 && r.Oldest() == 0: // by the genesis
		return entry.NoPayer, nil
	case filled == 0 || filled < r.Oldest():
		return contract.usual, nil
	}
	owner := uint16(entry.UnknownOwner)
	err = r.eachEffect(filled-1, r.to, func(result *protocol.Result, i int, c entry.Change) (bool, error) {
		// A move may fill a key before its copy says whose that is.
		if filler, isMoved := ownerOfEffect(result, i); c.Key == *key && c.After != zero && (c.Before == zero || isMoved) {
			owner = filler
		}
		return owner == entry.UnknownOwner, nil
	})
	return owner, err
}

// lastChange returns the last position, up to the one rewound to, at which a key had a wanted value and was changed. It is 0 if none is kept.
func (r *rewinding) lastChange(key *entry.Key, wanted func(before common.Hash) bool) (last entry.Position, err error) {
	for _, epoch := range slices.Backward(r.head.Load().epochs) {
		err = r.iterate(versionsKey(nil, epoch, key, 0), versionsKey(nil, epoch, key, entry.Forever), func(it *pebble.Iterator) error {
			for ok := it.Last(); ok && last == 0; ok = it.Prev() {
				err := r.eachKept(it.Value(), func(position entry.Position, before []byte) {
					if wanted(common.BytesToHash(before)) {
						last = position
					}
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
		if last != 0 || err != nil {
			break
		}
	}
	return last, err
}

// eachKept visits the items of a list that are not after the position.
func (r *rewinding) eachKept(items []byte, visit func(entry.Position, []byte)) error {
	for len(items) > 0 {
		position, body, rest, err := cutItem(items)
		if err != nil || position > r.to {
			return err
		}
		visit(position, body)
		items = rest
	}
	return nil
}

// cutEpochs leaves the epoch that has the position as the last.
func (r *rewinding) cutEpochs() error {
	kept := 1
	for kept < len(r.next.epochs) && r.next.epochs[kept] < r.to {
		kept++
	}
	r.next.epochs = r.next.epochs[:kept]
	return r.batch.DeleteRange(epochKey(nil, r.next.epoch()+1), []byte{historySpace + 1}, nil)
}

func (r *rewinding) cutKeys() error {
	for key, k := range r.keys {
		if err := errors.Join(r.cutVersions(&key), r.putNewest(&key, k.value), r.putOwner(&key, k)); err != nil {
			return err
		}
	}
	return nil
}

func (r *rewinding) cutVersions(key *entry.Key) error {
	epoch := r.next.epoch()
	return r.iterate(versionsKey(nil, epoch, key, r.to+1), versionsKey(nil, epoch, key, entry.Forever), func(it *pebble.Iterator) (err error) {
		for ok := it.First(); ok && err == nil; ok = it.Next() {
			var kept []byte
			var last entry.Position
			err = r.eachKept(it.Value(), func(position entry.Position, before []byte) {
				kept, last = appendItem(kept, position, before), position
			})
			if err = errors.Join(err, r.batch.Delete(it.Key(), nil)); kept != nil {
				put(r.batch, versionsKey(nil, epoch, key, last), kept)
			}
		}
		return err
	})
}

func (r *rewinding) putNewest(key *entry.Key, value common.Hash) error {
	changed, err := r.lastChange(key, func(common.Hash) bool { return true })
	put(r.batch, newestKey(nil, key), (&version{changed, value}).append(nil))
	if value == zero {
		put(r.batch, appendKey(append(epochKey(nil, r.next.epoch()), zeroSpace), key), nil)
	}
	return err
}

func (r *rewinding) putOwner(key *entry.Key, k *undoneKey) error {
	if !k.emptied || !key.IsClearable() {
		return nil
	}
	if _, err := r.takeOwner(key); err != nil || k.value == zero {
		return err
	}
	return r.giveOwner(key, k.owner)
}

// cutPacks deletes those that reach beyond the position. What the first of them has before it becomes the open pack.
func (r *rewinding) cutPacks() error {
	h := &r.next
	h.lastResult, h.lastBlock, h.lastBlockHash = 0, 0, zero
	if h.tally.Results > 0 {
		h.lastResult = max(h.oldest, 1) - 1
	}
	var loggers []common.Address
	readKept := func(pack []byte) (bool, error) {
		loggers = nil
		return false, unpack(pack, 0, r.to, func(result protocol.Result, _ int) error {
			h.lastResult, h.lastBlock, h.lastBlockHash = result.Record.Position, result.Record.Block, result.Record.BlockHash
			loggers = r.appendLoggers(loggers, &result)
			return nil
		})
	}
	err := r.iterate(packKey(nil, 0), packKey(nil, r.to+1), func(it *pebble.Iterator) (err error) {
		if it.Last() {
			_, err = visitPack(it, readKept)
		}
		return err
	})
	if err != nil {
		return err
	}
	err = r.packs(r.head.Load(), r.to+1, func(cut []byte) (bool, error) {
		plain := slices.Clone(cut[:tallyBytes])
		err := r.eachKept(cut[tallyBytes:], func(position entry.Position, body []byte) { plain = appendItem(plain, position, body) })
		if err == nil && len(plain) > tallyBytes {
			_, err = readKept(plain)
			h.open = pack{last: h.lastResult, loggers: loggers, plain: plain}
		}
		return false, err
	})
	return errors.Join(err, r.batch.DeleteRange(packKey(nil, r.to+1), []byte{packSpace + 1}, nil))
}

// cutLoggers takes the deleted packs out of the lists of those in which each address has logged.
func (r *rewinding) cutLoggers() error {
	space := append(epochKey(nil, r.next.epoch()), logSpace)
	return r.iterate(space, append(epochKey(nil, r.next.epoch()), logSpace+1), func(it *pebble.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			address, last := it.Key()[len(space):][:common.AddressLength], it.Key()[len(space)+common.AddressLength:]
			if slices.Compare(last, appendPosition(nil, r.to)) <= 0 {
				continue
			}
			packs, err := parsePositions(nil, it.Value())
			if err := errors.Join(err, r.batch.Delete(it.Key(), nil)); err != nil {
				return err
			}
			if kept, _ := slices.BinarySearch(packs, r.to+1); kept > 0 {
				put(r.batch, logsKey(nil, r.next.epoch(), common.Address(address), packs[kept-1]), it.Value()[:8*kept])
			}
		}
		return nil
	})
}

// commit leaves the head, the open pack and the owners to the spill with which the store closes.
func (r *rewinding) commit() error {
	for who, total := range r.owners.credits {
		if total.position <= r.to {
			continue
		}
		if total = (credit{r.to, total.bytes - r.cleared[who]}); total.bytes > 0 {
			r.owners.applying.credits[who] = total
		} else if err := r.batch.Delete(who.key(), nil); err != nil {
			return err
		}
	}
	if err := r.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	r.owners.absorb()
	r.limitChecks(r.to)
	r.head.Store(&r.next)
	r.unsaved = true
	return nil
}
