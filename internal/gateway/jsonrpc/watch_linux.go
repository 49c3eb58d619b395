package jsonrpc

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// crowdedShare leaves slack: the kernel counts its own overhead against a socket's buffer, which is usually half of it.
const crowdedShare = 8

func unreadOf(conn *net.TCPConn) (held unread) {
	control(conn, func(fd int) {
		if held.bytes, _ = unix.IoctlGetInt(fd, unix.SIOCINQ); held.bytes > 0 {
			buffer, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
			held.crowded = held.bytes > buffer/crowdedShare
		}
	})
	return held
}

// silenceOf returns how long ago the kernel last received data on a connection.
func silenceOf(conn *net.TCPConn) (silence time.Duration) {
	control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			silence = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return silence
}

// hasHungUp reports whether the far end has closed a connection, even if what it sent before has yet to be read.
// One that is closed at this end counts too: the first reply to a client that has gone does that.
func hasHungUp(conn *net.TCPConn) bool {
	hungUp := true
	control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		hungUp = err == nil && info.State != unix.BPF_TCP_ESTABLISHED
	})
	return hungUp
}

func outgoingOf(conn *net.TCPConn) (out outgoing) {
	control(conn, func(fd int) {
		if out.bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ); out.bytes > 0 {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			out.isInFlight = err == nil && info.Unacked > 0
		}
	})
	return out
}

// control does nothing once a connection is closed, and then no reply is written either.
func control(conn *net.TCPConn, do func(fd int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { do(int(fd)) })
	}
}
