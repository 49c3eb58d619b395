package history

import (
	"context"
	"errors"
	"fmt"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// errGivenUp means that a block has a contradiction, and that the operator has dropped it so that sealing can go on.
var errGivenUp = errors.New("the block is given up")

// A comparer compares every record with its settlement, which describes the receipt that a gateway gave out.
//
// If they differ, some node is faulty, and history can't tell which. So the writer stops, and drops all that it has
// not stored yet. The next writer tries again, and gets past the block if the fault was this one's.
type comparer struct {
	*historian
	// unsettled has the present writer's records that await their settlements. The sequencers bound their number.
	unsettled map[entry.Position]summary
	// contradicted has the blocks in which a difference has been found.
	contradicted map[uint64]bool
}

func newComparer(h *historian) *comparer {
	return &comparer{h, map[entry.Position]summary{}, map[uint64]bool{}}
}

// A summary is what a settlement should say of a record.
type summary struct {
	block uint64
	entry.Settlement
}

func summarize(r *segment.Record) summary {
	return summary{r.Entry.Block, r.Receipt().Settlement(r.Entry.Sender, r.Entry.Nonce)}
}

func (c *comparer) givenUp(block uint64) bool {
	return c.contradicted[block] && block < c.env.Cluster.History.DroppedBeforeBlock
}

func (own summary) agrees(given *entry.Settlement) bool {
	// A void gives no receipt, so the sequencers' own settlements of voids have no checksum.
	sameReceipt := given.Verdict == entry.Void || given.Receipt == own.Receipt
	return given.Verdict == own.Verdict && given.GasUsed == own.GasUsed && sameReceipt
}

func (c *comparer) compare(own summary, given *entry.Settlement) error {
	if own.agrees(given) {
		return nil
	}
	describe := func(s *entry.Settlement) string {
		return fmt.Sprintf("verdict %d, gas %d and logs with checksum %016x", s.Verdict, s.GasUsed, s.Receipt)
	}
	err := fmt.Errorf("the receipt at position %d, in block %d, differs from the one given: this node computes %s, but the settlement has %s",
		given.Position, own.block, describe(&own.Settlement), describe(given))
	c.contradicted[own.block] = true
	c.metrics.contradictions.Inc()
	c.env.Log.Error("history contradicts the log", "error", err)
	return err
}

// compareBlock compares a block's records with the settlements that came in time, and remembers the others.
func (c *comparer) compareBlock(b *block, records []*segment.Record) (err error) {
	for i := 0; i < len(records) && err == nil; i++ {
		if b.notes[i] == nil {
			c.unsettled[records[i].Entry.Position] = summarize(records[i])
		} else {
			err = c.compare(summarize(records[i]), b.notes[i])
		}
	}
	if c.givenUp(b.Number) {
		return errGivenUp
	}
	return err
}

// compareLate compares settlements with the records of earlier blocks, which may be sealed already.
// A sealed one that differs is given to no client from then on.
func (c *comparer) compareLate(ctx context.Context, late []*entry.Settlement) error {
	for _, given := range late {
		own, known := c.unsettled[given.Position]
		delete(c.unsettled, given.Position)
		if known && own.agrees(given) {
			continue
		}
		r, err := c.catalog.Record(ctx, given.Position)
		switch code := rpc.CodeOf(err); {
		case err == nil:
			sealed := summarize(r)
			if !sealed.agrees(given) {
				c.catalog.Dispute(r)
			}
			if !known {
				own = sealed
			}
		case code != rpc.Pruned && code != rpc.NotReady:
			return err
		case !known:
			continue // it is in a gap, so no receipt is stored
		}
		if c.givenUp(own.block) {
			continue
		}
		if err := c.compare(own, given); err != nil {
			return err
		}
	}
	return nil
}
