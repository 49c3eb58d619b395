package rpc

import (
	"bufio"
	"encoding/binary"
	"io"
	"sync/atomic"

	"weft.dev/weft/internal/model/limits"
)

// A frame is a body's length (4 bytes), a call's id (8), a tag (1) and the body.
// A request's tag is its method; a reply's is 0 or an error's Code. Each write of replies begins with a report: see appendReport.
const (
	headerBytes = 13
	// Larger buffers are not kept, so that a quiet connection stays small.
	keepBufferBytes = 256 << 10
	pingMethod      = 0
	logMethod       = 255 // its body names the log of the calls that follow
	helloTag        = 254 // the first frame, each way
	reportTag       = 253 // only from a server
	noReply         = 0   // the id of a call that nobody waits for
)

// Traffic counts the bytes of this process's frames.
var Traffic struct{ Sent, Received atomic.Uint64 }

var (
	errBacklog  = Errorf(NotReady, "too much unsent data")
	errTooLarge = Errorf(Invalid, "a message is over the limit of %d bytes", limits.FrameBytes)
)

// text is a body that needs no encoding.
type text string

func (t text) MarshalMsg(b []byte) ([]byte, error) { return append(b, t...), nil }

// errorText is the body of a failed call's reply. It gets through a backlog, so that
// a burst of large replies fails only the last of them, and not the connection.
type errorText struct{ text }

// readFrames calls handle for each frame until r fails. The body is only lent.
func readFrames(r io.Reader, handle func(id uint64, tag byte, body []byte)) error {
	in := bufio.NewReaderSize(r, 4<<10)
	var header [headerBytes]byte
	var body []byte
	for {
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(header[:]))
		if size > limits.FrameBytes {
			return errTooLarge
		}
		if size > cap(body) {
			body = make([]byte, size, size+size/4)
		}
		if _, err := io.ReadFull(in, body[:size]); err != nil {
			return err
		}
		Traffic.Received.Add(uint64(headerBytes + size))
		handle(binary.BigEndian.Uint64(header[4:]), header[12], body[:size])
		if cap(body) > keepBufferBytes {
			body = nil
		}
	}
}
