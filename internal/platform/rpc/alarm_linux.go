package rpc

import (
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An alarm wakes one goroutine as promptly as a packet would. Go's own timers can't:
// an idle process waits for them in epoll, whose time-out is in whole milliseconds.
type alarm struct {
	file *os.File // a timerfd; nil if the connection is in memory, or there was no descriptor to be had
}

func newAlarm(conn net.Conn) *alarm {
	switch conn.(type) {
	case *socket, *net.TCPConn:
	default:
		return new(alarm)
	}
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return new(alarm)
	}
	return &alarm{os.NewFile(uintptr(fd), "alarm")}
}

// sleep returns after d, or when the alarm is closed.
func (a *alarm) sleep(d time.Duration) {
	raw, err := a.file.SyscallConn()
	if err != nil {
		time.Sleep(d)
		return
	}
	until := uptime() + d
	_ = raw.Read(func(fd uintptr) (done bool) { // it fails only once the alarm is closed
		left := until - uptime()
		if left <= 0 {
			return true
		}
		// Setting the timer also clears its last expiry, so it is never read. The call is raw for the reason given at socket.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}
		_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		return errno != 0
	})
}

func (a *alarm) close() { a.file.Close() }
