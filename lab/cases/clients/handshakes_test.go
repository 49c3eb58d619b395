//go:build slow

package clients_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/lab/testnet"
)

// One address without a key repeats the first message of a handshake on 12,000 connections at a time, which costs it nothing.
// The gateway signs for each. Another client's calls, on a connection that it has already, must not wait for that.
func TestHandshakesDoNotHoldUpOtherClients(t *testing.T) {
	const lasts, allowed = 10 * time.Second, 3 * time.Second
	for _, name := range []string{"control: it sends no handshake", "attack"} {
		t.Run(name, func(t *testing.T) {
			certFile, keyFile := writeCertificate(t)
			n := testnet.Init(t, "--tls-cert", certFile, "--tls-key", keyFile)
			address, pid := n.Node("gateway-0").RPC, n.Process("gateway-0").PID
			bystander := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
			call := func() time.Duration {
				began := time.Now()
				reply, err := bystander.Post("https://"+address, "application/json", strings.NewReader(string(testnet.Request("eth_sendRawTransactionSync", plainCall()))))
				n.Must(err)
				defer reply.Body.Close()
				if text, _ := io.ReadAll(reply.Body); !strings.Contains(string(text), `"status":"0x1"`) {
					t.Errorf("the bystander got %s", text)
				}
				return time.Since(began)
			}
			call()

			hello := []byte("no handshake")
			if name == "attack" {
				hello = clientHello()
			}
			var answered atomic.Int64
			var flood sync.WaitGroup
			dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, attackerHost)}}
			before, end := testnet.CPU(pid), time.Now().Add(lasts)
			dialer.Deadline = end
			for range 12_000 {
				flood.Go(func() {
					for ; time.Now().Before(end); time.Sleep(time.Second) {
						conn, err := dialer.Dial("tcp", address)
						if err != nil {
							continue
						}
						_ = conn.SetDeadline(end)
						_, _ = conn.Write(hello)
						if _, err := conn.Read(make([]byte, 1)); err == nil {
							answered.Add(1)
						}
						_ = conn.(*net.TCPConn).SetLinger(0)
						conn.Close()
					}
				})
			}
			var longest time.Duration
			for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				longest = max(longest, call())
			}
			flood.Wait()
			t.Logf("%d were answered, the gateway used %v of CPU, and the bystander waited for up to %v", answered.Load(), testnet.CPU(pid)-before, longest)
			if longest > allowed {
				t.Errorf("another client's transaction took %v", longest)
			}
		})
	}
}

func clientHello() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go func() { _ = tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
	hello := make([]byte, 16<<10)
	size, _ := far.Read(hello)
	return hello[:size]
}

// writeCertificate makes one with the commonest kind of key.
func writeCertificate(t *testing.T) (certFile, keyFile string) {
	key, _ := rsa.GenerateKey(rand.Reader, 2048)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	write := func(kind string, bytes []byte) string {
		path := filepath.Join(t.TempDir(), "pem")
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: bytes}), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	return write("CERTIFICATE", certificate), write("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(key))
}
