package dryrun

import (
	"container/list"
	"context"
	"sync"
	"time"

	"weft.dev/weft/internal/platform/fair"
)

// A client's calls may have hosts read a key every keyCost, after a burst. Calls that
// read hundreds each take a gateway so little time that they could otherwise swamp a host.
const (
	keyCost  = 5 * time.Microsecond
	keyBurst = 100 * time.Millisecond
)

// cores shares some of a gateway's cores among clients' calls, in the two classes of package fair.
// A core is held only while the EVM runs, never while a call waits for state.
type cores struct {
	mu                 sync.Mutex
	fastFree, slowFree int
	fast               fair.Queue[*turn]
	slow               list.List // of clients, in the order of their turns
	clients            map[string]*client
	serial             uint64
}

// A client is forgotten when it has no calls in progress, and has had its rest.
type client struct {
	name  string
	id    uint64
	users int           // its calls, and its place in the slow class
	cost  time.Duration // of its recent runs
	// paidUntil is when the keys that it has asked for will have been earned.
	paidUntil time.Time

	slow      list.List // of its turns that wait in the slow class
	slowTaken bool      // it has a turn there coming, under way, or just behind it
}

// A turn is one use of a core.
type turn struct {
	client  *client
	slow    bool
	granted chan struct{}
	began   time.Time // zero until it is granted

	inFast fair.Item[*turn]
	inSlow *list.Element
}

// newCores leaves about half of the machine to transactions: calls, whose gas is free, must not crowd them out.
// The slow class has two cores at least, so that one client can't keep it to itself.
func newCores(machine int) *cores {
	return &cores{fastFree: max(machine/2, 1), slowFree: max(machine/8, 2), clients: map[string]*client{}}
}

// join returns the client of a call, which must leave when it ends.
func (c *cores) join(name string) *client {
	c.mu.Lock()
	defer c.mu.Unlock()
	who := c.clients[name]
	if who == nil {
		c.serial++
		who = &client{name: name, id: c.serial}
		c.clients[name] = who
	}
	who.users++
	return who
}

func (c *cores) leave(who *client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(who)
}

func (c *cores) drop(who *client) {
	if who.users--; who.users == 0 {
		delete(c.clients, who.name)
	}
}

// take waits for a core. The turn may be in the slow class though that was not asked for.
func (c *cores) take(ctx context.Context, who *client, slow bool) (*turn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	t := &turn{client: who, granted: make(chan struct{})}
	t.inFast.Value = t
	c.mu.Lock()
	if c.serial++; slow || who.cost > fair.SlowRun {
		c.pushSlow(t)
	} else {
		c.fast.Push(&t.inFast, who.id, 0, int64(c.serial), int64(fair.UsualCost))
	}
	c.grant()
	c.mu.Unlock()
	select {
	case <-t.granted:
		return t, nil
	case <-ctx.Done():
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !t.began.IsZero():
		return t, nil
	case t.slow:
		who.slow.Remove(t.inSlow)
	default:
		c.fast.Remove(&t.inFast)
	}
	return nil, ctx.Err()
}

func (c *cores) pushSlow(t *turn) {
	who := t.client
	if t.slow, t.inSlow = true, who.slow.PushBack(t); !who.slowTaken {
		who.slowTaken = true
		who.users++
		c.slow.PushBack(who)
	}
}

func (c *cores) grant() {
	start := func(t *turn, free *int) {
		*free--
		t.began = time.Now()
		close(t.granted)
	}
	for c.fastFree > 0 && c.fast.Len() > 0 {
		if t := c.fast.Pop(); t.client.cost > fair.SlowRun { // as has turned out while it waited
			c.pushSlow(t)
		} else {
			start(t, &c.fastFree)
		}
	}
	for c.slowFree > 0 && c.slow.Len() > 0 {
		if who := c.slow.Remove(c.slow.Front()).(*client); who.slow.Len() > 0 {
			start(who.slow.Remove(who.slow.Front()).(*turn), &c.slowFree)
		} else {
			who.slowTaken = false
			c.drop(who)
		}
	}
}

// end gives back the core of a run that used at most so much gas.
func (c *cores) end(t *turn, gas uint64) {
	who, took := t.client, fair.Cost(time.Since(t.began), gas)
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.grant()
	if who.cost += (took - who.cost) / 8; !t.slow {
		c.fastFree++
		c.fast.Charge(who.id, int64(took-fair.UsualCost))
		return
	}
	if c.slowFree++; took < fair.SlowRun {
		c.slow.PushBack(who)
		return
	}
	time.AfterFunc(took, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.slow.PushBack(who)
		c.grant()
	})
}

// payForKeys waits until a client may fetch so many.
func (c *cores) payForKeys(ctx context.Context, who *client, keys int) error {
	c.mu.Lock()
	debt := max(time.Until(who.paidUntil), 0)
	who.paidUntil = time.Now().Add(debt + time.Duration(keys)*keyCost)
	c.mu.Unlock()
	if keys == 0 || debt <= keyBurst {
		return nil
	}
	select {
	case <-time.After(debt - keyBurst):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
