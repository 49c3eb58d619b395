package logstore

import (
	"cmp"
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
)

// Hold lowers the durable positions of some groups, so that the next pruning spares all that the archive has of them.
// The entries that this adds must fit in a budget of bytes, of which the smallest groups are served first.
// It returns the bytes used, and the groups that did not fit. The oldest era must be Due.
func (a *Archive) Hold(durable []entry.Position, groups []entry.Group, budget uint64) (used uint64, unfit []entry.Group, err error) {
	err = a.Read(func(v *View) error {
		sizes := map[entry.Group]uint64{}
		for _, g := range groups {
			for p := range v.positions(g, v.Dropped[g]) {
				if p > durable[g] || p >= v.Eras[1].First || sizes[g] > budget {
					break
				}
				sizes[g] += v.sparedSize(p)
			}
		}
		for _, g := range slices.SortedStableFunc(slices.Values(groups), func(a, b entry.Group) int { return cmp.Compare(sizes[a], sizes[b]) }) {
			if used+sizes[g] > budget {
				unfit = append(unfit, g)
			} else {
				used, durable[g] = used+sizes[g], min(durable[g], v.Dropped[g])
			}
		}
		return nil
	})
	return used, unfit, err
}

// sparedSize returns about the bytes that sparing an entry from before the second era takes, with its settlement.
func (v *View) sparedSize(p entry.Position) uint64 {
	value, ok := v.get(v.Eras[0].table(spared).position(p))
	if !ok && p >= v.Eras[0].First {
		value = packing.AppendMessage(nil, v.entry(p)) // as copyEntry will store it
	}
	return uint64(len(v.Settlement(p)) + len(value))
}
