//go:build !linux

package gateway

import "net"

func hasLeft(net.Conn) bool { return false }
