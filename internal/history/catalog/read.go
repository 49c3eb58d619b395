package catalog

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// readsAtOnce hides the latency of a remote store from one question.
	readsAtOnce = 32
	// pagesAhead are read together, and must fit the cache several times over, unless one is large.
	pagesAhead     = 128
	recordsPerPage = 64
	largePageBytes = 512 << 10
	// maxCandidates bounds the places that one hash leads to in one index.
	maxCandidates = 1 << 12
)

func missing(what string, number uint64) error {
	return rpc.Errorf(rpc.Pruned, "pruned history unavailable: %s %d is no longer in history's store", what, number)
}

func unsealed(what string, number uint64) error {
	return rpc.Errorf(rpc.NotReady, "history has not sealed %s %d yet", what, number)
}

func (s *contents) withBlock(number uint64) (segment.Ref, error) {
	switch later := s.after(number - 1); {
	case len(later) == 0:
		return segment.Ref{}, unsealed("block", number)
	case later[0].FirstBlock > number:
		return segment.Ref{}, missing("block", number)
	default:
		return later[0], nil
	}
}

func (s *contents) withPosition(p entry.Position) (segment.Ref, error) {
	switch i := sort.Search(len(s.segments), func(i int) bool { return s.segments[i].Last >= p }); {
	case i == len(s.segments):
		return segment.Ref{}, unsealed("position", uint64(p))
	case s.segments[i].First > p:
		return segment.Ref{}, missing("position", uint64(p))
	default:
		return s.segments[i], nil
	}
}

// inSegment reads from the segment that find picks.
func inSegment[Key, T any](ctx context.Context, c *Catalog, find func(*contents, Key) (segment.Ref, error), get func(*segment.File, context.Context, Key) (T, error), key Key) (T, error) {
	return persist(ctx, c, func(s *contents) (value T, err error) {
		ref, err := find(s, key)
		if err != nil {
			return value, err
		}
		return read(ctx, c, ref, func(f *segment.File) (T, error) { return get(f, ctx, key) })
	})
}

// Block returns a block after the genesis.
func (c *Catalog) Block(ctx context.Context, number uint64) (*segment.Block, error) {
	if err := c.goneForGood(c.current.Load(), "block", number, func(oldest *segment.Ref) bool { return number < oldest.FirstBlock }); err != nil {
		return nil, err
	}
	return inSegment(ctx, c, (*contents).withBlock, (*segment.File).Block, number)
}

// Record returns the one at a position.
func (c *Catalog) Record(ctx context.Context, p entry.Position) (*segment.Record, error) {
	return inSegment(ctx, c, (*contents).withPosition, (*segment.File).Record, p)
}

// Each visits the records at some positions, which rise or fall, until visit returns false. A record
// may have megabytes, so only the one at hand is decoded; the pages of the next wait in the cache.
func (c *Catalog) Each(ctx context.Context, positions []uint64, visit func(*segment.Record) bool) error {
	for len(positions) > 0 {
		var ahead []uint64
		ahead, positions = nextPages(positions)
		c.prefetch(ctx, ahead)
		for _, p := range ahead {
			if r, err := c.Record(ctx, entry.Position(p)); err != nil || !visit(r) {
				return err
			}
		}
	}
	return nil
}

// EachIn is Each for the positions from first to last.
func (c *Catalog) EachIn(ctx context.Context, first, last entry.Position, visit func(*segment.Record) bool) error {
	return c.Each(ctx, consecutive(uint64(first), uint64(last)), visit)
}

// EachOf visits all of a block's records. They are that very block's, even if the store has meanwhile been given another side of the log.
func (c *Catalog) EachOf(ctx context.Context, block *segment.Block, visit func(*segment.Record)) error {
	ref, err := c.current.Load().withBlock(block.Number)
	if err != nil {
		return err
	}
	_, err = read(ctx, c, ref, func(f *segment.File) (bool, error) {
		if own, err := f.Block(ctx, block.Number); err != nil || own.Hash != block.Hash {
			return false, cmp.Or(err, entry.ErrFork)
		}
		for positions := consecutive(uint64(block.First), uint64(block.Last)); len(positions) > 0; {
			var ahead []uint64
			ahead, positions = nextPages(positions)
			c.prefetch(ctx, ahead)
			for _, p := range ahead {
				r, err := f.Record(ctx, entry.Position(p))
				if err != nil {
					return false, err
				}
				visit(r)
			}
		}
		return true, nil
	})
	return err
}

