package launch

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
)

// A node that keeps ending is started at most this often.
const restartEvery = 2 * time.Second

// Keep takes one step towards running exactly these nodes, and is to be called again and again. It starts those that have never run or have
// ended by themselves, and asks all others to stop. A node that was killed or paused through a Control stays as it is. No folder is deleted.
func (l *Launcher) Keep(nodes []cluster.Node) (started, dismissed []string, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return nil, nil, nil
	}
	var held []string // the names and addresses of nodes that are still stopping
	for name, c := range l.children {
		isWanted := slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Name == name && slices.Equal(n.Addrs(), c.node.Addrs()) })
		if !isWanted && !c.dismissed {
			c.dismissed, dismissed = true, append(dismissed, name)
			go l.terminate(c)
		}
		if c.dismissed && c.alive() {
			held = append(append(held, name), c.node.Addrs()...)
		}
	}
	for _, n := range nodes {
		c := l.children[n.Name]
		isDue := c == nil || c.dismissed || !c.alive() && time.Since(c.began) >= restartEvery
		if isDue && !l.holds.isHeld(n.Name) && !slices.ContainsFunc(append(n.Addrs(), n.Name), func(needed string) bool { return slices.Contains(held, needed) }) {
			if failure := l.spawn(n); failure != nil {
				err = errors.Join(err, failure)
			} else {
				started = append(started, n.Name)
			}
		}
	}
	return started, dismissed, err
}

// Unready names those of some nodes that do not say that they are ready, unless they were killed or paused through a Control, or are being stopped.
// It takes no lock that a wait for the disk may hold: a machine whose disk hangs must still say that its nodes fail.
func (l *Launcher) Unready(ctx context.Context, nodes []cluster.Node) []string {
	names := make([]string, len(nodes))
	var probes sync.WaitGroup
	for i, n := range nodes {
		if _, isStopping := l.stopping.Load(n.Name); !isStopping && !l.holds.isHeld(n.Name) {
			probes.Go(func() {
				if notReady(ctx, Process{Name: n.Name, Ops: n.Ops}) != "" {
					names[i] = n.Name
				}
			})
		}
	}
	probes.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// Held names the nodes that were killed or paused through a Control, and have not been started or resumed since.
func (l *Launcher) Held() []string { return l.holds.nodes() }

// terminate stops a node gently.
func (l *Launcher) terminate(c *child) {
	if c.alive() {
		l.stopping.Store(c.node.Name, true)
		defer l.stopping.Delete(c.node.Name)
		c.terminate(true)
	}
}
