//go:build !linux

package wire

import "net"

func plain(conn net.Conn) net.Conn { return conn }
