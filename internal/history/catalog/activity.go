package catalog

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// A ReceiptFunc returns a record's Receipt, with its reason if the record has left that out.
type ReceiptFunc func(context.Context, *segment.Record) (*entry.Outcome, error)

// Activity answers protocol.FindActivity. Once it has searched one position it does not fail: the page ends before whatever can't be read.
func (c *Catalog) Activity(ctx context.Context, request *protocol.FindActivityRequest, receiptOf ReceiptFunc) (*protocol.FindActivityReply, error) {
	if n := len(request.Addresses); n == 0 || n > protocol.MostActivityAddresses || request.Limit < 1 || request.IsDone() {
		return nil, rpc.Errorf(rpc.Invalid, "a search needs a range, a limit, and from 1 to %d addresses", protocol.MostActivityAddresses)
	}
	p := &activityPage{rest: *request, receiptOf: receiptOf, began: time.Now()}
	p.rest.First = max(p.rest.First, 1)
	for _, address := range request.Addresses {
		p.terms = append(p.terms, segment.TermsOf(request.Relation, address)...)
	}
	var err error
	for more := true; more; more = err == nil && !p.isFull() && !p.rest.IsDone() {
		_, err = persist(ctx, c, func(s *contents) (bool, error) { return true, c.extend(ctx, s, p) })
	}
	if p.Through == 0 {
		return nil, err
	}
	p.WorkMicros = time.Since(p.began).Microseconds()
	return &p.FindActivityReply, nil
}

type activityPage struct {
	protocol.FindActivityReply
	rest  protocol.FindActivityRequest // what follows Through
	terms []segment.Term
	began time.Time
	bytes int

	receiptOf ReceiptFunc
}

func (p *activityPage) isFull() bool {
	return len(p.Transactions) == p.rest.Limit || p.bytes >= limits.PageBytes || time.Since(p.began) > searchTime
}

func (p *activityPage) pass(position entry.Position) {
	p.Through = position
	p.rest.Pass(position)
}

func (p *activityPage) add(ctx context.Context, r *segment.Record) error {
	if slices.ContainsFunc(p.rest.Addresses, func(a common.Address) bool { return r.Has(p.rest.Relation, a) }) {
		receipt, err := p.receiptOf(ctx, r)
		if err != nil {
			return err
		}
		s := protocol.Summarize(r.Entry, true)
		s.Verdict, s.GasUsed = r.Verdict, r.GasUsed
		p.Transactions, p.Receipts, p.bytes = append(p.Transactions, s), append(p.Receipts, receipt), p.bytes+s.Msgsize()+receipt.Msgsize()
	}
	p.pass(r.Entry.Position)
	return nil
}

// extend moves the page on by at least one position, within the index that has the next.
func (c *Catalog) extend(ctx context.Context, s *contents, p *activityPage) error {
	first, last, next := p.rest.First, p.rest.Last, p.rest.First
	if p.rest.NewestFirst {
		next = last
	}
	if next > s.end().Last {
		return unsealed("position", uint64(next))
	}
	index, ok := covering(s.indexes, next)
	if !ok {
		return missing("position", uint64(next))
	}
	indexes := []segment.Ref{index}
	if p.rest.Relation != protocol.MovesTokens { // every version has posted the topics
		firstNew, err := c.firstSelfIndexed(ctx, s)
		if err != nil {
			return err
		}
		if next >= firstNew {
			first = max(first, firstNew)
		} else if index, ok, err = c.addressIndexWith(ctx, next); err != nil {
			return err
		} else if !ok {
			return c.scan(ctx, s, p, next)
		} else {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		first, last = max(first, index.First), min(last, index.Last)
	}

	// Each position may be in another page of records, so it takes no more than the page has room for, but for a few that may not match.
	wanted := min(p.rest.Limit-len(p.Transactions)+4, stepPositions)
	positions, through, err := c.searchEitherWay(ctx, indexes, p.terms, uint64(first), uint64(last), wanted, p.rest.NewestFirst)
	if err != nil {
		return err
	}
	if len(positions) > wanted {
		positions, through = positions[:wanted], positions[wanted-1]
	}
	return c.look(ctx, p, positions, entry.Position(through))
}

// scan is extend without an index, within the segment that has the next position.
func (c *Catalog) scan(ctx context.Context, s *contents, p *activityPage, next entry.Position) error {
	ref, err := s.withPosition(next)
	if err != nil {
		return err
	}
	reach := entry.Position(stepPositions)
	first, last := max(p.rest.First, ref.First, next-min(next, reach)), min(p.rest.Last, ref.Last, next+reach)
	positions := consecutive(uint64(first), uint64(last))
	if p.rest.NewestFirst {
		slices.Reverse(positions)
	}
	return c.look(ctx, p, positions, entry.Position(positions[len(positions)-1]))
}

// look moves the page on over some positions, which are all that may match up to through.
func (c *Catalog) look(ctx context.Context, p *activityPage, positions []uint64, through entry.Position) error {
	var failure error
	more := true
	err := c.Each(ctx, positions, func(r *segment.Record) bool {
		if failure = c.Undisputed(r.Entry.Position, r.Entry.Position); failure == nil {
			failure = p.add(ctx, r)
		}
		more = failure == nil && !p.isFull()
		return more
	})
	if more && err == nil {
		p.pass(through)
	}
	return cmp.Or(err, failure)
}

// covering returns the first of some chained objects that has a position.
func covering(chained []segment.Ref, p entry.Position) (_ segment.Ref, ok bool) {
	i := sort.Search(len(chained), func(i int) bool { return chained[i].Last >= p })
	if i == len(chained) || chained[i].First > p {
		return segment.Ref{}, false
	}
	return chained[i], true
}