// nextPages splits off the positions that lie in about pagesAhead pages.
func nextPages(positions []uint64) (ahead, rest []uint64) {
	n := 1
	for span := uint64(0); n < len(positions) && span < pagesAhead*recordsPerPage; n++ {
		span += min(max(positions[n], positions[n-1])-min(positions[n], positions[n-1]), recordsPerPage)
	}
	return positions[:n], positions[n:]
}

// prefetch leaves any failure to the read that follows. Neighbours share a page, so each reader takes a run of them.
func (c *Catalog) prefetch(ctx context.Context, positions []uint64) {
	if len(positions) == 1 {
		return
	}
	var readers sync.WaitGroup
	for run := range slices.Chunk(positions, (len(positions)+readsAtOnce-1)/readsAtOnce) {
		readers.Go(func() {
			for _, p := range run {
				if bytes, err := inSegment(ctx, c, (*contents).withPosition, (*segment.File).Prefetch, entry.Position(p)); err != nil || bytes > largePageBytes {
					return
				}
			}
		})
	}
	readers.Wait()
}

func consecutive(first, last uint64) (all []uint64) {
	for n := first; n <= last; n++ {
		all = append(all, n)
	}
	return all
}

// search returns the values of any of the terms from first on, in order. They are all that these
// indexes have up to through, which is last unless some term has many in one of them.
func (c *Catalog) search(ctx context.Context, indexes []segment.Ref, terms []segment.Term, first, last uint64, limit int) (values []uint64, through uint64, _ error) {
	return c.searchEitherWay(ctx, indexes, terms, first, last, limit, false)
}

