package rpc

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// A socket is a TCP connection whose reads and writes the runtime is not told of.
//
// They never block, but Go treats any system call as if it might: it wakes its monitor
// thread, which then looks every 20 µs until the process is idle again. For a node that wakes
// for each message, that thread cost more than the messages.
type socket struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

// A transfer is the one read, or the one write, in progress. TLS sees to it that there is only one.
type transfer struct {
	trap    uintptr
	bytes   []byte
	moved   int
	errno   syscall.Errno
	attempt func(fd uintptr) (done bool) // try, bound once to spare an allocation
}

// plain returns the connection, as a socket if it is one. Only then does it call beforeWait whenever a write has to wait.
func plain(conn net.Conn, beforeWait func()) (_ net.Conn, isSocket bool) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn, false
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn, false
	}
	s := &socket{Conn: conn, raw: raw, in: transfer{trap: syscall.SYS_READ}, out: transfer{trap: syscall.SYS_WRITE}}
	s.in.attempt = s.in.try
	s.out.attempt = func(fd uintptr) (done bool) {
		if done = s.out.try(fd); !done {
			beforeWait()
		}
		return done
	}
	return s, true
}

func (s *socket) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	n, err := s.in.move(s.raw.Read, b)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (s *socket) Write(b []byte) (written int, err error) {
	for n := 0; written < len(b) && err == nil; written += n {
		n, err = s.out.move(s.raw.Write, b[written:])
	}
	return written, err
}

// move waits until the socket has taken or given some of b, which is not empty.
func (t *transfer) move(whenReady func(func(uintptr) bool) error, b []byte) (int, error) {
	t.bytes = b
	err := whenReady(t.attempt)
	if t.bytes = nil; err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, os.NewSyscallError("socket", t.errno)
	}
	return t.moved, nil
}

func (t *transfer) try(fd uintptr) bool {
	for {
		n, _, errno := syscall.RawSyscall(t.trap, fd, uintptr(unsafe.Pointer(&t.bytes[0])), uintptr(len(t.bytes)))
		if t.moved, t.errno = int(n), errno; errno != syscall.EINTR {
			return errno != syscall.EAGAIN
		}
	}
}
