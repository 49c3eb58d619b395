package jsonrpc

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// backlogBytes is how much may wait for a client before writers wait too.
	backlogBytes = 1 << 20
	// What waits for a client counts against its share of memory in steps of owedStepBytes, all but the first.
	owedStepBytes = 32 << 10
	// flushInterval is the least time between two writes to a client.
	flushInterval = time.Millisecond
	// longestFrameHeader is the most that WebSocket adds to a server's message, and so the most of it that follows a gate.
	longestFrameHeader = 10
)

var (
	errOwedTooMuch = errors.New("too much is waiting to be sent to this client")
	errStopped     = errors.New("a reply may not be finished")
)

// writeBuffers are shared, so that an idle connection holds none.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// coalescing hands whoever hijacks it a coalescer.
type coalescing struct {
	http.ResponseWriter
	server *Server
	client string
}

func (w coalescing) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	c := newCoalescer(conn, w.server.heldReplyBytes, w.client, w.server.stall)
	c.reserve = w.server.socketReserve
	return c, buffers, nil
}

// A coalescer is a connection on which everything written during one system
// call, or just after it, leaves in the next, so that the cost of a reply falls as load rises.
// It has a goroutine only while something is waiting or leaving.
type coalescer struct {
	net.Conn
	// What is owed is taken from memory. Reads may have all of the client's share of that, and then it comes from reserve.
	memory   *share.Pool
	reserve  *reserve
	isCutOff bool // by the reserve, whose lock guards it
	client   string
	stall    time.Duration
	// messageDue is when the message being read must be complete; zero between messages. Only the reader uses it.
	messageDue time.Time
	// lastWrite is when the last system call ended. Only drain uses it.
	lastWrite time.Time

	mu       sync.Mutex
	changed  sync.Cond
	waiting  *[]byte // nil if there is nothing
	owed     int     // bytes that are admitted, waiting or leaving
	admitted int     // of those, what Write has yet to be given
	taken    int     // of memory
	borrowed int     // of reserve
	queued   int64   // bytes that Write has taken
	written  int64   // bytes that have left
	failed   bool    // a system call has, so nothing more will leave
	gates    []*gate // that have yet to be reached, in order
	closed   bool
	draining bool // drain is running
}

func newCoalescer(conn net.Conn, memory *share.Pool, client string, stall time.Duration) *coalescer {
	c := &coalescer{Conn: conn, memory: memory, reserve: newReserve(0), client: client, stall: stall}
	c.changed.L = &c.mu
	return c
}

func (c *coalescer) awaitRoom() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.waiting != nil && len(*c.waiting) >= backlogBytes && !c.closed {
		c.changed.Wait()
	}
}

// A gate lies just before the end of a message. What follows it leaves only if mayPass agrees, once all before it has left.
// Otherwise the connection is closed.
type gate struct {
	mayPass func() bool
	at, end int64 // in the connection's bytes; the message ends at end
}

// beginGated puts a gate into the next message, which has more than so many bytes.
func (c *coalescer) beginGated(g *gate, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	g.at = c.queued + int64(bytes)
	c.gates = append(c.gates, g)
}

// endGated is called once that message has been written.
func (c *coalescer) endGated(g *gate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	g.end = c.queued
}

// awaitWritten reports whether a gate's message has left, whatever becomes of later ones.
func (c *coalescer) awaitWritten(g *gate) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.written < g.end && !c.failed {
		c.changed.Wait()
	}
	return c.written >= g.end
}

// Read takes no more requests from a client that does not take its replies. It
// gives up on one that stalls in a message, or has answered neither of the last two pings.
func (c *coalescer) Read(b []byte) (int, error) {
	began := time.Now()
	c.awaitRoom()
	now := time.Now()
	due := now.Add(2*pingInterval + c.stall)
	if !c.messageDue.IsZero() {
		c.messageDue = c.messageDue.Add(now.Sub(began)) // drain has a deadline for that wait
		due = c.messageDue
	}
	if err := c.Conn.SetReadDeadline(due); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}

// admit makes room for the next message as a whole, so that a close frame can still follow if there is none.
// A reply that is counted in memory already always has room, since its exchange is about to give that back.
func (c *coalescer) admit(messageBytes int, isCounted bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed { // Write will say so
		return true
	}
	bytes := messageBytes + longestFrameHeader
	if !c.owe(c.owed-c.admitted+bytes, isCounted) {
		return false
	}
	c.admitted = bytes
	return true
}

