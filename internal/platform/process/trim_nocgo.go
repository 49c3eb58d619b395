//go:build !cgo

package process

func trimCHeap() {}
