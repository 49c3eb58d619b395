// Package ownership keeps a node from using data that is not its own: that of another node, group, network or log.
//
// A folder has a label, and each of its stores has owner marks. Whoever uses a folder goes in this order: Lock, OpenLabel and CheckStores,
// of which the last two change nothing, and then ClaimStore before each store is opened.
//
// Invariant: the stores are marked with a log before the label names it. So data never lacks the name of the log that it stems from.
package ownership

import (
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/durable"
)

// lockName is the file in a node's folder that its user locks.
const lockName = "node.lock"

// A Folder is a node's, with who that node is. The questions about a stopped node's folder need no Self.
type Folder struct {
	FS      vfs.FS
	Dir     string
	Log     *slog.Logger
	Self    cluster.Node
	Cluster *cluster.File
	Genesis func() string // Cluster.GenesisHash, which may be slow
}

// Make makes the folder if need be, so that it outlasts a loss of power.
func (f Folder) Make() error { return makeFolder(f.FS, f.Dir) }

// Lock keeps all other users from the folder, which must exist, until the result is closed.
func (f Folder) Lock() (io.Closer, error) { return f.FS.Lock(f.FS.PathJoin(f.Dir, lockName)) }

// makeFolder makes a folder that outlasts a loss of power.
func makeFolder(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := errors.Join(makeFolder(fs, parent), fs.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	return durable.SyncFolder(fs, parent)
}
