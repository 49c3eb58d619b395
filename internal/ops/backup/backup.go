// Package backup keeps what brings a group, or a whole network, back after all its disks are lost:
// snapshots, and history's segments, which have the entries since then with all their inputs.
//
//	network         which log the backup is of
//	log-5577        that log's mark, which gives away a mixture of copies from before and after a recovery
//	group-7-81234   group 7's store as of position 81234, with its parity; or only its description, if a host has uploaded it: see uploads.go
//	manifest-900    a whole backup that is kept, with the ledger of block 900: see manifests.go
//	policy          where hosts upload, and for how long manifests are kept
//	ledger          nonces, code and placements as of the end of some segment: see package ledger
//	ledger-5577     a ledger of only that log: a surviving sequencer's, or one beyond where a recovery has ended it
//	cluster.json    the cluster file, with the nodes that the network had lately
//	groups          each host's group again, with a checksum
//	store-inside    history's store lies inside the network's own folder
//	teams           the teams, with their quotas, their accounts and the digests of their keys
//	import          the state that the network began with, if it was imported, with its parity
//	history         a copy of the segments, unless the network keeps them in S3
//	recent          if it does, the batches that history has not sealed
//	*.spare         second copies of network, teams, ledger and cluster.json, and of some segments: see spares.go
//	seeded          which sequencers have been restored since a recovery
//	work            whatever is still changing, and the snapshots that history and the ledger have yet to pass
//
// Keep fills the folder while the network runs. Package restore fills a node's folder from it. For a whole network, package recovery comes first.
// What all three share is here: how each part is read and written, and how it is checked against history.
//
// Whoever writes holds Lock. Every file appears whole, so a restore needs no lock, and can run beside Keep.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/sockets"
)

// A Backup is a folder, and the network that it is of.
type Backup struct {
	FS      vfs.FS
	Dir     string
	Cluster *cluster.File
	Log     *slog.Logger
	// ClusterFile, if any, is where Cluster came from. Keep reads it again each time that it saves the settings.
	ClusterFile string
	// Network, if any, is asked for code that came in blocks which history has dropped, if the ledger lacks it.
	// A restore also asks it whether nodes of an earlier release still run.
	Network *peers.Network
	// Sockets is where history's bucket and the old network's nodes are. It is sockets.TCP if nil.
	Sockets sockets.Network
	// Uploads, if any, is where the uploaded snapshots are now, in place of the address that they went to.
	Uploads string

	// Given, if any, is the cluster file that the operator gave in place of the backup's own. GivenNodes are its nodes as they came, before any newer list.
	Given      *cluster.File
	GivenNodes []cluster.Node
}

func (b *Backup) Dialer() sockets.Network { return cmp.Or(b.Sockets, sockets.TCP) }

func (b *Backup) Root() Folder { return Folder{b.FS, b.Dir} }

// Lock keeps a second writer out of the folder.
func (b *Backup) Lock() (io.Closer, error) {
	lock, err := b.FS.Lock(b.Root().In(LockFile).Path)
	if err != nil {
		return nil, fmt.Errorf("is another backup using %s? %w", b.Dir, err)
	}
	return lock, nil
}

// CopiesHistory is false for a bucket, which is safer than the backup's folder and may be far larger.
func (b *Backup) CopiesHistory() bool { return !strings.HasPrefix(b.Cluster.History.Store, "s3://") }

// LocalStore returns the store inside the folder. Beside a bucket, it has only the batches that history has not sealed.
func (b *Backup) LocalStore() objects.Store {
	if b.CopiesHistory() {
		return objects.Folder(b.FS, b.Root().In(HistoryFolder).Path)
	}
	return objects.Folder(b.FS, b.Root().In(RecentFolder).Path)
}

// OpenStore returns the store that a restore reads, with the objects of any log.
func (b *Backup) OpenStore() (objects.Store, error) {
	if b.CopiesHistory() {
		return b.LocalStore(), nil
	}
	bucket, err := objects.OpenOver(b.Dialer(), b.Cluster.HistoryStore())
	if err != nil {
		return nil, err
	}
	return objects.WithDeadlines(bucket), nil
}

// SegmentsOf returns what that store has of a log's history.
func (b *Backup) SegmentsOf(id Identity) (objects.Store, error) {
	store, err := b.OpenStore()
	if err != nil {
		return nil, err
	}
	return id.Lineage().In(store), nil
}

// History returns the segments of the backup's log.
func (b *Backup) History(ctx context.Context, id Identity) (*catalog.Catalog, error) {
	store, err := b.SegmentsOf(id)
	if err != nil {
		return nil, err
	}
	if err := id.CheckLabel(ctx, store); err != nil {
		return nil, err
	}
	sealed := catalog.New(store, b.Cluster)
	return sealed, sealed.Refresh(ctx, true)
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
		_, err = b.Identity()
		if _, isRefused := errors.AsType[Refusal](err); !isRefused { // a recovery can do without the identity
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
	return &Backup{FS: vfs.Default, Dir: dir, Cluster: file, Log: log, Given: given, GivenNodes: nodes}, err
}

// openUnflipped returns nil unless one bit makes the cluster file valid, and this network's, in just one way.
func openUnflipped(dir string, log *slog.Logger) *Backup {
	b := &Backup{FS: vfs.Default, Dir: dir, Log: log}
	id, err := b.Root().In(identityFile).readIdentity()
	if err != nil {
		return nil
	}
	saved := b.Root().In(cluster.FileName)
	log.Warn("the backup's cluster file is of no use, so each bit is tried; that may take minutes", "file", saved.Path)
	b.Cluster, _ = unflip(context.Background(), saved, func(data []byte) (*cluster.File, error) {
		file, err := cluster.Decode(saved.Path, data)
		if err == nil && (&Backup{Cluster: file}).SettingsHash() != id.Settings {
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
