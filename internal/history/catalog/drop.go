package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/platform/objects"
)

// A dropNote is an empty object which says that the operator has given up a log's blocks before one.
// It lies in the store, so it goes wherever the gap does, and no cluster file has to be kept in step.
type dropNote struct{ before, log uint64 }

const (
	// DropNotes is their directory.
	DropNotes      = "dropped"
	dropNoteFormat = DropNotes + "/%012d-%016x"
)

func (d dropNote) name() string { return fmt.Sprintf(dropNoteFormat, d.before, d.log) }

func parseDropNote(name string) (d dropNote, ok bool) {
	ok = naming.Scan(name, dropNoteFormat, &d.before, &d.log)
	return d, ok && d.before > 0
}

// NoteDrop records in a store that the operator has given up a log's blocks before one.
func NoteDrop(ctx context.Context, store objects.Store, before, log uint64) error {
	if before <= 1 {
		return nil
	}
	return store.Put(ctx, dropNote{before, log}.name(), strings.NewReader(""), 0)
}

// NotedDrop returns the furthest block that NoteDrop has recorded in a store, or 0.
func NotedDrop(ctx context.Context, store objects.Store) (before uint64, _ error) {
	notes, err := store.List(ctx, DropNotes, "")
	for _, note := range notes {
		if d, ok := parseDropNote(note.Name); ok {
			before = max(before, d.before)
		}
	}
	return before, err
}

// DroppedBefore returns the first block that the operator wants kept, by the cluster file or by the store's notes. No read may depend on it.
func (c *Catalog) DroppedBefore() uint64 {
	return max(c.droppedByFile.Load(), c.droppedByNote.Load(), c.FirstBlock())
}

// KeepWhatIsLeft takes back the cluster file's word for all blocks after the last gap.
func (c *Catalog) KeepWhatIsLeft() {
	var first uint64
	if gaps := c.current.Load().gaps; len(gaps) > 0 {
		first = gaps[len(gaps)-1].Last + 1
	}
	c.droppedByFile.Store(min(c.droppedByFile.Load(), first))
}

// NotedDrop is DroppedBefore by the notes alone, or 0.
func (c *Catalog) NotedDrop() uint64 { return c.droppedByNote.Load() }

// FollowDrops gives up what history nodes say that they have. So a store that is new, or was away, does not wait for those blocks.
func (c *Catalog) FollowDrops(ctx context.Context, claims map[string]*protocol.SealedReply, log uint64) {
	for _, claim := range claims {
		if claim.NotedDrop > c.NotedDrop() {
			_ = c.GiveUp(ctx, claim.NotedDrop, log) // without a note, it learns that again when it next starts
		}
	}
}

// GiveUp makes the blocks before one count as dropped, for good. It deletes nothing. If the store takes no note, that holds until the node stops.
func (c *Catalog) GiveUp(ctx context.Context, before, log uint64) error {
	c.update.Lock()
	c.droppedByNote.Store(max(c.droppedByNote.Load(), before))
	c.update.Unlock()
	return c.explain(NoteDrop(ctx, c.store, before, log))
}

// Drop gives up the blocks before one, and deletes their segments, each once indexes have all that is kept of it. It may be repeated.
func (c *Catalog) Drop(ctx context.Context, before, log uint64) error {
	if err := c.Refresh(ctx, true); err != nil {
		return err
	}
	if end := c.End().LastBlock; before > end {
		return fmt.Errorf("its store ends at block %d, and must keep that", end)
	}
	// A store that is full takes neither the note nor an index until some segments have gone.
	_ = c.GiveUp(ctx, before, log)
	whole := map[segment.Ref]bool{}
	for merged := true; merged; {
		if err := c.deleteIndexed(ctx, before, whole); err != nil {
			return err
		}
		if err := c.GiveUp(ctx, before, log); err != nil || c.Before(before).LastBlock == 0 {
			return err
		}
		var err error
		if merged, err = c.Merge(ctx, All); err != nil && !errors.Is(err, segment.ErrDamaged) { // the next merge passes over that object
			return err
		}
	}
	if err := c.deleteIndexed(ctx, before, whole); err != nil { // another may have made the last merge
		return err
	}
	if left := c.Before(before); left.LastBlock > 0 && c.isDamaged(left) {
		return fmt.Errorf("%s is damaged and has no index yet, so it is kept: let another history node mend it, or put a good copy from a backup in its place. "+
			"If there is none, delete it, and unknown hashes will be errors", left.Name())
	} else if left.LastBlock > 0 {
		return fmt.Errorf("no whole index covers %s yet, so that is kept", left.Name())
	}
	return nil
}

