package rpc

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/limits"
)

// A frame is a body's length (4 bytes), a call's id (8), a tag (1) and the body.
// A request's tag is its method; a reply's is 0 or an error's Code.
const (
	headerBytes = 13
	// Larger buffers are not kept, so that a quiet connection stays small.
	keepBufferBytes = 256 << 10
	pingMethod      = 0
	logMethod       = 255 // its body names the log of the calls that follow
	helloTag        = 254 // the first frame, each way
	noReply         = 0   // the id of a call that nobody waits for
)

// flushInterval is the least time between two writes to a connection. A quiet one pays
// nothing for it. On a busy one a message waits half of it, and shares its packet,
// its system calls and its wake-ups, which cost far more than its bytes.
const flushInterval = 800 * time.Microsecond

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

// An outbox gathers frames for one connection.
type outbox struct {
	mu      sync.Mutex
	frames  []byte
	wake    chan struct{}
	batched atomic.Bool
}

func newOutbox() *outbox { return &outbox{wake: make(chan struct{}, 1)} }

func (o *outbox) put(id uint64, tag byte, body msgp.Marshaler) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	start := len(o.frames)
	room := limits.QueueBytes
	if _, ok := body.(errorText); ok {
		room += 2 * limits.FrameBytes
	}
	if start > room {
		return errBacklog
	}
	b := binary.BigEndian.AppendUint64(append(o.frames, 0, 0, 0, 0), id)
	b, err := body.MarshalMsg(append(b, tag))
	if err != nil {
		return err
	}
	size := len(b) - start - headerBytes
	if size > limits.FrameBytes {
		return errTooLarge
	}
	binary.BigEndian.PutUint32(b[start:], uint32(size))
	o.frames = b
	if start == 0 {
		select {
		case o.wake <- struct{}{}:
		default:
		}
	}
	return nil
}

// drain writes frames to the connection until it fails or stop closes.
func (o *outbox) drain(conn net.Conn, stop <-chan struct{}) {
	defer conn.Close()
	var frames []byte
	for wrote := time.Duration(0); ; wrote = uptime() {
		select {
		case <-o.wake:
		case <-stop:
			return
		}
		// Not after the write: that would wake a quiet process once more, for nothing.
		if !o.batched.Load() {
			time.Sleep(wrote + flushInterval - uptime())
		}
		o.mu.Lock()
		frames, o.frames = o.frames, frames[:0]
		o.mu.Unlock()
		if _, err := conn.Write(frames); err != nil {
			return
		}
		Traffic.Sent.Add(uint64(len(frames)))
		if cap(frames) > keepBufferBytes {
			frames = nil
		}
	}
}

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
