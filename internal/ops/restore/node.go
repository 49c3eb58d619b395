// Package restore fills a stopped node's folder from a backup.
//
// A host gets its group's last snapshot, with history's later entries run on it. That alone brings one group back into a running network.
// For a whole network, package recovery comes first, and then every node is restored.
//
// A restore takes no state that history contradicts, and binds the folder to the backup's log. A host's restore only reads the backup,
// and sets aside any store that it replaces. A sequencer's notes in the backup that it has run, so that no log begins twice.
package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/objects"
)

// Node fills the folder of any stopped node, and says in a few words what the node then has.
// A sequencer can be restored only once, between a recovery and the start of the recovered network.
func Node(ctx context.Context, b *backup.Backup, self cluster.Node, disk vfs.FS, dir string) (string, error) {
	return Survivor(ctx, b, self, disk, dir, backup.NodeFolder{})
}

// Survivor is Node for a node whose old folder may have survived. An archive host takes its old state from there, and leaves that as it is.
func Survivor(ctx context.Context, b *backup.Backup, self cluster.Node, disk vfs.FS, dir string, old backup.NodeFolder) (string, error) {
	if self.Role == cluster.Host {
		if err := checkGroup(b, self); err != nil {
			return "", err
		}
		position, err := restoreHost(ctx, b, self, backup.Folder{FS: disk, Path: dir}, backup.Folder{FS: old.FS, Path: old.Dir})
		if err == nil {
			err = checkNetworkLeadsOn(ctx, b, self, position)
		}
		result := fmt.Sprintf("has group %d up to position %d", self.Group, position)
		if err != nil || !self.Archive {
			return result, err
		}
		origin, err := store.OriginOf(disk, disk.PathJoin(dir, host.StateFolder))
		if origin.Oldest == 0 {
			return result + ", with all old state", err
		}
		return fmt.Sprintf("%s, but old state only from position %d on. If its old folder has more, run this again with --old", result, origin.Oldest), err
	}
	id, own, err := openFolder(ctx, b, self, disk, dir)
	if err != nil {
		return "", err
	}
	defer own.Close()
	if err := restoreImport(ctx, b, self, backup.Folder{FS: disk, Path: dir}); err != nil {
		return "", err
	}
	result := "needs nothing from the backup" // a relay copies from the sequencers, and a gateway stores nothing
	switch self.Role {
	case cluster.Sequencer:
		result, err = restoreSequencer(ctx, b, id, own)
	case cluster.History:
		result, err = restoreHistory(ctx, b, id, own)
	}
	if err != nil {
		return "", err
	}
	return result, own.Bind()
}

// checkGroup refuses a host that the backup's own list has in another group. The folder's label will vouch for the group, so no node is asked later.
func checkGroup(b *backup.Backup, self cluster.Node) error {
	var saved cluster.File
	file := b.Root().In(cluster.FileName)
	_ = file.ReadJSON(&saved) // a restore can do without it
	if listed, err := saved.Node(self.Name); err == nil && listed.Role == cluster.Host && listed.Group != self.Group {
		return fmt.Errorf("the cluster file has it in group %d, but %s in group %d: one of them may be damaged", self.Group, file.Path, listed.Group)
	}
	return nil
}

// openFolder locks a node's folder, unless that is of another log than the backup.
func openFolder(ctx context.Context, b *backup.Backup, self cluster.Node, disk vfs.FS, dir string) (backup.Identity, *node.Folder, error) {
	id, err := b.Identity()
	if err != nil {
		return id, nil, err
	}
	config := node.Config{Self: self, Cluster: b.Cluster, FS: disk, Dir: dir, Log: b.Log}
	if b.Network != nil && (b.IsOfEarlierRelease() || config.Folder().IsOfEarlierRelease()) {
		if err := backup.CheckNoOlderNodes(ctx, b.Network, b.Cluster.Nodes); err != nil {
			return id, nil, err
		}
	}
	own, err := node.OpenFolder(config, id.Log, id.Past.ForRoster())
	return id, own, err
}

// restoreHistory gives a history node's store, its own or a shared folder, what it lacks of the backup's copy.
func restoreHistory(ctx context.Context, b *backup.Backup, id backup.Identity, own *node.Folder) (string, error) {
	sealed, err := b.History(ctx, id)
	if err != nil {
		return "", err
	}
	result := fmt.Sprintf("has history up to position %d", sealed.End().Last)
	if !b.CopiesHistory() {
		return result, nil
	}
	source, _ := b.OpenStore() // a folder always opens
	store, err := history.OpenStore(own.Env)
	if err != nil {
		return "", err
	}
	if err := store.Create(ctx); err != nil {
		return "", err
	}
	logs, err := history.Labels(ctx, store)
	if err != nil {
		return "", err
	}
	if slices.ContainsFunc(logs, func(log uint64) bool { return log != id.Log }) {
		return "", fmt.Errorf("history's store, %v, holds another log than the backup's: move it away first", store)
	}
	if err := backup.CheckStoresOneSide(ctx, id, 0, source, store); err != nil {
		return "", err
	}
	if err := id.TakeOver(ctx, store); err != nil {
		return "", err
	}
	copied := id.Lineage().In(source)
	if err := catalog.CopyDisputes(ctx, copied, store); err != nil {
		return "", err
	}
	if err := catalog.NoteDrop(ctx, store, sealed.NotedDrop(), id.Log); err != nil {
		return "", err
	}
	return result, copyKept(ctx, b, sealed, copied, store)
}

// copyKept gives a history node's store the backup's history, but of dropped blocks only the indexes: that disk was not made for more.
// Archive hosts can be built again only from the genesis. So for those it adds the dropped segments too, if they all fit.
func copyKept(ctx context.Context, b *backup.Backup, sealed *catalog.Catalog, from, to objects.Store) error {
	firstKept := min(sealed.DroppedBefore(), sealed.End().LastBlock)
	isDropped := func(ref segment.Ref) bool { return ref.Level == 0 && ref.LastBlock < firstKept }
	if _, err := b.CopyObjects(ctx, from, to, func(ref segment.Ref) bool { return !isDropped(ref) }); err != nil {
		return err
	}
	if err := sealed.IndexDropped(ctx, to); err != nil {
		return err
	}
	hasArchives := slices.ContainsFunc(b.Cluster.Nodes, func(n cluster.Node) bool { return n.Archive })
	if !hasArchives || len(backup.GapsOf(sealed)) > 0 {
		return nil
	}
	copied, err := b.CopyObjects(ctx, from, to, isDropped)
	if err == nil || ctx.Err() != nil {
		return err
	}
	b.Log.Warn("going without the dropped segments, so archive hosts can't be built again from this store", "store", to, "error", err)
	var undeleted error
	for _, ref := range copied {
		undeleted = errors.Join(undeleted, to.Delete(ctx, ref.Name()))
	}
	return undeleted
}

// restoreImport gives a node the shared part, if it needs that. Its machine may be new.
func restoreImport(ctx context.Context, b *backup.Backup, self cluster.Node, own backup.Folder) error {
	if name, _ := genesis.PartOf(b.Cluster, self); name != genesis.SharedPart {
		return nil
	}
	scratch := own.In(restoringFolder)
	defer scratch.Remove()
	from, err := b.FindImport(scratch).Part(ctx, genesis.SharedPart)
	if err != nil {
		return err
	}
	return genesis.In(own.FS, own.Path, b.Cluster).Fetch(ctx, genesis.SharedPart, from.Send)
}
