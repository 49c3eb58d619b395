package backup

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/platform/node"
)

// The ledger has only the nonces and code that the log has changed or brought. The rest are in the import, so a backup keeps a copy of that.

func (b *Backup) imported() genesis.Folder { return genesis.In(b.FS, b.Dir, b.Cluster) }

// keepImport reads the backup's copy of the import through, and takes what is missing or damaged from beside the cluster file.
func (b *Backup) keepImport(ctx context.Context) error {
	return b.copyImport(ctx, genesis.Beside(b.Cluster), b.imported())
}

// CopyImport gives the folder of a recovered network's cluster file the backup's import, if there is one.
func (b *Backup) CopyImport(ctx context.Context, dir string) error {
	return b.copyImport(ctx, b.imported(), genesis.In(vfs.Default, dir, b.Cluster))
}

// copyImport copies every part that it can, and returns the first failure.
func (b *Backup) copyImport(ctx context.Context, from, to genesis.Folder) (err error) {
	if b.Cluster.Import == "" {
		return nil
	}
	for _, name := range genesis.Parts(b.Cluster.Groups) {
		if failure := to.Fetch(ctx, name, from.Send); err == nil {
			err = failure
		}
	}
	return err
}

// checkImport makes sure that a recovered network's sequencers could start.
func (b *Backup) checkImport(ctx context.Context) error {
	if b.Cluster.Import == "" {
		return nil
	}
	if err := b.imported().Check(ctx, genesis.SharedPart); err != nil {
		return fmt.Errorf(`%w. Bring it from the folder that "weft init" wrote, or from the machine of any sequencer, relay or history node`, err)
	}
	return nil
}

// restoreImport gives a node the shared part, if it needs that. Its machine may be new.
func (b *Backup) restoreImport(ctx context.Context, self cluster.Node, disk vfs.FS, dir string) error {
	if name, _ := genesis.PartOf(b.Cluster, self); name != genesis.SharedPart {
		return nil
	}
	return genesis.In(disk, dir, b.Cluster).Fetch(ctx, genesis.SharedPart, b.imported().Send)
}

// lendImport lets a sequencer's code read the backup's shared part.
func (b *Backup) lendImport(ctx context.Context, env *node.Env) (release func(), err error) {
	if b.Cluster.Import == "" {
		return func() {}, nil
	}
	env.Imported, err = b.imported().Open(ctx, genesis.SharedPart, 64<<20)
	return env.Imported.Close, err
}