// searchEitherWay is search, or else its mirror image, which goes from last down to through.
func (c *Catalog) searchEitherWay(ctx context.Context, indexes []segment.Ref, terms []segment.Term, first, last uint64, limit int, down bool) (values []uint64, through uint64, _ error) {
	search := (*segment.File).Search
	if down {
		search = (*segment.File).SearchBack
	}
	found, ends := make([][]uint64, len(indexes)*len(terms)), make([]uint64, len(indexes)*len(terms))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i := range found {
		group.Go(func() (err error) {
			found[i], err = read(ctx, c, indexes[i/len(terms)], func(f *segment.File) (values []uint64, err error) {
				values, ends[i], err = search(f, ctx, terms[i%len(terms)], first, last, limit)
				return values, err
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, 0, err
	}
	values = slices.Concat(found...)
	slices.Sort(values)
	values = slices.Compact(values)
	if down {
		through = slices.Max(append(ends, first))
		slices.Reverse(values)
		return slices.DeleteFunc(values, func(v uint64) bool { return v < through }), through, nil
	}
	through = slices.Min(append(ends, last))
	return slices.DeleteFunc(values, func(v uint64) bool { return v > through }), through, nil
}

// lookUp passes each value of a hash's term to a function, which says whether it has what it wants. If it
// never does, lookUp succeeds only if it has searched every block up to through: "no such thing" must be certain.
func (c *Catalog) lookUp(ctx context.Context, t segment.Term, through uint64, take func(value uint64) (found bool, err error)) error {
	_, err := persist(ctx, c, func(s *contents) (found bool, err error) {
		indexes, unread := c.linkedIndexes(ctx, s) // an index that is unlinked or damaged matters only if the others don't have the hash
		for first, last := uint64(0), uint64(0); last != math.MaxUint64; first = last + 1 {
			var values []uint64
			for values, last, err = c.search(ctx, indexes, []segment.Term{t}, first, math.MaxUint64, maxCandidates); err != nil; {
				if !slices.ContainsFunc(indexes, c.isDamaged) {
					return false, err
				}
				unread, indexes = err, slices.DeleteFunc(slices.Clone(indexes), c.isDamaged)
				values, last, err = c.search(ctx, indexes, []segment.Term{t}, first, math.MaxUint64, maxCandidates)
			}
			for _, value := range values {
				switch some, err := take(value); {
				case rpc.CodeOf(err) == rpc.Pruned || errors.Is(err, segment.ErrDamaged) || errors.Is(err, errUnlinked):
					unread = err // likewise for a segment
				case err != nil:
					return false, err
				default:
					found = found || some
				}
			}
		}
		if !found && unread != nil {
			return false, unread
		}
		if gaps := s.unindexed(); !found && len(gaps) > 0 && gaps[0].First <= through {
			return false, c.noIndex(gaps)
		}
		if !found && s.end().LastBlock < through {
			return false, unsealed("block", through)
		}
		return found, nil
	})
	return err
}

// Attempts returns a transaction's, oldest first, or the latest that fit in a reply. It leaves out void ones that history has lost or dropped.
// Unless one of them has run, it fails if a block up to through is missing.
//
// It gives nothing of a later block, and neither does Locate. The caller has searched those in the log itself,
// and only a block that relays have pruned is known to be the log's: a later one may be of a fork's wrong side.
func (c *Catalog) Attempts(ctx context.Context, hash common.Hash, through uint64) (attempts []*entry.Entry, _ error) {
	size, ran := 0, false
	err := c.lookUp(ctx, segment.Transaction(hash), through, func(position uint64) (bool, error) {
		r, err := c.Record(ctx, entry.Position(position))
		if err != nil {
			return false, cmp.Or(c.positionGoneForGood(c.current.Load(), entry.Position(position)), err)
		}
		if r.Entry.Hash == hash && r.Entry.Block <= through && (attempts == nil || r.Entry.Position > attempts[len(attempts)-1].Position) {
			attempts, size, ran = append(attempts, r.Entry), size+r.Entry.Msgsize(), r.Verdict != entry.Void
		}
		for ; size > limits.ListBytes && len(attempts) > 1; attempts = slices.Delete(attempts, 0, 1) {
			size -= attempts[0].Msgsize()
		}
		return ran, nil
	})
	return attempts, err
}

// Locate finds a block by its hash, or by that of one of its system transactions. Block 0 means none.
func (c *Catalog) Locate(ctx context.Context, hash common.Hash, through uint64) (number uint64, _ error) {
	err := c.lookUp(ctx, segment.InBlock(hash), through, func(candidate uint64) (has bool, err error) {
		if number == 0 && candidate <= through {
			if has, err = c.blockHas(ctx, candidate, hash); has {
				number = candidate
			}
		}
		return number != 0, err
	})
	return number, err
}

func (c *Catalog) blockHas(ctx context.Context, number uint64, hash common.Hash) (bool, error) {
	block, err := c.Header(ctx, number)
	if err != nil || block.Ancestry.Hash() == hash || entry.Opening(number, block.Ancestry).Hash == hash {
		return err == nil, err
	}
	for p := block.First; p <= block.Last; p++ {
		if entry.Voided(block.Rules, p).Hash == hash {
			return true, nil
		}
	}
	return false, nil
}

// Code returns the code with a hash, if the genesis or a sealed block has it.
func (c *Catalog) Code(ctx context.Context, hash common.Hash) (code []byte, _ error) {
	if code, ok := c.genesis[hash]; ok {
		return code, nil
	}
	if code, ok := c.code.Get(hash); ok {
		return code, nil
	}
	err := c.lookUp(ctx, segment.Code(hash), 0, func(number uint64) (bool, error) {
		if code != nil {
			return true, nil
		}
		all, err := inSegment(ctx, c, (*contents).withBlock, (*segment.File).Code, number)
		if k := slices.IndexFunc(all, func(one []byte) bool { return crypto.Keccak256Hash(one) == hash }); k >= 0 {
			code = all[k]
		}
		return code != nil, err
	})
	if code == nil && err == nil {
		err = rpc.Errorf(rpc.Pruned, "history has no code with hash %s", hash)
	}
	if err == nil {
		c.code.Add(hash, code)
	}
	return code, err
}
