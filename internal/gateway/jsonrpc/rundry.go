package jsonrpc

import (
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/gateway/share"
)

// A client that sends a call for each reply can keep its socket crowded for ever, and then its requests count as older and older.
// Nothing in their bytes tells it from a client with a long queue of old calls. But it stops sending when replies stop, and the other does not.
//
// So the reader of a crowded socket that has made a pledge sometimes lets it run dry. It begins no request, moves all that comes into memory,
// and waits until next to nothing has come for afterPause. The socket has then had room for as long as a pile asks, so whatever follows was sent later.
const (
	// readAheadBytes is the memory for that, for all clients together.
	readAheadBytes = 64 << 20
	readAheadChunk = 64 << 10
	// A socket is dry while no more than trickleBytes have come since it was emptied. They allow for calls on a timer.
	trickleBytes = 16 << 10
	// A socket that is not dry after dryWithin is given up on.
	dryWithin      = time.Second
	dryLookEvery   = 10 * time.Millisecond
	longestBackoff = time.Minute
)

// A dryer belongs to one WebSocket. But for pledged, only its reader uses it.
type dryer struct {
	memory *share.Pool
	client string
	// every is the age at which its requests make it run dry, or 0 for never.
	every   time.Duration
	pledged atomic.Bool

	// Each failure doubles the pause before the next try, so that a client which does not wait for replies is hardly held up.
	backoff  time.Duration
	notUntil time.Time

	chunks [][]byte // what has been read ahead. Each takes readAheadChunk of memory
	bytes  int
}

func (d *dryer) isDue(now, mark time.Time) bool {
	return d.every > 0 && d.bytes == 0 && now.Sub(mark) > d.every && now.After(d.notUntil) && d.pledged.Load()
}

// runDry marks the pile if it succeeds. What it has read ahead stays as old as it was.
func (c *watchedConn) runDry() {
	d, began := c.dryer, time.Now()
	for emptied := began; ; time.Sleep(dryLookEvery) {
		now := time.Now()
		held := unreadOf(c.TCPConn)
		if c.pile.pauses.between(began, now) {
			break
		}
		if held.crowded || held.bytes > trickleBytes || emptied.Equal(began) {
			if !c.empty(began.Add(dryWithin)) {
				break
			}
			emptied = time.Now()
		} else if now.Sub(emptied) >= afterPause {
			c.pile.ranDry(now, d.bytes+held.bytes)
			d.backoff = 0
			return
		}
	}
	d.backoff = min(max(2*d.backoff, d.every), longestBackoff)
	d.notUntil = time.Now().Add(d.backoff)
}

// empty reads ahead until the socket holds nothing, and reports whether it got there.
func (c *watchedConn) empty(by time.Time) bool {
	for d := c.dryer; time.Now().Before(by); {
		if unreadOf(c.TCPConn).bytes == 0 {
			return true
		}
		if last := len(d.chunks) - 1; last < 0 || len(d.chunks[last]) == cap(d.chunks[last]) {
			if !d.memory.Take(d.client, readAheadChunk) {
				return false
			}
			d.chunks = append(d.chunks, make([]byte, 0, readAheadChunk))
		}
		chunk := &d.chunks[len(d.chunks)-1]
		n, err := c.TCPConn.Read((*chunk)[len(*chunk):cap(*chunk)])
		if *chunk, d.bytes = (*chunk)[:len(*chunk)+n], d.bytes+n; err != nil {
			return false // a later read fails too
		}
	}
	return false
}

// take moves bytes that were read ahead to b. There must be some.
func (d *dryer) take(b []byte) int {
	n := copy(b, d.chunks[0])
	if d.chunks[0], d.bytes = d.chunks[0][n:], d.bytes-n; len(d.chunks[0]) == 0 {
		d.chunks[0], d.chunks = nil, d.chunks[1:]
		d.memory.Return(d.client, readAheadChunk)
	}
	return n
}

func (d *dryer) release() {
	d.memory.Return(d.client, len(d.chunks)*readAheadChunk)
	d.chunks, d.bytes = nil, 0
}
