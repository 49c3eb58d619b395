package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/aside"
	"weft.dev/weft/internal/platform/naming"
)

// A snapshot waits in the work folder until history and the ledger have passed it, and is then published in the backup's own.
// So a recovery needs no segment from before a group's last published snapshot, and an operator may drop those.

// These go before the name of a snapshot that no restore may use.
const (
	LostPrefix    = aside.LostSnapshot // it is further than a recovered log
	DamagedPrefix = aside.DamagedSnapshot
)

// WorkFolder has the snapshots that Keep has yet to finish or to publish. They are of the backup's log, so a recovery must leave none there.
const WorkFolder = "work"

func GroupPrefix(g entry.Group) string { return fmt.Sprintf("group-%d-", g) }

// Snapshots returns the positions of a group's, published or not, highest first.
func (f Folder) Snapshots(g entry.Group) ([]uint64, error) {
	waiting, err := f.In(WorkFolder).Numbers(GroupPrefix(g)) // first, since one may be published meanwhile
	published, other := f.Numbers(GroupPrefix(g))
	positions := slices.Concat(waiting, published)
	slices.Sort(positions)
	slices.Reverse(positions)
	return slices.Compact(positions), errors.Join(err, other)
}

// Snapshot returns where one of those is now.
func (f Folder) Snapshot(g entry.Group, position uint64) Folder {
	published := f.Numbered(GroupPrefix(g), position)
	if waiting := f.In(WorkFolder).Numbered(GroupPrefix(g), position); !published.Exists() && waiting.Exists() {
		return waiting
	}
	return published
}

// Publish does that for a group's snapshots up to a position.
func (f Folder) Publish(g entry.Group, through entry.Position) (published []uint64, _ error) {
	work := f.In(WorkFolder)
	waiting, err := work.Numbers(GroupPrefix(g))
	if err != nil {
		return nil, err
	}
	for _, position := range waiting[firstUpTo(waiting, through):] {
		from, to := work.Numbered(GroupPrefix(g), position), f.Numbered(GroupPrefix(g), position)
		if to.Stat() == nil { // the backup was copied over an earlier copy
			err = from.Remove()
		} else {
			err = from.MoveTo(to)
		}
		if err != nil {
			return published, err
		}
		published = append(published, position)
	}
	return published, nil
}

// Groups returns those that have a snapshot.
func (f Folder) Groups() (groups []entry.Group, _ error) {
	waiting, err := f.In(WorkFolder).List()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	published, err := f.List()
	for _, name := range slices.Concat(published, waiting) {
		var g entry.Group
		if naming.Scan(name, "group-%d-%d", &g, new(uint64)) && !slices.Contains(groups, g) {
			groups = append(groups, g)
		}
	}
	return groups, err
}

// newest returns the position of a group's last snapshot, if it has any.
func (f Folder) newest(g entry.Group) (position uint64, ok bool, err error) {
	positions, err := f.Snapshots(g)
	if len(positions) == 0 {
		return 0, false, err
	}
	return positions[0], true, err
}

// firstUpTo returns the index of the first of some positions, highest first, that is not after end. It is their count if all are.
func firstUpTo(positions []uint64, end entry.Position) int {
	return sort.Search(len(positions), func(i int) bool { return entry.Position(positions[i]) <= end })
}

// removeNeedless leaves a group's newest snapshot, the last published one that is not beyond the end of history, and the one after that.
// A whole network can come back only as of that end, and a snapshot can't be taken back to an earlier position.
// The one after it will be the next to serve, however often snapshots are taken.
// It also leaves those that are needed for earlier times.
func (f Folder) removeNeedless(g entry.Group, end entry.Position, needed []uint64) error {
	published, err := f.Numbers(GroupPrefix(g))
	positions, other := f.Snapshots(g)
	if err := errors.Join(err, other); err != nil {
		return err
	}
	if i := firstUpTo(published, end); i < len(published) {
		end = entry.Position(published[i])
	}
	covered := firstUpTo(positions, end)
	for i, position := range positions {
		if i == 0 || i == covered-1 || i == covered || slices.Contains(needed, position) {
			continue
		}
		// Renamed first, so that nobody takes what is left of it for the whole.
		doomed := f.In(GroupPrefix(g) + "removed")
		err = errors.Join(err, doomed.Remove(), f.Snapshot(g, position).MoveTo(doomed), doomed.Remove())
	}
	return err
}

// SetAside renames one of a group's snapshots.
func (f Folder) SetAside(g entry.Group, position uint64, prefix string) error {
	return aside.Folder(f.FS, f.Snapshot(g, position).Path, f.Numbered(prefix+GroupPrefix(g), position).Path)
}
