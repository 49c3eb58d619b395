// Package catalog makes one history out of the objects in a store, and answers questions about it.
//
// The store's listing is all there is to know: no manifest has to be kept in step with it, and writers
// need no lock. Two may seal the same blocks in different segments, and either copy serves.
//
// Each segment has its own index. Merge joins those four at a time, so a search reads a number
// of indexes that grows with the logarithm of history's size.
//
// A read that needs more of a missing block than its index keeps fails, whether the block was lost or dropped. To give a block up only
// tells the catalog to stop reporting the gap and trying to fill it.
//
// Errors have the codes of package rpc: NotReady for what is not sealed yet, and Pruned for what is missing.
package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/singleflight"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/wait"
)

const (
	cachedFiles     = 4096
	cachedPageBytes = 128 << 20
	cachedCodeBytes = 64 << 20
)

// A Catalog is safe for concurrent use. It knows nothing until Refresh.
type Catalog struct {
	*state
	linkedOnly bool // see Linked
}

// state is what a catalog shares with its view.
type state struct {
	store   objects.Store
	genesis map[common.Hash][]byte

	droppedByFile atomic.Uint64 // see DroppedBefore
	droppedByNote atomic.Uint64 // it only rises, under the lock
	vouchedBefore uint64        // gaps before this block cut nothing off, by the operator's word

	listed atomic.Bool // until then, to have no segments says nothing about the store

	adding chan struct{} // a lock, so that a writer and a copy can't each add a side at once

	update   wait.Mutex
	current  atomic.Pointer[contents]
	damaged  sync.Map                           // from segment.Ref to whether the store has a note of it
	withheld sync.Map                           // of the segments that the store did not give to the last scrub, though it answered
	unknown  atomic.Pointer[error]              // see Unknown
	wholeAt  *lru.Cache[segment.Ref, time.Time] // when confirm last found an object whole

	anchors  sync.Map // of the hashes of batches that the running log is known to go on from: see Anchor
	disputes atomic.Pointer[[]dispute]

	addresses addressIndexes

	files   *lru.Cache[segment.Ref, *segment.File]
	pages   *lru.SizeConstrainedCache[pageKey, []byte]
	code    *lru.SizeConstrainedCache[common.Hash, []byte]
	loading singleflight.Group
}

// New returns the catalog of a store that lists one log's history and nothing else, as that of Lineage.In does.
func New(store objects.Store, file *cluster.File) *Catalog {
	c := &Catalog{state: &state{
		vouchedBefore: file.History.VouchedBeforeBlock,
		store:         store, genesis: map[common.Hash][]byte{},
		adding:  make(chan struct{}, 1),
		wholeAt: lru.NewCache[segment.Ref, time.Time](cachedFiles),
		files:   lru.NewCache[segment.Ref, *segment.File](cachedFiles),
		pages:   lru.NewSizeConstrainedCache[pageKey, []byte](cachedPageBytes),
		code:    lru.NewSizeConstrainedCache[common.Hash, []byte](cachedCodeBytes),
	}}
	for _, account := range file.Genesis {
		c.genesis[crypto.Keccak256Hash(account.Code)] = account.Code
	}
	c.droppedByFile.Store(file.History.DroppedBeforeBlock)
	c.current.Store(&contents{first: file.GenesisBlock + 1})
	c.disputes.Store(new([]dispute))
	return c
}

// A Gap is a run of blocks that history lacks.
type Gap struct{ First, Last uint64 }

// contents is the store at one moment. It never changes, but for what has been learnt of its links.
type contents struct {
	first    uint64        // the log's first block
	segments []segment.Ref // each begins and ends after the one before
	gaps     []Gap         // before and between those, from first on
	merged   []segment.Ref
	indexes  []segment.Ref // the fewest of segments and undamaged merged that cover the most blocks, in order

	overlapping []segment.Ref // the newest segments that share blocks with another

	linked sync.Map // of the objects that are known to be linked to the last segment
}

