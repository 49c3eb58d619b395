package launch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/ownership"
)

// A node that keeps ending is started at most this often.
const restartEvery = 2 * time.Second

// Keep takes one step towards running exactly these nodes, and is to be called again and again. It starts those that have never run or have
// ended by themselves, and asks all others to stop. A node that was killed through a Control stays down. No folder is deleted.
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
			go c.terminate(true)
		}
		if c.dismissed && c.alive() {
			held = append(append(held, name), c.node.Addrs()...)
		}
	}
	for _, n := range nodes {
		c := l.children[n.Name]
		isDue := c == nil || c.dismissed || !c.alive() && !c.doomed.Load() && time.Since(c.began) >= restartEvery
		if isDue && !slices.ContainsFunc(append(n.Addrs(), n.Name), func(needed string) bool { return slices.Contains(held, needed) }) {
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
func (l *Launcher) Unready(ctx context.Context, nodes []cluster.Node) []string {
	names := make([]string, len(nodes))
	var probes sync.WaitGroup
	l.mu.Lock()
	for i, n := range nodes {
		if c := l.children[n.Name]; c == nil || !c.paused && !c.doomed.Load() {
			probes.Go(func() {
				if notReady(ctx, Process{Name: n.Name, Ops: n.Ops}) != "" {
					names[i] = n.Name
				}
			})
		}
	}
	l.mu.Unlock()
	probes.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// Delete deletes the folder of a node that Keep is never again given, unless that is still stopping. Its log stays.
func (l *Launcher) Delete(name string) (isGone bool, _ error) {
	dir := NodeFolder(l.config.Dir, name)
	if filepath.Base(dir) != name {
		return false, fmt.Errorf("%q is not a node's name", name)
	}
	l.mu.Lock()
	c := l.children[name]
	isRunning := c != nil && c.alive()
	l.mu.Unlock()
	if isRunning {
		return false, nil
	}
	// The operator may have given the folder to another node, which holds its lock only while it runs.
	if other := aliasOf(dir); other != "" {
		return false, fmt.Errorf("the folder of %s stays, since %s leads to it too", name, other)
	}
	lock, err := ownership.Folder{FS: vfs.Default, Dir: dir}.Lock()
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("the folder of %s stays: %w", name, err)
	}
	defer lock.Close()
	err = os.RemoveAll(dir)
	return err == nil, err
}

// aliasOf returns another path beside a folder that leads to it, as a link or a mount does, or nothing.
func aliasOf(dir string) string {
	own, err := os.Stat(dir)
	if err != nil {
		return ""
	}
	beside, _ := os.ReadDir(filepath.Dir(dir))
	for _, entry := range beside {
		path := filepath.Join(filepath.Dir(dir), entry.Name())
		if info, err := os.Stat(path); err == nil && path != dir && os.SameFile(own, info) {
			return path
		}
	}
	return ""
}
