package rpc

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"weft.dev/weft/internal/platform/clocktest"
)

func socketPair(t testing.TB) (near, far net.Conn) {
	listener := clocktest.Listen(t)
	var err error
	if near, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		far, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	near, _ = plain(near, func() {})
	far, _ = plain(far, func() {})
	return near, far
}

func TestSocketCarriesMoreThanTheKernelHolds(t *testing.T) {
	near, far := socketPair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		defer near.Close()
		if n, err := near.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes: %v", len(got), len(sent), err)
	}
}

func TestSocketReportsFailures(t *testing.T) {
	near, far := socketPair(t)
	_ = near.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline said %v", err)
	}
	far.Close()
	if _, err := near.Write(make([]byte, 32<<20)); err == nil {
		t.Error("a write to a closed peer succeeded")
	}
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after Close said %v", err)
	}
}
