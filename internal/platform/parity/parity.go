// Package parity makes a folder whose files never change outlive damage, at a sixteenth of its size.
//
// The files, end to end, are cut into 32 shards, from which a Reed-Solomon code makes two more. Each shard is cut into blocks
// with checksums, and the n-th blocks of all shards are a stripe. Any two blocks of each stripe can be made again.
// Neighbouring blocks are in different stripes, so that covers a run of damage, or a lost file, of up to 6% of the folder.
//
// A parity file has the two parity blocks of each stripe, an index in JSON, and that index's length and checksum.
// Nothing can be mended without the index, so a second file has those last three parts again.
package parity

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/reedsolomon"

	"weft.dev/weft/internal/platform/sector"
)

const (
	dataShards   = 32
	parityShards = 2
	// A small folder gets small blocks, so that scattered damage still falls into several stripes.
	wantedStripes      = 16
	smallestBlockBytes = 4 << 10
	largestBlockBytes  = 1 << 20
	trailerBytes       = 8
)

var errDamaged = errors.New("the parity file is damaged")

type index struct {
	Files      []file
	BlockBytes int64
	Sums       [][dataShards + parityShards]uint32 // of each stripe's blocks
}

// offset is where a data block lies in the files, end to end.
func (x *index) offset(stripe, shard int) int64 {
	return int64(shard*len(x.Sums)+stripe) * x.BlockBytes
}

func (x *index) newStripe() (reedsolomon.Encoder, [][]byte) {
	code, _ := reedsolomon.New(dataShards, parityShards, reedsolomon.WithMaxGoroutines(1)) // the numbers are valid
	return code, reedsolomon.AllocAligned(dataShards+parityShards, int(x.BlockBytes))
}

// SpareSuffix, after a parity file's name, gives that of its spare index.
const SpareSuffix = ".index"

// Write writes the parity file of a folder, and its spare index. It leaves out the folders inside.
func Write(ctx context.Context, disk vfs.FS, dir string, to, spare io.Writer) error {
	files, err := listFiles(disk, dir)
	if err != nil {
		return err
	}
	data := joined{disk, dir, files}
	x := &index{Files: files, BlockBytes: min(max(data.size()/(dataShards*wantedStripes)+1, smallestBlockBytes), largestBlockBytes)}
	x.Sums = make([][dataShards + parityShards]uint32, data.size()/(dataShards*x.BlockBytes)+1)
	code, blocks := x.newStripe()
	for stripe := range x.Sums {
		for shard, block := range blocks[:dataShards] {
			if err := errors.Join(ctx.Err(), data.readAt(block, x.offset(stripe, shard))); err != nil {
				return err
			}
		}
		if err := code.Encode(blocks); err != nil {
			return err
		}
		for shard, block := range blocks {
			x.Sums[stripe][shard] = crc32.ChecksumIEEE(block)
		}
		if _, err := to.Write(slices.Concat(blocks[dataShards:]...)); err != nil {
			return err
		}
	}
	encoded, _ := json.Marshal(x) // it holds only names and numbers
	trailer := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	_, err = io.MultiWriter(to, spare).Write(binary.BigEndian.AppendUint32(slices.Concat(encoded, trailer), crc32.ChecksumIEEE(encoded)))
	return err
}

// A File is an open parity file.
type File struct {
	index
	disk vfs.FS
	file vfs.File
	// unspared says why one copy of the index is of no use, if it is not.
	unspared error
}

// Open reads a parity file's index or, failing that, its spare.
func Open(disk vfs.FS, path string) (*File, error) {
	encoded, err := readIndex(disk, path)
	spare, unspared := readIndex(disk, path+SpareSuffix)
	switch {
	case err != nil && unspared != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case err != nil:
		encoded, unspared = spare, err
	case unspared == nil && !slices.Equal(encoded, spare):
		unspared = errors.New("the spare index is that of another parity file")
	}
	f := &File{disk: disk, unspared: unspared}
	if err := json.Unmarshal(encoded, &f.index); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if f.file, err = sector.AsZeros(disk).Open(path); err != nil {
		return nil, err
	}
	return f, nil
}

// readIndex returns the one at a file's end.
func readIndex(disk vfs.FS, path string) ([]byte, error) {
	file, err := sector.AsZeros(disk).Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	trailer, end := make([]byte, trailerBytes), info.Size()-trailerBytes
	if end < 0 {
		return nil, errDamaged
	}
	if _, err := file.ReadAt(trailer, end); err != nil {
		return nil, err
	}
	encoded := make([]byte, min(int64(binary.BigEndian.Uint32(trailer)), end))
	if _, err := file.ReadAt(encoded, end-int64(len(encoded))); err != nil {
		return nil, err
	}
	if len(encoded) == 0 || crc32.ChecksumIEEE(encoded) != binary.BigEndian.Uint32(trailer[4:]) { // zeros have the checksum of nothing
		return nil, errDamaged
	}
	return encoded, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// readParity fills a parity block, and reports whether it is whole.
func (f *File) readParity(block []byte, stripe, shard int) bool {
	_, _ = f.file.ReadAt(block, int64(stripe*parityShards+shard-dataShards)*f.BlockBytes) // the checksum tells
	return crc32.ChecksumIEEE(block) == f.Sums[stripe][shard]
}

// Check fails unless the parity file and its spare index are whole, and a folder has files of the same names and sizes as it was made from. It does not read those.
func (f *File) Check(dir string) error {
	if f.unspared != nil {
		return f.unspared
	}
	if files, err := listFiles(f.disk, dir); err != nil {
		return err
	} else if !slices.Equal(files, f.Files) {
		return errors.New("the parity file was made from other files")
	}
	block := make([]byte, f.BlockBytes)
	for stripe := range f.Sums {
		for shard := dataShards; shard < dataShards+parityShards; shard++ {
			if !f.readParity(block, stripe, shard) {
				return errDamaged
			}
		}
	}
	return nil
}

// Mend fills an empty folder with the files that a damaged one had, and syncs them. It only reads the damaged folder.
func (f *File) Mend(ctx context.Context, dir string, toDisk vfs.FS, toDir string) error {
	damaged, mended := joined{sector.AsZeros(f.disk), dir, f.Files}, joined{toDisk, toDir, f.Files}
	code, blocks := f.newStripe()
	for stripe, sums := range f.Sums {
		for shard := range blocks {
			block := blocks[shard][:f.BlockBytes]
			var isWhole bool
			if shard < dataShards {
				_ = damaged.readAt(block, f.offset(stripe, shard)) // the checksum tells
				isWhole = crc32.ChecksumIEEE(block) == sums[shard]
			} else {
				isWhole = f.readParity(block, stripe, shard)
			}
			if blocks[shard] = block; !isWhole {
				blocks[shard] = block[:0]
			}
		}
		if err := code.ReconstructData(blocks); err != nil {
			return fmt.Errorf("%s has more damage than its parity mends: %w", dir, err)
		}
		for shard, block := range blocks[:dataShards] {
			if err := errors.Join(ctx.Err(), mended.writeAt(block, f.offset(stripe, shard))); err != nil {
				return err
			}
		}
	}
	return mended.sync()
}
