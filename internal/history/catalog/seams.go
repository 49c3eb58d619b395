package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
)

// A seam is a gap across which a store took an object that nothing linked with its own, so its ends may be of two sides of the log.
// To refuse the object would leave the newest segments with fewer copies after every long loss. The store gets a note instead,
// beside those of damage, and a recovery does not take its word there.
const seamFormat = damageNotes + "/seam-%d-%d"

func seamName(g Gap) string { return fmt.Sprintf(seamFormat, g.First, g.Last) }

func parseSeam(name string) (g Gap, ok bool) {
	_, err := fmt.Sscanf(name, seamFormat, &g.First, &g.Last)
	return g, err == nil && seamName(g) == name
}

// noteSeam must succeed before the store takes an object that has not been compared. There is no seam if that touches one of its own, or is its first.
func (c *Catalog) noteSeam(ctx context.Context, ref segment.Ref) error {
	own, seam := c.current.Load().indexes, Gap{ref.LastBlock + 1, ref.FirstBlock - 1}
	if len(own) == 0 {
		return nil
	}
	for _, r := range own {
		if r.LastBlock+1 < ref.FirstBlock {
			seam.First = r.LastBlock + 1
			continue
		} else if r.FirstBlock <= ref.LastBlock+1 {
			return nil
		}
		seam.Last = r.FirstBlock - 1
		break
	}
	return c.explain(c.store.Put(ctx, seamName(seam), strings.NewReader(""), 0))
}

// Seams returns what is left of a store's seams: the blocks in them for which it still has neither a segment nor an index.
func Seams(ctx context.Context, store objects.Store) (open []Gap, _ error) {
	c := New(store, &cluster.File{})
	notes, err := c.listNotes(ctx)
	var noted []Gap
	for note := range notes {
		if seam, ok := parseSeam(note); ok {
			noted = append(noted, seam)
		}
	}
	if err != nil || noted == nil {
		return nil, err
	}
	if err := c.Refresh(ctx, true); err != nil {
		return nil, err
	}
	for _, gap := range c.Unindexed() {
		if slices.ContainsFunc(noted, func(seam Gap) bool { return seam.First <= gap.Last && gap.First <= seam.Last }) {
			open = append(open, gap)
		}
	}
	return open, nil
}
