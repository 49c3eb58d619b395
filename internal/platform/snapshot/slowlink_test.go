package snapshot_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"weft.dev/weft/internal/platform/rpc"
)

// slowUntil has, by address, the time until which a source's link is slow.
var slowUntil sync.Map

func init() {
	dial := rpc.Dial
	rpc.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if until, ok := slowUntil.Load(addr); ok && err == nil {
			return slowConn{conn, until.(time.Time)}, nil
		}
		return conn, err
	}
}

// A slowConn receives 16 kB a second, so the twelve of a copy are a link of 0.2 MB/s.
type slowConn struct {
	net.Conn
	until time.Time
}

func (c slowConn) Read(b []byte) (int, error) {
	if time.Now().After(c.until) {
		return c.Conn.Read(b)
	}
	n, err := c.Conn.Read(b[:min(len(b), 1500)])
	time.Sleep(time.Duration(n) * time.Second / 16_000)
	return n, err
}

func TestASourceIsNotLeftWhileItsChunksArrive(t *testing.T) {
	s := newScene(t)
	source, err := s.File.Node(s.sources[0].Name)
	must(t, err)
	slowUntil.Store(source.Addr, time.Now().Add(15*time.Second))
	defer slowUntil.Delete(source.Addr)
	s.sources = s.sources[:1]
	_, err = s.fetch(t.Context(), func() {})
	must(t, err)
	s.check(t, 1)
}
