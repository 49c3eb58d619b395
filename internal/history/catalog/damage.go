package catalog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// damageNotes is a store's directory with an empty object for each segment that has been found damaged.
// So the finding outlasts the process that made it, and reaches the other nodes of a shared store.
const damageNotes = "damaged"

func noteOf(ref segment.Ref) string { return damageNotes + "/" + path.Base(ref.Name()) }

func (c *Catalog) listNotes(ctx context.Context) (map[string]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	listed, err := c.store.List(ctx, damageNotes, "")
	notes := map[string]bool{}
	for _, object := range listed {
		notes[object.Name] = true
	}
	return notes, c.explain(err)
}

// ShareDamage notes in the store which segments this catalog has found damaged, and learns what others have noted or put right.
func (c *Catalog) ShareDamage(ctx context.Context) error {
	notes, err := c.listNotes(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for key, noted := range c.damaged.Range {
		switch ref := key.(segment.Ref); {
		case ref.Level > 0: // an index is replaced without anybody's help, and holds no pruning back
		case noted == true && !notes[noteOf(ref)]:
			c.damaged.Delete(ref)
		case noted == false && c.store.Put(ctx, noteOf(ref), strings.NewReader(""), 0) == nil: // or else the next call tries again
			c.damaged.CompareAndSwap(ref, false, true)
		}
	}
	for note := range notes {
		name := segment.Segments + "/" + path.Base(note)
		ref, ok := segment.ParseRef(name, 0)
		if !ok {
			continue
		}
		if later := c.Segments(ref.LastBlock - 1); len(later) > 0 && later[0].Name() == name {
			c.damaged.Store(later[0], true)
		} else if _, err := c.store.Read(ctx, name, 0, 1); errors.Is(err, fs.ErrNotExist) {
			_ = c.store.Delete(ctx, note) // the next call tries again
		}
	}
	return nil
}

// Recheck reads the damaged objects again, and forgets the damage of those that are whole now.
// It mends a segment whose damage is all in its index.
func (c *Catalog) Recheck(ctx context.Context) {
	for _, ref := range c.Damaged() {
		switch err := c.readWhole(ctx, ref, nil); {
		case err == nil:
			if c.acquit(ctx, ref) == nil && ref.Level > 0 {
				_ = c.refreshMerged(ctx) // or else the next listing puts it to use again
			}
		case errors.Is(err, fs.ErrNotExist) && slices.Contains(c.Segments(ref.LastBlock-1), ref):
			_ = c.relist(ctx) // likewise
		case ref.Level == 0 && segment.VerifyIndex(ctx, &source{c, ref, ref.Name()}, ref.Bytes, nil) != nil:
			_ = c.reindex(ctx, ref) // or else it stays damaged
		}
	}
}

// reindex builds a segment again from its blocks, code and records. It stores that only if it has the checksum in the segment's name.
func (c *Catalog) reindex(ctx context.Context, ref segment.Ref) error {
	f, err := segment.Open(ctx, &source{c, ref, ref.Name()}, ref.Bytes) // what can be mended must not depend on a footer in memory
	if err != nil {
		return err
	}
	builder := segment.NewBuilder()
	for number := ref.FirstBlock; number <= ref.LastBlock; number++ {
		block, err := f.Block(ctx, number)
		if err != nil {
			return err
		}
		code, err := f.Code(ctx, number)
		records := make([]*segment.Record, block.Last+1-block.First)
		for i := 0; i < len(records) && err == nil; i++ {
			records[i], err = f.Record(ctx, block.First+entry.Position(i))
		}
		if err != nil {
			return err
		}
		builder.Add(block, records, code)
	}
	built, data := builder.Finish()
	if built.ID != ref.ID || built.Bytes != ref.Bytes {
		return segment.ErrDamaged
	}
	return c.Put(ctx, ref, data)
}

// Replace puts a segment in the place of a damaged one that has the same blocks. It is refused
// if what can still be read of that one is of another side of the log, since it may be the last copy of that side.
func (c *Catalog) Replace(ctx context.Context, bad, ref segment.Ref, data []byte) error {
	file, err := segment.Open(ctx, inMemory(data), ref.Bytes)
	if err != nil {
		return err
	}
	end, unreadable := c.EndOf(ctx, bad)
	if ref.First != bad.First || ref.Last != bad.Last || unreadable == nil && end.Hash != file.End().Hash {
		return fmt.Errorf("%w: %s is of another side than %s", entry.ErrFork, ref.Name(), bad.Name())
	}
	if err := c.Add(ctx, ref, data); err != nil {
		return err
	}
	if err := c.verify(ctx, ref, nil); err != nil || ref.Name() == bad.Name() {
		return err
	}
	return c.discard(ctx, bad)
}

// discard deletes a damaged segment for which others stand in.
func (c *Catalog) discard(ctx context.Context, bad segment.Ref) error {
	if err := c.store.Delete(ctx, bad.Name()); err != nil {
		return c.explain(err)
	}
	return c.Refresh(ctx, true)
}

// acquit forgets the damage of an object that is whole now.
func (c *Catalog) acquit(ctx context.Context, ref segment.Ref) error {
	if err := c.store.Delete(ctx, noteOf(ref)); err != nil {
		return c.explain(err)
	}
	c.damaged.Delete(ref)
	return nil
}
