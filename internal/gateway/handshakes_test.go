package gateway

import (
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type connFrom struct {
	net.Conn
	remote net.TCPAddr
}

func (c *connFrom) RemoteAddr() net.Addr { return &c.remote }

func TestAnAddressGetsOneCoreForItsHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flooder, bystander, proxy = 1, 2, 3
		c := &certificate{current: new(tls.Certificate)}
		pace := c.pace(t.Context(), []netip.Prefix{netip.MustParsePrefix("10.0.0.3/32")})
		var begun [4]atomic.Int64
		var all sync.WaitGroup
		for host, count := range map[byte]int{flooder: 2000, bystander: 10, proxy: 2000} {
			for port := range count {
				all.Go(func() {
					if _, err := pace(&tls.ClientHelloInfo{Conn: &connFrom{remote: net.TCPAddr{IP: net.IPv4(10, 0, 0, host), Port: 1 + port}}}); err != nil {
						t.Error(err)
					}
					begun[host].Add(1)
				})
			}
		}
		if synctest.Wait(); begun[bystander].Load() != 10 || begun[proxy].Load() != 2000 {
			t.Errorf("only %d of a bystander's and %d of a proxy's began at once", begun[bystander].Load(), begun[proxy].Load())
		}
		time.Sleep(time.Second)
		if n := begun[flooder].Load(); n < 500 || n > 600 {
			t.Errorf("%d of one address's began in a second", n)
		}
		all.Wait()
	})
}
