package rpc

import (
	"bytes"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
)

type recordingConn struct {
	net.Conn
	writes [][]byte
}

func (c *recordingConn) Write(b []byte) (int, error) {
	c.writes = append(c.writes, bytes.Clone(b))
	return len(b), nil
}

func TestTheRecordsOfAWriteLeaveTogetherAndNoneStaysBehind(t *testing.T) {
	const recordBytes, overhead = 16 << 10, 22
	conn, random := new(recordingConn), rand.NewChaCha8([32]byte{})
	j := &joiner{Conn: conn}
	for _, c := range []struct{ text, writes int }{{1, 1}, {recordBytes, 1}, {recordBytes + 1, 2}, {50_000, 1}, {2*joinedBytes + 5000, 3}, {100, 1}} {
		var sent []byte
		conn.writes = nil
		j.expected.Store(int64(c.text))
		for left := c.text; left > 0; left -= recordBytes {
			record := make([]byte, min(left, recordBytes)+overhead)
			random.Read(record)
			sent = append(sent, record...)
			if n, err := j.Write(record); n != len(record) || err != nil {
				t.Fatalf("wrote %d of %d bytes: %v", n, len(record), err)
			}
			clear(record)
		}
		if !bytes.Equal(slices.Concat(conn.writes...), sent) || len(conn.writes) != c.writes {
			t.Errorf("the records of %d bytes changed, or left in %d writes; want %d", c.text, len(conn.writes), c.writes)
		}
	}
}
