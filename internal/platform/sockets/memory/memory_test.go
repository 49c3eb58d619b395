package memory_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"

	"weft.dev/weft/internal/platform/sockets/memory"
)

func pair() (near, far net.Conn, err error) {
	var network memory.Network
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if near, err = network.Dial(context.Background(), listener.Addr().String()); err == nil {
		far, err = listener.Accept()
	}
	return near, far, err
}

func expect(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func TestAConnectionKeepsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), err error) {
		near, far, err = pair()
		return near, far, func() { near.Close(); far.Close() }, err
	})
}

func TestAWriterWaitsForItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far, err := pair()
		expect(t, "connecting", err, nil)
		near.SetWriteDeadline(time.Now().Add(time.Hour))
		n, err := near.Write(make([]byte, memory.BufferBytes+1))
		if expect(t, "writing too much", err, os.ErrDeadlineExceeded); n != memory.BufferBytes {
			t.Errorf("%d bytes were taken", n)
		}
		near.SetWriteDeadline(time.Time{})
		time.AfterFunc(time.Hour, func() { far.Read(make([]byte, 1)) })
		_, err = near.Write([]byte{1})
		expect(t, "writing once there is room", err, nil)
	})
}

func TestACloseEndsTheStreamOrResetsIt(t *testing.T) {
	for unread, want := range map[string]error{"": nil, "unread": syscall.ECONNRESET} {
		near, far, err := pair()
		expect(t, "connecting", err, nil)
		io.WriteString(near, unread)
		io.WriteString(far, "last words")
		far.Close()
		got, err := io.ReadAll(near)
		if expect(t, "reading", err, want); string(got) != "last words" {
			t.Errorf("read %q", got)
		}
		near.Write([]byte{1})
		_, err = near.Write([]byte{1})
		expect(t, "writing twice", err, syscall.EPIPE)
	}
}

func TestAPortHasOneListenerAtATime(t *testing.T) {
	const addr = "127.0.0.1:80"
	var network memory.Network
	listener, err := network.Listen(addr)
	expect(t, "listening", err, nil)
	_, err = network.Listen(":80")
	expect(t, "listening twice", err, syscall.EADDRINUSE)
	waiting, err := network.Dial(t.Context(), addr)
	expect(t, "dialing", err, nil)
	refusedWhileOpen := network.Refuses(t.Context(), addr)
	if listener.Close(); refusedWhileOpen || !network.Refuses(t.Context(), addr) {
		t.Error("Refuses does not tell whether somebody listens")
	}
	_, err = waiting.Read(make([]byte, 1))
	expect(t, "reading from a connection that was never accepted", err, syscall.ECONNRESET)
	_, err = network.Dial(t.Context(), addr)
	expect(t, "dialing a closed port", err, syscall.ECONNREFUSED)
	_, err = network.Listen(addr)
	expect(t, "listening again", err, nil)
}
