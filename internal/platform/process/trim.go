//go:build cgo

package process

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void trim(void) { malloc_trim(0); }
// Goroutines wander among threads. With an arena for each, every one would in time keep the most that Pebble ever took.
__attribute__((constructor)) static void oneArena(void) { mallopt(M_ARENA_MAX, 1); }
#else
static void trim(void) {}
#endif
*/
import "C"

// trimCHeap returns to the system what Pebble has freed. With cgo its blocks come from malloc.
func trimCHeap() { C.trim() }
