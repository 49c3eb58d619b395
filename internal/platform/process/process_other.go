//go:build !linux

package process

func yieldCores()          {}
func growDescriptorTable() {}
