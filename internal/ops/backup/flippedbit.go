package backup

import (
	"bytes"
	"context"
	"io"
	"reflect"
	"runtime"
	"slices"
	"sync"

	"weft.dev/weft/internal/platform/database"
)

// Earlier releases wrote no spares. A file of theirs that has one flipped bit is mended by trying every bit.

// mostSearchedBytes bounds that search, whose time grows with the square of the size.
const mostSearchedBytes = 64 << 10

// unflip returns what a damaged file holds with one bit changed so that decode takes it, and those bytes.
// The bytes are nil if there is no such bit, or if two such bits give different values.
func unflip[T any](ctx context.Context, f Folder, decode func([]byte) (T, error)) (value T, mended []byte) {
	var data []byte
	err := f.read(func(r io.Reader) (err error) {
		data, err = io.ReadAll(io.LimitReader(r, mostSearchedBytes+1))
		return err
	})
	if err != nil || len(data) > mostSearchedBytes {
		return value, nil
	}
	if _, err := decode(data); !database.IsDamage(err) {
		return value, nil
	}
	type candidate struct {
		value T
		data  []byte
	}
	found := make([][]candidate, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range found {
		workers.Go(func() {
			own := bytes.Clone(data)
			for bit := worker; bit < 8*len(own) && ctx.Err() == nil; bit += len(found) {
				own[bit/8] ^= 1 << (bit % 8)
				if value, err := decode(own); err == nil {
					found[worker] = append(found[worker], candidate{value, bytes.Clone(own)})
				}
				own[bit/8] = data[bit/8]
			}
		})
	}
	workers.Wait()
	all := slices.Concat(found...)
	differs := func(c candidate) bool { return !reflect.DeepEqual(c.value, all[0].value) }
	if len(all) == 0 || ctx.Err() != nil || slices.ContainsFunc(all, differs) {
		return value, nil
	}
	return all[0].value, all[0].data
}

// MendTeams puts the file right if one bit does that, which its checksum shows. Otherwise whoever reads it reports the damage.
func (b *Backup) MendTeams(ctx context.Context) error {
	if _, err := b.LoadTeams(); err == nil {
		return nil
	}
	_, err := MendChecked[SavedTeams](ctx, b, b.Root().In(TeamsFile))
	return err
}

// MendChecked reports whether it has set a bit right in a checked file that holds a T.
func MendChecked[T any](ctx context.Context, b *Backup, file Folder) (bool, error) {
	if !file.Exists() || file.ReadChecked(new(T)) == nil {
		return false, nil
	}
	b.Log.Warn("a file can't be read, so each bit is tried; that may take minutes", "file", file.Path)
	_, mended := unflip(ctx, file, func(data []byte) (value T, err error) {
		err = decodeChecked(bytes.NewReader(data), &value)
		return value, err
	})
	if mended == nil {
		return false, ctx.Err()
	}
	b.Log.Info("mending a flipped bit", "file", file.Path)
	return true, file.write(func(w io.Writer) error {
		_, err := w.Write(mended)
		return err
	})
}

// copyUnflipped fails unless it makes a whole copy of a damaged snapshot, with at most one bit of each table set right.
func (f Folder) copyUnflipped(ctx context.Context, to Folder) error {
	if err := f.CopyTo(to); err != nil {
		return err
	}
	if err := database.Unflip(ctx, to.FS, to.Path); err != nil {
		return err
	}
	return ReadStoreThrough(ctx, to)
}
