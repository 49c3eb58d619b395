// Package note keeps a small value in a file, as a line of JSON and its checksum. A reader gets a value that was saved whole, or none.
package note

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/sector"
)

// Save makes a value durable, all or nothing.
func Save(disk vfs.FS, dir, name string, value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return err
	}
	path := disk.PathJoin(dir, name)
	f, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%s\n%s", line, Checksum(line))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(disk.Rename(path+".new", path), durable.SyncFolder(disk, dir))
}

// Load reads what Save wrote. A damaged note counts as none, like one on a disk that was lost.
func Load(disk vfs.FS, dir, name string, value any, log *slog.Logger) error {
	f, err := sector.AsZeros(disk).Open(disk.PathJoin(dir, name))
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
	if !bytes.Equal(sum, Checksum(line)) {
		log.Warn("a file in the node's folder is damaged, and is ignored", "file", name)
		return nil
	}
	return compat.UnknownShape(json.Unmarshal(line, value))
}

// Checksum returns the line that follows one of JSON.
func Checksum(line []byte) []byte { return fmt.Appendf(nil, "%08x\n", crc32.ChecksumIEEE(line)) }
