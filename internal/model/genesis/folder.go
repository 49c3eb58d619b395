package genesis

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/durable"
)

// The files of an import, besides each GroupPart.
const (
	Manifest   = "manifest.json"
	SharedPart = "shared"
)

// GroupPart names the part of one of the groups that the network began with. Later groups have none.
func GroupPart(g entry.Group) string { return fmt.Sprint("group-", g) }

// Parts names all the parts of an import into so many groups.
func Parts(groups int) []string {
	var names []string
	for g := range groups {
		names = append(names, GroupPart(entry.Group(g)))
	}
	return append(names, SharedPart)
}

// PartOf names the part that a node needs, if it needs any.
func PartOf(file *cluster.File, n cluster.Node) (name string, isNeeded bool) {
	switch {
	case file.Import == "":
	case n.Role == cluster.Host && int(n.Group) < file.Groups:
		return GroupPart(n.Group), true
	case n.Role == cluster.Sequencer, n.Role == cluster.Relay, n.Role == cluster.History:
		return SharedPart, true
	}
	return "", false
}

// layoutVersion is that of the records in part.go.
const layoutVersion = 1

type manifest struct {
	Layout int               `json:"layout"`
	Groups int               `json:"groups"`
	SHA256 map[string]string `json:"sha256"` // of each part
}

// A Folder is a place that may have any of an import's files, whole or damaged.
type Folder struct {
	FS     vfs.FS
	Dir    string
	Hash   string // the manifest's, as in the cluster file
	Groups int    // among which the addresses are divided, likewise
}

// Beside returns the import's folder beside the place that a cluster file was loaded from.
func Beside(file *cluster.File) Folder { return In(vfs.Default, file.Folder(), file) }

// In returns the import's folder within another, such as a node's or a backup's.
func In(disk vfs.FS, dir string, file *cluster.File) Folder {
	return Folder{disk, disk.PathJoin(dir, "import"), file.Import, file.Groups}
}

// Path returns where a file is, or would be.
func (f Folder) Path(name string) string { return f.FS.PathJoin(f.Dir, name) }

// A Source writes out one of an import's files. It need not be trusted.
type Source func(ctx context.Context, name string, to io.Writer) error

// Send is the folder as a Source.
func (f Folder) Send(ctx context.Context, name string, to io.Writer) error {
	file, err := f.FS.Open(f.Path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	for ctx.Err() == nil {
		if _, err := io.CopyN(to, file, 64<<20); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ErrDamaged means that a file does not have the hash that the cluster file leads to.
var ErrDamaged = errors.New("it is damaged, or is of another import")

func sendChecked(ctx context.Context, from Source, name, want string, to io.Writer) error {
	hash := sha256.New()
	if err := from(ctx, name, io.MultiWriter(hash, to)); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != want {
		return ErrDamaged
	}
	return nil
}

// hashOf returns the hash that a file must have.
func (f Folder) hashOf(ctx context.Context, name string) (string, error) {
	if name == Manifest {
		return f.Hash, nil
	}
	var text strings.Builder
	if err := f.read(ctx, Manifest, &text); err != nil {
		return "", err
	}
	var m manifest
	if err := json.Unmarshal([]byte(text.String()), &m); err != nil || m.Layout != layoutVersion {
		return "", fmt.Errorf("%s was written by a release that this one does not know", f.Path(Manifest))
	}
	if m.Groups != f.Groups {
		return "", fmt.Errorf("%s divides the state among %d groups, but the cluster file has %d", f.Path(Manifest), m.Groups, f.Groups)
	}
	return m.SHA256[name], nil
}

func (f Folder) read(ctx context.Context, name string, to io.Writer) error {
	want, err := f.hashOf(ctx, name)
	if err != nil {
		return err
	}
	if err := sendChecked(ctx, f.Send, name, want, to); err != nil {
		return fmt.Errorf("the import's file %s: %w", f.Path(name), err)
	}
	return nil
}

// Check reads a file through, and fails unless it is whole.
func (f Folder) Check(ctx context.Context, name string) error { return f.read(ctx, name, io.Discard) }

// Fetch gives the folder a part and the manifest, durably. It asks the source only for what is missing or damaged.
func (f Folder) Fetch(ctx context.Context, part string, from Source) error {
	for _, name := range []string{Manifest, part} {
		if f.Check(ctx, name) == nil {
			continue
		}
		want, err := f.hashOf(ctx, name)
		if err == nil {
			err = f.write(name, func(w io.Writer) error { return sendChecked(ctx, from, name, want, w) })
		}
		if err != nil {
			return fmt.Errorf("copying the import's file %s: %w", name, err)
		}
	}
	return nil
}

// write replaces a file, all or nothing.
func (f Folder) write(name string, fill func(io.Writer) error) error {
	if err := f.FS.MkdirAll(f.Dir, 0o700); err != nil {
		return err
	}
	draft := f.Path(name + ".draft")
	file, err := f.FS.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, f.FS.Remove(draft))
	}
	return errors.Join(f.FS.Rename(draft, f.Path(name)), durable.SyncFolder(f.FS, f.Dir), durable.SyncFolder(f.FS, f.FS.PathDir(f.Dir)))
}

// seal writes the manifest of the parts that the folder has, and returns its hash.
func (f Folder) seal(ctx context.Context) (string, error) {
	m := manifest{layoutVersion, f.Groups, map[string]string{}}
	for _, name := range Parts(f.Groups) {
		hash := sha256.New()
		if err := f.Send(ctx, name, hash); err != nil {
			return "", err
		}
		m.SHA256[name] = hex.EncodeToString(hash.Sum(nil))
	}
	text, _ := json.MarshalIndent(m, "", "  ") // it holds only strings and a number
	hash := fmt.Sprintf("%x", sha256.Sum256(text))
	return hash, f.write(Manifest, func(w io.Writer) error { _, err := w.Write(text); return err })
}
