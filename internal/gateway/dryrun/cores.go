package dryrun

import (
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
	fast, slow         fair.Queue[*turn] // a client is paused in the slow one while it has a core there, or rests after that
	clients            map[string]*client
	serial             uint64
	began              time.Time // is time zero for debts
}

// A client is forgotten when it has no calls in progress, and has had its rest.
type client struct {
	name  string
	id    uint64
	users int           // its calls, and one more while it is paused
	cost  time.Duration // of its recent runs
	keys  fair.Debt     // for those that it has asked for
}

// A turn is one use of a core.
type turn struct {
	client  *client
	slow    bool
	granted chan struct{}
	began   time.Time // zero until it is granted

	place fair.Item[*turn]
}

// newCores leaves about half of the machine to transactions: calls, whose gas is free, must not crowd them out.
// The slow class has two cores at least, so that one client can't keep it to itself.
func newCores(machine int) *cores {
	return &cores{fastFree: max(machine/2, 1), slowFree: max(machine/8, 2), clients: map[string]*client{}, began: time.Now()}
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
	who.users--
	if who.users == 0 {
		delete(c.clients, who.name)
	}
}

// take waits for a core. The turn may be in the slow class though that was not asked for.
func (c *cores) take(ctx context.Context, who *client, slow bool) (*turn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	t := &turn{client: who, granted: make(chan struct{})}
	t.place.Value = t
	c.mu.Lock()
	c.push(t, slow || who.cost > fair.SlowRun)
	c.grant()
	c.mu.Unlock()
	select {
	case <-t.granted:
		return t, nil
	case <-ctx.Done():
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if !t.began.IsZero() {
		return t, nil
	}
	c.queueOf(t).Remove(&t.place)
	return nil, ctx.Err()
}

func (c *cores) queueOf(t *turn) *fair.Queue[*turn] {
	if t.slow {
		return &c.slow
	}
	return &c.fast
}

func (c *cores) push(t *turn, slow bool) {
	c.serial++
	t.slow = slow
	c.queueOf(t).Push(&t.place, t.client.id, 0, int64(c.serial), int64(fair.UsualCost))
}

func (c *cores) grant() {
	start := func(t *turn, free *int) {
		*free--
		t.began = time.Now()
		close(t.granted)
	}
	for c.fastFree > 0 && c.fast.Ready() {
		if t := c.fast.Pop(); t.client.cost > fair.SlowRun { // as has turned out while it waited
			c.push(t, true)
		} else {
			start(t, &c.fastFree)
		}
	}
	for c.slowFree > 0 && c.slow.Ready() {
		t := c.slow.Pop()
		c.slow.Pause(t.client.id)
		t.client.users++
		start(t, &c.slowFree)
	}
}

// end gives back the core of a run that used at most so much gas.
func (c *cores) end(t *turn, gas uint64) {
	who, took := t.client, fair.Cost(time.Since(t.began), gas)
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.grant()
	who.cost += (took - who.cost) / 8
	c.queueOf(t).Charge(who.id, int64(took-fair.UsualCost))
	if !t.slow {
		c.fastFree++
		return
	}
	c.slowFree++
	if took < fair.SlowRun {
		c.resume(who)
		return
	}
	time.AfterFunc(took, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.resume(who)
		c.grant()
	})
}

// resume lets a client have a core in the slow class again.
func (c *cores) resume(who *client) {
	c.slow.Resume(who.id)
	c.drop(who)
}

// payForKeys waits until a client may fetch so many.
func (c *cores) payForKeys(ctx context.Context, who *client, keys int) error {
	c.mu.Lock()
	now := time.Since(c.began)
	debt := who.keys.Owed(now)
	who.keys.Add(now, time.Duration(keys)*keyCost)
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
