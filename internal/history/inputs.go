package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// An outcome with more changes than this is indexed, so that a check is not quadratic.
const mostScannedChanges = 64

// checkBlock must pass before the present block's records are sealed.
func (r *replayer) checkBlock(ctx context.Context, ran *replayed) error {
	return cmp.Or(ran.contradiction, cmp.Or(r.checkInputs(ctx, ran.records)...))
}

// checkInputs compares the inputs of the present block's records with what their writers wrote, and returns an error or nil for each.
// Settlements state most inputs, and a wrong one need not show in any receipt. Yet every restore and archive host would take it.
//
// A writer that is in a gap, or can't be read, confirms nothing and stops nothing.
func (r *replayer) checkInputs(ctx context.Context, records []*segment.Record) []error {
	c := inputCheck{replayer: r, outcomes: map[entry.Position]*entry.Outcome{}, indexes: map[entry.Position]map[entry.Key]*entry.Change{}}
	failures := make([]error, len(records))
	for i, record := range records {
		failures[i] = c.check(ctx, record.Entry, record.Inputs)
	}
	return failures
}

type inputCheck struct {
	*replayer
	outcomes   map[entry.Position]*entry.Outcome // nil where one is not known
	indexes    map[entry.Position]map[entry.Key]*entry.Change
	storeFails bool
}

func (c *inputCheck) check(ctx context.Context, e *entry.Entry, inputs []common.Hash) error {
	for i := range e.Claims {
		claim := &e.Claims[i]
		if claim.Writer == 0 {
			continue
		}
		if written := c.written(ctx, claim); written != nil && written.After != inputs[0] {
			return fmt.Errorf("an input of position %d, in block %d, differs from what was written: this node computes that position %d left %x in a key of %s, but the settlement has %x",
				e.Position, e.Block, claim.Writer, written.After, claim.Address, inputs[0])
		}
		inputs = inputs[1:]
	}
	return nil
}

// written returns what a claim's writer did to its key, or nil if that is not known.
func (c *inputCheck) written(ctx context.Context, claim *entry.Claim) *entry.Change {
	p := claim.Writer
	o, tried := c.outcomes[p]
	if !tried {
		var isRecent bool
		if o, isRecent = c.recent(p); !isRecent && !c.storeFails {
			var err error
			o, err = c.runSealed(ctx, p)
			c.storeFails = err != nil && !errors.Is(err, errInputLost) // so that it does not wait for each
		}
		c.outcomes[p] = o
	}
	switch {
	case o == nil:
		return nil
	case len(o.Changes) <= mostScannedChanges:
		return o.Find(&claim.Key)
	case c.indexes[p] == nil:
		c.indexes[p] = map[entry.Key]*entry.Change{}
		for i := range o.Changes {
			c.indexes[p][o.Changes[i].Key] = &o.Changes[i]
		}
	}
	return c.indexes[p][claim.Key]
}
