package database

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/platform/sector"
)

// checksAtOnce is how many files Verify reads side by side.
const checksAtOnce = 4

// ErrDamaged means that a file is missing, can't be read, or is not what was written.
var ErrDamaged = errors.New("a file is damaged")

// Verify reads a closed database through: its catalog, and every block of every file that this names. Reading all keys
// would not do, since that skips filters, and whatever is deleted but not yet compacted away. It changes nothing.
// The error is ErrDamaged unless the fault lies with the machine, or the context has ended.
func Verify(ctx context.Context, disk vfs.FS, dir string) error {
	return new(Checked).Verify(ctx, disk, dir)
}

// IsDataFile reports whether a name is that of a table or a blob file. Those never change, unlike a database's other files.
func IsDataFile(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")
}

// Checked has the names of those data files of one folder that have been found whole. It is safe for concurrent use.
// With it a copy is read as it arrives, while each file is still in the system's cache.
type Checked struct{ whole sync.Map }

// Check reads a file that has just been written, if it is a data file. Whatever is wrong with that is left for Verify to find.
func (c *Checked) Check(ctx context.Context, disk vfs.FS, path string) {
	name := disk.PathBase(path)
	if c.Forget(name); IsDataFile(name) && checkFile(disk, path, func(int) error { return ctx.Err() }) == nil {
		c.whole.Store(name, nil)
	}
}

// Forget must be called for a file that is removed.
func (c *Checked) Forget(name string) { c.whole.Delete(name) }

// Verify is the function Verify, but does not read again what has been found whole.
func (c *Checked) Verify(ctx context.Context, disk vfs.FS, dir string) error {
	if _, err := checkCatalog(disk, dir); err != nil {
		return asDamage("the catalog", err)
	}
	db, err := OpenToRead(disk, dir)
	if err != nil {
		return asDamage("the catalog", err)
	}
	names, sizes := liveFilesAndSizes(db)
	if err := db.Close(); err != nil {
		return err
	}
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(checksAtOnce)
	for _, name := range names {
		checks.Go(func() error {
			if _, isWhole := c.whole.Load(name); isWhole {
				return asDamage(name, sizes.check(disk, disk.PathJoin(dir, name)))
			}
			return asDamage(name, checkLive(disk, disk.PathJoin(dir, name), sizes, func(int) error { return checking.Err() }))
		})
	}
	if err := checks.Wait(); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}

// asDamage marks the failure of a check, unless it is a trouble of the machine that passes. A bad sector does not pass.
func asDamage(what string, err error) error {
	if IsDamage(err) || sector.IsBad(err) {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, what, err)
	}
	return err
}

// OpenToRead opens a database in such a way that nothing is read in the background, and nothing is written.
func OpenToRead(disk vfs.FS, dir string) (*pebble.DB, error) {
	options := Options(disk, slog.New(slog.DiscardHandler), func(error) {})
	options.ReadOnly, options.DisableTableStats = true, true
	return pebble.Open(dir, options)
}

// liveFiles names the tables and blob files that make up a database now. They are finished, and never change.
func liveFiles(db *pebble.DB) []string {
	names, _ := liveFilesAndSizes(db)
	return names
}

// liveFilesAndSizes also gives the size that the catalog has for each blob file.
func liveFilesAndSizes(db *pebble.DB) (names []string, sizes blobSizes) {
	// Nothing but the version tells the blob files, and Pebble empties one that has been replaced and is not in use.
	// An iterator uses the version of its making, which is this one if it was current both before and after.
	version := db.DebugCurrentVersion()
	for {
		user, _ := db.NewIter(nil) // only options can be refused
		now := db.DebugCurrentVersion()
		if now == version {
			defer user.Close()
			break
		}
		_ = user.Close() // it has read nothing
		version = now
	}
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			names = append(names, table.TableBacking.DiskFileNum.String()+".sst")
		}
	}
	sizes = blobSizes{}
	for file := range version.BlobFiles.All() {
		name := file.Physical.FileNum.String() + ".blob"
		names, sizes[name] = append(names, name), int64(file.Physical.Size)
	}
	return names, sizes
}

// blobSizes tells a blob file from one of the same name out of another database, such as an old copy or a replica. That one's
// checksums hold, and Pebble, which compares only the sizes of tables, would give its values for this database's keys.
type blobSizes map[string]int64

// check passes a file that is not listed.
func (sizes blobSizes) check(disk vfs.FS, path string) error {
	want, listed := sizes[disk.PathBase(path)]
	if !listed {
		return nil
	}
	info, err := disk.Stat(path)
	if err == nil && info.Size() != want {
		return fmt.Errorf("%s has %d bytes and not %d, so it may be from another database: %w", path, info.Size(), want, errBlob)
	}
	return err
}

// checkLive is checkFile for a file that the catalog names.
func checkLive(disk vfs.FS, path string, sizes blobSizes, pace func(bytes int) error) error {
	if err := sizes.check(disk, path); err != nil {
		return err
	}
	return checkFile(disk, path, pace)
}

// checkCatalog reads the newest manifest. Pebble takes damage in one for its end, and silently goes back to an older state.
// If it fails, it says which record of which file.
func checkCatalog(disk vfs.FS, dir string) (place string, _ error) {
	names, err := disk.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	if err != nil || len(names) == 0 {
		return "", err
	}
	name := slices.MaxFunc(names, func(a, b string) int { return strings.Compare(fmt.Sprintf("%32s", a), fmt.Sprintf("%32s", b)) })
	file, err := disk.Open(disk.PathJoin(dir, name))
	if err != nil {
		return name, err
	}
	defer file.Close()
	for records, n := record.NewReader(file, 0), 0; ; n++ {
		r, err := records.Next()
		if err == io.EOF {
			return "", nil
		} else if err == nil {
			_, err = io.Copy(io.Discard, r)
		}
		if err != nil {
			return fmt.Sprintf("record %d of %s", n, name), err
		}
	}
}

// CheckTables verifies every block of a closed database's tables.
func CheckTables(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	for _, name := range names {
		if err == nil && isTable(name) {
			err = checkFile(disk, disk.PathJoin(dir, name), func(int) error { return nil })
		}
	}
	return err
}

// A pacedFile asks before each read, and fails it if that does.
type pacedFile struct {
	vfs.File
	pace func(bytes int) error
}

func (f pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.pace(len(p)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

// checkFile verifies every block of a table or a blob file.
func checkFile(disk vfs.FS, path string, pace func(bytes int) error) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(pacedFile{file, pace})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if strings.HasSuffix(path, ".blob") {
		return errors.Join(checkBlobs(readable), readable.Close())
	}
	options := new(pebble.Options)
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

func checkBlobs(readable objstorage.Readable) error {
	ctx := context.Background()
	file, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := file.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	// Pebble does not export its decoder. After a header of 4 bytes, the second column has where each block begins, and where the last ends.
	var columns colblk.BlockDecoder
	columns.Init(index.BlockData(), 4)
	offsets := colblk.DecodeColumn(&columns, 1, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		handle := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := file.ReadValueBlock(ctx, block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
