package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/sector"
)

// A recovery needs no backup, and no identity in the one that it has. The survivors' labels and history's stores say which log was lost.

// recoveringFolder has a recovery's drafts and copies.
const recoveringFolder = "recovering"

// identify returns the backup's identity or, if that is missing or damaged, the one that the survivors show.
func (b *Backup) identify(ctx context.Context, options RecoverOptions) (id identity, isSaved bool, _ error) {
	id, err := b.identity()
	_, isRefused := errors.AsType[refusal](err)
	if isLost := database.IsDamage(err) || sector.IsBad(err); !isLost || isRefused {
		return id, true, err
	}
	if b.root().exists() && !b.hasOwnParts() {
		if err := b.checkNotAnothers(); err != nil {
			return id, false, err
		}
	}
	found, failure := b.lineages(ctx, options)
	if failure != nil || found == nil {
		return id, false, errors.Join(failure, fmt.Errorf("%w, and no survivor says which log was lost: give the nodes' folders with --log, or history's store with --history", err))
	}
	for _, l := range found {
		id = identity{Settings: b.settings(), Log: l.Log, Past: l.Past}
		if !slices.ContainsFunc(found, func(other catalog.Lineage) bool { return !id.knows(other.Log) }) {
			return id, false, b.checkMarks(id)
		}
	}
	other := found[slices.IndexFunc(found, func(other catalog.Lineage) bool { return !id.knows(other.Log) })]
	return id, false, fmt.Errorf("the survivors are of two logs, %016x and %016x, and neither was recovered from the other: leave out those of one", id.Log, other.Log)
}

// hasOwnParts reports whether the folder has a name that only a backup or a recovery gives.
func (b *Backup) hasOwnParts() bool {
	names, _ := b.root().list() // checkNotAnothers reports that
	marks, _ := b.root().numbers(markPrefix)
	groups, _ := b.root().groups()
	return len(marks)+len(groups) > 0 || slices.ContainsFunc(names, func(name string) bool {
		return slices.Contains([]string{recoveringFolder, uncheckedFile, ledgerFile, teamsFile}, strings.TrimSuffix(name, spareSuffix))
	})
}

// lineages returns those of the nodes' labels, and of the stores whose log no label knows.
func (b *Backup) lineages(ctx context.Context, options RecoverOptions) (found []catalog.Lineage, _ error) {
	stores := slices.Clone(options.Stores)
	for _, given := range options.Logs {
		folders, err := nodeFolders(folder{given.FS, given.Dir})
		if err != nil {
			return nil, err
		}
		for _, f := range folders {
			if roster := node.RosterOfFolder(b.configOf(f)); roster != nil && roster.Log != 0 {
				found = append(found, catalog.LineageOf(roster))
			} else if log, err := node.LogOfFolder(b.configOf(f)); err != nil {
				return nil, err
			} else if log != 0 {
				return nil, fmt.Errorf("%s belongs to a network with another chain id, genesis or number of groups than the cluster file's", f.path)
			} else if own := f.in(history.OwnStore); own.exists() {
				stores = append(stores, objects.Folder(own.fs, own.path))
			}
		}
	}
	if found == nil {
		b.Log.Warn("no node's label is left to confirm that the cluster file has the lost network's genesis")
	}
	own, err := b.openStore()
	if err != nil {
		return nil, err
	}
	optional := []objects.Store{own} // they may be lost
	if b.Cluster.History.Store != "" && b.copiesHistory() {
		optional = append(optional, objects.Folder(vfs.Default, b.Cluster.HistoryStore()))
	}
	for _, store := range slices.Concat(stores, optional) {
		logs, err := history.Labels(ctx, store)
		if err != nil && !slices.Contains(optional, store) {
			return nil, fmt.Errorf("history's store, %v: %w", store, err)
		}
		for _, log := range logs {
			isKnown := slices.ContainsFunc(found, func(l catalog.Lineage) bool { return identity{Log: l.Log, Past: l.Past}.knows(log) })
			if isKnown {
				continue
			}
			l, err := lineageIn(ctx, store, log)
			if err != nil {
				return nil, err
			}
			found = append(found, l)
		}
	}
	return found, nil
}

// lineageIn follows the hashes of a store's segments back from a log's first, into each log that it was recovered from.
// It stops at a gap, so the blocks before one are no part of what it returns.
func lineageIn(ctx context.Context, store objects.Store, log uint64) (catalog.Lineage, error) {
	l := catalog.Lineage{Log: log}
	refs, err := listRefs(ctx, store, segment.Segments)
	if err != nil {
		return l, err
	}
	slices.SortFunc(refs, func(a, b segment.Ref) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) })
	for later := log; ; {
		i := slices.IndexFunc(refs, func(ref segment.Ref) bool { return ref.Log == later })
		if i < 0 && len(refs) > 0 {
			return l, fmt.Errorf("a recovery has given %v to log %016x, which has sealed nothing there: "+
				"give that recovery's folder with --from, or one of its nodes' with --log", store, log)
		} else if i < 0 {
			return l, nil
		}
		first, before := &opened{replica: &replica{store: store, ref: refs[i]}}, later
		for _, ref := range refs[:i] {
			if ref.LastBlock+1 != first.ref.FirstBlock || (identity{Log: log, Past: l.Past}).knows(ref.Log) {
				continue
			}
			if side, err := (&opened{replica: &replica{store: store, ref: ref}}).compare(ctx, first); err != nil {
				return l, err
			} else if side == segment.SameSide {
				before = ref.Log
			}
		}
		if before == later {
			return l, nil
		}
		if l.Past == nil {
			l.Past = catalog.Ends{}
		}
		l.Past[before], later = first.ref.FirstBlock-1, before
	}
}
