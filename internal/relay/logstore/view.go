package logstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/rpc"
)

// A View is the archive at one moment. What has been pruned is rpc.Pruned, and
// what lies beyond its head is rpc.NotReady.
type View struct {
	layout
	Head protocol.Head

	archive    *Archive
	segments   []*segment
	points     *pebble.Iterator
	lastBatch  *entry.PackedBatch // of the entry that was read last
	batchBytes int                // of the batches in which it has read entries
	visited    int                // keys and attempts, by scans
	failure    error              // of the disk; it outranks any answer
}

// Read lends a view to the function. If it returns an error, whatever the function found is void.
func (a *Archive) Read(read func(*View) error) (err error) {
	a.mu.RLock()
	points, err := a.db.NewIter(nil)
	v := &View{layout: a.layout, Head: a.head, archive: a, segments: a.segments, points: points}
	a.views.Add(1)
	defer a.views.Add(-1)
	a.mu.RUnlock()
	if err != nil {
		return err
	}
	defer func() {
		v.fail(points.Close())
		err = cmp.Or(v.failure, err)
	}()
	return read(v)
}

func isDamage(err error) bool {
	return errors.Is(err, database.ErrDamaged) || database.IsCorruption(err)
}

func (v *View) fail(err error) {
	if err == nil {
		return
	}
	if isDamage(err) { // Pebble itself reports none in blob files
		v.archive.options.Damaged(err)
	}
	if tell := v.archive.options.Unknown; tell != nil && errors.Is(err, compat.ErrUnknown) {
		tell(fmt.Errorf("the relay's archive: %w", err))
	}
	v.failure = cmp.Or(v.failure, err)
}

// get lends a value until the next get.
func (v *View) get(k key) ([]byte, bool) {
	if v.failure != nil { // a damaged block is slow to fail
		return nil, false
	}
	if !v.points.SeekGE(k) || !bytes.Equal(v.points.Key(), k) {
		v.fail(v.points.Error())
		return nil, false
	}
	value, err := v.points.ValueAndErr()
	v.fail(err)
	return value, err == nil
}

// need is get for a key that the head and the layout vouch for.
func (v *View) need(k key) ([]byte, bool) {
	value, ok := v.get(k)
	if !ok {
		v.lacks(k)
	}
	return value, ok
}

// needFrom is need for the first key of k's table from k on.
func (v *View) needFrom(k key) ([]byte, bool) {
	if v.failure == nil && v.points.SeekGE(k) && bytes.HasPrefix(v.points.Key(), k[:prefixBytes]) {
		value, err := v.points.ValueAndErr()
		v.fail(err)
		return value, err == nil
	}
	v.fail(v.points.Error())
	v.lacks(k)
	return nil, false
}

func (v *View) lacks(k key) {
	if v.failure == nil {
		v.fail(fmt.Errorf("%w: the archive has lost key %x", database.ErrDamaged, []byte(k)))
	}
}

// expect fails the view unless a value has proved to be that of its key.
func (v *View) expect(isItsOwn bool, what string, number uint64) {
	if !isItsOwn {
		v.misplaced(what, number)
	}
}

// misplaced reports another key's value, such as a blob file of the same name and size from another archive gives.
func (v *View) misplaced(what string, name any) {
	if v.failure == nil {
		v.fail(fmt.Errorf("%w: the archive has something else in the place of %s %v", database.ErrDamaged, what, name))
	}
}

// ascend yields the keys from start on that share its first n bytes.
func (v *View) ascend(start key, n int) iter.Seq2[key, []byte] {
	return v.scan(start, start.end(n), (*pebble.Iterator).First, (*pebble.Iterator).Next)
}

// descend yields the keys from start up to, but without, end, the last first.
func (v *View) descend(start, end key) iter.Seq2[key, []byte] {
	return v.scan(start, end, (*pebble.Iterator).Last, (*pebble.Iterator).Prev)
}

func (v *View) scan(start, end key, first, next func(*pebble.Iterator) bool) iter.Seq2[key, []byte] {
	return func(yield func(key, []byte) bool) {
		it, err := v.points.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: start, UpperBound: end}})
		if err != nil {
			v.fail(err)
			return
		}
		for ok := first(it); ok; ok = next(it) {
			v.visited++
			value, err := it.ValueAndErr()
			if v.fail(err); v.failure != nil || !yield(it.Key(), value) {
				break
			}
		}
		v.fail(it.Close())
	}
}

func pruned[N ~uint64](what string, n, oldest N) error {
	return rpc.Errorf(rpc.Pruned, "%s %d has been pruned: the oldest that is kept is %d", what, n, oldest)
}

func beyond[N ~uint64](what string, n, newest N) error {
	return rpc.Errorf(rpc.NotReady, "%s %d has not arrived: the newest is %d", what, n, newest)
}
