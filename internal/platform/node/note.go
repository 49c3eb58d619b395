package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/sector"
)

// SaveNote makes a small value durable in a file of the node's folder, all or nothing, as a line of JSON and its checksum.
func (e *Env) SaveNote(name string, value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return err
	}
	path := e.FS.PathJoin(e.Dir, name)
	f, err := e.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%s\n%s", line, checksum(line))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(e.FS.Rename(path+".new", path), syncFolder(e.FS, e.Dir))
}

// LoadNote reads what SaveNote wrote. A damaged note counts as none, like one on a disk that was lost.
func (e *Env) LoadNote(name string, value any) error {
	f, err := sector.AsZeros(e.FS).Open(e.FS.PathJoin(e.Dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	line, sum, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(sum, checksum(line)) {
		e.Log.Warn("a file in the node's folder is damaged, and is ignored", "file", name)
		return nil
	}
	return compat.UnknownShape(json.Unmarshal(line, value))
}
