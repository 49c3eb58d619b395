//go:build race

package clocktest

// childSettings give the child one processor. All of a bubble's timers share one context in the race detector, and
// two threads that run timers at once corrupt it (Go 1.26). The detector goes by what orders two accesses, so it finds races all the same.
var childSettings = []string{"GOMAXPROCS=1"}
