package engine

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// When settlements are late, every host looks for its entries' inputs at once. Unbounded, a thousand hosts then take
// all the cores that the finishers need to catch up. So the hosts of a network share these budgets. See journal/hosts-without-settlements.md.
const (
	networkAsks       = 40_000 // open requests to other groups
	networkWatches    = 1200   // groups that are being pinged
	networkRecomputes = 30_000 // a second, of entries that lack inputs themselves
	savedRecomputes   = 256    // by each host

	// A host may turn to one more group in each newGroupEvery, since that takes up to three handshakes.
	newGroupEvery  = time.Second
	savedNewGroups = 16
	// A connection outlasts its last use by more than connectedFor.
	connectedFor = 50 * time.Second
)

// A thrift is one host's share of those budgets. What the host may not ask a group for, it gets from the log.
type thrift struct {
	recomputes, newGroups *rate.Limiter
	asks, watches         chan struct{} // each has an element for each under way

	mu      sync.Mutex
	askedAt map[entry.Group]time.Time
	watched map[entry.Group]*groupWatch
}

// A groupWatch serves all the requests that a group is slow to answer.
type groupWatch struct {
	waiters int
	down    chan struct{}
	stop    context.CancelFunc
}

func newThrift(hosts int) *thrift {
	share := func(total int) int { return max(total/max(hosts, 1), 1) }
	return &thrift{
		recomputes: rate.NewLimiter(rate.Limit(share(networkRecomputes)), savedRecomputes),
		newGroups:  rate.NewLimiter(rate.Every(newGroupEvery), savedNewGroups),
		asks:       make(chan struct{}, share(networkAsks)),
		watches:    make(chan struct{}, share(networkWatches)),
		askedAt:    map[entry.Group]time.Time{},
		watched:    map[entry.Group]*groupWatch{},
	}
}

// mayReach reports whether the host is connected to a group, or may connect now.
func (t *thrift) mayReach(g entry.Group) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.askedAt[g]) >= connectedFor && !t.newGroups.Allow() {
		return false
	}
	t.askedAt[g] = time.Now()
	return true
}

// beginAsk reports whether a group may be asked. If so, endAsk must follow.
func (t *thrift) beginAsk(g entry.Group) bool {
	select {
	case t.asks <- struct{}{}:
	default:
		return false
	}
	if !t.mayReach(g) {
		t.endAsk()
		return false
	}
	return true
}

func (t *thrift) endAsk() { <-t.asks }

// mayRecompute charges for one recomputation, if the host can pay for it now. It never runs up a debt,
// which would outlast the want of settlements that has caused it.
func (t *thrift) mayRecompute() bool { return t.recomputes.Allow() }

func (t *thrift) recomputesLeft() int { return int(t.recomputes.Tokens()) }

// awaitDown is Network.AwaitDown, but a group may have to wait its turn to be pinged.
func (t *thrift) awaitDown(ctx context.Context, network *peers.Network, g entry.Group) bool {
	w := t.join(network, g)
	defer t.leave(g, w)
	select {
	case <-w.down:
		return true
	case <-ctx.Done():
		return false
	}
}

func (t *thrift) join(network *peers.Network, g entry.Group) *groupWatch {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.watched[g]
	if w == nil {
		ctx, stop := context.WithCancel(context.Background())
		w = &groupWatch{down: make(chan struct{}), stop: stop}
		t.watched[g] = w
		go t.watch(ctx, network, g, w)
	}
	w.waiters++
	return w
}

func (t *thrift) watch(ctx context.Context, network *peers.Network, g entry.Group, w *groupWatch) {
	if !wait.Send(ctx, t.watches, struct{}{}) {
		return
	}
	defer func() { <-t.watches }()
	if network.AwaitDown(ctx, g) {
		close(w.down)
	}
}

func (t *thrift) leave(g entry.Group, w *groupWatch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if w.waiters--; w.waiters == 0 {
		w.stop()
		delete(t.watched, g)
	}
}
