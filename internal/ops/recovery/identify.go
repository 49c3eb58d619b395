package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/sector"
)

// A recovery needs no backup, and no identity in the one that it has. The survivors' labels and history's stores say which log was lost.

// recoveringFolder has a recovery's drafts and copies.
const recoveringFolder = "recovering"

// identify returns the backup's identity or, if that is missing or damaged, the one that the survivors show.
func identify(ctx context.Context, b *backup.Backup, options Options) (id backup.Identity, isSaved bool, _ error) {
	id, err := b.Identity()
	_, isRefused := errors.AsType[backup.Refusal](err)
	if isLost := database.IsDamage(err) || sector.IsBad(err); !isLost || isRefused {
		return id, true, err
	}
	if b.Root().Exists() && !hasOwnParts(b) {
		if err := b.CheckVacant(); err != nil {
			return id, false, err
		}
	}
	found, unrun, failure := lineages(ctx, b, options)
	if failure != nil {
		return id, false, failure
	} else if found == nil {
		return id, false, fmt.Errorf("%w, and no survivor says which log was lost: give the nodes' folders with --log, or history's store with --history", err)
	}
	for _, id = range found {
		if !slices.ContainsFunc(found, func(other backup.Identity) bool { return !id.Knows(other.Log) }) {
			return passingOver(id, unrun), false, b.CheckMarks(id)
		}
	}
	other := found[slices.IndexFunc(found, func(other backup.Identity) bool { return !id.Knows(other.Log) })]
	return id, false, fmt.Errorf("the survivors are of two logs, %016x and %016x, and neither was recovered from the other: leave out those of one", id.Log, other.Log)
}

// passingOver adds logs that recoveries have made, and that never ran. Their stores can then be taken over.
func passingOver(id backup.Identity, unrun []uint64) backup.Identity {
	for _, log := range unrun {
		past := catalog.Ends{log: 0}
		maps.Copy(past, id.Past)
		id.Past = past
	}
	return id
}

// hasOwnParts reports whether the folder has what only a backup or a recovery makes. A name such as "ledger" is not enough: see checkNotAnothers.
func hasOwnParts(b *backup.Backup) bool {
	root := b.Root()
	names, _ := root.List() // checkVacant reports that
	groups, _ := root.Groups()
	isMarked := slices.ContainsFunc(names, func(name string) bool { return format.Parse(name) != 0 })
	wasUsed := root.In(backup.LockFile).Exists() && (len(groups) > 0 || root.In(recoveringFolder).Exists())
	if isMarked || wasUsed {
		return true
	}
	_, err := b.LoadTeams()
	return err == nil || root.In(backup.LedgerFile).ReadChecked(new(ledger.Ledger)) == nil
}

// lineages returns the logs of the nodes' labels, and of the stores whose log no label knows. A store's note of a log says more than those do.
// unrun are the logs of recoveries whose folders are lost, and which have left nothing in a store but their labels.
func lineages(ctx context.Context, b *backup.Backup, options Options) (ids []backup.Identity, unrun []uint64, _ error) {
	found, stores, err := readLabels(b, options.Logs)
	if err != nil {
		return nil, nil, err
	}
	hasLabel := found != nil
	isKnown := func(log uint64) bool {
		return slices.ContainsFunc(found, func(l catalog.Lineage) bool { return backup.Identity{Log: l.Log, Past: l.Past}.Knows(log) })
	}
	own, err := b.OpenStore()
	if err != nil {
		return nil, nil, err
	}
	optional := []objects.Store{own} // they may be lost
	if b.Cluster.History.Store != "" && b.CopiesHistory() {
		optional = append(optional, objects.Folder(vfs.Default, b.Cluster.HistoryStore()))
	}
	var labelled []objects.Store
	for _, store := range slices.Concat(options.Stores, stores, optional) {
		logs, err := history.Labels(ctx, store)
		if err != nil && !slices.Contains(optional, store) {
			return nil, nil, fmt.Errorf("history's store, %v: %w", store, err)
		} else if len(logs) > 0 {
			labelled = append(labelled, store)
		}
		if logs = slices.DeleteFunc(logs, isKnown); len(logs) == 0 {
			continue
		}
		refs, err := backup.ListRefs(ctx, store, segment.Segments)
		if err != nil {
			return nil, nil, err
		}
		ran, others, err := logsThatRan(ctx, store, refs, logs, options.First)
		if err != nil {
			return nil, nil, err
		}
		unrun = append(unrun, others...)
		for _, log := range ran {
			if isKnown(log) {
				continue
			}
			l, err := lineageIn(ctx, store, refs, log)
			if err != nil {
				return nil, nil, err
			}
			found = append(found, l)
		}
	}
	for _, l := range found {
		noted, err := b.NotedIdentity(ctx, l.Log, labelled)
		if err != nil {
			return nil, nil, err
		}
		ids = append(ids, *cmp.Or(noted, &backup.Identity{Settings: b.SettingsHash(), Log: l.Log, Past: l.Past}))
	}
	if hasLabel || found == nil {
		return ids, unrun, nil
	}
	return ids, unrun, checkGenesis(ctx, b, labelled, options.SameGenesis)
}

