package launch

import (
	"os/exec"
	"runtime"
	"sync"
)

// Spawn starts a command from a thread that lives as long as this process. A child with a Pdeathsig needs that,
// because Linux sends the signal when the thread that made the child ends.
func Spawn(cmd *exec.Cmd) error {
	result := make(chan error)
	spawner() <- func() { result <- cmd.Start() }
	return <-result
}

// The spawner never ends. That would end its thread, from which other goroutines may have started children before it was locked.
var spawner = sync.OnceValue(func() chan<- func() {
	starts := make(chan func())
	go func() {
		runtime.LockOSThread()
		for start := range starts {
			start()
		}
	}()
	return starts
})