// chain sorts objects, and leaves out those whose blocks an earlier one covers.
func chain(refs []segment.Ref) []segment.Ref {
	slices.SortFunc(refs, func(a, b segment.Ref) int {
		return cmp.Or(cmp.Compare(a.FirstBlock, b.FirstBlock), cmp.Compare(b.LastBlock, a.LastBlock), cmp.Compare(b.Level, a.Level), cmp.Compare(a.ID, b.ID))
	})
	var reached uint64
	return slices.DeleteFunc(refs, func(r segment.Ref) bool {
		covered := r.LastBlock <= reached
		reached = max(reached, r.LastBlock)
		return covered
	})
}

// gapsIn returns the blocks from first to last that none of some chained objects covers.
func gapsIn(chained []segment.Ref, first, last uint64) (gaps []Gap) {
	for _, r := range chained {
		if r.FirstBlock > first && first <= last {
			gaps = append(gaps, Gap{first, min(r.FirstBlock-1, last)})
		}
		first = max(first, r.LastBlock+1)
	}
	if first <= last {
		gaps = append(gaps, Gap{first, last})
	}
	return gaps
}

// unindexed returns the blocks before the end in which no hash can be looked up.
func (s *contents) unindexed() []Gap { return gapsIn(s.indexes, s.first, s.end().LastBlock) }

// before returns the last segment that ends before a block, or zero if there is none.
func (s *contents) before(block uint64) segment.Ref {
	earlier := len(s.segments) - len(s.after(block-1))
	if earlier == 0 {
		return segment.Ref{}
	}
	return s.segments[earlier-1]
}

func (s *contents) end() segment.Ref {
	if len(s.segments) == 0 {
		return segment.Ref{}
	}
	return s.segments[len(s.segments)-1]
}

// after returns the segments that end after a block.
func (s *contents) after(block uint64) []segment.Ref {
	return s.segments[sort.Search(len(s.segments), func(i int) bool { return s.segments[i].LastBlock > block }):]
}

// install makes new contents current: the old with more segments, and with these merged indexes.
// Its cost does not grow with history as long as the segments follow the old ones. The lock is held.
func (c *Catalog) install(old *contents, added, merged []segment.Ref) {
	s := &contents{first: old.first, segments: old.segments, gaps: old.gaps, merged: merged}
	offered := slices.Concat(old.overlapping, added)
	if added = chain(added); len(added) > 0 && added[0].FirstBlock == old.end().LastBlock+1 {
		s.segments = append(s.segments, added...) // older contents do not see beyond their own length
		s.gaps = slices.Concat(s.gaps, gapsIn(added, added[0].FirstBlock, s.end().LastBlock))
	} else if len(added) > 0 {
		offered = append(offered, s.segments...)
		s.segments = chain(slices.Concat(s.segments, added))
		s.gaps = gapsIn(s.segments, s.first, s.end().LastBlock)
	}
	s.overlapping = newestOverlapping(offered, s.segments)
	var reached uint64
	for _, m := range chain(slices.DeleteFunc(slices.Clone(merged), c.isDamaged)) {
		for _, r := range s.after(reached) {
			if r.FirstBlock >= m.FirstBlock || reached+1 >= m.FirstBlock {
				break
			}
			s.indexes, reached = append(s.indexes, r), r.LastBlock
		}
		s.indexes, reached = append(s.indexes, m), max(reached, m.LastBlock)
	}
	s.indexes = chain(append(s.indexes, s.after(reached)...))
	c.current.Store(s)
}

// Refresh lists the store: all of it, or only what follows the known end.
func (c *Catalog) Refresh(ctx context.Context, all bool) error {
	c.update.Lock()
	defer c.update.Unlock()
	old := c.current.Load()
	var after string
	if all {
		old = &contents{first: old.first}
	} else if end := old.end(); end.LastBlock > 0 {
		after = end.Name()
	}
	added, err := c.list(ctx, segment.Segments, after)
	if err != nil {
		return err
	}
	merged, err := c.list(ctx, segment.Indexes, "")
	if err != nil {
		return err
	}
	if all { // after the segments, since the notes are written before those are copied or deleted
		noted, err := NotedDrop(ctx, c.store)
		if err := errors.Join(c.explain(err), c.refreshDisputes(ctx)); err != nil {
			return err
		}
		c.droppedByNote.Store(max(c.droppedByNote.Load(), noted))
	}
	for _, bad := range c.Damaged() { // forget those that have been deleted
		if bad.Level > 0 && !slices.Contains(merged, bad) || bad.Level == 0 && all && !slices.Contains(added, bad) {
			c.damaged.Delete(bad)
		}
	}
	c.install(old, added, merged)
	c.listed.Store(true)
	return nil
}

