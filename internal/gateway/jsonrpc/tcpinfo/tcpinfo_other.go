//go:build !linux

package tcpinfo

import (
	"net"
	"time"
)

func UnreadOf(*net.TCPConn) Unread { return Unread{} }

func SilenceOf(*net.TCPConn) time.Duration { return 0 }

func HasHungUp(*net.TCPConn) bool { return false }

func OutgoingOf(*net.TCPConn) Outgoing { return Outgoing{} }
