package rpc

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

func delayedPair(t testing.TB, delay time.Duration) (near, far net.Conn) {
	near, far = socketPair(t)
	near, far = delayed(near, delay), delayed(far, delay)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestDelayedBytesArriveWholeAndNeverEarly(t *testing.T) {
	const delay = 20 * time.Millisecond
	near, far := delayedPair(t, delay)
	go func() { io.Copy(far, far) }()
	for _, size := range []int{1, stampBytes, 4 << 10, 1 << 20} {
		sent, got := make([]byte, size), make([]byte, size)
		rand.Read(sent)
		began := time.Now()
		var writer sync.WaitGroup
		writer.Go(func() { near.Write(nil); near.Write(sent) })
		if _, err := io.ReadFull(near, got); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("%d bytes came back changed: %v", size, err)
		}
		if took := time.Since(began); took < 2*delay {
			t.Errorf("%d bytes came back after %v", size, took)
		}
		writer.Wait() // a socket takes one write at a time
	}
}

// If each write waited for the one before, these would take longer than any test may.
func TestDelayedWritesTravelTogether(t *testing.T) {
	const writes = 20_000
	near, far := delayedPair(t, 200*time.Millisecond)
	go func() {
		for range writes {
			near.Write([]byte{1})
		}
		near.Close()
	}()
	if n, err := io.Copy(io.Discard, far); n != writes || err != nil {
		t.Errorf("got %d bytes, %v", n, err)
	}
}

func TestClosingEndsTheWaitForDelayedBytes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has an alarm that can be closed")
	}
	near, far := delayedPair(t, time.Hour)
	near.Write([]byte{1})
	time.AfterFunc(10*time.Millisecond, func() { far.Close() })
	if _, err := io.Copy(io.Discard, far); err == nil {
		t.Error("a closed connection could be read to its end")
	}
}

// BenchmarkRoundTrip shows how close an echo comes to the round trip asked for, and how close it would come with Go's timers.
func BenchmarkRoundTrip(b *testing.B) {
	for _, rtt := range []time.Duration{500 * time.Microsecond, 2 * time.Millisecond, 3 * time.Millisecond} {
		b.Run(fmt.Sprint(rtt, "/alarm"), func(b *testing.B) {
			near, far := delayedPair(b, rtt/2)
			timeEchoes(b, near, far)
		})
		b.Run(fmt.Sprint(rtt, "/go"), func(b *testing.B) {
			near, far := delayedPair(b, rtt/2)
			near.(*delayedConn).alarm, far.(*delayedConn).alarm = new(alarm), new(alarm)
			timeEchoes(b, near, far)
		})
	}
}

func timeEchoes(b *testing.B, near, far net.Conn) {
	go func() { io.Copy(far, far) }()
	var took []time.Duration
	for message := make([]byte, 200); b.Loop(); {
		began := time.Now()
		near.Write(message)
		io.ReadFull(near, message)
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
}
