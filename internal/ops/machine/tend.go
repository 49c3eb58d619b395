package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/platform/wait"
)

// probeEvery is the time between looks at the nodes' readiness. Each wakes every node.
const probeEvery = 5 * time.Second

// orderLife is how long an order to delete holds. It counts from when the heartbeat that fetched it was sent, since an answer may lie unread for any time.
const orderLife = 3 * time.Second

// An order is the leader's Assignment.Delete.
type order struct {
	names   []string
	askedAt time.Duration // by uptime.Now
}

// A caretaker looks after a machine's disk and watches its nodes, for the heartbeat. It has goroutines
// of its own, so a disk that hangs keeps no node from being started, and no heartbeat from being sent.
type caretaker struct {
	launcher *launch.Launcher
	out      io.Writer

	mu      sync.Mutex
	own     []cluster.Node // by the newest list that the machine has
	order   order          // the one that was asked for last
	disk    protocol.Disk
	deleted []string // of the last order that named any
	unready []string
}

func (c *caretaker) start(ctx context.Context) {
	go func() {
		for said, more := "", true; more; more = wait.For(ctx, protocol.AttendEvery) {
			err := c.tendDisk()
			if err != nil && err.Error() != said {
				said = err.Error()
				fmt.Fprintln(c.out, err)
			}
		}
	}()
	go func() {
		for wait.For(ctx, probeEvery) {
			c.mu.Lock()
			own := c.own
			c.mu.Unlock()
			unready := c.launcher.Unready(ctx, own)
			c.mu.Lock()
			c.unready = unready
			c.mu.Unlock()
		}
	}()
}

func (c *caretaker) setNodes(own []cluster.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own = own
}

func (c *caretaker) take(o order) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if o.askedAt >= c.order.askedAt {
		c.order = o
	}
}

// mayDelete reports whether a node's folder may go at this moment.
func (c *caretaker) mayDelete(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	isListed := slices.ContainsFunc(c.own, func(n cluster.Node) bool { return n.Name == name }) // this machine's list may be behind
	return !isListed && slices.Contains(c.order.names, name) && uptime.Now()-c.order.askedAt < orderLife
}

func (c *caretaker) report(to *protocol.Attendance) {
	c.mu.Lock()
	defer c.mu.Unlock()
	to.Disk, to.Deleted, to.Unready = c.disk, c.deleted, c.unready
}

// tendDisk deletes the folders that the leader has just named, and measures what is left.
func (c *caretaker) tendDisk() (err error) {
	c.mu.Lock()
	names, before := c.order.names, c.deleted
	c.mu.Unlock()
	var deleted []string
	if len(names) == 0 {
		deleted = before
	}
	for _, name := range names {
		if !c.mayDelete(name) {
			continue
		}
		isGone, failure := c.launcher.Delete(name, func() bool { return c.mayDelete(name) })
		if err = errors.Join(err, failure); isGone {
			deleted = append(deleted, name)
		}
		if isGone && !slices.Contains(before, name) {
			fmt.Fprintf(c.out, "Deleted the folder of %s, whose replacement is ready.\n", name)
		}
	}
	disk := node.DiskOf(vfs.Default, c.launcher.Config().Dir)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.disk, c.deleted = disk, deleted
	return err
}
