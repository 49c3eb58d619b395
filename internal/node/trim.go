//go:build cgo

package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void trim(void) { malloc_trim(0); }
#else
static void trim(void) {}
#endif
*/
import "C"

// trimCHeap returns to the system what Pebble has freed. With cgo its blocks come from malloc.
func trimCHeap() { C.trim() }
