//go:build !cgo

package node

func trimCHeap() {}
