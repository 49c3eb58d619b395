//go:build !linux

package process

func kernelClockIsSynchronised() bool { return false }
