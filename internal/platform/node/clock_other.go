//go:build !linux

package node

func kernelClockIsSynchronised() bool { return false }
