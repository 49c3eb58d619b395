// Package sockets is the one seam for a node's connections, as Pebble's vfs is for its disk.
package sockets

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// A Network carries connections that behave like TCP's. Addresses have the form HOST:PORT.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
	// Refuses reports whether a new connection is refused, so that nobody listens. Silence proves nothing.
	Refuses(ctx context.Context, addr string) bool
}

// TCP is the operating system's network.
var TCP Network = tcp{}

type tcp struct{}

func (tcp) Listen(addr string) (net.Listener, error) { return net.Listen("tcp", addr) }

func (tcp) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

func (t tcp) Refuses(ctx context.Context, addr string) bool {
	conn, err := t.Dial(ctx, addr)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// WithDial returns the network with another way to dial, such as one that adds faults.
// Refuses still asks the network itself, since a proxy accepts for the dead too.
func WithDial(n Network, dial func(ctx context.Context, addr string) (net.Conn, error)) Network {
	return redirected{n, dial}
}

type redirected struct {
	Network
	dial func(context.Context, string) (net.Conn, error)
}

func (r redirected) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return r.dial(ctx, addr)
}
