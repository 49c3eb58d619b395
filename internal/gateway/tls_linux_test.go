package gateway

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/platform/clocktest"
)

// Clients that give up and connect again would otherwise keep their address's queue longer than their patience, for good.
func TestAHandshakeWhoseClientHasLeftIsNotMade(t *testing.T) {
	listener := clocktest.Listen(t)
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	pace, hello := (&certificate{current: new(tls.Certificate)}).pace(t.Context(), nil), &tls.ClientHelloInfo{Conn: conn}
	if _, err := pace(hello); err != nil {
		t.Fatalf("one whose client waits got %v", err)
	}
	client.Close()
	_, _ = conn.Read(make([]byte, 1)) // until the end has arrived
	synctest.Test(t, func(t *testing.T) {
		pace, began := (&certificate{current: new(tls.Certificate)}).pace(t.Context(), nil), time.Now()
		for i := range 1000 {
			if _, err := pace(hello); err == nil || time.Since(began) > 0 {
				t.Fatalf("handshake %d has no client, and got %v after %v", i, err, time.Since(began))
			}
		}
	})
}
