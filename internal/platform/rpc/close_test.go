package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// A slowListener wakes its Accept well before it has let go of its port, as a real one may on busy cores.
type slowListener struct {
	net.Listener
	closing chan struct{}
	closed  atomic.Bool
}

func (l *slowListener) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l *slowListener) Close() error {
	close(l.closing)
	time.Sleep(100 * time.Millisecond)
	l.closed.Store(true)
	return nil
}

func TestThePortIsFreeWhenServeReturns(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	l := &slowListener{closing: make(chan struct{})}
	if new(Server).Serve(ctx, l, nil); !l.closed.Load() {
		t.Error("the listener is still being closed")
	}
}
