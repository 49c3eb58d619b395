package jsonrpc

import (
	"net"
	"sync"

	"weft.dev/weft/internal/gateway/identity"
)

// A sharedListener closes the connections of an address that has its share already.
type sharedListener struct {
	net.Listener
	server *Server
}

func (l sharedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		client := identity.Peer(conn.RemoteAddr(), l.server.limits.TrustedProxies)
		if l.server.connections.Take(client, 1) {
			return &sharedConn{conn, sync.OnceFunc(func() { l.server.connections.Return(client, 1) })}, nil
		}
		l.server.limited.WithLabelValues("connections").Inc()
		conn.Close()
	}
}

type sharedConn struct {
	net.Conn
	giveBack func()
}

func (c *sharedConn) Close() error {
	c.giveBack()
	return c.Conn.Close()
}
