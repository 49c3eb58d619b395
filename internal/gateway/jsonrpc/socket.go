package jsonrpc

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc/arrival"
	"weft.dev/weft/internal/platform/workers"
)

// pingInterval keeps proxies from dropping a quiet connection, and finds a dead one.
const pingInterval = 30 * time.Second

var upgrader = websocket.Upgrader{
	ReadBufferSize:  16 << 10,
	WriteBufferSize: 8 << 10,
	WriteBufferPool: new(sync.Pool),
	CheckOrigin:     func(*http.Request) bool { return true },
}

// A socket is one WebSocket connection.
type socket struct {
	ctx     context.Context
	running context.Context // of its calls. A drain may end it before ctx
	hangUp  context.CancelFunc
	conn    *websocket.Conn
	pinger  *time.Timer
	calls   tally // the requests that have yet to be answered
	events  *dispatcher
	// latestWait is that of its latest lone send. See waitList.join.
	latestWait *waiting

	queue   sync.Mutex // of those who wait for room
	writing sync.Mutex
}

func (s *Server) serveSocket(w http.ResponseWriter, r *http.Request, from *client) {
	name := identity.Of(r.Context())
	if !s.sockets.Take(name, 1) {
		respond(w, http.StatusTooManyRequests, appendFailure(nil, nullID, s.exceeded("connections")))
		return
	}
	defer s.sockets.Return(name, 1)
	if !s.openSockets.begin() {
		http.Error(w, "this gateway is stopping", http.StatusServiceUnavailable)
		return
	}
	defer s.openSockets.end()
	opened := time.Now() // its client sends nothing before it has the answer
	conn, err := upgrader.Upgrade(coalescing{w, s, name}, r, nil)
	if err != nil {
		return // the upgrader has told the client
	}
	watched := watchedOf(r)
	if watched != nil {
		watched.pile = arrival.NewPile(&s.pauses, opened)
	}
	ctx, endSocket := context.WithCancel(context.WithoutCancel(r.Context()))
	running, endCalls := context.WithCancel(r.Context())
	cancel := func() {
		endSocket()
		endCalls()
	}
	defer cancel()
	defer context.AfterFunc(s.serving, cancel)()
	context.AfterFunc(ctx, func() { conn.Close() })
	k := &socket{ctx: ctx, running: running, hangUp: cancel, conn: conn}
	k.events = &dispatcher{server: s, socket: k, name: name, from: from, byID: map[string]*delivery{}}
	context.AfterFunc(ctx, k.events.removeAll)
	if from.grant != nil {
		defer context.AfterFunc(from.grant.Valid, func() { k.endGrant(context.Cause(from.grant.Valid)) })()
	} else if s.api.KeysIgnored != nil && identity.Key(r) != "" {
		defer context.AfterFunc(s.api.KeysIgnored, func() { k.endGrant(identity.ErrKeysUnconfirmed) })()
	}
	defer context.AfterFunc(s.closing, k.leave)()
	k.pinger = time.AfterFunc(pingInterval, k.ping)
	defer k.pinger.Stop()
	for wire := conn.NetConn().(*coalescer); ; {
		_, message, err := conn.NextReader()
		if err != nil {
			return
		}
		wire.messageDue = time.Now().Add(s.stall)
		request, err := s.hold(name, message)
		wire.messageDue = time.Time{}
		if err != nil {
			if failure, ok := errors.AsType[*Error](err); ok {
				k.closeWith(websocket.CloseMessageTooBig, failure)
			}
			return
		}
		e := s.newExchange(name, from, k).of(request)
		e.arriveOn(watched)
		if e.awaitTurn(ctx) != nil {
			e.endTurn()
			e.held.release()
			continue
		}
		if !k.calls.begin() {
			e.turnAway()
			continue
		}
		s.starting <- struct{}{}
		if len(request) <= smallRequestBytes { // to wake another thread would take longer
			e.start()
		} else {
			workers.Go(e.start)
		}
	}
}

