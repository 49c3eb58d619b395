package roster

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

// labelPatience is how long a node that can do without its label waits for that to be saved.
const labelPatience = 250 * time.Millisecond

// A labelSaver brings a running node's label up to date, though its disk may be full or hang.
type labelSaver struct {
	wanted atomic.Pointer[protocol.Roster]

	mu    wait.Mutex // held while the disk works
	saved *protocol.Roster
}

// remember saves a roster. Unless that is needed, it waits only for labelPatience, and leaves a failure to keepLabel.
func (k *Keeper) remember(r protocol.Roster, needed bool) error {
	if k.label.wanted.Store(&r); needed {
		return k.updateLabel()
	}
	done := make(chan error, 1)
	go func() { done <- k.updateLabel() }()
	err := errors.New("the disk is slow")
	select {
	case err = <-done:
	case <-time.After(labelPatience):
	}
	if err != nil {
		k.Log.Warn("the node goes by a list of nodes that it has yet to save", "why", err)
	}
	return nil
}

func (k *Keeper) updateLabel() error {
	l := &k.label
	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := l.wanted.Load()
	if wanted == l.saved {
		return nil
	}
	err := k.Folder.SaveLabel(*wanted)
	if err == nil {
		l.saved = wanted
	}
	return err
}

// keepLabel tries again to save what could not be, a last time once the context has ended.
func (k *Keeper) keepLabel(ctx context.Context) {
	for more := true; more; {
		more = wait.For(ctx, time.Second)
		_ = k.updateLabel() // remember has said so
	}
}
