// Package workers is a process's pool of goroutines, and decides on how many cores they run.
package workers

import (
	"sync"
)

// idle holds the waiting goroutines, the most recently used last.
var idle struct {
	sync.Mutex
	hands []chan func()
}

const maxIdle = 512

// Go is the go statement, on a goroutine that has run other functions before. It never waits, and sets no limit.
//
// A new goroutine starts with a small stack, and the EVM or a Pebble lookup makes
// it double and copy that several times. That was a tenth of a host's CPU.
func Go(f func()) {
	idle.Lock()
	n := len(idle.hands)
	if n == 0 {
		idle.Unlock()
		go work(f)
		return
	}
	hand := idle.hands[n-1]
	idle.hands = idle.hands[:n-1]
	idle.Unlock()
	hand <- f
}

// Dismiss ends the waiting goroutines, and so frees their stacks.
func Dismiss() {
	idle.Lock()
	defer idle.Unlock()
	for _, hand := range idle.hands {
		close(hand)
	}
	idle.hands = nil
}

func work(f func()) {
	for hand := make(chan func(), 1); f != nil; f = <-hand {
		f()
		f = nil // let go of what it holds
		idle.Lock()
		if len(idle.hands) >= maxIdle {
			idle.Unlock()
			return
		}
		idle.hands = append(idle.hands, hand)
		idle.Unlock()
	}
}
