package jsonrpc

import (
	"context"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/platform/wait"
)

const (
	// finishTimeout is how long the calls in flight may go on once no more are taken. No read lasts longer.
	finishTimeout = readTimeout
	// farewellTimeout is how long a client gets to take the last bytes that are sent to it.
	farewellTimeout = 2 * time.Second
)

// Subsquid exits on an error that does not say "request timed out".
var (
	errStopping = Errorf(TimedOut, "request timed out, since this gateway is stopping")
	errNotRun   = Errorf(LimitExceeded, "request timed out, since this gateway is stopping; the call did not run: connect again")
)

// Drain stops the server without failing a call, and returns when it is done or the context ends.
//
// For the time of the notice it goes on serving, so that a load balancer can see the failed health check and
// turn elsewhere. Then it takes no more connections or calls, answers those that it has, and closes each
// WebSocket as "going away". A call that outlasts finishTimeout is answered as if it had timed out.
func (s *Server) Drain(ctx context.Context, notice time.Duration) {
	s.leaving.Store(true)
	if !wait.For(ctx, notice) {
		return
	}
	defer time.AfterFunc(finishTimeout, s.abortCalls).Stop()
	ctx, cancel := context.WithTimeout(ctx, finishTimeout+farewellTimeout)
	defer cancel()
	s.closeSockets()
	if s.http.Shutdown(ctx) != nil { // it does not wait for WebSockets
		return
	}
	select {
	case <-s.openSockets.close():
	case <-ctx.Done():
	}
}

// leave closes a socket once its calls have been answered. Those that come meanwhile are not run.
func (k *socket) leave() {
	select {
	case <-k.calls.close():
	case <-k.ctx.Done():
		return
	}
	k.sendClose(websocket.CloseGoingAway, "this gateway is stopping: connect again")
	// The client's own close ends the socket. To hang up on unread requests would reset
	// the connection, and could destroy replies that the client has yet to read.
	wait.For(k.ctx, farewellTimeout)
	k.hangUp()
}

// turnAway answers a request that comes while its socket waits to be closed. Mostly the close comes first, and its client then repeats the call elsewhere.
func (e *exchange) turnAway() {
	reply := e.refuse(e.parse().Result, errNotRun)
	e.endTurn()
	go func() {
		defer e.held.release()
		defer e.budget.Close()
		if wait.For(e.socket.ctx, farewellTimeout) {
			e.socket.push(reply)
		}
	}()
}

// A tally counts work in progress, and can be closed to more.
type tally struct {
	mu       sync.Mutex
	count    int
	finished chan struct{} // nil until it is closed
}

// begin counts one more, unless the tally is closed.
func (t *tally) begin() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.finished != nil {
		return false
	}
	t.count++
	return true
}

func (t *tally) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count--
	if t.count == 0 && t.finished != nil {
		close(t.finished)
	}
}

// close may be called once. The channel that it returns is closed when all that began has ended.
func (t *tally) close() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.finished = make(chan struct{})
	if t.count == 0 {
		close(t.finished)
	}
	return t.finished
}
