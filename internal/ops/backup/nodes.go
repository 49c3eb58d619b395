package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
)

// RestoreNode fills the folder of any stopped node, and says in a few words what the node then has.
// A sequencer can be restored only once, between Recover and the start of the recovered network.
func (b *Backup) RestoreNode(ctx context.Context, self cluster.Node, disk vfs.FS, dir string) (string, error) {
	return b.RestoreSurvivor(ctx, self, disk, dir, NodeFolder{})
}

// RestoreSurvivor is RestoreNode for a node whose old folder may have survived. An archive host takes its old state from there, and leaves that as it is.
func (b *Backup) RestoreSurvivor(ctx context.Context, self cluster.Node, disk vfs.FS, dir string, old NodeFolder) (string, error) {
	if self.Role == cluster.Host {
		if err := b.checkGroup(self); err != nil {
			return "", err
		}
		position, err := b.restoreHost(ctx, self, folder{disk, dir}, folder{old.FS, old.Dir})
		if err == nil {
			err = b.checkNetworkLeadsOn(ctx, self, position)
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
	id, own, err := b.openFolder(ctx, self, disk, dir)
	if err != nil {
		return "", err
	}
	defer own.Close()
	if err := b.restoreImport(ctx, self, folder{disk, dir}); err != nil {
		return "", err
	}
	result := "needs nothing from the backup" // a relay copies from the sequencers, and a gateway stores nothing
	switch self.Role {
	case cluster.Sequencer:
		result, err = b.restoreSequencer(ctx, id, own)
	case cluster.History:
		result, err = b.restoreHistory(ctx, id, own)
	}
	if err != nil {
		return "", err
	}
	return result, own.Bind()
}

// checkGroup refuses a host that the backup's own list has in another group. The folder's label will vouch for the group, so no node is asked later.
func (b *Backup) checkGroup(self cluster.Node) error {
	var saved cluster.File
	file := b.root().in(cluster.FileName)
	_ = file.readJSON(&saved) // a restore can do without it
	if listed, err := saved.Node(self.Name); err == nil && listed.Role == cluster.Host && listed.Group != self.Group {
		return fmt.Errorf("the cluster file has it in group %d, but %s in group %d: one of them may be damaged", self.Group, file.path, listed.Group)
	}
	return nil
}

// openFolder locks a node's folder, unless that is of another log than the backup.
func (b *Backup) openFolder(ctx context.Context, self cluster.Node, disk vfs.FS, dir string) (identity, *node.Folder, error) {
	id, err := b.identity()
	if err != nil {
		return id, nil, err
	}
	config := node.Config{Self: self, Cluster: b.Cluster, FS: disk, Dir: dir, Log: b.Log}
	if b.Network != nil && (b.isOfEarlierRelease() || config.Folder().IsOfEarlierRelease()) {
		if err := checkNoOlderNodes(ctx, b.Network, b.Cluster.Nodes); err != nil {
			return id, nil, err
		}
	}
	own, err := node.OpenFolder(config, id.Log, id.Past.ForRoster())
	return id, own, err
}

// restoreHistory gives a history node's store, its own or a shared folder, what it lacks of the backup's copy.
func (b *Backup) restoreHistory(ctx context.Context, id identity, own *node.Folder) (string, error) {
	sealed, err := b.history(ctx, id)
	if err != nil {
		return "", err
	}
	result := fmt.Sprintf("has history up to position %d", sealed.End().Last)
	if !b.copiesHistory() {
		return result, nil
	}
	source, _ := b.openStore() // a folder always opens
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
	if err := checkStoresOneSide(ctx, id, 0, source, store); err != nil {
		return "", err
	}
	if err := id.takeOver(ctx, store); err != nil {
		return "", err
	}
	copied := id.lineage().In(source)
	if err := catalog.CopyDisputes(ctx, copied, store); err != nil {
		return "", err
	}
	if err := catalog.NoteDrop(ctx, store, sealed.NotedDrop(), id.Log); err != nil {
		return "", err
	}
	return result, b.copyKept(ctx, sealed, copied, store)
}

// copyObjects copies those of the wanted objects that a store lacks, or has with damage. It returns them, also if it fails.
func (b *Backup) copyObjects(ctx context.Context, from, to objects.Store, wanted func(segment.Ref) bool) (copied []segment.Ref, _ error) {
	offered, err := listRefs(ctx, from, segment.Segments, segment.Indexes)
	if err != nil {
		return nil, err
	}
	present, err := listRefs(ctx, to, segment.Segments, segment.Indexes)
	if err != nil {
		return nil, err
	}
	has, shown := map[segment.Ref]bool{}, time.Now()
	for _, ref := range present {
		has[ref] = true
	}
	for _, ref := range offered {
		if !wanted(ref) || has[ref] && verify(ctx, to, ref) == nil {
			continue
		}
		if err := copyObject(ctx, from, to, ref); err != nil {
			return copied, fmt.Errorf("copying %s from %v: %w", ref.Name(), from, err)
		}
		if copied = append(copied, ref); time.Since(shown) > showEvery {
			b.Log.Info("copying history", "from", from, "block", ref.LastBlock)
			shown = time.Now()
		}
	}
	return copied, ctx.Err()
}

func copyObject(ctx context.Context, from, to objects.Store, ref segment.Ref) error {
	if ref.Level > 0 { // it may be too large for memory, and only its pages have checksums
		if err := verify(ctx, from, ref); err != nil {
			return err
		}
		return to.Put(ctx, ref.Name(), &objectReader{ctx: ctx, store: from, ref: ref}, ref.Bytes)
	}
	data, err := readSegment(ctx, from, ref)
	if err != nil {
		return err
	}
	return to.Put(ctx, ref.Name(), bytes.NewReader(data), ref.Bytes)
}

// readSegment returns a whole one, unless it is damaged.
func readSegment(ctx context.Context, store objects.Store, ref segment.Ref) ([]byte, error) {
	data, err := store.Read(ctx, ref.Name(), 0, int(ref.Bytes))
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	if xxhash.Sum64(data) != ref.ID {
		return nil, segment.ErrDamaged
	}
	return data, nil
}

// An objectReader reads one object from its start.
type objectReader struct {
	ctx    context.Context
	store  objects.Store
	ref    segment.Ref
	offset int64
}

func (r *objectReader) Read(into []byte) (int, error) {
	left := r.ref.Bytes - r.offset
	if left == 0 {
		return 0, io.EOF
	}
	data, err := r.store.Read(r.ctx, r.ref.Name(), r.offset, int(min(left, int64(len(into)))))
	if err != nil {
		return 0, err
	}
	r.offset += int64(len(data))
	return copy(into, data), nil
}
