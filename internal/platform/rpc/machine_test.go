package rpc_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

func TestAMachineSignsOnlyForItsOwnNamesAndNeverForAnOperatorOrASequencer(t *testing.T) {
	if clocktest.Run(t, TestAMachineSignsOnlyForItsOwnNamesAndNeverForAnOperatorOrASequencer) {
		return
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	check(certs.Make(dir, []cluster.Node{{Name: "server", Role: cluster.Relay}}))
	check(certs.MakeMachines(dir, []cluster.Machine{{Name: "m1"}}))
	config, err := certs.Load(dir, "server", cluster.Relay)
	check(err)
	listener := clocktest.Listen(t)
	go new(rpc.Server).Serve(t.Context(), listener, config)
	machine, err := tls.LoadX509KeyPair(filepath.Join(dir, "m1.machine.crt"), filepath.Join(dir, "m1.machine.key"))
	check(err)

	for _, c := range []struct {
		name, role string
		admitted   bool
	}{
		{"host-0-3.m1", "host", true}, {"agent.m1", "agent", true},
		{"host-0-3", "host", false}, {"host-0-3.m2", "host", false}, {"host-0-3.m11", "host", false}, {"m1", "host", false},
		{"x.m1", "operator", false}, {"x.m1", "sequencer", false}, {"x.m1", "guest", false}, {"x.m1", "history", false},
	} {
		public, private, err := ed25519.GenerateKey(nil)
		check(err)
		template := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{c.role}}, DNSNames: []string{c.name}, NotAfter: time.Now().Add(time.Hour)}
		signed, err := x509.CreateCertificate(rand.Reader, template, machine.Leaf, public, machine.PrivateKey)
		check(err)
		caller := config.Clone()
		caller.Certificates = []tls.Certificate{{Certificate: [][]byte{signed, machine.Leaf.Raw}, PrivateKey: private}}
		peer, answered := rpctest.Peer("server", listener.Addr().String(), caller), make(chan error, 1)
		peer.Ping(func(err error) { answered <- err })
		if err := <-answered; (err == nil) != c.admitted {
			t.Errorf("%s as a %s: %v", c.name, c.role, err)
		}
		peer.Close()
	}
}
