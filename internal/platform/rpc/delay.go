package rpc

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"time"
)

// A delayedConn makes loopback as slow as a real network. Both ends must be one, on the same machine.
//
// The writer sends at once, and puts before the bytes the time at which they are due. The reader holds them until then.
// So, as on a real network, bytes travel while either process is busy or paused, and a reader that is late anyway waits no more.
type delayedConn struct {
	net.Conn
	delay time.Duration
	alarm *alarm
	in    *bufio.Reader
	due   int // bytes that may be read before the next stamp
	out   []byte
}

// NoTime is the Delay of a peer that is not delayed either way, although its server has a Delay: the lesser of the two counts for replies.
const NoTime = time.Nanosecond

// A stamp is the time at which bytes are due, in Unix nanoseconds (8 bytes), and their number (4).
const stampBytes = 12

// delayed returns a connection whose writes take this long to arrive. As for a socket, TLS sees
// to it that there is one read and one write at a time.
func delayed(conn net.Conn, delay time.Duration) net.Conn {
	if delay == 0 {
		return conn
	}
	return &delayedConn{Conn: conn, delay: delay, alarm: newAlarm(conn), in: bufio.NewReaderSize(conn, 4<<10)}
}

func (c *delayedConn) Write(b []byte) (int, error) {
	c.out = binary.BigEndian.AppendUint64(c.out[:0], uint64(time.Now().Add(c.delay).UnixNano()))
	c.out = append(binary.BigEndian.AppendUint32(c.out, uint32(len(b))), b...)
	n, err := c.Conn.Write(c.out)
	return max(n-stampBytes, 0), err
}

func (c *delayedConn) Read(b []byte) (int, error) {
	for c.due == 0 {
		stamp, err := c.in.Peek(stampBytes)
		if err == io.EOF && len(stamp) > 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return 0, err
		}
		early := time.Until(time.Unix(0, int64(binary.BigEndian.Uint64(stamp))))
		c.due = int(binary.BigEndian.Uint32(stamp[8:]))
		c.in.Discard(stampBytes)
		if early > 0 {
			c.alarm.sleep(min(early, c.delay)) // the clock may have been set back
		}
	}
	n, err := c.in.Read(b[:min(len(b), c.due)])
	c.due -= n
	return n, err
}

func (c *delayedConn) Close() error {
	c.alarm.close()
	return c.Conn.Close()
}
