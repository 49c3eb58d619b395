package jsonrpc

import (
	"errors"
	"net"
	"testing"

	"weft.dev/weft/internal/gateway/share"
)

func TestAClientThatTakesNoRepliesIsOwedOnlySoMuch(t *testing.T) {
	server, client := net.Pipe()
	defer client.Close()
	c := newCoalescer(server, share.NewPool(10_000), "", stall)
	for range 100 {
		if _, err := c.Write(make([]byte, 1000)); errors.Is(err, errOwedTooMuch) {
			return
		}
	}
	t.Error("it keeps every reply")
}
