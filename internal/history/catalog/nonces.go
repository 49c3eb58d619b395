package catalog

import (
	"cmp"
	"context"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// Nonce returns an account's next after a position. first is its nonce at the genesis.
//
// If history has lost or dropped the account's last transaction, this goes by its next one, or else by atEnd, which gives the nonce at
// the end of a segment. Transactions between the two that are gone too are counted in the index.
func (c *Catalog) Nonce(ctx context.Context, sender common.Address, at entry.Position, first uint64, atEnd func(segment.Ref) (uint64, error)) (uint64, error) {
	sent, gone := c.Sent(ctx, sender, at)
	if rpc.CodeOf(gone) != rpc.Pruned {
		return max(sent, first), gone
	}
	return persist(ctx, c, func(s *contents) (uint64, error) {
		between, next, err := c.countGone(ctx, s, sender, at+1, s.end().Last)
		var later uint64
		if next != nil {
			later = next.NonceBefore(sender)
		} else if err == nil {
			later, err = atEnd(s.end())
		}
		if between == 0 || err != nil {
			return later, err
		}
		// Another account may have the same term, and an entry with authorizations may use several nonces. The counts then do not add up to the later nonce.
		before, _, err := c.countGone(ctx, &contents{indexes: s.indexes}, sender, 1, at)
		if err == nil && first+before+between != later {
			err = gone
		}
		return first + before, err
	})
}

// countGone returns the first entry from first to last that raises an account's nonce and is in a segment, if any.
// It counts the earlier positions that the account's term leads to, and that are in no segment.
func (c *Catalog) countGone(ctx context.Context, s *contents, sender common.Address, first, last entry.Position) (count uint64, kept *entry.Entry, _ error) {
	for _, index := range s.indexes {
		for end := min(index.Last, last); index.First <= first && first <= end; {
			positions, through, err := c.search(ctx, []segment.Ref{index}, []segment.Term{segment.Sender(sender)}, uint64(first), uint64(end), maxCandidates)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return 0, nil, err
			}
			for _, p := range positions {
				if !s.hasPosition(entry.Position(p)) {
					count++
				} else if r, err := c.Record(ctx, entry.Position(p)); err != nil {
					return 0, nil, err
				} else if r.Entry.NextNonce(sender) != 0 {
					return count, r.Entry, nil
				}
			}
			first = entry.Position(through) + 1
		}
	}
	if first <= last {
		return 0, nil, missing("position", uint64(first))
	}
	return count, nil, nil
}

func (s *contents) hasPosition(p entry.Position) bool {
	i := sort.Search(len(s.segments), func(i int) bool { return s.segments[i].Last >= p })
	return i < len(s.segments) && s.segments[i].First <= p
}

// Sent returns one more than the nonce of an account's last transaction or valid authorization up to a position, or 0 if it had sent none.
func (c *Catalog) Sent(ctx context.Context, sender common.Address, at entry.Position) (uint64, error) {
	return persist(ctx, c, func(s *contents) (uint64, error) {
		if at > s.end().Last {
			return 0, unsealed("position", uint64(at))
		}
		// It searches backwards. Everything after rest has been searched.
		for i, rest := len(s.indexes)-1, at; rest > 0; {
			for i >= 0 && s.indexes[i].First > rest {
				i--
			}
			if i < 0 || s.indexes[i].Last < rest {
				return 0, missing("position", uint64(rest))
			}
			p, err := read(ctx, c, s.indexes[i], func(f *segment.File) (uint64, error) { return f.Last(ctx, segment.Sender(sender), uint64(rest)) })
			if err != nil {
				return 0, err
			}
			if p == 0 {
				rest = s.indexes[i].First - 1
				continue
			}
			r, err := c.Record(ctx, entry.Position(p))
			if err != nil {
				return 0, err
			}
			if next := r.Entry.NextNonce(sender); next != 0 {
				return next, nil
			}
			rest = entry.Position(p) - 1 // another account has the same term
		}
		return 0, nil
	})
}
