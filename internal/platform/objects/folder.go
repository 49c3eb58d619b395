package objects

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/snapshot"
)

const (
	// Unfinished objects lie in this directory. One that has not grown for abandonedAfter was left by a crash.
	// Only Create makes it in a folder without a label, so it also tells the store from the empty folder that a lost mount leaves.
	unfinished     = "unfinished"
	abandonedAfter = 10 * time.Minute
	// A large object goes to the disk in steps, so that it never holds up another node's sync for long.
	bytesPerSync = 512 << 10
	// The folder leaves a fiftieth of its disk, or this much, to the nodes that may share it.
	mostReserveBytes = 2 << 30
)

type folder struct {
	fs     vfs.FS
	root   string
	drafts sync.Map // the paths that are being written
}

// Folder returns the store in a folder.
func Folder(disk vfs.FS, path string) Store { return &folder{fs: disk, root: path} }

func (f *folder) String() string { return f.root }

func (f *folder) path(name string) string { return f.fs.PathJoin(f.root, name) }

// explain tells a store, or a part of it, that is away from a file that is missing or has a bad sector.
func (f *folder) explain(name string, err error) error {
	if err = snapshot.ExplainAbsence(f.path(name), err); errors.Is(err, fs.ErrNotExist) || IsUnreadable(err) {
		if _, away := f.fs.Stat(f.path(unfinished)); away != nil && !f.isLabelled() {
			return fmt.Errorf("the folder is away: %v", away)
		}
	}
	return err
}

// isLabelled is true also of a copy that lacks the store's empty directories.
func (f *folder) isLabelled() bool {
	labels, _ := f.fs.List(f.path(Labels)) // the caller has an error to report
	return len(labels) > 0
}

func (f *folder) Create(context.Context) error {
	return errors.Join(f.makeFolder(f.root), f.makeFolder(f.path(unfinished)))
}

func (f *folder) makeFolder(path string) error {
	if _, err := f.fs.Stat(path); err == nil {
		return nil
	}
	return errors.Join(f.fs.MkdirAll(path, 0o755), durable.SyncFolder(f.fs, f.fs.PathDir(path)))
}

func (f *folder) Put(_ context.Context, name string, data io.Reader, size int64) error {
	if _, err := f.fs.Stat(f.path(unfinished)); err != nil {
		if err = f.explain(unfinished, err); errors.Is(err, fs.ErrNotExist) { // and not away
			err = f.makeFolder(f.path(unfinished))
		}
		if err != nil {
			return err
		}
	}
	if usage, err := f.fs.GetDiskUsage(f.root); err == nil && usage.AvailBytes < min(usage.TotalBytes/50, mostReserveBytes)+uint64(max(size, 0)) {
		return fmt.Errorf("its disk has only %d MiB left", usage.AvailBytes>>20)
	}
	f.removeAbandoned()
	draft, path := f.path(unfinished+"/"+rand.Text()), f.path(name)
	f.drafts.Store(draft, true)
	defer f.drafts.Delete(draft)
	file, err := f.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	// Hiding the reader's WriteTo makes it go through the buffer, which the file is allowed to overwrite.
	if _, err = io.CopyBuffer(file, struct{ io.Reader }{data}, make([]byte, bytesPerSync)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = f.publish(draft, path)
	}
	if err != nil {
		return errors.Join(err, f.fs.RemoveAll(draft))
	}
	return durable.SyncFolder(f.fs, f.fs.PathDir(path))
}

// publish gives a finished draft its name. The draft shows whether the store is still there: to make a directory
// while the store is away would make the store's own folder anew, in the way of its return.
func (f *folder) publish(draft, path string) error {
	directory := f.fs.PathDir(path)
	if _, err := f.fs.Stat(directory); err != nil {
		if _, err := f.fs.Stat(draft); err != nil {
			return err
		}
		if err := f.makeFolder(directory); err != nil {
			return err
		}
	}
	return f.fs.Rename(draft, path)
}

func (f *folder) removeAbandoned() {
	names, _ := f.fs.List(f.path(unfinished)) // Put will notice
	for _, name := range names {
		path := f.path(unfinished + "/" + name)
		_, own := f.drafts.Load(path)
		if info, err := f.fs.Stat(path); err == nil && !own && time.Since(info.ModTime()) > abandonedAfter {
			_ = f.fs.Remove(path) // the next Put tries again
		}
	}
}

func (f *folder) Read(_ context.Context, name string, offset int64, bytes int) ([]byte, error) {
	file, err := f.fs.Open(f.path(name))
	if err != nil {
		return nil, f.explain(name, err)
	}
	defer file.Close()
	data := make([]byte, bytes)
	_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(bytes)), data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%s: %w", name, ErrShort)
	}
	return data, f.explain(name, err)
}

func (f *folder) List(_ context.Context, directory, after string) ([]Object, error) {
	files, err := f.fs.List(f.path(directory))
	if err = f.explain(directory, err); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var listed []Object
	for _, file := range files {
		name := directory + "/" + file
		if name <= after {
			continue
		}
		info, err := f.fs.Stat(f.path(name))
		if err = f.explain(name, err); err == nil {
			listed = append(listed, Object{name, info.Size()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	slices.SortFunc(listed, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return listed, nil
}

func (f *folder) Delete(_ context.Context, name string) error {
	switch err := f.explain(name, f.fs.Remove(f.path(name))); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return durable.SyncFolder(f.fs, f.fs.PathDir(f.path(name))) // a label that came back would stop the store's nodes
}