// start takes a socket's request apart, and does not wait for its answer. A lone send, which is most of the traffic, needs no goroutine.
func (e *exchange) start() {
	k, parsed := e.socket, e.parse()
	if c, err := parseCall(parsed.Result); parsed.err == nil && err == nil && e.api.Sends[c.method] != nil {
		weight := 1 + len(c.id)/waitBytes
		wait := e.waitingSends.join(k.running, e.name, weight, &k.latestWait)
		e.send(wait.ctx, &c, e.api.Sends[c.method], func(reply []byte, backoff time.Duration) {
			e.waitingSends.add(wait, -weight)
			e.held.release()
			e.giveAfter(backoff, e.name, reply, func(reply []byte) {
				k.push(reply)
				k.calls.end()
			})
		})
		<-e.starting
		e.endTurn()
		return
	}
	<-e.starting
	e.endTurn()
	workers.Go(func() { e.answerOnSocket(parsed) })
}

func (e *exchange) answerOnSocket(parsed parsedRequest) {
	k := e.socket
	defer k.calls.end()
	defer e.held.release()
	e.answer(k.running, parsed, func(reply []byte) {
		isCounted := e.budget.Covers(len(reply))
		if !e.effects.any() {
			k.writeThrough(nil, reply, isCounted)
			return
		}
		g := &gate{mayPass: func() bool { return e.mayFinish(k.ctx) }}
		e.effects.settle(k.writeThrough(g, reply, isCounted) && k.conn.NetConn().(*coalescer).awaitWritten(g))
	})
}

// write waits while the client is behind.
func (k *socket) write(message []byte) { k.writeThrough(nil, message, false) }

// writeThrough has the message's last bytes wait at a gate, unless that is nil. It reports whether the message is on its way.
func (k *socket) writeThrough(g *gate, message []byte, isCounted bool) bool {
	k.queue.Lock()
	defer k.queue.Unlock()
	k.conn.NetConn().(*coalescer).awaitRoom()
	return k.pushThrough(g, message, isCounted)
}

// push does not wait. A client that is behind is not read from, and one that is owed too much all the same is hung up on.
func (k *socket) push(message []byte) { k.pushThrough(nil, message, false) }

func (k *socket) pushThrough(g *gate, message []byte, isCounted bool) bool {
	if len(message) == 0 {
		return false
	}
	k.writing.Lock()
	defer k.writing.Unlock()
	wire := k.conn.NetConn().(*coalescer)
	if !wire.admit(len(message), isCounted) {
		k.closeWith(websocket.CloseTryAgainLater, errOwedTooMuch)
		return false
	}
	defer wire.endMessage()
	if g != nil {
		wire.beginGated(g, len(message)) // the frame's header makes it longer
	}
	// After a close has been sent, whoever sent it hangs up.
	err := k.conn.WriteMessage(websocket.TextMessage, message)
	if g != nil {
		wire.endGated(g)
	}
	if err != nil && !errors.Is(err, websocket.ErrCloseSent) {
		k.hangUp()
	}
	return err == nil
}

// ping sends one, and arranges the next. It keeps no goroutine, since most sockets of a gateway may be idle subscribers.
func (k *socket) ping() {
	if k.ctx.Err() != nil || k.conn.WriteControl(websocket.PingMessage, nil, time.Time{}) != nil {
		k.hangUp()
		return
	}
	k.pinger.Reset(pingInterval)
}

// endGrant hangs up on a client whose key no longer counts, and says whether it may come back.
func (k *socket) endGrant(why error) {
	if errors.Is(why, identity.ErrRevoked) {
		k.closeWith(websocket.ClosePolicyViolation, why)
	} else {
		k.closeWith(websocket.CloseTryAgainLater, why)
	}
}

// closeWith tells the client why, if it still listens, and hangs up.
func (k *socket) closeWith(code int, why error) {
	k.sendClose(code, why.Error())
	k.hangUp()
}

// sendClose is the last that the client gets: whatever is written later is dropped.
func (k *socket) sendClose(code int, reason string) {
	const room = 123 // of a close frame
	_ = k.conn.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(code, reason[:min(len(reason), room)]), time.Time{})
}