func (c *Catalog) list(ctx context.Context, directory, after string) (refs []segment.Ref, _ error) {
	listed, err := c.store.List(ctx, directory, after)
	for _, object := range listed {
		if r, ok := segment.ParseRef(object.Name, object.Bytes); ok {
			refs = append(refs, r)
		}
	}
	return refs, c.explain(err)
}

func (c *Catalog) explain(err error) error {
	if err != nil {
		return fmt.Errorf("history's store, %v: %w", c.store, err)
	}
	return nil
}

// Put stores a segment, or mends a damaged one. The caller vouches for its side of the log; otherwise see Add.
func (c *Catalog) Put(ctx context.Context, ref segment.Ref, data []byte) error {
	return c.put(ctx, ref, bytes.NewReader(data))
}

// put is Put for a segment or a merged index.
func (c *Catalog) put(ctx context.Context, ref segment.Ref, data io.Reader) error {
	if err := c.store.Put(ctx, ref.Name(), data, ref.Bytes); err != nil {
		return c.explain(err)
	}
	for _, bad := range c.Damaged() {
		if bad.Name() == ref.Name() {
			return errors.Join(c.acquit(ctx, bad), c.Refresh(ctx, true)) // its size may have changed
		}
	}
	if ref.Level > 0 {
		return c.refreshMerged(ctx)
	}
	c.update.Lock()
	defer c.update.Unlock()
	old := c.current.Load()
	c.install(old, []segment.Ref{ref}, old.merged)
	return nil
}

// FirstBlock returns the number of the log's first block, whether or not the store has it.
func (c *Catalog) FirstBlock() uint64 { return c.current.Load().first }

// End returns the last segment, or zero if there is none.
func (c *Catalog) End() segment.Ref { return c.current.Load().end() }

// Gaps returns the blocks before the end that are in no segment, but for those that the operator has dropped.
func (c *Catalog) Gaps() (gaps []Gap) {
	for _, gap := range c.current.Load().gaps {
		if gap.Last >= c.DroppedBefore() {
			gaps = append(gaps, Gap{max(gap.First, c.DroppedBefore()), gap.Last})
		}
	}
	return gaps
}

// Unindexed returns the blocks before the end, dropped or not, that no index covers.
// While there are any, the catalog never says that a hash is unknown.
func (c *Catalog) Unindexed() []Gap { return c.current.Load().unindexed() }

// Before returns the last segment that ends before a block, or zero if there is none.
func (c *Catalog) Before(block uint64) segment.Ref { return c.current.Load().before(block) }

// Intact returns the last segment before the first gap or damaged segment, or zero if there is none.
// What the operator has dropped does not count.
func (c *Catalog) Intact() segment.Ref {
	firstFault := c.End().LastBlock + 1
	if gaps := c.Gaps(); len(gaps) > 0 {
		firstFault = min(firstFault, gaps[0].First)
	}
	for _, bad := range c.Damaged() {
		if bad.Level == 0 && bad.LastBlock >= c.DroppedBefore() {
			firstFault = min(firstFault, bad.FirstBlock)
		}
	}
	return c.Before(firstFault)
}

// Has reports whether some segment holds a block.
func (c *Catalog) Has(block uint64) bool {
	later := c.Segments(block - 1)
	return len(later) > 0 && later[0].FirstBlock <= block
}

// Segments returns those that end after a block, in order. The caller must not change them.
func (c *Catalog) Segments(afterBlock uint64) []segment.Ref {
	return c.current.Load().after(afterBlock)
}

// Indexes is how many a search reads.
func (c *Catalog) Indexes() int { return len(c.current.Load().indexes) }

func (c *Catalog) isDamaged(ref segment.Ref) bool {
	_, bad := c.damaged.Load(ref)
	return bad
}

// Damaged returns the objects in which a read has found damage.
func (c *Catalog) Damaged() (refs []segment.Ref) {
	for ref := range c.damaged.Range {
		refs = append(refs, ref.(segment.Ref))
	}
	return refs
}
