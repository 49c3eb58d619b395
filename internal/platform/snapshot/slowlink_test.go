package snapshot_test

import (
	"net"
	"testing"
	"time"

	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
)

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
	if clocktest.Run(t, TestASourceIsNotLeftWhileItsChunksArrive) {
		return
	}
	s := newScene(t)
	until := time.Now().Add(15 * time.Second)
	s.WrapConns(func(conn net.Conn, _ string) net.Conn { return slowConn{conn, until} })
	s.sources = []*peers.Member{s.Dial("host-0-0").Member(s.sources[0].Name)}
	_, err := s.fetch(t.Context(), func() {})
	must(t, err)
	s.check(t, 1)
}
