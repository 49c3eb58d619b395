//go:build !linux

package rpc

import "net"

func plain(conn net.Conn, _ func()) (net.Conn, bool) { return conn, false }
