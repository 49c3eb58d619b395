package backup

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/snapshot"
)

// read passes the file at the path to a function.
func (f Folder) read(decode func(io.Reader) error) error {
	file, err := f.FS.Open(f.Path)
	if err != nil {
		return snapshot.ExplainAbsence(f.Path, err)
	}
	defer file.Close()
	if err := decode(file); err != nil {
		return fmt.Errorf("reading %s: %w", f.Path, err)
	}
	return nil
}

// write replaces the file at the path, whole and durably.
func (f Folder) write(encode func(io.Writer) error) error {
	if err := snapshot.WriteFile(f.FS, f.Path, encode); err != nil {
		return err
	}
	return durable.SyncFolder(f.FS, f.FS.PathDir(f.Path))
}

// WriteJSON is for what an operator may want to read or edit.
func (f Folder) WriteJSON(value any) error {
	return f.write(func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}

func (f Folder) ReadJSON(value any) error {
	return f.read(func(r io.Reader) error { return json.NewDecoder(r).Decode(value) })
}

// WriteChecked is for data in which damage must not go unnoticed. It has gzip's checksum.
func (f Folder) WriteChecked(value any) error {
	return f.write(func(w io.Writer) error {
		plain, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // the level is valid
		return errors.Join(encodeVersioned(plain, value), plain.Close())
	})
}

func (f Folder) ReadChecked(value any) error {
	return f.read(func(r io.Reader) error { return decodeChecked(r, value) })
}

func decodeChecked(r io.Reader, value any) error {
	plain, err := gzip.NewReader(r)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(plain) // the checksum is at the end
	if err != nil {
		return err
	}
	return decodeVersioned(content, value)
}

// spareSuffix names the second copy of a small file without which nothing can be recovered.
const spareSuffix = ".spare"

func (f Folder) Spare() Folder { return Folder{f.FS, f.Path + spareSuffix} }

// writeTwice writes a file and its spare. The old spare is removed first, so that it is never older than the file.
func (f Folder) writeTwice(write func(Folder) error) error {
	if err := f.Spare().Remove(); err != nil {
		return err
	}
	if err := write(f); err != nil {
		return err
	}
	return write(f.Spare())
}

func (f Folder) WriteCheckedTwice(value any) error {
	return f.writeTwice(func(f Folder) error { return f.WriteChecked(value) })
}

// ReadEither reads a file or, if that is damaged or missing, its spare. If both fail, the error is the first.
func (f Folder) ReadEither(read func(Folder) error) error {
	err := read(f)
	if (database.IsDamage(err) || sector.IsBad(err)) && read(f.Spare()) == nil {
		return nil
	}
	return err
}
