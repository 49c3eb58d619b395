package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
)

// rereadAfter is how soon a renewed certificate is in use.
const rereadAfter = 10 * time.Second

// listenTLS serves the certificate in the files, and follows its renewals.
func listenTLS(plain net.Listener, files cluster.TLS, log *slog.Logger) (net.Listener, error) {
	c := &certificate{files: files, log: log}
	if err := c.read(); err != nil {
		return nil, fmt.Errorf("gatewayTLS: %w", err)
	}
	return tls.NewListener(plain, &tls.Config{GetCertificate: c.get, NextProtos: []string{"http/1.1"}}), nil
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
