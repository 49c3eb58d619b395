package rpc

import (
	"container/heap"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// flushInterval is the least time between two writes to a connection. A quiet one pays
	// nothing for it. On a busy one a message waits half of it, and shares its packet,
	// its system calls and its wake-ups, which cost far more than its bytes.
	flushInterval = 800 * time.Microsecond
	// More than smallWriteBytes take longer to encrypt and copy than a thread takes to wake.
	smallWriteBytes = 32 << 10
	// keepWriteBytes is the largest buffer that is used again.
	keepWriteBytes = 1 << 20
)

// writeBuffers are shared, so that an idle connection holds none.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Who is writing an outbox's frames.
const (
	byNobody int32 = iota
	byFlusher
	byWorker
)

// An outbox gathers frames for one connection. They leave once it has been attached.
type outbox struct {
	batched atomic.Bool
	writer  atomic.Int32
	warns   bool // the connection calls beforeWait
	records joiner

	mu       sync.Mutex
	reporter *Server // at a server's end, once the caller has greeted it
	reported bool    // frames has a report
	conn     net.Conn
	frames   *[]byte       // nil if there are none
	busy     bool          // a write is due or under way, or one has failed
	due      time.Duration // the earliest time for the next write, on the clock of uptime
	queued   bool          // the flusher has it, and has yet to begin the write
	before   []func()      // to call before that write. Empty unless it is queued
}

func (o *outbox) put(id uint64, tag byte, body msgp.Marshaler) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.frames == nil {
		o.frames = writeBuffers.Get().(*[]byte)
	}
	start := len(*o.frames)
	room := limits.QueueBytes
	if _, ok := body.(errorText); ok {
		room += 2 * limits.FrameBytes
	}
	if start > room {
		return errBacklog
	}
	if o.reporter != nil && !o.reported {
		*o.frames, o.reported = appendReport(*o.frames, o.reporter.Report()), true
		start = len(*o.frames)
	}
	b := binary.BigEndian.AppendUint64(append(*o.frames, 0, 0, 0, 0), id)
	b, err := body.MarshalMsg(append(b, tag))
	if err != nil {
		return err
	}
	size := len(b) - start - headerBytes
	if size > limits.FrameBytes {
		return errTooLarge
	}
	binary.BigEndian.PutUint32(b[start:], uint32(size))
	*o.frames = b
	o.schedule()
	return nil
}

// reportOn has the frames that follow carry a server's report.
func (o *outbox) reportOn(s *Server) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.reporter = s
}

// under returns what goes under the TLS of the connection that will be attached.
func (o *outbox) under(conn net.Conn, delay time.Duration) net.Conn {
	var socket net.Conn
	socket, o.warns = plain(conn, func() { o.beforeWait(conn) })
	o.records.Conn = delayed(socket, delay)
	return &o.records
}

// attach lets the frames leave. A write that fails closes the connection.
func (o *outbox) attach(conn net.Conn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.conn = conn
	o.schedule()
}

// schedule sees to it that the frames will be written. The lock is held.
func (o *outbox) schedule() {
	switch {
	case o.busy || o.conn == nil || o.frames == nil:
	case o.batched.Load():
		o.busy = true
		workers.Go(func() { o.write(o.take(), byWorker) })
	default:
		o.queue()
	}
}

// queue gives an outbox that is not busy to the flusher. The lock is held.
func (o *outbox) queue() {
	o.busy, o.queued, o.due = true, true, max(o.due, uptime())
	flusher.add(o)
}

// callBeforeWrite returns false if the next write has no time yet, as while the connection is being made or has no room.
func (o *outbox) callBeforeWrite(f func()) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.busy && o.conn != nil {
		o.queue()
	}
	if o.queued {
		o.before = append(o.before, f)
	}
	return o.queued
}