// endMessage gives back what admit took, and Write did not use.
func (c *coalescer) endMessage() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owe(c.owed-c.admitted, false)
	c.admitted = 0
}

// Write does not wait. It fails once the client is owed more than its share of memory.
func (c *coalescer) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	admitted := min(len(b), c.admitted)
	if !c.owe(c.owed+len(b)-admitted, false) {
		return 0, errOwedTooMuch
	}
	c.admitted -= admitted
	if c.waiting == nil {
		c.waiting = writeBuffers.Get().(*[]byte)
	}
	*c.waiting = append(*c.waiting, b...)
	c.queued += int64(len(b))
	c.startDraining()
	return len(b), nil
}

// owe changes how much is owed. It can't fail to lower that.
func (c *coalescer) owe(bytes int, mayOverdraw bool) bool {
	switch more := bytes - bytes%owedStepBytes - c.taken - c.borrowed; {
	case more == 0:
	case more < 0:
		repaid := min(-more, c.borrowed)
		c.reserve.repay(c, repaid)
		c.memory.Return(c.client, -more-repaid)
		c.borrowed, c.taken = c.borrowed-repaid, c.taken+more+repaid
	case mayOverdraw:
		c.memory.Overdraw(c.client, more)
		c.taken += more
	case c.memory.Take(c.client, more):
		c.taken += more
	case c.reserve.lend(c, more):
		c.borrowed += more
	default:
		return false
	}
	c.owed = bytes
	return true
}

// Close lets what was written leave first.
func (c *coalescer) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.changed.Broadcast()
	c.startDraining()
	return nil
}

// SetWriteDeadline does nothing: drain sets its own.
func (c *coalescer) SetWriteDeadline(time.Time) error { return nil }

// startDraining is called with the lock held.
func (c *coalescer) startDraining() {
	if !c.draining {
		c.draining = true
		workers.Go(c.drain)
	}
}

// drain writes until nothing waits. It then closes the connection, if that has been asked for or a write has failed.
func (c *coalescer) drain() {
	for {
		more, closed := c.keepDraining()
		if closed {
			c.Conn.Close()
		}
		if !more {
			return
		}
		time.Sleep(flushInterval - time.Since(c.lastWrite))
		leaving := c.next()
		err := c.send(*leaving)
		c.lastWrite = time.Now()
		c.left(leaving, err)
	}
}

// send writes some bytes, and stops at each gate among them.
func (c *coalescer) send(b []byte) error {
	for len(b) > 0 {
		length, g := c.nextPart(len(b))
		if g != nil && !g.mayPass() {
			return errStopped
		}
		_ = c.Conn.SetWriteDeadline(time.Now().Add(c.stall)) // if it fails, so does the write
		n, err := c.Conn.Write(b[:length])
		c.mu.Lock()
		c.written += int64(n)
		c.changed.Broadcast()
		c.mu.Unlock()
		if b = b[n:]; err != nil {
			return err
		}
	}
	return nil
}

// nextPart returns how many of the next bytes may leave in one system call, and the gate before them, if there is one.
func (c *coalescer) nextPart(most int) (length int, before *gate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.gates) > 0 && c.gates[0].at == c.written {
		before, c.gates = c.gates[0], c.gates[1:]
		most = min(most, longestFrameHeader) // so that the message's end does not wait in the call for what follows it
	}
	if len(c.gates) > 0 {
		most = int(min(int64(most), c.gates[0].at-c.written))
	}
	return most, before
}

// keepDraining reports whether something waits. If nothing does, it notes that drain
// is ending, and reports whether there will never be more.
func (c *coalescer) keepDraining() (more, closed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.draining = c.waiting != nil
	return c.draining, c.closed && !c.draining
}

// next takes what waits, which makes room for more.
func (c *coalescer) next() (leaving *[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	leaving, c.waiting = c.waiting, nil
	c.changed.Broadcast()
	return leaving
}

func (c *coalescer) left(buffer *[]byte, failure error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owe(c.owed-len(*buffer), false); failure != nil {
		c.closed, c.failed, c.waiting, c.admitted = true, true, nil, 0
		c.owe(0, false)
	}
	c.changed.Broadcast()
	if *buffer = (*buffer)[:0]; cap(*buffer) <= 2*backlogBytes {
		writeBuffers.Put(buffer)
	}
}
