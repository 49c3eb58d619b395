// Package memory is a sockets.Network without the operating system. All its waits are durable, so the fake
// clock of testing/synctest moves on during them.
//
// It is one machine's loopback: a port has one listener, whatever the host.
package memory

import (
	"context"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"syscall"
)

const (
	// Callers get ports of Linux's ephemeral range. Listeners get those above it, so that
	// a real client which is given such an address by mistake reaches no other test's server.
	firstCaller, firstListener, endOfPorts = 32768, 61000, 65536
	// backlog is how many connections may wait to be accepted. Further ones get no answer.
	backlog = 4096
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A Network is a sockets.Network. The zero value has no listeners.
type Network struct {
	mu        sync.Mutex
	listeners map[uint16]*listener
	handedOut int // ephemeral ports
}

// parse takes any name for the loopback address.
func parse(addr string) (netip.AddrPort, error) {
	host, number, err := net.SplitHostPort(addr)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(number, 10, 16)
	ip, notIP := netip.ParseAddr(host)
	if notIP != nil {
		ip = loopback
	}
	return netip.AddrPortFrom(ip, uint16(port)), err
}

func failure(op string, addr net.Addr, err error) error {
	if errno, ok := err.(syscall.Errno); ok {
		err = os.NewSyscallError(op, errno)
	}
	return &net.OpError{Op: op, Net: "tcp", Addr: addr, Err: err}
}

// ephemeral returns a port of a range on which nobody listens. The lock is held.
func (n *Network) ephemeral(first, end int) uint16 {
	for {
		n.handedOut++
		if port := uint16(first + n.handedOut%(end-first)); n.listeners[port] == nil {
			return port
		}
	}
}

// Listen chooses a port if the address has port 0.
func (n *Network) Listen(addr string) (net.Listener, error) {
	at, err := parse(addr)
	if err != nil {
		return nil, failure("listen", nil, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		at = netip.AddrPortFrom(at.Addr(), n.ephemeral(firstListener, endOfPorts))
	}
	if n.listeners[at.Port()] != nil {
		return nil, failure("listen", net.TCPAddrFromAddrPort(at), syscall.EADDRINUSE)
	}
	if n.listeners == nil {
		n.listeners = map[uint16]*listener{}
	}
	l := &listener{network: n, at: at, waiting: make(chan *conn, backlog)}
	n.listeners[at.Port()] = l
	return l, nil
}

// Dial succeeds before the listener has accepted.
func (n *Network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return n.DialFrom(ctx, loopback, addr)
}

// DialFrom is Dial for a client with another address.
func (n *Network) DialFrom(ctx context.Context, from netip.Addr, addr string) (net.Conn, error) {
	to, err := parse(addr)
	if err != nil {
		return nil, failure("dial", nil, err)
	}
	remote := net.TCPAddrFromAddrPort(to)
	if ctx.Err() != nil {
		return nil, failure("dial", remote, ctx.Err())
	}
	n.mu.Lock()
	l := n.listeners[to.Port()]
	if l == nil {
		n.mu.Unlock()
		return nil, failure("dial", remote, syscall.ECONNREFUSED)
	}
	near, far := connect(net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, n.ephemeral(firstCaller, firstListener))), remote)
	select {
	case l.waiting <- far:
		n.mu.Unlock()
		return near, nil
	default:
		n.mu.Unlock()
		<-ctx.Done()
		return nil, failure("dial", remote, ctx.Err())
	}
}

// Refuses reports whether nobody listens at the address.
func (n *Network) Refuses(ctx context.Context, addr string) bool {
	to, err := parse(addr)
	n.mu.Lock()
	defer n.mu.Unlock()
	return err == nil && ctx.Err() == nil && n.listeners[to.Port()] == nil
}

type listener struct {
	network *Network
	at      netip.AddrPort
	waiting chan *conn // sent to, and closed, under the network's lock
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	if c, ok := <-l.waiting; ok {
		return c, nil
	}
	return nil, failure("accept", l.Addr(), net.ErrClosed)
}

// Close resets the connections that have not been accepted.
func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.at.Port()] != l {
		return failure("close", l.Addr(), net.ErrClosed)
	}
	delete(l.network.listeners, l.at.Port())
	close(l.waiting)
	for c := range l.waiting {
		c.end(true)
	}
	return nil
}
