package gateway

import (
	"context"
	"crypto/rsa"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
)

const (
	// rereadAfter is how soon a renewed certificate is in use.
	rereadAfter = 10 * time.Second
	// handshakeCost is about what one takes with an RSA key of 2,048 bits, and more than with an elliptic curve.
	handshakeCost = 2 * time.Millisecond
	// handshakePatience is as long as a client may take to send a request.
	handshakePatience = 30 * time.Second
)

// listenTLS serves the certificate in the files, and follows its renewals.
func listenTLS(ctx context.Context, plain net.Listener, files cluster.TLS, proxies []netip.Prefix, log *slog.Logger) (net.Listener, error) {
	c := &certificate{files: files, log: log}
	if err := c.read(); err != nil {
		return nil, fmt.Errorf("gatewayTLS: %w", err)
	}
	return tls.NewListener(plain, &tls.Config{GetCertificate: c.get, GetConfigForClient: c.pace(ctx, proxies), NextProtos: []string{"http/1.1"}}), nil
}

type certificate struct {
	files cluster.TLS
	log   *slog.Logger

	mu      sync.Mutex
	current *tls.Certificate
	readAt  time.Time
}

func (c *certificate) read() error {
	c.readAt = time.Now()
	pair, err := tls.LoadX509KeyPair(c.files.CertFile, c.files.KeyFile)
	if err == nil {
		c.current = &pair
	}
	return err
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) > rereadAfter {
		if err := c.read(); err != nil { // a renewal may have written only one of the files so far
			c.log.Warn("keeping the old TLS certificate", "err", err)
		}
	}
	return c.current, nil
}

// pace returns a hook that holds an address's handshakes back, before their dear part, so that it gets about one core for them.
// They cost a client next to nothing, and come before any limit on calls. A trusted proxy's never wait.
func (c *certificate) pace(ctx context.Context, proxies []netip.Prefix) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	work := share.NewWork(1)
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(ctx, handshakePatience)
		defer cancel()
		end, err := work.Begin(ctx, identity.Peer(hello.Conn.RemoteAddr(), proxies), nil)
		if err != nil {
			return nil, err
		}
		if hasLeft(hello.Conn) { // or clients that give up and try again could keep the queue longer than their patience, for good
			end(0)
			return nil, io.EOF
		}
		end(c.cost())
		return nil, nil
	}
}

// cost returns that of one handshake. An RSA signature's goes with the cube of the key's length.
func (c *certificate) cost() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if key, ok := c.current.PrivateKey.(*rsa.PrivateKey); ok && key.N.BitLen() > 2048 {
		longer := float64(key.N.BitLen()) / 2048
		return time.Duration(float64(handshakeCost) * longer * longer * longer)
	}
	return handshakeCost
}
