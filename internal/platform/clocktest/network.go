package clocktest

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/internal/platform/sockets/memory"
)

// inMemory is the network of this process's bubble.
var inMemory memory.Network

// Sockets returns the test's network: the one in memory on the fake clock, and otherwise TCP.
func Sockets() sockets.Network {
	if Fake() {
		return &inMemory
	}
	return sockets.TCP
}

func dial(ctx context.Context, _, addr string) (net.Conn, error) { return Sockets().Dial(ctx, addr) }

// useMemory has a test's own clients, such as http.Get, reach the network in memory.
func useMemory() {
	http.DefaultTransport.(*http.Transport).DialContext = dial
	websocket.DefaultDialer.NetDialContext = dial
}

// Listen listens on a free port of the test's network, until the test ends.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	Require(t)
	listener, err := Sockets().Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// NewServer is httptest.NewServer on the test's network. The server is closed when the test ends.
func NewServer(t testing.TB, handler http.Handler) *httptest.Server {
	t.Helper()
	server := &httptest.Server{Listener: Listen(t), Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

// DialRPC is go-ethereum's rpc.Dial on the test's network, for HTTP and WebSocket.
func DialRPC(url string) (*rpc.Client, error) {
	return rpc.DialOptions(context.Background(), url, rpc.WithWebsocketDialer(websocket.Dialer{NetDialContext: dial}))
}
