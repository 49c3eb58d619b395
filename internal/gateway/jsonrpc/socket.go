package jsonrpc

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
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
	ctx    context.Context
	hangUp context.CancelFunc
	conn   *websocket.Conn

	queue   sync.Mutex // of those who wait for room
	writing sync.Mutex
	feeds   sync.Map // subscription id → context.CancelFunc
}

func (s *Server) serveSocket(w http.ResponseWriter, r *http.Request, from *client) {
	name := identity.Of(r.Context())
	if !s.sockets.Take(name, 1) {
		respond(w, http.StatusTooManyRequests, appendFailure(nil, nullID, s.exceeded("connections")))
		return
	}
	defer s.sockets.Return(name, 1)
	conn, err := upgrader.Upgrade(coalescing{w, s, name}, r, nil)
	if err != nil {
		return // the upgrader has told the client
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	k := &socket{ctx: ctx, hangUp: cancel, conn: conn}
	if from.valid != nil {
		defer context.AfterFunc(from.valid, func() { k.closeWith(websocket.ClosePolicyViolation, errRevoked) })()
	}
	go k.ping()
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
		s.starting <- struct{}{}
		workers.Go(func() { s.newExchange(name, from, k).start(request) })
	}
}

// start answers a socket's request. A lone send, which is most of the traffic, waits without a goroutine.
func (e *exchange) start(request []byte) {
	k, parsed := e.socket, parse(request)
	if c, err := parseCall(parsed); err == nil && e.api.Sends[c.method] != nil {
		held := cap(request) // it stands for what the pipeline keeps
		e.send(k.ctx, &c, e.api.Sends[c.method], func(reply []byte) {
			k.push(reply)
			e.heldBytes.Return(e.name, held)
		})
		<-e.starting
		return
	}
	<-e.starting
	defer e.release(e.name, request)
	e.answer(k.ctx, parsed, k.write)
}

// write waits while the client is behind.
func (k *socket) write(message []byte) {
	k.queue.Lock()
	defer k.queue.Unlock()
	k.conn.NetConn().(*coalescer).awaitRoom()
	k.push(message)
}

// push does not wait. A client that is behind is not read from, and one that is owed too much all the same is hung up on.
func (k *socket) push(message []byte) {
	if len(message) == 0 {
		return
	}
	k.writing.Lock()
	defer k.writing.Unlock()
	if k.conn.WriteMessage(websocket.TextMessage, message) != nil {
		k.hangUp()
	}
}

func (k *socket) ping() {
	for ticks := time.Tick(pingInterval); k.ctx.Err() == nil; {
		select {
		case <-ticks:
			if k.conn.WriteControl(websocket.PingMessage, nil, time.Time{}) != nil {
				k.hangUp()
			}
		case <-k.ctx.Done():
		}
	}
}

// closeWith tells the client why, if it still listens.
func (k *socket) closeWith(code int, why error) {
	const room = 123 // of a close frame
	reason := []byte(why.Error())
	_ = k.conn.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(code, string(reason[:min(len(reason), room)])), time.Time{})
	k.hangUp()
}

// subscription appends the result of eth_subscribe or eth_unsubscribe.
func (e *exchange) subscription(ctx context.Context, c *call, reply []byte) ([]byte, error) {
	k, params := e.socket, first(c.params, maxParams)
	switch {
	case k == nil:
		return nil, Errorf(NoSuchMethod, "notifications not supported: subscribe over WebSocket")
	case len(params) == 0:
		return nil, Errorf(InvalidParams, "missing value for required argument 0")
	case c.method == "eth_unsubscribe":
		stop, found := k.feeds.LoadAndDelete(params[0].Str)
		if found {
			stop.(context.CancelFunc)()
		}
		return strconv.AppendBool(reply, found), nil
	}
	feed, err := e.api.Subscribe(ctx, params)
	if err != nil {
		return nil, err
	}
	if !e.subscriptions.Take(e.name, 1) {
		return nil, e.exceeded("subscription")
	}
	id := NewID()
	fed, stop := context.WithCancel(k.ctx)
	k.feeds.Store(id, stop)
	go func() {
		defer e.subscriptions.Return(e.name, 1)
		reply := &share.Reply{Budget: &share.Budget{Pool: e.heldReplyBytes, Client: e.name, Bytes: e.limits.ReplyBytes}}
		defer reply.Budget.Close()
		<-e.answered // the client must learn the id before the first event
		k.feed(share.WithReply(fed, reply), id, feed)
	}()
	return strconv.AppendQuote(reply, id), nil
}

func (k *socket) feed(ctx context.Context, id string, feed Feed) {
	err := feed(ctx, func(event any) error {
		result, err := json.Marshal(event)
		if err != nil {
			return err
		}
		if ctx.Err() == nil {
			k.write(fmt.Appendf(nil, `{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":%q,"result":%s}}`, id, result))
		}
		return ctx.Err()
	})
	if ctx.Err() == nil {
		k.closeWith(websocket.CloseInternalServerErr, fmt.Errorf("subscription ended: %w", err))
	}
}

// NewID returns a name for a subscription or filter that nobody can guess.
func NewID() string {
	var id [16]byte
	rand.Read(id[:])
	id[0] |= 0x80 // some clients read it as a number, and would drop leading zeros
	return hexutil.Encode(id[:])
}
