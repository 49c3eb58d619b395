package teamadmin_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/sockets"
)

// To a node on these sockets, every caller seems to be on another machine.
type (
	farSockets  struct{ sockets.Network }
	farListener struct{ net.Listener }
	farConn     struct{ net.Conn }
)

func (s farSockets) Listen(addr string) (net.Listener, error) {
	listener, err := s.Network.Listen(addr)
	return farListener{listener}, err
}

func (l farListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return farConn{conn}, err
}

func (farConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }

func TestAKeyFromAnotherMachineNeedsTLS(t *testing.T) {
	if clocktest.Run(t, TestAKeyFromAnotherMachineNeedsTLS) {
		return
	}
	for scheme, want := range map[string]int{"http": http.StatusForbidden, "https": http.StatusOK} {
		t.Run(scheme, func(t *testing.T) {
			c := nodetest.New(t, cluster.Shape{Gateways: 1})
			own := filepath.Join(certs.Beside(c.Path), "gateway-0")
			if c.Sockets = (farSockets{c.Sockets}); scheme == "https" {
				c.File.GatewayTLS = &cluster.TLS{CertFile: own + ".crt", KeyFile: own + ".key"}
			}
			for _, n := range c.File.Nodes {
				c.Start(n.Name, roles.Run)
			}
			n := &network{c, t, c.Dial(certs.Operator)}
			n.change(protocol.TeamChange{Name: "payments", Add: true, NewKeys: []common.Hash{protocol.KeyDigest("secret")}})

			transport := http.DefaultTransport.(*http.Transport).Clone()
			transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true} // the certificate names no address
			defer transport.CloseIdleConnections()
			call := strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"weft_quota"}`)
			response, err := (&http.Client{Transport: transport}).Post(c.File.URLs()[0]+"/?key=secret", "application/json", call)
			if err != nil {
				t.Fatal(err)
			}
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("got %s, want %d", response.Status, want)
			}
		})
	}
}
