package database

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/durable"
)

const (
	// largestMendedBlock bounds the odds that worse damage looks like one bit to a block's checksum: 1 in 4,096 at this size.
	largestMendedBlock = 128 << 10
	// footerBytes covers the footer of a table or a blob file.
	footerBytes = 80
)

// Unflip sets one flipped bit right in each file of a closed database, if its checksums give that bit away. Other damage stays, so Verify must follow.
// Files are replaced and not changed, since they may be links. A crash may lose one, so this is for copies.
func Unflip(ctx context.Context, disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	for i := 0; i < len(names) && err == nil; i++ {
		switch name, path := names[i], disk.PathJoin(dir, names[i]); {
		case strings.HasPrefix(name, "OPTIONS-"): // it has no checksum, and Pebble writes it again
			err = disk.Remove(path)
		case strings.HasPrefix(name, "MANIFEST-"):
			err = rewrite(disk, path, func(catalog []byte) { mendChunks(catalog) })
		case strings.HasSuffix(name, ".sst"), strings.HasSuffix(name, ".blob"):
			if bit, found := findFlipped(ctx, disk, path); found {
				err = rewrite(disk, path, func(data []byte) { data[bit/8] ^= 1 << (bit % 8) })
			}
		}
	}
	return errors.Join(err, ctx.Err(), durable.SyncFolder(disk, dir))
}

func rewrite(disk vfs.FS, path string, change func([]byte)) error {
	data, err := readFile(disk, path)
	if err == nil {
		err = disk.Remove(path)
	}
	if err != nil {
		return err
	}
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	change(data)
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// findFlipped returns the bit that keeps a table or a blob file from passing its check. That ends at the damage, so the bit is in its last read.
func findFlipped(ctx context.Context, disk vfs.FS, path string) (bit int64, found bool) {
	passes := func(t *trial) bool { return checkFile(t, path, func(int) error { return ctx.Err() }) == nil }
	asItIs := &trial{FS: disk, bit: -8}
	info, err := disk.Stat(path)
	if err != nil || passes(asItIs) {
		return 0, false
	}
	if inBlock, found := flippedInBlock(asItIs.lastRead); found {
		bit = 8*asItIs.lastOffset + inBlock
		return bit, passes(&trial{FS: disk, bit: bit})
	}
	if asItIs.lastOffset+int64(len(asItIs.lastRead)) < info.Size() {
		return 0, false
	}
	for bit = 8 * max(info.Size()-footerBytes, 0); bit < 8*info.Size(); bit++ {
		if passes(&trial{FS: disk, bit: bit}) {
			return bit, true
		}
	}
	return 0, false
}

// flippedInBlock tries every bit of a block that ends with its checksum. It changes the block.
func flippedInBlock(b []byte) (bit int64, found bool) {
	if len(b) < block.TrailerLen || len(b) > largestMendedBlock {
		return 0, false
	}
	for bit := range 8 * int64(len(b)) {
		if b[bit/8] ^= 1 << (bit % 8); maskedSum(b[:len(b)-4]) == binary.LittleEndian.Uint32(b[len(b)-4:]) {
			return bit, true
		}
		b[bit/8] ^= 1 << (bit % 8)
	}
	return 0, false
}

// A trial is a disk that reads a file with one bit changed, and remembers its last read. One goroutine uses it.
type trial struct {
	vfs.FS
	bit        int64
	lastOffset int64
	lastRead   []byte
}

func (t *trial) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.Open(path, options...)
	return trialFile{file, t}, err
}

type trialFile struct {
	vfs.File
	t *trial
}

func (f trialFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if at := f.t.bit/8 - offset; 0 <= at && at < int64(n) {
		p[at] ^= 1 << (f.t.bit % 8)
	}
	f.t.lastOffset, f.t.lastRead = offset, append(f.t.lastRead[:0], p[:n]...)
	return n, err
}
