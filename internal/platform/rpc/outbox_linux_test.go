package rpc

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

// The stuck connection gets only small writes, so it is the flusher that finds it full.
func TestAConnectionThatTakesNothingHoldsUpNoOther(t *testing.T) {
	attached := func() (*outbox, net.Conn) {
		near, far := socketPair(t)
		tcp, out := near.(*socket).Conn.(*net.TCPConn), new(outbox)
		if err := errors.Join(tcp.SetWriteBuffer(smallWriteBytes), far.(*socket).Conn.(*net.TCPConn).SetReadBuffer(smallWriteBytes)); err != nil {
			t.Fatal(err)
		}
		out.attach(out.under(tcp, 0))
		return out, far
	}
	stuck, stuckEnd := attached()
	other, otherEnd := attached()
	const frames = 100
	body := text(make([]byte, smallWriteBytes/2))
	for id := range uint64(frames) {
		if err := errors.Join(stuck.put(id, 1, body), other.put(id, 1, text(""))); err != nil {
			t.Fatal(err)
		}
		_ = otherEnd.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadFull(otherEnd, make([]byte, headerBytes)); err != nil {
			t.Fatalf("frame %d: %v", id, err)
		}
	}
	var next uint64
	_ = stuckEnd.SetReadDeadline(time.Now().Add(time.Minute))
	_ = readFrames(io.LimitReader(stuckEnd, int64(frames*(headerBytes+len(body)))), func(id uint64, _ byte, _ []byte) {
		if id == next {
			next++
		}
	})
	if next != frames {
		t.Errorf("only %d frames came in order", next)
	}
}
