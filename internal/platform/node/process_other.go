//go:build !linux

package node

func yieldCores() {}