// prepare is take for an outbox that is due. If it returns nil, there is nothing to write after all.
func (o *outbox) prepare() *[]byte {
	o.mu.Lock()
	before := o.before
	o.queued, o.before = false, nil
	o.mu.Unlock()
	for _, f := range before {
		f()
	}
	return o.take()
}

func (o *outbox) take() (frames *[]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	frames, o.frames, o.reported = o.frames, nil, false
	o.busy = frames != nil
	return frames
}

// write reports whether the caller is still the flusher.
func (o *outbox) write(frames *[]byte, writer int32) (keptFlusher bool) {
	o.writer.Store(writer)
	o.records.expected.Store(int64(len(*frames)))
	_, err := o.conn.Write(*frames)
	keptFlusher = o.writer.Swap(byNobody) == byFlusher
	if err != nil {
		go o.conn.Close() // TLS may wait to say goodbye
		return keptFlusher
	}
	Traffic.Sent.Add(uint64(len(*frames)))
	if *frames = (*frames)[:0]; cap(*frames) <= keepWriteBytes {
		writeBuffers.Put(frames)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.busy, o.due = false, uptime()+flushInterval
	o.schedule()
	return keptFlusher
}

// beforeWait is called when the connection has no room for a write. If the flusher is the writer, another goroutine takes its place.
func (o *outbox) beforeWait(conn net.Conn) {
	for writer := o.writer.Load(); writer != byWorker; writer = o.writer.Load() {
		if writer == byNobody { // it is one of TLS's own messages, and the flusher could come to wait behind it
			go conn.Close()
			return
		}
		if o.writer.CompareAndSwap(byFlusher, byWorker) {
			go flusher.run()
			return
		}
	}
}

// The flusher is the one goroutine that makes a process's small writes, each when it is due. With a goroutine for
// each connection, a step that sent to twenty nodes woke several threads, and each one's timer woke another.
var flusher = new(flushQueue)

type flushQueue struct {
	start sync.Once
	wake  chan struct{}

	mu      sync.Mutex
	waiting byDue
}

func (q *flushQueue) add(o *outbox) {
	q.start.Do(func() {
		q.wake = make(chan struct{}, 1) // only now, so that it belongs to a test's fake clock if there is one
		go q.run()
	})
	q.mu.Lock()
	heap.Push(&q.waiting, o)
	first := q.waiting[0] == o
	q.mu.Unlock()
	if first {
		select {
		case q.wake <- struct{}{}:
		default:
		}
	}
}

// run returns once another goroutine has taken its place.
func (q *flushQueue) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for awoke := uptime(); ; {
		o, now, next := q.pop()
		if o == nil {
			if timer.Stop(); next != 0 {
				timer.Reset(next - now)
			}
			select {
			case <-q.wake:
			case <-timer.C:
			}
			awoke = uptime()
			continue
		}
		if isBehind := now-max(o.due, awoke) > flushInterval/4; isBehind || !o.warns {
			workers.Go(func() {
				if frames := o.prepare(); frames != nil {
					o.write(frames, byWorker)
				}
			})
			continue
		}
		switch frames := o.prepare(); {
		case frames == nil:
		case len(*frames) > smallWriteBytes:
			workers.Go(func() { o.write(frames, byWorker) })
		case !o.write(frames, byFlusher):
			return
		}
	}
}

// pop returns an outbox that is due, or else when the next will be, if there is any.
func (q *flushQueue) pop() (o *outbox, now, next time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch now = uptime(); {
	case len(q.waiting) == 0:
		return nil, now, 0
	case q.waiting[0].due > now:
		return nil, now, q.waiting[0].due
	}
	return heap.Pop(&q.waiting).(*outbox), now, 0
}

// byDue is a heap.
type byDue []*outbox

func (h byDue) Len() int           { return len(h) }
func (h byDue) Less(i, j int) bool { return h[i].due < h[j].due }
func (h byDue) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byDue) Push(o any)        { *h = append(*h, o.(*outbox)) }

func (h *byDue) Pop() any {
	last := len(*h) - 1
	o := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return o
}
