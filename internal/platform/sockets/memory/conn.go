package memory

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// BufferBytes is how much may be written and not yet read, in each direction. Linux's buffers grow to about as much.
const BufferBytes = 4 << 20

// Latency is how long bytes take to arrive, or less if they can join others that are on their way.
// It is not zero, since some retries wait for nothing but a round trip, and would keep a fake clock from ever moving.
const Latency = 100 * time.Microsecond

// A conn is one end of a connection. As in TCP, the other end can read all that was written before a Close,
// and then io.EOF. It gets a reset instead if some of its own bytes were left unread, or came after the Close.
type conn struct {
	mu    *sync.Mutex // of both ends; guards all below
	peer  *conn
	local net.Addr

	received           bytes.Buffer // never more than BufferBytes
	arrived            int          // how many of those may be read
	due                time.Time    // when the rest may
	readable, writable gate
	writing            bool // a Write is under way, so that no other may come between its parts
	closed, reset      bool
}

// A gate is what the readers, or the writers, of one end wait at.
type gate struct {
	sync.Cond
	deadline time.Time
	timer    *time.Timer
}

func (g *gate) expired() bool { return !g.deadline.IsZero() && !time.Now().Before(g.deadline) }

func (g *gate) setDeadline(at time.Time) {
	g.L.Lock()
	defer g.L.Unlock()
	if g.timer != nil {
		g.timer.Stop()
	}
	if g.deadline = at; !at.IsZero() {
		g.timer = time.AfterFunc(time.Until(at), func() {
			g.L.Lock()
			defer g.L.Unlock()
			g.Broadcast()
		})
	}
}

func connect(from, to net.Addr) (near, far *conn) {
	mu := new(sync.Mutex)
	near, far = &conn{mu: mu, local: from}, &conn{mu: mu, local: to}
	near.peer, far.peer = far, near
	near.readable.L, near.writable.L, far.readable.L, far.writable.L = mu, mu, mu, mu
	return near, far
}

func (c *conn) Read(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		switch {
		case c.closed:
			return 0, failure("read", c.peer.local, net.ErrClosed)
		case c.readable.expired():
			return 0, failure("read", c.peer.local, os.ErrDeadlineExceeded)
		case c.arrived > 0 || len(b) == 0:
			n := copy(b, c.received.Next(min(len(b), c.arrived)))
			c.arrived -= n
			c.peer.writable.Broadcast()
			return n, nil
		case c.received.Len() > 0:
			c.awaitArrival()
		case c.reset:
			return 0, failure("read", c.peer.local, syscall.ECONNRESET)
		case c.peer.closed:
			return 0, io.EOF
		default:
			c.readable.Wait()
		}
	}
}

// awaitArrival lets go of the lock while it sleeps.
func (c *conn) awaitArrival() {
	if early := time.Until(c.due); early > 0 {
		c.mu.Unlock()
		time.Sleep(early)
		c.mu.Lock()
	}
	c.arrived = c.received.Len()
}

func (c *conn) Write(b []byte) (written int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.writing {
		c.writable.Wait()
	}
	c.writing = true
	defer c.writable.Broadcast()
	defer func() { c.writing = false }()
	for ; ; c.writable.Wait() {
		switch {
		case c.closed:
			return written, failure("write", c.peer.local, net.ErrClosed)
		case c.writable.expired():
			return written, failure("write", c.peer.local, os.ErrDeadlineExceeded)
		case c.reset:
			return written, failure("write", c.peer.local, syscall.EPIPE)
		case c.peer.closed: // the writer learns of that only from the answer to these bytes
			c.reset = true
			return len(b), nil
		}
		if c.peer.arrived == c.peer.received.Len() {
			c.peer.due = time.Now().Add(Latency)
		}
		n := min(len(b)-written, BufferBytes-c.peer.received.Len())
		c.peer.received.Write(b[written : written+n])
		c.peer.readable.Broadcast()
		if written += n; written == len(b) {
			return written, nil
		}
	}
}

func (c *conn) Close() error {
	if !c.end(false) {
		return failure("close", c.peer.local, net.ErrClosed)
	}
	return nil
}

func (c *conn) end(reset bool) (wasOpen bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return false
	}
	c.closed, c.peer.reset = true, reset || c.received.Len() > 0
	c.received, c.arrived = bytes.Buffer{}, 0
	for _, g := range []*gate{&c.readable, &c.writable, &c.peer.readable, &c.peer.writable} {
		g.Broadcast()
	}
	return true
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.peer.local }

func (c *conn) SetDeadline(at time.Time) error {
	c.readable.setDeadline(at)
	return c.SetWriteDeadline(at)
}

func (c *conn) SetReadDeadline(at time.Time) error {
	c.readable.setDeadline(at)
	return nil
}

func (c *conn) SetWriteDeadline(at time.Time) error {
	c.writable.setDeadline(at)
	return nil
}
