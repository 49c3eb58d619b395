package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/platform/durable"
)

// WriteWithImport is Write for a network whose genesis is an import, which fill writes. fill returns the import's hash.
// The folder must not exist. It appears whole, or not at all.
func WriteWithImport(dir string, file *cluster.File, fill func(genesis.Folder) (string, error)) (err error) {
	dir = filepath.Clean(dir)
	if _, err := os.Lstat(dir); err == nil {
		return fmt.Errorf("%s exists, and an import needs a new folder", dir)
	}
	if err := file.Validate(); err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return err
	}
	draft := dir + ".importing"
	if err := os.Mkdir(draft, 0o700); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s is that of another import: if that was killed, delete the folder", draft)
	} else if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if file.Import, err = fill(genesis.In(vfs.Default, draft, file)); err != nil {
		return err
	}
	file.Genesis = map[common.Address]cluster.Account{}
	if err := Write(draft, file); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, dir), durable.SyncFolder(vfs.Default, filepath.Dir(dir)))
}

// linkImport gives a machine's folder the parts that its nodes need, as hard links.
// It passes over a part that the operator's folder lacks: the node will copy from others.
func linkImport(from, to string, file *cluster.File, nodes []cluster.Node) error {
	source, target := genesis.In(vfs.Default, from, file), genesis.In(vfs.Default, to, file)
	var names []string
	for _, n := range nodes {
		if name, isNeeded := genesis.PartOf(file, n); isNeeded {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	if err := durable.MkdirAll(target.Dir, 0o700); err != nil {
		return err
	}
	for _, name := range append(names, genesis.Manifest) {
		if err := os.Link(source.Path(name), target.Path(name)); err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.SyncFolder(vfs.Default, target.Dir)
}
