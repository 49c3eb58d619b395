package backup

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// A backup with all of history can make its ledger and snapshots again, so damage in a segment costs at most what follows it.
// Without history's start it would cost everything. Such a backup keeps a second copy of the segments that a recovery reads.

const spareHistory = "history" + spareSuffix

func (b *Backup) spareStore() objects.Store {
	return objects.Folder(b.FS, b.root().in(spareHistory).path)
}

// aimSpares follows a change of the ledger or the snapshots.
func (k *keeper) aimSpares(ctx context.Context) error {
	if !k.copiesHistory() || len(gapsOf(k.sealed)) == 0 {
		return nil
	}
	start, err := k.checkStarts(ctx)
	if err != nil { // check says so
		return nil
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	k.spareFrom = k.ledgerHead.Block
	segments := k.sealed.Segments(0)
	if i := slices.IndexFunc(segments, func(ref segment.Ref) bool { return ref.Last >= start }); i >= 0 {
		k.spareFrom = min(k.spareFrom, segments[i].LastBlock)
	}
	return k.keepSpares(ctx)
}

// keepSpares makes the spares those of the segments from spareFrom on. The caller holds changing.
func (k *keeper) keepSpares(ctx context.Context) error {
	if k.spareFrom == 0 {
		return nil
	}
	spares, wanted := k.spareStore(), k.sealed.Segments(k.spareFrom-1)
	if err := spares.Create(ctx); err != nil {
		return err
	}
	present, failures := listRefs(ctx, spares, segment.Segments)
	if failures != nil {
		return failures
	}
	needless := map[segment.Ref]bool{}
	for _, ref := range present {
		needless[ref] = true
	}
	for _, ref := range wanted {
		if needless[ref] {
			delete(needless, ref)
		} else if err := copyObject(ctx, k.store, spares, ref); !isDamage(err) { // the scrub mends that, or says so
			failures = errors.Join(failures, err)
		}
	}
	for ref := range needless {
		failures = errors.Join(failures, spares.Delete(ctx, ref.Name()))
	}
	return failures
}

// listSpares returns none if the backup has never needed any.
func (b *Backup) listSpares(ctx context.Context) ([]segment.Ref, error) {
	if !b.root().in(spareHistory).exists() {
		return nil, nil
	}
	return listRefs(ctx, b.spareStore(), segment.Segments)
}

// scrubSpares deletes the damaged ones, so that they are made again.
func (k *keeper) scrubSpares(ctx context.Context) error {
	refs, err := k.listSpares(ctx)
	for i := 0; i < len(refs) && err == nil; i++ {
		if err = verify(ctx, k.spareStore(), refs[i]); isDamage(err) {
			err = k.spareStore().Delete(ctx, refs[i].Name())
		}
	}
	return err
}

// addSpares gives the plan's segments their second copies. A segment that the operator has taken out stays out.
func (p *plan) addSpares(ctx context.Context) {
	refs, err := p.listSpares(ctx)
	if err != nil {
		p.Log.Warn("going without the spare segments", "error", err)
	}
	spares := p.spareStore()
	for _, ref := range refs {
		if others := p.all.replicas[ref.Name()]; others != nil {
			p.all.replicas[ref.Name()] = append(others, &replica{store: spares, ref: ref})
		}
	}
}

// Open returns the backup in a folder, with the cluster file that it has saved or, if that is of no use, with its spare.
// The operator may edit that file, so a mere difference gets only a warning.
func Open(dir string, log *slog.Logger) (*Backup, error) {
	load := func(path string) (*Backup, error) {
		file, err := cluster.Load(path)
		if err != nil {
			return nil, err
		}
		b := &Backup{FS: vfs.Default, Dir: dir, Cluster: file, ClusterFile: path, Log: log}
		_, err = b.identity()
		if _, isRefused := errors.AsType[refusal](err); !isRefused { // a recovery can do without the identity
			err = nil
		}
		return b, err
	}
	path := filepath.Join(dir, cluster.FileName)
	b, err := load(path)
	spare, unusable := load(path + spareSuffix)
	switch {
	case unusable != nil && err != nil:
		if mended := openUnflipped(dir, log); mended != nil {
			log.Warn("reading past what seems a flipped bit in the backup's cluster file", "why", err)
			return mended, nil
		}
	case unusable != nil:
	case err != nil:
		log.Warn("going by the spare of the backup's cluster file", "why", err)
		return spare, nil
	case !haveSameBytes(path, spare.ClusterFile):
		log.Warn("the backup's cluster file differs from its spare: unless you have edited it, compare them", "spare", spare.ClusterFile)
	}
	return b, err
}

// OpenWith returns the backup in a folder, which may be new, with a cluster file from elsewhere. A recovery saves that in place of the backup's own.
// Any newer list of nodes in the backup still counts.
func OpenWith(dir, clusterFile string, log *slog.Logger) (*Backup, error) {
	given, err := cluster.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	nodes := given.Nodes
	if saved, err := cluster.Load(filepath.Join(dir, cluster.FileName)); err == nil && saved.Version > given.Version && saved.GenesisHash() == given.GenesisHash() {
		protocol.RosterOf(saved).CopyTo(given)
		given.Machines = saved.Machines
	}
	file, err := withWholePath(given)
	return &Backup{FS: vfs.Default, Dir: dir, Cluster: file, Log: log, given: given, givenNodes: nodes}, err
}

// openUnflipped returns nil unless one bit makes the cluster file valid, and this network's, in just one way.
func openUnflipped(dir string, log *slog.Logger) *Backup {
	b := &Backup{FS: vfs.Default, Dir: dir, Log: log}
	id, err := b.root().in(identityFile).readIdentity()
	if err != nil {
		return nil
	}
	saved := b.root().in(cluster.FileName)
	log.Warn("the backup's cluster file is of no use, so each bit is tried; that may take minutes", "file", saved.path)
	b.Cluster, _ = unflip(context.Background(), saved, func(data []byte) (*cluster.File, error) {
		file, err := cluster.Decode(saved.path, data)
		if err == nil && (&Backup{Cluster: file}).settings() != id.Settings {
			err = errors.New("it is that of another network")
		}
		return file, err
	})
	if b.Cluster == nil {
		return nil
	}
	return b
}

func haveSameBytes(a, b string) bool {
	first, err := os.ReadFile(a)
	second, other := os.ReadFile(b)
	return err == nil && other == nil && bytes.Equal(first, second)
}
