// Package backup keeps what brings a group, or a whole network, back after all its disks are lost:
// snapshots, and history's segments, which have the entries since then with all their inputs.
//
//	network         which log the backup is of
//	log-5577        that log's mark, which gives away a mixture of copies from before and after a recovery
//	group-7-81234   group 7's store as of position 81234, with its parity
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
// Keep fills the folder. For one group, Restore fills a host's folder from it. For a whole network, Recover
// comes first, and then RestoreNode for each node. Recover can also make the folder from the nodes' surviving disks.
// Every file appears whole, so Restore can run beside Keep.
package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/snapshot"
)

const (
	lockFile      = "lock"
	historyFolder = "history"
	recentFolder  = "recent"
)

// A folder is a path on a disk.
type folder struct {
	fs   vfs.FS
	path string
}

func (f folder) in(name string) folder { return folder{f.fs, f.fs.PathJoin(f.path, name)} }

func (f folder) numbered(prefix string, n uint64) folder { return f.in(fmt.Sprint(prefix, n)) }

// stat gives fs.ErrNotExist only for what is really absent, and not behind a link that leads nowhere. So do list and read.
func (f folder) stat() error {
	_, err := f.fs.Stat(f.path)
	return snapshot.ExplainAbsence(f.path, err)
}

func (f folder) list() ([]string, error) {
	names, err := f.fs.List(f.path)
	return names, snapshot.ExplainAbsence(f.path, err)
}

// exists is true also if the disk won't say. Whoever goes on to use the folder then gets the error.
func (f folder) exists() bool {
	err := f.stat()
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// isEmpty is false also if the disk won't say. A fresh file system counts as empty.
func (f folder) isEmpty() bool {
	info, err := f.fs.Stat(f.path)
	if err != nil || !info.IsDir() {
		return err == nil && info.Size() == 0
	}
	names, err := f.list()
	return err == nil && (len(names) == 0 || slices.Equal(names, []string{"lost+found"}))
}

func (f folder) remove() error { return f.fs.RemoveAll(f.path) }

func (f folder) make() error {
	return errors.Join(f.fs.MkdirAll(f.path, 0o755), durable.SyncFolder(f.fs, f.fs.PathDir(f.path)))
}

func (f folder) moveTo(to folder) error {
	if err := f.fs.Rename(f.path, to.path); err != nil {
		return err
	}
	return durable.SyncFolder(f.fs, f.fs.PathDir(to.path))
}

// numbers returns those of the names with a prefix, highest first.
func (f folder) numbers(prefix string) (numbers []uint64, err error) {
	names, err := f.list()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, prefix); ok {
			if n, err := strconv.ParseUint(digits, 10, 64); err == nil {
				numbers = append(numbers, n)
			}
		}
	}
	slices.Sort(numbers)
	slices.Reverse(numbers)
	return numbers, err
}

// copyTo copies the files of a database that nobody has open. Only its large files, which are never changed, may be shared.
func (f folder) copyTo(to folder) error { return f.copyThrough(f.fs, to) }

// salvageTo is copyTo for a folder of which anything is better than nothing. Bad sectors become zeros.
func (f folder) salvageTo(to folder) error { return f.copyThrough(sector.AsZeros(f.fs), to) }

func (f folder) copyThrough(reader vfs.FS, to folder) error {
	names, err := f.list()
	if err := errors.Join(err, to.remove(), to.make()); err != nil {
		return err
	}
	for _, name := range names {
		from, to := f.in(name), to.in(name)
		if info, err := from.fs.Stat(from.path); err == nil && info.IsDir() {
			continue
		}
		if from.fs == to.fs && slices.Contains([]string{".sst", ".blob", ".seg", ".idx"}, filepath.Ext(name)) {
			err = database.LinkOrCopy(reader, from.path, to.path)
		} else {
			err = vfs.CopyAcrossFS(reader, from.path, to.fs, to.path)
		}
		if err != nil {
			return err
		}
	}
	return durable.SyncFolder(to.fs, to.path)
}
