package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/rpc"
)

const originPrefix = "origin-"

// renewAboveBytes takes about a second to copy. Only tests change it.
var renewAboveBytes int64 = 256 << 20

// MarkOrigin says which opening of a database a checkpoint is of: the caller draws a new origin at random for each.
// An open database never uses a file's number again. So checkpoints of one origin agree on every data file that they both have.
//
// The mark is an empty file, which no copy gets.
func MarkOrigin(fs vfs.FS, dir string, origin uint64) error {
	return WriteFile(fs, fs.PathJoin(dir, fmt.Sprint(originPrefix, origin)), func(io.Writer) error { return nil })
}

func isOrigin(f protocol.SnapshotFile) bool { return strings.HasPrefix(f.Name, originPrefix) }

// origin is empty for a snapshot without the mark.
func (p *plan) origin() string {
	if i := slices.IndexFunc(p.Files, isOrigin); i >= 0 {
		return p.Files[i].Name
	}
	return ""
}

func bytesOf(files []protocol.SnapshotFile) (bytes int64) {
	for _, f := range files {
		bytes += f.Bytes
	}
	return bytes
}

// copyInRounds fills the folder with the plan's snapshot, or with a later one that it puts in the plan.
//
// A snapshot that took minutes to copy would be minutes old. So a round copies only the oldest of the missing files, which
// compactions are least likely to replace, and then turns to a new snapshot. The last round comes when little is missing, or when
// the source makes files nearly as fast as they are copied. So all rounds together move at most four times the first snapshot.
func (r *receiver) copyInRounds(ctx context.Context, peer *rpc.Peer, p *plan) error {
	for before := int64(math.MaxInt64); ; {
		missing := r.missing(p)
		bytes := bytesOf(missing)
		if err := r.checkRoom(p.Source, bytes); err != nil {
			return err
		}
		if isGaining := bytes <= before/4*3; p.origin() == "" || bytes <= renewAboveBytes || !isGaining {
			return r.copyFiles(ctx, peer, p.ID, missing)
		}
		if err := r.copyFiles(ctx, peer, p.ID, oldest(missing, bytes/8*7)); err != nil {
			return err
		}
		if err := r.renew(ctx, peer, p); err != nil {
			return err
		}
		before = bytes
	}
}

// oldest returns the files with the lowest numbers, until they have so many bytes.
func oldest(files []protocol.SnapshotFile, bytes int64) []protocol.SnapshotFile {
	slices.SortFunc(files, func(a, b protocol.SnapshotFile) int {
		return cmp.Or(len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name))
	})
	n := 0
	for ; bytes > 0; n++ {
		bytes -= files[n].Bytes
	}
	return files[:n]
}

// renew replaces the plan by that of a new snapshot. The plan stays if the source gives none of the same origin.
func (r *receiver) renew(ctx context.Context, peer *rpc.Peer, p *plan) error {
	next, err := take(ctx, peer, p.Source)
	if err != nil {
		return ctx.Err()
	}
	unneeded := *next
	defer release(ctx, peer, &unneeded)
	if next.origin() != p.origin() {
		return nil
	}
	// In this order, every file in the folder is of the saved plan's snapshot, whenever the process dies.
	if err := r.keepOnlyDataOf(next); err != nil {
		return err
	}
	if err := r.writePlan(next); err != nil {
		return err
	}
	unneeded, *p = *p, *next
	return durable.SyncFolder(r.fs, r.dir)
}

// keepOnlyDataOf durably removes all files but the saved plan, and the data files that another plan names.
func (r *receiver) keepOnlyDataOf(p *plan) error {
	kept := map[string]bool{planName: true}
	for _, f := range p.Files {
		kept[f.Name] = database.IsDataFile(f.Name)
	}
	names, err := r.fs.List(r.dir)
	for _, name := range names {
		if err == nil && !kept[name] {
			r.checked.Forget(name)
			err = r.fs.Remove(r.path(name))
		}
	}
	return cmp.Or(err, durable.SyncFolder(r.fs, r.dir))
}
