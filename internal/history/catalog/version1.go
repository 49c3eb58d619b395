package catalog

import (
	"context"
	"fmt"
	"strings"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
)

// A dispute says that a sealed receipt differs from its settlement or from another run, which takes a node that computes wrongly.
// Only records of version 1 have any, since its writer sealed entries before their settlements came. Only an operator ends one.
//
// The note is an empty object beside the notes of damage. Whatever copies segments to another store copies the disputes first.
// A note names its record's block and log, so a Lineage judges the note as it does the record.
type dispute struct {
	position   entry.Position
	block, log uint64
}

const disputeFormat = damageNotes + "/receipt-%d-%d-%016x"

func (d dispute) name() string { return fmt.Sprintf(disputeFormat, d.position, d.block, d.log) }

func parseDispute(name string) (d dispute, ok bool) {
	ok = naming.Scan(name, disputeFormat, &d.position, &d.block, &d.log)
	return d, ok
}

func listDisputes(ctx context.Context, store objects.Store) (disputes []dispute, _ error) {
	notes, err := store.List(ctx, damageNotes, "")
	for _, note := range notes {
		if d, ok := parseDispute(note.Name); ok {
			disputes = append(disputes, d)
		}
	}
	return disputes, err
}

// Undisputed fails if a receipt from first to last is disputed. Nothing of such a receipt may reach a client.
// Its record stays in use for replays, which run the entry again.
func (c *Catalog) Undisputed(first, last entry.Position) error {
	for _, d := range *c.disputes.Load() {
		if first <= d.position && d.position <= last {
			return rpc.Errorf(rpc.Pruned, "pruned history unavailable: the receipt that history has at position %d differs from the one given", d.position)
		}
	}
	return nil
}

// Dispute notes that of a record in a log.
func (c *Catalog) Dispute(ctx context.Context, r *segment.Record, log uint64) error {
	return c.takeDisputes(ctx, []string{dispute{r.Entry.Position, r.Entry.Block, log}.name()})
}

func (c *Catalog) disputeNames() (names []string) {
	for _, d := range *c.disputes.Load() {
		names = append(names, d.name())
	}
	return names
}

// takeDisputes gives the store those of another node's disputes that it lacks.
func (c *Catalog) takeDisputes(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	notes, err := c.listNotes(ctx) // not the catalog's own list: the store may have been lost since
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, ok := parseDispute(name); ok && !notes[name] {
			if err := c.store.Put(ctx, name, strings.NewReader(""), 0); err != nil {
				return c.explain(err)
			}
		}
	}
	c.update.Lock()
	defer c.update.Unlock()
	return c.refreshDisputes(ctx)
}

// refreshDisputes lists the store's disputes. The lock is held.
func (c *Catalog) refreshDisputes(ctx context.Context) error {
	disputes, err := listDisputes(ctx, c.store)
	if err == nil {
		c.disputes.Store(&disputes)
	}
	return c.explain(err)
}

// CopyDisputes gives a store those of another.
func CopyDisputes(ctx context.Context, from, to objects.Store) error {
	disputes, err := listDisputes(ctx, from)
	for i := 0; i < len(disputes) && err == nil; i++ {
		err = to.Put(ctx, disputes[i].name(), strings.NewReader(""), 0)
	}
	return err
}
