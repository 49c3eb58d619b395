package ownership

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/durable"
)

// A label speaks for a whole folder, but may be lost, and a store may be copied without it. So each store also has
// owner marks: empty files named "owner-KIND-VALUE". No flipped bit in a file changes them, and a store that was laid
// over another has the marks of both. A store without marks is a new one, or an earlier release's.
const ownerPrefix = "owner-"

// The stores in a node's folder.
const (
	StateStore = "state" // a host's
	RelayStore = "relay" // the archive of a relay, or of a sequencer: one may be given the other's
	RaftStore  = "raft"
)

var stores = []string{StateStore, RelayStore, RaftStore}

type ownerMark struct{ kind, value string }

const logKind = "log"

func (m ownerMark) name() string { return ownerPrefix + m.kind + "-" + m.value }

// ownerMarks returns those of one of this node's stores. A log of 0 is left out.
func (f Folder) ownerMarks(store string, log uint64) []ownerMark {
	marks := []ownerMark{{"role", store}, {"genesis", f.Genesis()[:16]}}
	if store == StateStore {
		marks = append(marks, ownerMark{"group", fmt.Sprint(f.Self.Group)})
	}
	if log != 0 {
		marks = append(marks, ownerMark{logKind, fmt.Sprintf("%016x", log)})
	}
	return marks
}

// marksIn returns the marks that a store has.
func marksIn(disk vfs.FS, dir string) (marks []ownerMark, _ error) {
	names, err := disk.List(dir)
	for _, name := range names {
		if kind, value, ok := strings.Cut(strings.TrimPrefix(name, ownerPrefix), "-"); ok && strings.HasPrefix(name, ownerPrefix) {
			marks = append(marks, ownerMark{kind, value})
		}
	}
	return marks, err
}

// HasOwnerMarks reports whether one of the node's stores has any.
func (f Folder) HasOwnerMarks(store string) bool {
	marks, _ := marksIn(f.FS, f.FS.PathJoin(f.Dir, store)) // ClaimStore reports a failure
	return len(marks) > 0
}

// HasLogMark reports whether one of them names a log.
func (f Folder) HasLogMark(store string) bool {
	marks, _ := marksIn(f.FS, f.FS.PathJoin(f.Dir, store))
	return slices.ContainsFunc(marks, func(m ownerMark) bool { return m.kind == logKind })
}

// ErrNotOwn is in every error of NotOwn.
var ErrNotOwn = errors.New("is not this node's")

// NotOwn is the refusal of a store that is of another group, say, than the node's own.
func NotOwn(dir, kind string, found, own any) error {
	return fmt.Errorf("%s %w, and was left as it is: it has data of another %s, %v and not %v. Give the node its own, or move that away", dir, ErrNotOwn, kind, found, own)
}

func checkMarks(dir string, found, own []ownerMark) error {
	for _, want := range own {
		for _, m := range found {
			if m.kind == want.kind && m != want {
				return NotOwn(dir, m.kind, m.value, want.value)
			}
		}
	}
	return nil
}

// markStore gives a store the marks that it lacks, durably, unless it has one that differs.
func markStore(disk vfs.FS, dir string, own []ownerMark) error {
	found, err := marksIn(disk, dir)
	if err == nil {
		err = checkMarks(dir, found, own)
	}
	own = slices.DeleteFunc(own, func(m ownerMark) bool { return slices.Contains(found, m) })
	if err != nil || len(own) == 0 {
		return err
	}
	for _, m := range own {
		file, err := disk.Create(disk.PathJoin(dir, m.name()), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return err
		}
	}
	return durable.SyncFolder(disk, dir)
}

// ClaimStore must come before a store is used. It refuses another's, and otherwise marks it as this node's. It makes the folder if need be.
func (f Folder) ClaimStore(store string, log uint64) error {
	dir := f.FS.PathJoin(f.Dir, store)
	if err := makeFolder(f.FS, dir); err != nil {
		return err
	}
	return markStore(f.FS, dir, f.ownerMarks(store, log))
}

// MarkCopy marks a copy of a store, but not with the log: a recovery may use it for the next.
func (f Folder) MarkCopy(store, dir string) error {
	return markStore(f.FS, dir, f.ownerMarks(store, 0))
}

// ClaimStores marks the stores that there are with a log, before the label names that.
func (f Folder) ClaimStores(log uint64) error {
	for _, store := range stores {
		if err := markStore(f.FS, f.FS.PathJoin(f.Dir, store), f.ownerMarks(store, log)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// CheckStores refuses a folder that has another's store, and changes nothing. It is given the log that the label names, or 0,
// and returns the one that the folder's data stems from, or 0 if nothing says.
func (f Folder) CheckStores(log uint64, logOfOldData func() uint64) (uint64, error) {
	hasData := false
	for _, store := range stores {
		dir := f.FS.PathJoin(f.Dir, store)
		found, err := marksIn(f.FS, dir) // whoever opens a store that can't be listed reports that
		hasData = hasData || err == nil
		for _, m := range found {
			if m.kind == logKind && log == 0 {
				log, _ = strconv.ParseUint(m.value, 16, 64) // any other name is refused once the log is known
			}
		}
		if err := checkMarks(dir, found, f.ownerMarks(store, log)); err != nil {
			return 0, err
		}
	}
	if log == 0 && hasData { // an earlier release's folder names its log in other places
		log = logOfOldData()
	}
	return log, nil
}

// MarkAdopted marks a host's store with a log, in place of any other. The caller has checked the store against that log's history.
func (f Folder) MarkAdopted(dir string, log uint64) error {
	if err := f.MarkCopy(StateStore, dir); err != nil {
		return err
	}
	own := f.ownerMarks(StateStore, log)
	found, err := marksIn(f.FS, dir)
	for _, m := range found {
		if m.kind == logKind && !slices.Contains(own, m) {
			err = errors.Join(err, f.FS.Remove(f.FS.PathJoin(dir, m.name())))
		}
	}
	if err != nil {
		return err
	}
	return markStore(f.FS, dir, own)
}
