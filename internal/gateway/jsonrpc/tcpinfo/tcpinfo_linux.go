package tcpinfo

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// crowdedShare leaves slack: the kernel counts its own overhead against a socket's buffer, which is usually half of it.
const crowdedShare = 8

// UnreadOf returns what has come, and has not been read.
func UnreadOf(conn *net.TCPConn) (held Unread) {
	Control(conn, func(fd int) {
		if held.Bytes, _ = unix.IoctlGetInt(fd, unix.SIOCINQ); held.Bytes > 0 {
			buffer, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
			held.Crowded = held.Bytes > buffer/crowdedShare
		}
	})
	return held
}

// SilenceOf returns how long ago the kernel last received data on a connection.
func SilenceOf(conn *net.TCPConn) (silence time.Duration) {
	Control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			silence = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return silence
}

// HasHungUp reports whether the far end has closed a connection, even if what it sent before has yet to be read.
// One that is closed at this end counts too: the first reply to a client that has gone does that.
func HasHungUp(conn *net.TCPConn) bool {
	hungUp := true
	Control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		hungUp = err == nil && info.State != unix.BPF_TCP_ESTABLISHED
	})
	return hungUp
}

// OutgoingOf returns what has been written, and has not been acknowledged.
func OutgoingOf(conn *net.TCPConn) (out Outgoing) {
	Control(conn, func(fd int) {
		if out.Bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ); out.Bytes > 0 {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			out.IsInFlight = err == nil && info.Unacked > 0
		}
	})
	return out
}

// Control does nothing once a connection is closed, and then no reply is written either.
func Control(conn *net.TCPConn, do func(fd int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { do(int(fd)) })
	}
}
