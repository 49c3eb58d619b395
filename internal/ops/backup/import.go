package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/parity"
)

// The ledger has only the nonces and code that the log has changed or brought. The rest are in the import, so a backup keeps a copy of that.
// It may be the last copy, so it has parity, like a snapshot.

func (b *Backup) imported() genesis.Folder { return genesis.In(b.FS, b.Dir, b.Cluster) }

func folderOf(f genesis.Folder) folder { return folder{f.FS, f.Dir} }

// An importFinder finds a whole copy of each part of the import, and changes nothing but its scratch folder.
// The cluster file has the import's hash, so no place need be trusted.
type importFinder struct {
	*Backup
	places  []genesis.Folder
	scratch folder // for the backup's copy, mended; zero once that is among the places
	found   map[string]genesis.Folder
}

// findImport looks in the backup, beside the cluster file, and in the folders of some nodes or machines.
func (b *Backup) findImport(scratch folder, survivors ...NodeFolder) *importFinder {
	f := &importFinder{b, []genesis.Folder{b.imported(), genesis.Beside(b.Cluster)}, scratch, map[string]genesis.Folder{}}
	for _, given := range survivors {
		for _, own := range append(nodesOf(folder{given.FS, given.Dir}), folder{given.FS, given.Dir}) {
			f.places = append(f.places, genesis.In(own.fs, own.path, b.Cluster))
		}
	}
	return f
}

// part returns a place that has a whole part.
func (f *importFinder) part(ctx context.Context, name string) (place genesis.Folder, flaw error) {
	if place, isFound := f.found[name]; isFound {
		return place, nil
	}
	for i := 0; i < len(f.places); i++ {
		err := f.places[i].Check(ctx, name)
		if err == nil {
			f.found[name] = f.places[i]
			return f.places[i], nil
		}
		if flaw = cmp.Or(flaw, err); i == len(f.places)-1 && f.scratch.path != "" {
			f.mend(ctx)
		}
	}
	return place, cmp.Or(ctx.Err(), fmt.Errorf(`%w. Copy it and %s from the folder that "weft init" wrote, or from a machine's, to %s`,
		flaw, genesis.Manifest, f.places[1].Dir))
}

// mend adds a place with what the parity makes of the backup's copy. Some of its parts may be whole though the mending fails.
func (f *importFinder) mend(ctx context.Context) {
	mended := genesis.In(f.scratch.fs, f.scratch.path, f.Cluster)
	f.places, f.scratch = append(f.places, mended), folder{}
	own, to := folderOf(f.imported()), folderOf(mended)
	if !own.parityFolder().exists() {
		return
	}
	err := own.withParity(func(p *parity.File) error {
		return errors.Join(to.remove(), to.make(), p.Mend(ctx, own.path, to.fs, to.path))
	})
	if err != nil {
		f.Log.Warn("the backup's import can't be mended", "folder", own.path, "error", err)
	}
}

// ofGroup returns the place from which a group's store can be made at the genesis.
func (f *importFinder) ofGroup(ctx context.Context, g entry.Group) (genesis.Folder, error) {
	if name, isNeeded := genesis.PartOf(f.Cluster, cluster.Node{Role: cluster.Host, Group: g}); isNeeded {
		return f.part(ctx, name)
	}
	return genesis.Folder{}, nil
}

// copyTo gives a folder every part that it can, and returns the first failure.
func (f *importFinder) copyTo(ctx context.Context, to genesis.Folder) (failure error) {
	if f.Cluster.Import == "" {
		return nil
	}
	for _, name := range genesis.Parts(f.Cluster.Groups) {
		from, err := f.part(ctx, name)
		if err == nil && from != to {
			err = to.Fetch(ctx, name, from.Send)
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// save makes the backup's own copy whole, with its parity. Parity that was written for fewer parts gives way only to that of all.
func (f *importFinder) save(ctx context.Context) error {
	if f.Cluster.Import == "" {
		return nil
	}
	own := folderOf(f.imported())
	lack := f.copyTo(ctx, f.imported())
	if !own.exists() || lack != nil && own.parityFolder().exists() || own.withParity(func(p *parity.File) error { return p.Check(own.path) }) == nil {
		return lack
	}
	return errors.Join(lack, own.protect(ctx))
}

// lend lets a sequencer's code read the shared part.
func (f *importFinder) lend(ctx context.Context, env *node.Env) (release func(), _ error) {
	if f.Cluster.Import == "" {
		return func() {}, nil
	}
	place, err := f.part(ctx, genesis.SharedPart)
	if err == nil {
		env.Imported, err = place.Open(ctx, genesis.SharedPart, 64<<20)
	}
	return func() { env.Imported.Close() }, err
}

// keepImport reads the backup's copy of the import through, and replaces what is missing or damaged.
func (k *keeper) keepImport(ctx context.Context) error {
	scratch := k.work.in("import")
	defer scratch.remove()
	return k.findImport(scratch).save(ctx)
}

// saveImport gives the backup all the parts that are left. It fails only for those that a restore needs.
func (p *plan) saveImport(ctx context.Context) error {
	lack := p.imports.save(ctx)
	if lack == nil {
		return nil
	}
	p.Log.Warn("the backup lacks some of the import", "error", lack)
	err := p.imported().Check(ctx, genesis.SharedPart)
	for g, s := range p.starts {
		if s.position == 0 && int(g) < p.Cluster.Groups {
			err = cmp.Or(err, p.imported().Check(ctx, genesis.GroupPart(g)))
		}
	}
	return err
}

// CopyImport gives the folder of a recovered network's cluster file the backup's import, if there is one.
func (b *Backup) CopyImport(ctx context.Context, dir string) error {
	return b.findImport(folder{}).copyTo(ctx, genesis.In(vfs.Default, dir, b.Cluster))
}

// restoreImport gives a node the shared part, if it needs that. Its machine may be new.
func (b *Backup) restoreImport(ctx context.Context, self cluster.Node, own folder) error {
	if name, _ := genesis.PartOf(b.Cluster, self); name != genesis.SharedPart {
		return nil
	}
	scratch := own.in(restoringFolder)
	defer scratch.remove()
	from, err := b.findImport(scratch).part(ctx, genesis.SharedPart)
	if err != nil {
		return err
	}
	return genesis.In(own.fs, own.path, b.Cluster).Fetch(ctx, genesis.SharedPart, from.Send)
}
