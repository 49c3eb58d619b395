//go:build !linux

package jsonrpc

import (
	"net"
	"time"
)

func unreadOf(*net.TCPConn) unread { return unread{} }

func silenceOf(*net.TCPConn) time.Duration { return 0 }

func hasHungUp(*net.TCPConn) bool { return false }

func outgoingOf(*net.TCPConn) outgoing { return outgoing{} }
