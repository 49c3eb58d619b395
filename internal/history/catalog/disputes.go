package catalog

import (
	"context"
	"fmt"
	"strings"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// A dispute says that a sealed receipt is not the one that its client was given. It is an empty object beside the notes of damage.
// Whatever copies segments to another store copies the disputes first. One names its record's block and log, so a Lineage judges it as it does the record.
type dispute struct {
	position   entry.Position
	block, log uint64
}

const disputeFormat = damageNotes + "/receipt-%d-%d-%016x"

func (d dispute) name() string { return fmt.Sprintf(disputeFormat, d.position, d.block, d.log) }

func parseDispute(name string) (d dispute, ok bool) {
	_, err := fmt.Sscanf(name, disputeFormat, &d.position, &d.block, &d.log)
	return d, err == nil && d.name() == name
}

// Dispute notes that the receipt in a sealed record is not the one that its client was given.
// The record stays in use for replays, which run its entry again. ShareDamage makes the note last.
func (c *Catalog) Dispute(r *segment.Record) {
	if later := c.Segments(r.Entry.Block - 1); len(later) > 0 {
		c.disputed.LoadOrStore(dispute{r.Entry.Position, r.Entry.Block, later[0].Log}, false)
	}
}

// Undisputed fails if a receipt from first to last is disputed. Nothing of such a receipt may reach a client.
func (c *Catalog) Undisputed(first, last entry.Position) error {
	for key := range c.disputed.Range {
		if p := key.(dispute).position; first <= p && p <= last {
			return rpc.Errorf(rpc.Pruned, "pruned history unavailable: the receipt that history has at position %d differs from the one given", p)
		}
	}
	return nil
}

// Disputes returns the names of those that the catalog knows.
func (c *Catalog) Disputes() (names []string) {
	for key := range c.disputed.Range {
		names = append(names, key.(dispute).name())
	}
	return names
}

// shareDisputes is ShareDamage for disputes. One ends only when an operator deletes its note.
func (c *Catalog) shareDisputes(ctx context.Context, notes map[string]bool) {
	for d, noted := range c.disputed.Range {
		switch note := d.(dispute).name(); {
		case noted == true && !notes[note]:
			c.disputed.Delete(d)
		case noted == false && AddDisputes(ctx, c.store, note) == nil: // or else the next call tries again
			c.disputed.Store(d, true)
		}
	}
	for note := range notes {
		if d, ok := parseDispute(note); ok {
			c.disputed.Store(d, true)
		}
	}
}

// takeDisputes adds those of another node to the catalog and its store.
func (c *Catalog) takeDisputes(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	notes, err := c.listNotes(ctx) // not c.disputed: the store may have been lost since
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for i := 0; i < len(names) && err == nil; i++ {
		if d, ok := parseDispute(names[i]); ok && !notes[names[i]] {
			c.disputed.Store(d, false)
			err = c.explain(AddDisputes(ctx, c.store, names[i]))
		}
	}
	return err
}

// AddDisputes gives a store some that a catalog has named.
func AddDisputes(ctx context.Context, store objects.Store, names ...string) error {
	for _, name := range names {
		if err := store.Put(ctx, name, strings.NewReader(""), 0); err != nil {
			return err
		}
	}
	return nil
}

// CopyDisputes gives a store those of another, and the notes of its seams.
func CopyDisputes(ctx context.Context, from, to objects.Store) error {
	listed, err := from.List(ctx, damageNotes, "")
	for i := 0; i < len(listed) && err == nil; i++ {
		_, isDispute := parseDispute(listed[i].Name)
		if _, isSeam := parseSeam(listed[i].Name); isDispute || isSeam {
			err = AddDisputes(ctx, to, listed[i].Name)
		}
	}
	return err
}
