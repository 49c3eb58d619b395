//go:build !linux

package node

func yieldCores()          {}
func growDescriptorTable() {}
