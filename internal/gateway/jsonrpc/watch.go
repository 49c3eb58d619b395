package jsonrpc

import (
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/gateway/jsonrpc/arrival"
	"weft.dev/weft/internal/gateway/jsonrpc/tcpinfo"
)

// A read that takes over longRead may have been kept off its core, so the kernel is asked when its bytes came.
const longRead = arrival.AfterPause / 10

// Watch lets a Server see how long its requests have lain unread (see API.Patience), and whether its replies arrive. It must lie beneath TLS, which reads ahead.
func Watch(tcp net.Listener) net.Listener { return watchedListener{tcp} }

type watchedListener struct{ net.Listener }

func (l watchedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &watchedConn{TCPConn: tcp}, nil
	}
	return conn, err
}

type watchedConn struct {
	*net.TCPConn
	pile *arrival.Pile // nil until it is a WebSocket
	// deliveredAt is when awaitDelivery last found all acknowledged.
	deliveredAt atomic.Pointer[time.Time]
}

// A watchedAddr leads a handler to its connection, through whatever wraps that.
type watchedAddr struct {
	net.Addr
	conn *watchedConn
}

func (c *watchedConn) LocalAddr() net.Addr { return watchedAddr{c.TCPConn.LocalAddr(), c} }

// watchedOf returns nil if a request's listener is not watched.
func watchedOf(r *http.Request) *watchedConn {
	addr, _ := r.Context().Value(http.LocalAddrContextKey).(watchedAddr)
	return addr.conn
}

func (c *watchedConn) Read(b []byte) (int, error) {
	if c.pile == nil {
		return c.TCPConn.Read(b)
	}
	from := time.Now()
	held := tcpinfo.UnreadOf(c.TCPConn)
	n, err := c.TCPConn.Read(b)
	to := time.Now()
	if took := to.Sub(from); took > longRead {
		to = to.Add(-min(tcpinfo.SilenceOf(c.TCPConn), took))
	}
	c.pile.NoteRead(from, to, held, n)
	return n, err
}

// arrival returns when the request that has just been read came, at the earliest. t is that time as far as pauses know.
func (c *watchedConn) arrival(t time.Time) time.Time {
	switch {
	case c == nil:
		return t
	case c.pile != nil:
		return arrival.Earlier(t, c.pile.Since)
	}
	return arrival.Earlier(t, time.Now().Add(-tcpinfo.SilenceOf(c.TCPConn))) // over HTTP, nothing follows a request until it has been answered
}

// A client that has given up on a send may since have been refused elsewhere, and must not see that copy run after all.
var errAbandoned = Errorf(Unknown, "outcome unknown (the client had hung up before the gateway could read this call): send the same bytes again")

// arriveOn notes what is known of a request that has just been read. The connection may be nil.
func (e *exchange) arriveOn(c *watchedConn) {
	e.conn, e.effects.arrived = c, c.arrival(e.effects.arrived)
	e.isAbandoned = c != nil && time.Since(e.effects.arrived) > arrival.ShortestPause && tcpinfo.HasHungUp(c.TCPConn)
}
