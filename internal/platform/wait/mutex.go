package wait

import "sync"

// A Mutex is for a lock that is held during a call, a sleep or a wait for the disk. The fake clock of the tests
// stands still while a goroutine waits for a sync.Mutex, so the holder's time-out would never come.
// The zero value is unlocked.
type Mutex struct {
	made sync.Once
	held chan struct{}
}

func (m *Mutex) slot() chan struct{} {
	m.made.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Lock waits for its turn. Waiters get the lock in the order in which they came.
func (m *Mutex) Lock() { m.slot() <- struct{}{} }

// TryLock takes the lock if it is free.
func (m *Mutex) TryLock() bool {
	select {
	case m.slot() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock panics if the lock is free.
func (m *Mutex) Unlock() {
	select {
	case <-m.slot():
	default:
		panic("wait: unlock of an unlocked Mutex")
	}
}
