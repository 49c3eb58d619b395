package database

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/aside"
)

// Pebble takes damage in its catalog for the catalog's end. It goes back to the state before that record, and
// deletes every later file, although this may be the last copy. So the catalog is looked at first.

// A catalog is cut into blocks, and its records into chunks that cross none. A chunk's header has a checksum, a length and a kind.
const (
	catalogBlock = 32 << 10
	chunkHeader  = 7

	wholeRecord, firstChunk, lastChunk = 1, 2, 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// guardCatalog sets flipped bits in a closed database's catalog right. If that is beyond repair, or gone, it keeps the files.
func guardCatalog(disk vfs.FS, dir string, log pebble.Logger) error {
	found, err := pebble.Peek(dir, disk)
	if err != nil {
		return err
	}
	if found.ManifestFilename != "" {
		catalog, err := readFile(disk, found.ManifestFilename)
		if err != nil {
			return err
		}
		mended, cut := mendChunks(catalog)
		for _, at := range mended {
			log.Errorf("a bit was flipped in byte %d of %s, and is set right", at, found.ManifestFilename)
			file, err := disk.OpenReadWrite(found.ManifestFilename, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = file.WriteAt(catalog[at:at+1], int64(at))
			if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
				return err
			}
		}
		if !cut {
			return nil
		}
	}
	names, err := disk.List(dir)
	if err != nil || !slices.ContainsFunc(names, isTable) {
		return err
	}
	kept, err := keptFolder(disk, dir, names)
	if err != nil {
		return err
	}
	log.Errorf("the catalog of %s is damaged, so it goes back to an older state; its files are kept in %s", dir, kept)
	return keepFiles(disk, dir, kept, names)
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

func readFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// mendChunks repairs the chunks that have one flipped bit, and lists those bytes. cut means that records follow
// a chunk which it can't repair. That is no crash's work: each record is synced before the next is written.
func mendChunks(catalog []byte) (mended []int, cut bool) {
	for at := 0; at < len(catalog); {
		rest := restOfBlock(catalog, at)
		if len(rest) < chunkHeader {
			at += len(rest)
			continue
		}
		if !isChunk(rest) {
			i, ok := mendChunk(rest)
			if !ok {
				return mended, hasRecord(catalog, at+1)
			}
			mended = append(mended, at+i)
		}
		at += chunkBytes(rest)
	}
	return mended, false
}

func mendChunk(b []byte) (at int, ok bool) {
	for i := range min(len(b), chunkBytes(b)) {
		for bit := range 8 {
			if b[i] ^= 1 << bit; isChunk(b) {
				return i, true
			}
			b[i] ^= 1 << bit
		}
	}
	return 0, false
}

// hasRecord reports whether a record begins anywhere from an offset on.
func hasRecord(catalog []byte, from int) bool {
	for at := from; at < len(catalog); at++ {
		if rest := restOfBlock(catalog, at); len(rest) >= chunkHeader && rest[6] <= firstChunk && isChunk(rest) {
			return true
		}
	}
	return false
}

func restOfBlock(catalog []byte, at int) []byte {
	return catalog[at:min(len(catalog), (at/catalogBlock+1)*catalogBlock)]
}

func chunkBytes(b []byte) int { return chunkHeader + int(binary.LittleEndian.Uint16(b[4:])) }

// isChunk reports whether a sound chunk begins b, which is at least as long as a header.
func isChunk(b []byte) bool {
	if kind := b[6]; kind < wholeRecord || kind > lastChunk || chunkBytes(b) > len(b) {
		return false
	}
	return binary.LittleEndian.Uint32(b) == maskedSum(b[6:chunkBytes(b)])
}

// maskedSum is the checksum that Pebble stores.
func maskedSum(b []byte) uint32 {
	sum := crc32.Checksum(b, castagnoli)
	return (sum>>15 | sum<<17) + 0xa282ead8
}

// keptFolder chooses a folder for a database's files. It passes over those with a table that the database has lost since.
func keptFolder(disk vfs.FS, dir string, names []string) (string, error) {
	isLost := func(name string) bool { return isTable(name) && !slices.Contains(names, name) }
	for kept, n := dir+aside.DatabaseSuffix, 2; ; kept, n = fmt.Sprintf("%s-%d%s", dir, n, aside.DatabaseSuffix), n+1 {
		earlier, err := disk.List(kept)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		if !slices.ContainsFunc(earlier, isLost) {
			return kept, nil
		}
	}
}

// keepFiles links a database's files into a folder, in place of those that were there.
func keepFiles(disk vfs.FS, dir, kept string, names []string) error {
	names = slices.DeleteFunc(names, func(name string) bool { return name == "LOCK" })
	return aside.Files(disk, dir, names, kept, func(from, to string) error { return LinkOrCopy(disk, from, to) })
}
