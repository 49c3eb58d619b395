//go:build !linux

package rpc

import "net"

func plain(conn net.Conn) net.Conn { return conn }