// readLabels returns the lineages in the nodes' labels, and the stores of history in the folders that have no label. It refuses another genesis.
func readLabels(b *backup.Backup, survivors []backup.NodeFolder) (found []catalog.Lineage, stores []objects.Store, _ error) {
	for _, given := range survivors {
		folders, err := nodeFolders(backup.Folder{FS: given.FS, Path: given.Dir})
		if err != nil {
			return nil, nil, err
		}
		for _, f := range folders {
			if roster := configOf(b, f).Folder().Roster(); roster != nil && roster.Log != 0 {
				found = append(found, catalog.LineageOf(roster))
			} else if log, err := configOf(b, f).Folder().LogName(); err != nil {
				return nil, nil, err
			} else if log != 0 {
				return nil, nil, errOtherGenesis(f.Path)
			} else if own := f.In(history.OwnStore); own.Exists() {
				stores = append(stores, objects.Folder(own.FS, own.Path))
			}
		}
	}
	return found, stores, nil
}

func errOtherGenesis(survivor any) error {
	return fmt.Errorf("%v belongs to a network with another chain id, genesis or number of groups than the cluster file's", survivor)
}

// checkGenesis has the stores confirm the cluster file, or else the operator. No segment shows an account that no transaction has touched.
func checkGenesis(ctx context.Context, b *backup.Backup, stores []objects.Store, isConfirmed bool) error {
	hash := b.Cluster.GenesisHash()
	for _, store := range stores {
		marked, err := history.Geneses(ctx, store)
		if err != nil {
			return fmt.Errorf("history's store, %v: %w", store, err)
		} else if len(marked) > 0 && !slices.Contains(marked, hash) {
			return errOtherGenesis(store)
		}
		isConfirmed = isConfirmed || len(marked) == 1
	}
	if !isConfirmed {
		return askSameGenesis()
	}
	return nil
}

// logsThatRan sorts a store's labels. In place of one that a recovery has added, and that has no segment, come the logs that have any.
// isFirst is the operator's word that such a log never ran.
func logsThatRan(ctx context.Context, store objects.Store, refs []segment.Ref, labels []uint64, isFirst bool) (ran, unrun []uint64, _ error) {
	sealed := map[uint64]bool{}
	for _, ref := range refs {
		sealed[ref.Log] = true
	}
	for _, log := range labels {
		if sealed[log] || len(refs) == 0 {
			ran = append(ran, log)
			continue
		}
		why := fmt.Errorf("a recovery has given %v to log %016x, which has sealed nothing there", store, log)
		if unsealed, err := history.ReadUnsealed(ctx, store, log); err != nil || len(unsealed) > 0 {
			return nil, nil, errors.Join(fmt.Errorf("%w: %s", why, findOtherRecovery), err)
		} else if !isFirst {
			return nil, nil, askNeverStarted(why)
		}
		ran, unrun = append(ran, slices.Sorted(maps.Keys(sealed))...), append(unrun, log)
	}
	return ran, unrun, nil
}

// checkLateSurvivors is for a lineage that was pieced together, as without a note in the store. A log of which no node has survived may be only a
// recovery's that never ran, and then a survivor of the log before it has transactions that this plan would lose.
func (p *plan) checkLateSurvivors() error {
	hasRun := slices.ContainsFunc(p.survivors, func(s *remnant) bool { return s.log == p.base.Log }) ||
		slices.ContainsFunc(p.heard, func(host protocol.Proof) bool { return host.Log == p.base.Log })
	if hasRun {
		return nil
	}
	end := p.ledger.Head.Position
	for _, s := range p.survivors {
		if reached := max(s.archive.Head().Position, s.raft.Head.Position); s.log != 0 && reached > end {
			return askLateSurvivor(fmt.Errorf("%s has position %d of an earlier log, but a recovery has ended that one, and its own ends at %d", s.origin, reached, end))
		}
	}
	return nil
}

// lineageIn follows the hashes of a store's segments back from a log's first, into each log that it was recovered from.
// It stops at a gap, so the blocks before one are no part of what it returns.
func lineageIn(ctx context.Context, store objects.Store, refs []segment.Ref, log uint64) (catalog.Lineage, error) {
	l := catalog.Lineage{Log: log}
	slices.SortFunc(refs, func(a, b segment.Ref) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) })
	for later := log; ; {
		i := slices.IndexFunc(refs, func(ref segment.Ref) bool { return ref.Log == later })
		if i < 0 {
			return l, nil
		}
		first, before := &backup.Opened{Replica: &backup.Replica{Store: store, Ref: refs[i]}}, later
		for _, ref := range refs[:i] {
			if ref.LastBlock+1 != first.Ref.FirstBlock || (backup.Identity{Log: log, Past: l.Past}).Knows(ref.Log) {
				continue
			}
			if side, err := (&backup.Opened{Replica: &backup.Replica{Store: store, Ref: ref}}).Compare(ctx, first); err != nil {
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
		l.Past[before], later = first.Ref.FirstBlock-1, before
	}
}
