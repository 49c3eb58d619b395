//go:build !linux

package process

func useHugePages(_, _ int) {}