// deleteIndexed deletes the segments before a block for which indexes stand in.
// It first reads those indexes through, unless they are among the whole ones.
func (c *Catalog) deleteIndexed(ctx context.Context, before uint64, whole map[segment.Ref]bool) error {
	_, err := persist(ctx, c, func(s *contents) (bool, error) {
		for _, r := range s.segments[:len(s.segments)-len(s.after(before-1))] {
			heirs, err := c.heirsOf(ctx, s, r)
			for i := 0; i < len(heirs) && err == nil; i++ {
				if !whole[heirs[i]] {
					err = c.verifyIndex(ctx, heirs[i])
					whole[heirs[i]] = err == nil
				}
			}
			if err == nil && heirs != nil {
				err = c.explain(c.store.Delete(ctx, r.Name()))
			}
			if err != nil {
				return false, err
			}
		}
		return true, nil
	})
	return errors.Join(err, c.Refresh(ctx, true))
}

// heirsOf returns the merged indexes that have a segment's index and headers, or nil if they lack any of that.
func (c *Catalog) heirsOf(ctx context.Context, s *contents, r segment.Ref) ([]segment.Ref, error) {
	heirs := slices.DeleteFunc(slices.Clone(s.indexes), func(index segment.Ref) bool {
		return index.Level == 0 || index.LastBlock < r.FirstBlock || index.FirstBlock > r.LastBlock
	})
	if len(gapsIn(heirs, r.FirstBlock, r.LastBlock)) > 0 {
		return nil, nil
	}
	for _, index := range heirs {
		if has, err := c.hasHeadersOf(ctx, index, r); !has || err != nil {
			return nil, err
		}
	}
	return heirs, nil
}

// DroppedUnmerged reports whether a whole segment of blocks that the operator has given up is in no merged index yet.
// To delete it now would leave those blocks without an index.
func (c *Catalog) DroppedUnmerged() bool {
	return slices.ContainsFunc(c.current.Load().indexes, func(r segment.Ref) bool {
		return r.Level == 0 && r.LastBlock < c.DroppedBefore() && !c.isDamaged(r)
	})
}

// NeedsDropped reports whether a merge has yet to take something from the dropped segments: their index, or their headers.
func (c *Catalog) NeedsDropped(ctx context.Context) bool {
	lacking, err := c.withoutHeaders(ctx, c.current.Load(), All)
	return c.DroppedUnmerged() || lacking != nil || err != nil
}

// withoutHeaders returns the first whole index of some levels that lacks headers of dropped segments, or none.
func (c *Catalog) withoutHeaders(ctx context.Context, s *contents, levels Levels) ([]segment.Ref, error) {
	for i, index := range s.indexes {
		if index.Level > 0 && levels.have(index) && !c.isDamaged(index) {
			if lacks, err := c.lacksHeaders(ctx, s, index); lacks {
				return s.indexes[i : i+1], err
			}
		}
	}
	return nil, nil
}

// IndexDropped gives another store the indexes that this one would have to make before its dropped segments could go.
func (c *Catalog) IndexDropped(ctx context.Context, to objects.Store) error {
	s := c.current.Load()
	for i, index := range s.indexes {
		lacks, err := index.LastBlock < c.DroppedBefore(), error(nil)
		if index.Level > 0 {
			lacks, err = c.lacksHeaders(ctx, s, index)
		}
		if lacks && err == nil {
			err = c.mergeInto(ctx, to, s, s.indexes[i:i+1])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
