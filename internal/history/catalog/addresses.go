package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// Versions 1 to 3 did not index the addresses that a transaction touches, version 4 left some recipients out, and segments never change. So the blocks of their rules get
// address indexes beside their segments. Those are merged like other indexes, but never copied or mended: one that is lost or damaged is made again.
// Where there is none yet, a search reads every record.

type addressIndexes struct {
	listed  atomic.Pointer[[]segment.Ref] // chained; nil once one has been found to be gone or damaged
	damaged sync.Map                      // of segment.Ref, until they are deleted
	// firstNew is what firstSelfIndexed returns, once no segment that comes later can change that. Until then it is 0.
	firstNew atomic.Uint64
	isTidy   atomic.Bool // segment.Addresses4 has been emptied
}

// note takes the error of reading an address index.
func (a *addressIndexes) note(ref segment.Ref, err error) {
	if errors.Is(err, segment.ErrDamaged) {
		a.damaged.Store(ref, true)
	}
	if errors.Is(err, segment.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		a.listed.Store(nil)
	}
}

// firstSelfIndexed returns a position from which on no segment has a block from before compat.IndexedRecipients.
func (c *Catalog) firstSelfIndexed(ctx context.Context, s *contents) (_ entry.Position, failure error) {
	if known := c.addresses.firstNew.Load(); known != 0 {
		return entry.Position(known), nil
	}
	isNew := func(i int) bool {
		b, err := readAny(ctx, c, s.segments[i], func(f *segment.File) (*segment.Block, error) { return f.Block(ctx, s.segments[i].FirstBlock) })
		failure = cmp.Or(failure, err)
		return err == nil && b.Rules.Has(compat.IndexedRecipients)
	}
	i := 0
	if len(s.segments) > 0 && !isNew(0) {
		i = sort.Search(len(s.segments), isNew)
	}
	if failure != nil || i == len(s.segments) {
		return s.end().Last + 1, failure
	}
	found := s.segments[i]
	if followsNoGap := s.before(found.LastBlock).LastBlock+1 >= found.FirstBlock; followsNoGap {
		c.addresses.firstNew.Store(uint64(found.First))
	}
	return found.First, nil
}

// addressIndexWith returns the address index of a position that needs one, if that has been made.
func (c *Catalog) addressIndexWith(ctx context.Context, p entry.Position) (_ segment.Ref, ok bool, _ error) {
	if listed := c.addresses.listed.Load(); listed != nil {
		if ref, ok := covering(*listed, p); ok {
			return ref, true, nil
		}
	}
	listed, err := c.listAddressIndexes(ctx)
	ref, ok := covering(listed, p)
	return ref, ok, err
}

// listAddressIndexes returns them chained. It deletes those that are damaged, or part of a larger one.
func (c *Catalog) listAddressIndexes(ctx context.Context) ([]segment.Ref, error) {
	all, err := c.list(ctx, segment.Addresses, "")
	if err != nil {
		return nil, err
	}
	chained := chain(slices.DeleteFunc(slices.Clone(all), func(r segment.Ref) bool {
		_, isDamaged := c.addresses.damaged.LoadAndDelete(r)
		return isDamaged
	}))
	for _, ref := range all {
		if !slices.Contains(chained, ref) {
			if err := c.store.Delete(ctx, ref.Name()); err != nil {
				return nil, c.explain(err)
			}
		}
	}
	c.addresses.listed.Store(&chained)
	return chained, nil
}

// IndexAddresses makes or merges one address index, newest blocks first, and reports whether there was anything to do.
// A new index takes no more segments once it has so many postings.
func (c *Catalog) IndexAddresses(ctx context.Context, postings int) (worked bool, _ error) {
	s := c.current.Load()
	firstNew, err := c.firstSelfIndexed(ctx, s)
	old := s.segments[:sort.Search(len(s.segments), func(i int) bool { return s.segments[i].First >= firstNew })]
	if hasSwitched := len(old) < len(s.segments); err == nil && hasSwitched {
		err = c.deleteVersion4Indexes(ctx)
	}
	if err != nil || len(old) == 0 {
		return false, err
	}
	indexes, err := c.listAddressIndexes(ctx)
	if err != nil {
		return false, err
	}
	if parts := c.mergeable(indexes, All); parts != nil {
		return true, c.mergeInto(ctx, c.store, s, parts)
	}

	var index segment.AddressIndex
	var first, last segment.Ref
	cutOff := c.unlinked(s).First
	for _, ref := range slices.Backward(old) {
		isWanted := len(gapsIn(indexes, ref.FirstBlock, ref.LastBlock)) > 0 && !c.isDamaged(ref) && ref.LastBlock >= cutOff
		isBegun := last != segment.Ref{}
		if isBegun && (!isWanted || ref.LastBlock+1 < first.FirstBlock || index.Postings() >= postings) {
			break
		} else if !isWanted {
			continue
		}
		if err := c.Linked().EachIn(ctx, ref.First, ref.Last, func(r *segment.Record) bool { index.Add(r); return true }); err != nil {
			return true, err
		}
		first, last = ref, cmp.Or(last, ref)
	}
	if last == (segment.Ref{}) {
		return false, nil
	}
	return true, c.putAddressIndex(ctx, &index, first, last)
}

// deleteVersion4Indexes is for when no node can go back to that version.
func (c *Catalog) deleteVersion4Indexes(ctx context.Context) error {
	if c.addresses.isTidy.Load() {
		return nil
	}
	listed, err := c.store.List(ctx, segment.Addresses4, "")
	for i := 0; i < len(listed) && err == nil; i++ {
		err = c.store.Delete(ctx, listed[i].Name)
	}
	c.addresses.isTidy.Store(err == nil)
	return c.explain(err)
}

func (c *Catalog) putAddressIndex(ctx context.Context, index *segment.AddressIndex, first, last segment.Ref) error {
	var ends [2]*segment.File
	for i, ref := range []segment.Ref{first, last} {
		var err error
		if ends[i], err = c.open(ctx, ref); err != nil {
			return c.blame(ref, err)
		}
	}
	data, err := index.Finish(ctx, ends[0], ends[1])
	if err != nil {
		return c.blame(first, err)
	}
	ref := segment.Ref{FirstBlock: first.FirstBlock, LastBlock: last.LastBlock, First: first.First, Last: last.Last, Level: 1, OnlyAddresses: true, ID: rand.Uint64(), Log: last.Log}
	return c.explain(c.store.Put(ctx, ref.Name(), bytes.NewReader(data), int64(len(data))))
}
