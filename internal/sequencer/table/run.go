package table

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/platform/bloom"
	"weft.dev/weft/internal/platform/durable"
)

// A run's file is blocks of one size, with the keys in ascending order. A block is records,
// zeros, and a checksum that also covers the run's ID and the block's offset. A record is one
// more than the length of its key, the key without its trailing zeros, and the value as a varint.
const (
	blockBytes = 2048
	sumBytes   = 4
	// Files are written, synced and sent in pieces, so that the Raft log's syncs never queue behind much.
	pieceBytes = 512 * blockBytes
	// A run up to this size is kept in memory. That covers the last million or two senders.
	residentBytes = 32 << 20
)

// ErrDamaged means that a file is missing, or is not what was written.
var ErrDamaged = errors.New("a file of the nonce and code table is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A File names a run. Its ID is drawn at random, so it means the same bytes on every sequencer.
type File struct {
	ID      uint64
	Bytes   int64
	Records int64
}

func (f File) name() string { return fmt.Sprintf(nameFormat, f.ID) }

const nameFormat = "run-%016x"

// A run is an open file, which never changes.
type run struct {
	File
	data     io.ReaderAt
	file     vfs.File // nil if the data is in memory
	filter   bloom.Filter
	firstKey []common.Hash // of each block
}

func checksum(id uint64, offset int64, block []byte) uint32 {
	seed := uint32(id) ^ uint32(id>>32) ^ uint32(offset/blockBytes)
	return crc32.Update(seed, castagnoli, block[:blockBytes-sumBytes])
}

// read fills b with whole blocks, and checks them.
func (r *run) read(b []byte, offset int64) error {
	if n, err := r.data.ReadAt(b, offset); n < len(b) && errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s is too short", ErrDamaged, r.name())
	} else if n < len(b) {
		return err
	}
	for block := range slices.Chunk(b, blockBytes) {
		if checksum(r.ID, offset, block) != binary.LittleEndian.Uint32(block[blockBytes-sumBytes:]) {
			return fmt.Errorf("%w: %s has a wrong checksum at byte %d", ErrDamaged, r.name(), offset)
		}
		offset += blockBytes
	}
	return nil
}

// cutRecord returns the first record of a checked block's records, if there is one.
func cutRecord(records []byte) (key []byte, value uint64, rest []byte, ok bool) {
	if len(records) == 0 || records[0] == 0 {
		return nil, 0, nil, false
	}
	end := int(records[0])
	value, n := binary.Uvarint(records[end:])
	return records[1:end], value, records[end+n:], true
}

// get looks the key up in the one block that could have it.
func (r *run) get(key *common.Hash, block []byte) (value uint64, found bool, err error) {
	i, exact := slices.BinarySearchFunc(r.firstKey, *key, common.Hash.Cmp)
	if !exact {
		if i--; i < 0 {
			return 0, false, nil
		}
	}
	if err := r.read(block, int64(i)*blockBytes); err != nil {
		return 0, false, err
	}
	want := common.TrimRightZeroes(key[:])
	for records := block[:blockBytes-sumBytes]; ; {
		var have []byte
		if have, value, records, found = cutRecord(records); !found || bytes.Equal(have, want) {
			return value, found, nil
		}
	}
}

// A cursor reads a run in order.
type cursor struct {
	run     *run
	offset  int64  // of the next piece
	piece   []byte // its blocks that have not been begun
	buffer  []byte
	records []byte // the rest of the present block

	key    common.Hash
	value  uint64
	begins bool // the record is its block's first
}

// next moves to the next record, if there is one.
func (c *cursor) next(ctx context.Context) (bool, error) {
	for c.begins = false; ; c.begins = true {
		if key, value, rest, ok := cutRecord(c.records); ok {
			c.key, c.value, c.records = common.Hash{}, value, rest
			copy(c.key[:], key)
			return true, nil
		}
		if len(c.piece) == 0 {
			size := min(c.run.Bytes-c.offset, pieceBytes)
			if size == 0 || ctx.Err() != nil {
				return false, ctx.Err()
			}
			c.buffer = slices.Grow(c.buffer[:0], int(size))[:size]
			if err := c.run.read(c.buffer, c.offset); err != nil {
				return false, err
			}
			c.piece, c.offset = c.buffer, c.offset+size
		}
		c.records, c.piece = c.piece[:blockBytes-sumBytes], c.piece[blockBytes:]
	}
}

// load reads a whole file, which checks it, and builds its filter and index. It
// syncs it first, because an earlier process may have left it without doing so.
func (t *Table) load(ctx context.Context, f File) (_ *run, err error) {
	file, err := t.fs.OpenReadWrite(t.path(f), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	r := &run{File: f, data: file, file: file}
	defer func() {
		if err != nil || r.file == nil {
			file.Close()
		}
	}()
	info, err := file.Stat()
	if err = errors.Join(err, file.Sync(), durable.SyncFolder(t.fs, t.dir)); err != nil {
		return nil, err
	}
	if info.Size() != f.Bytes {
		return nil, fmt.Errorf("%w: %s has %d bytes, not %d", ErrDamaged, f.name(), info.Size(), f.Bytes)
	}
	if f.Bytes <= t.residentBytes {
		data := make([]byte, f.Bytes)
		if err := r.read(data, 0); err != nil {
			return nil, err
		}
		r.data, r.file = bytes.NewReader(data), nil
	}
	r.filter, r.firstKey = bloom.New(f.Records, bitsPerKey), make([]common.Hash, 0, f.Bytes/blockBytes)
	for c := (cursor{run: r}); ; {
		if more, err := c.next(ctx); !more {
			return r, err
		}
		r.filter.Add(hashOf(&c.key))
		if c.begins {
			r.firstKey = append(r.firstKey, c.key)
		}
	}
}

func (r *run) close() {
	if r.file != nil {
		r.file.Close() // it was only read
	}
}

// A writer makes a run's file from records in ascending order.
type writer struct {
	File
	file    vfs.File
	piece   []byte
	inBlock int // bytes of the last block of piece, which is unfinished
}

func (w *writer) add(key *common.Hash, value uint64) error {
	short := common.TrimRightZeroes(key[:])
	if w.inBlock+1+len(short)+binary.MaxVarintLen64 > blockBytes-sumBytes {
		if w.endBlock(); len(w.piece) == pieceBytes {
			if err := w.flush(); err != nil {
				return err
			}
		}
	}
	before := len(w.piece)
	w.piece = binary.AppendUvarint(append(append(w.piece, byte(1+len(short))), short...), value)
	w.inBlock += len(w.piece) - before
	w.Records++
	return nil
}

func (w *writer) endBlock() {
	start := len(w.piece) - w.inBlock
	w.piece, w.inBlock = append(w.piece, make([]byte, blockBytes-w.inBlock)...), 0
	block := w.piece[start:]
	binary.LittleEndian.PutUint32(block[blockBytes-sumBytes:], checksum(w.ID, w.Bytes+int64(start), block))
}

func (w *writer) flush() error {
	if w.inBlock > 0 {
		w.endBlock()
	}
	piece := w.piece
	w.Bytes, w.piece = w.Bytes+int64(len(piece)), piece[:0]
	return writeSynced(w.file, piece)
}

func writeSynced(file vfs.File, piece []byte) error {
	if _, err := file.Write(piece); err != nil {
		return err
	}
	return file.SyncData()
}
