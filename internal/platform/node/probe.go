package node

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/sockets"
)

const probeTimeout = 2 * time.Second

// announcing returns a copy of a configuration that names the network as its application protocol (ALPN).
// A server with it ends the handshake of a client that names another network. Nodes name none when they call.
func announcing(config *tls.Config, file *cluster.File) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{fmt.Sprintf("weft-%.16x", sha256.Sum256([]byte(file.GenesisHash()+file.Instance)))}
	return config
}

// CheckStopped fails if whatever listens at a node's address may be a node of that network. It needs no certificate.
func CheckStopped(ctx context.Context, network sockets.Network, file *cluster.File, n cluster.Node) error {
	dialing, stop := context.WithTimeout(ctx, probeTimeout)
	defer stop()
	conn, err := network.Dial(dialing, n.Addr)
	if err != nil {
		return ctx.Err()
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	trustingNobody := &tls.Config{ServerName: n.Name, RootCAs: x509.NewCertPool()}
	err = tls.Client(conn, announcing(trustingNobody, file)).HandshakeContext(ctx)
	if shown, ok := errors.AsType[*tls.CertificateVerificationError](err); ok && certs.IsOfAnyNetwork(shown.UnverifiedCertificates[0]) {
		return fmt.Errorf("%s still runs, at %s", n.Name, n.Addr)
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%s may only be paused, since something takes connections at %s and says nothing", n.Name, n.Addr)
	}
	return nil
}
