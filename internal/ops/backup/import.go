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

func (b *Backup) Imported() genesis.Folder { return genesis.In(b.FS, b.Dir, b.Cluster) }

func folderOf(f genesis.Folder) Folder { return Folder{f.FS, f.Dir} }

// An ImportFinder finds a whole copy of each part of the import, and changes nothing but its scratch folder.
// The cluster file has the import's hash, so no place need be trusted.
type ImportFinder struct {
	*Backup
	places  []genesis.Folder
	scratch Folder // for the backup's copy, mended; zero once that is among the places
	found   map[string]genesis.Folder
	wanted  []string // the parts that it copies
}

// FindImport looks in the backup, beside the cluster file, and in the folders of some nodes or machines.
func (b *Backup) FindImport(scratch Folder, survivors ...NodeFolder) *ImportFinder {
	f := &ImportFinder{b, []genesis.Folder{b.Imported(), genesis.Beside(b.Cluster)}, scratch, map[string]genesis.Folder{}, genesis.Parts(b.Cluster.Groups)}
	if b.loadPolicy().Place.Address != "" { // the groups' parts are as large as the state, and their snapshots stand in for them
		f.wanted = []string{genesis.SharedPart}
	}
	for _, given := range survivors {
		for _, own := range append(NodesOf(Folder{given.FS, given.Dir}), Folder{given.FS, given.Dir}) {
			f.places = append(f.places, genesis.In(own.FS, own.Path, b.Cluster))
		}
	}
	return f
}

// Part returns a place that has a whole part.
func (f *ImportFinder) Part(ctx context.Context, name string) (place genesis.Folder, flaw error) {
	if place, isFound := f.found[name]; isFound {
		return place, nil
	}
	for i := 0; i < len(f.places); i++ {
		err := f.places[i].Check(ctx, name)
		if err == nil {
			f.found[name] = f.places[i]
			return f.places[i], nil
		}
		if flaw = cmp.Or(flaw, err); i == len(f.places)-1 && f.scratch.Path != "" {
			f.mend(ctx)
		}
	}
	return place, cmp.Or(ctx.Err(), fmt.Errorf(`%w. Copy it and %s from the folder that "weft init" wrote, or from a machine's, to %s`,
		flaw, genesis.Manifest, f.places[1].Dir))
}

// mend adds a place with what the parity makes of the backup's copy. Some of its parts may be whole though the mending fails.
func (f *ImportFinder) mend(ctx context.Context) {
	mended := genesis.In(f.scratch.FS, f.scratch.Path, f.Cluster)
	f.places, f.scratch = append(f.places, mended), Folder{}
	own, to := folderOf(f.Imported()), folderOf(mended)
	if !own.parityFolder().Exists() {
		return
	}
	err := own.withParity(func(p *parity.File) error {
		return errors.Join(to.Remove(), to.Make(), p.Mend(ctx, own.Path, to.FS, to.Path))
	})
	if err != nil {
		f.Log.Warn("the backup's import can't be mended", "folder", own.Path, "error", err)
	}
}

// Want adds a group's part to those that Save copies.
func (f *ImportFinder) Want(g entry.Group) { f.wanted = append(f.wanted, genesis.GroupPart(g)) }

// OfGroup returns the place from which a group's store can be made at the genesis.
func (f *ImportFinder) OfGroup(ctx context.Context, g entry.Group) (genesis.Folder, error) {
	if name, isNeeded := genesis.PartOf(f.Cluster, cluster.Node{Role: cluster.Host, Group: g}); isNeeded {
		return f.Part(ctx, name)
	}
	return genesis.Folder{}, nil
}

// copyTo gives a folder every part that it can, and returns the first failure.
func (f *ImportFinder) copyTo(ctx context.Context, to genesis.Folder) (failure error) {
	if f.Cluster.Import == "" {
		return nil
	}
	for _, name := range f.wanted {
		from, err := f.Part(ctx, name)
		if err == nil && from != to {
			err = to.Fetch(ctx, name, from.Send)
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// Save makes the backup's own copy whole, with its parity. Parity that was written for fewer parts gives way only to that of all.
func (f *ImportFinder) Save(ctx context.Context) error {
	if f.Cluster.Import == "" {
		return nil
	}
	own := folderOf(f.Imported())
	lack := f.copyTo(ctx, f.Imported())
	if !own.Exists() || lack != nil && own.parityFolder().Exists() || own.withParity(func(p *parity.File) error { return p.Check(own.Path) }) == nil {
		return lack
	}
	return errors.Join(lack, own.Protect(ctx))
}

// Lend lets a sequencer's code read the shared part.
func (f *ImportFinder) Lend(ctx context.Context, env *node.Env) (release func(), _ error) {
	if f.Cluster.Import == "" {
		return func() {}, nil
	}
	place, err := f.Part(ctx, genesis.SharedPart)
	if err == nil {
		env.Imported, err = place.Open(ctx, genesis.SharedPart, 64<<20)
	}
	return func() { env.Imported.Close() }, err
}

// keepImport reads the backup's copy of the import through, and replaces what is missing or damaged.
func (k *keeper) keepImport(ctx context.Context) error {
	scratch := k.work.In("import")
	defer scratch.Remove()
	return k.FindImport(scratch).Save(ctx)
}

// CopyImport gives the folder of a recovered network's cluster file the backup's import, if there is one.
// It copies all that it can, and fails if that is not every part, as with uploads.
func (b *Backup) CopyImport(ctx context.Context, dir string) error {
	all := b.FindImport(Folder{})
	all.wanted = genesis.Parts(b.Cluster.Groups)
	return all.copyTo(ctx, genesis.In(vfs.Default, dir, b.Cluster))
}
