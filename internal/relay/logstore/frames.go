package logstore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/sector"
)

// frameHeaderBytes come before a frame's content: its length, and its checksum.
const frameHeaderBytes = 4 + 8

// A frameFile is a file that consists of frames. Segments and their indexes are such files.
type frameFile struct {
	disk vfs.FS
	path string
	// salt is random, and only the catalog has it. Each checksum covers the salt and the frame's offset,
	// so a frame from another place, another file or another archive counts as damage.
	salt uint64

	mu     sync.Mutex
	reader vfs.File // nil until the first read
}

func (f *frameFile) checksum(content []byte, offset int64) uint64 {
	return xxhash.Sum64(content) ^ (f.salt + uint64(offset))
}

// appendFrame appends a frame that will lie at an offset of the file.
func (f *frameFile) appendFrame(b, content []byte, offset int64) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(content)))
	return append(binary.LittleEndian.AppendUint64(b, f.checksum(content, offset)), content...)
}

// content checks a whole frame.
func (f *frameFile) content(frame []byte, offset int64) ([]byte, error) {
	content := frame[frameHeaderBytes:]
	if int(binary.LittleEndian.Uint32(frame)) != len(content) || binary.LittleEndian.Uint64(frame[4:]) != f.checksum(content, offset) {
		return nil, f.damage(fmt.Errorf("checksum mismatch at byte %d", offset))
	}
	return content, nil
}

func (f *frameFile) damage(why error) error {
	return fmt.Errorf("%w: %s: %w", database.ErrDamaged, f.path, why)
}

// readError tells a file that is missing, too short or on a bad sector from the troubles of a machine, which pass.
func (f *frameFile) readError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || sector.IsBad(err) {
		return f.damage(err)
	}
	return err
}

// checkSize returns damage if the file is missing or too short. It leaves other failures to the first read.
func (f *frameFile) checkSize(least uint64) error {
	info, err := f.disk.Stat(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f.damage(err)
	} else if err == nil && uint64(info.Size()) < least {
		return f.damage(fmt.Errorf("it has %d of %d bytes", info.Size(), least))
	}
	return nil
}

// read returns the content of the frame at an offset, given the content's length.
func (f *frameFile) read(offset int64, length int) ([]byte, error) {
	reader, err := f.open()
	if err != nil {
		return nil, f.readError(err)
	}
	frame := make([]byte, frameHeaderBytes+length)
	if n, err := reader.ReadAt(frame, offset); n < len(frame) {
		return nil, f.readError(err)
	}
	return f.content(frame, offset)
}

func (f *frameFile) open() (vfs.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.reader == nil {
		reader, err := f.disk.Open(f.path)
		if err != nil {
			return nil, err
		}
		f.reader = reader
	}
	return f.reader, nil
}

// readThrough lends the content of each frame in the file's first bytes. It opens the file anew, and so notices if its name is gone.
func (f *frameFile) readThrough(bytes int64, each func(content []byte) error) error {
	if bytes == 0 {
		return nil
	}
	file, err := f.disk.Open(f.path)
	if err != nil {
		return f.readError(err)
	}
	defer file.Close()
	in := bufio.NewReaderSize(io.NewSectionReader(file, 0, bytes), int(min(bytes, 1<<20)))
	var frame []byte
	for offset := int64(0); offset < bytes; offset += int64(len(frame)) {
		header, err := in.Peek(frameHeaderBytes)
		if err != nil {
			return f.readError(err)
		}
		size := frameHeaderBytes + int64(binary.LittleEndian.Uint32(header))
		if size > bytes-offset {
			return f.damage(fmt.Errorf("the frame at byte %d is too long", offset))
		}
		frame = slices.Grow(frame[:0], int(size))[:size]
		if _, err := io.ReadFull(in, frame); err != nil {
			return f.readError(err)
		}
		content, err := f.content(frame, offset)
		if err == nil {
			err = each(content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *frameFile) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.reader != nil {
		_ = f.reader.Close() // it has written nothing
		f.reader = nil
	}
}

// remove passes over a file that was never made.
func (f *frameFile) remove() error {
	f.close()
	if err := f.disk.Remove(f.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// replaceWith gives another file this one's name, durably. Neither has been read from yet.
func (f *frameFile) replaceWith(other *frameFile) error {
	if err := f.disk.Rename(other.path, f.path); err != nil {
		return err
	}
	return durable.SyncFolder(f.disk, f.disk.PathDir(f.path))
}
