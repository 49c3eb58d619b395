//go:build slow

package clients_test

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/testnet"
)

// One address without a key repeats the first message of a handshake on 12,000 connections at a time, which costs it nothing.
// The gateway signs for each. Another client's calls, on a connection that it has already, must not wait for that.
func TestHandshakesDoNotHoldUpOtherClients(t *testing.T) {
	const lasts, allowed = 10 * time.Second, 3 * time.Second
	if orders := os.Getenv(floodVariable); orders != "" {
		floodWithHandshakes(t, orders)
		return
	}
	for _, name := range []string{"control: it sends no handshake", "attack"} {
		t.Run(name, func(t *testing.T) {
			certFile, keyFile := writeCertificate(t)
			n := testnet.Init(t, "--tls-cert", certFile, "--tls-key", keyFile)
			address, pid := n.Node("gateway-0").RPC, n.Process("gateway-0").PID
			bystander := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
			call := func() timedCall {
				tx := plainCall()
				c := timedCall{hash: crypto.Keccak256Hash(tx)}
				if text := c.post(n, bystander, address, "eth_sendRawTransactionSync", tx); !strings.Contains(text, `"status":"0x1"`) {
					t.Errorf("the bystander got %s", text)
				}
				return c
			}
			call()

			before, end := testnet.CPU(pid), time.Now().Add(lasts)
			var report bytes.Buffer
			flood := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestHandshakesDoNotHoldUpOtherClients$")
			flood.Env = append(os.Environ(), fmt.Sprintf("%s=%s %t %d", floodVariable, address, name == "attack", end.UnixNano()))
			flood.Stdout = &report
			n.Must(flood.Start())
			var longest timedCall
			for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				if c := call(); c.took > longest.took {
					longest = c
				}
			}
			var answered int
			n.Must(flood.Wait())
			if _, err := fmt.Fscan(&report, &answered); err != nil || name == "attack" && answered == 0 {
				t.Errorf("the flood did not reach the gateway: %v", err)
			}
			t.Logf("%d were answered, the gateway used %v of CPU, and the bystander waited for up to %v", answered, testnet.CPU(pid)-before, longest.took)
			status := new(timedCall).post(n, bystander, address, "weft_status", longest.hash)
			t.Logf("that call had its connection (an old one: %v) after %v. The gateway says: %s", longest.isReused, longest.connected, status)
			if longest.took > allowed {
				t.Errorf("another client's transaction took %v", longest.took)
			}
		})
	}
}

// floodVariable makes the test's binary the flood. In the bystander's process, its goroutines would keep the bystander's from running for seconds.
const floodVariable = "WEFT_TEST_FLOOD"

// floodWithHandshakes prints how many of them were answered.
func floodWithHandshakes(t *testing.T, orders string) {
	var address string
	var shakesHands bool
	var endNs int64
	if _, err := fmt.Sscan(orders, &address, &shakesHands, &endNs); err != nil {
		t.Fatal(err)
	}
	hello, end := []byte("no handshake"), time.Unix(0, endNs)
	if shakesHands {
		hello = clientHello()
	}
	var answered atomic.Int64
	var flood sync.WaitGroup
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, attackerHost)}, Deadline: end}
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
	flood.Wait()
	fmt.Println(answered.Load())
}

// A timedCall has what the gateway's timeline of a transaction leaves out.
type timedCall struct {
	hash            common.Hash
	isReused        bool
	connected, took time.Duration
}

func (c *timedCall) post(n *testnet.Net, client *http.Client, address, method string, param any) string {
	began := time.Now()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { c.isReused, c.connected = info.Reused, time.Since(began) }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(n.T.Context(), trace), http.MethodPost, "https://"+address, bytes.NewReader(testnet.Request(method, param)))
	n.Must(err)
	request.Header.Set("Content-Type", "application/json")
	reply, err := client.Do(request)
	n.Must(err)
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	c.took = time.Since(began)
	return string(text)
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
