package jsonrpc

import (
	"errors"
	"net"
	"testing"
)

func TestAClientThatTakesNoRepliesIsOwedOnlySoMuch(t *testing.T) {
	server, client := net.Pipe()
	defer client.Close()
	c := &coalescer{Conn: server, most: 10_000}
	c.changed.L = &c.mu
	go c.drain()
	for range 100 {
		if _, err := c.Write(make([]byte, 1000)); errors.Is(err, errOwedTooMuch) {
			return
		}
	}
	t.Error("it keeps every reply")
}
