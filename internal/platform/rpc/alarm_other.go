//go:build !linux

package rpc

import (
	"net"
	"time"
)

type alarm struct{}

func newAlarm(net.Conn) *alarm       { return new(alarm) }
func (*alarm) sleep(d time.Duration) { time.Sleep(d) }
func (*alarm) close()                {}
