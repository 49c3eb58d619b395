package rpc

import (
	"net"
	"sync/atomic"
)

// joinedBytes of records leave without waiting for the rest, so that the reader can begin.
const joinedBytes = 128 << 10

// A joiner lies under TLS, and sends the records of one write together. TLS would make a system call for each 16 KB, and each would wake the reader.
type joiner struct {
	net.Conn
	// expected is the length of the text that TLS is writing, less that of the records that have come since.
	// A record is longer than its text, so the last record is never held back.
	expected atomic.Int64
	held     *[]byte // nil if there are no records. TLS makes one write at a time
}

func (j *joiner) Write(record []byte) (int, error) {
	isLast := j.expected.Add(-int64(len(record))) <= 0
	if j.held == nil {
		if isLast {
			return j.Conn.Write(record)
		}
		j.held = writeBuffers.Get().(*[]byte)
	}
	held := j.held
	if *held = append(*held, record...); !isLast && len(*held) < joinedBytes {
		return len(record), nil
	}
	_, err := j.Conn.Write(*held)
	*held, j.held = (*held)[:0], nil
	writeBuffers.Put(held)
	if err != nil {
		return 0, err
	}
	return len(record), nil
}
