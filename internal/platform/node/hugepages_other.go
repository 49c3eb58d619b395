//go:build !linux

package node

func useHugePages(_, _ int) {}
