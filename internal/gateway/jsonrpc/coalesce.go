package jsonrpc

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

// backlogBytes is how much may wait for a client before writers wait too.
const backlogBytes = 1 << 20

// mostOwedBytes is how much may wait for a client before it loses its connection. Replies to sends do not wait for room.
const mostOwedBytes = 256 << 20

var errOwedTooMuch = errors.New("the client does not take its replies")

// flushInterval is the least time between two writes to a client.
const flushInterval = time.Millisecond

// coalescing hands whoever hijacks it a coalescer.
type coalescing struct{ http.ResponseWriter }

func (w coalescing) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	c := &coalescer{Conn: conn, most: mostOwedBytes}
	c.changed.L = &c.mu
	go c.drain()
	return c, buffers, nil
}

// A coalescer is a connection on which everything written during one system
// call, or just after it, leaves in the next, so that the cost of a reply falls as load rises.
type coalescer struct {
	net.Conn
	most    int
	mu      sync.Mutex
	changed sync.Cond
	waiting []byte
	closed  bool
}

func (c *coalescer) awaitRoom() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.waiting) >= backlogBytes && !c.closed {
		c.changed.Wait()
	}
}

// Read takes no more requests from a client that does not take its replies.
func (c *coalescer) Read(b []byte) (int, error) {
	c.awaitRoom()
	return c.Conn.Read(b)
}

func (c *coalescer) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	if len(c.waiting) > c.most {
		return 0, errOwedTooMuch
	}
	c.waiting = append(c.waiting, b...)
	c.changed.Broadcast()
	return len(b), nil
}

// Close lets what was written leave first.
func (c *coalescer) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.changed.Broadcast()
	return nil
}

// SetWriteDeadline does nothing: drain sets its own.
func (c *coalescer) SetWriteDeadline(time.Time) error { return nil }

func (c *coalescer) drain() {
	defer c.Conn.Close()
	defer c.Close()
	var leaving []byte
	for {
		if cap(leaving) > 2*backlogBytes {
			leaving = nil
		}
		c.mu.Lock()
		for len(c.waiting) == 0 && !c.closed {
			c.changed.Wait()
		}
		leaving, c.waiting = c.waiting, leaving[:0]
		c.changed.Broadcast()
		c.mu.Unlock()
		if len(leaving) == 0 || c.Conn.SetWriteDeadline(time.Now().Add(stall)) != nil {
			return
		}
		if _, err := c.Conn.Write(leaving); err != nil {
			return
		}
		time.Sleep(flushInterval)
	}
}
