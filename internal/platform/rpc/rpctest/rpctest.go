// Package rpctest starts servers on a test's network: see clocktest.
package rpctest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
)

// An Authority signs the certificates of one network.
type Authority struct {
	t    testing.TB
	root tls.Certificate
}

// NewAuthority returns an authority that no other trusts.
func NewAuthority(t testing.TB) *Authority {
	a := &Authority{t: t}
	a.root = a.sign(&x509.Certificate{Subject: pkix.Name{CommonName: "root"}, IsCA: true, BasicConstraintsValid: true})
	return a
}

func (a *Authority) sign(template *x509.Certificate) tls.Certificate {
	public, private, _ := ed25519.GenerateKey(nil)
	template.NotAfter = time.Now().Add(time.Hour)
	parent, signer := a.root.Leaf, a.root.PrivateKey
	if parent == nil {
		parent, signer = template, private
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, public, signer)
	if err != nil {
		a.t.Fatal(err)
	}
	leaf, _ := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}
}

// Config returns a node's TLS configuration, for calling and for serving.
func (a *Authority) Config(name string, role cluster.Role) *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(a.root.Leaf)
	own := a.sign(&x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{string(role)}}, DNSNames: []string{name}})
	return &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert}
}

// Peer returns the named node at an address, as a caller with that configuration sees it on the test's network.
func Peer(name, addr string, config *tls.Config) *rpc.Peer {
	peer := rpc.NewPeer(name, addr, config)
	peer.Sockets = clocktest.Sockets()
	return peer
}

// Serve runs the server as the named node, until stop is called or the test ends.
func (a *Authority) Serve(server *rpc.Server, name string, role cluster.Role) (addr string, stop func()) {
	listener := clocktest.Listen(a.t)
	ctx, stop := context.WithCancel(a.t.Context())
	go server.Serve(ctx, listener, a.Config(name, role))
	return listener.Addr().String(), stop
}
