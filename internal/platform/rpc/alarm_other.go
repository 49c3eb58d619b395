//go:build !linux

package rpc

import "time"

type alarm struct{}

func newAlarm() *alarm               { return new(alarm) }
func (*alarm) sleep(d time.Duration) { time.Sleep(d) }
func (*alarm) close()                {}
