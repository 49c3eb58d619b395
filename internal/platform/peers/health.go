package peers

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/wait"
)

// health drives the process's one detector.Table. The lock also guards each member's row, speed and dialedAt, and is never held during a call of a Peer.
type health struct {
	mu    sync.Mutex
	table detector.Table
	all   detector.Speed // of all machines together

	ownWait atomic.Int64
}

// step runs f with the lock held. The clock is read under the lock, so that the table's time never goes back.
func (h *health) step(f func(t *detector.Table, now time.Duration)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f(&h.table, time.Duration(now()))
}

// SetOwnWait takes the result of this node's detector.Meter. Each submission tells it to the sequencers.
func (n *Network) SetOwnWait(waited time.Duration) { n.health.ownWait.Store(int64(waited)) }

// OwnWait returns what SetOwnWait was last given.
func (n *Network) OwnWait() time.Duration { return time.Duration(n.health.ownWait.Load()) }

// An observer is a Member as an rpc.Observer.
type observer Member

func (m *observer) Dialing() {
	m.network.health.step(func(t *detector.Table, now time.Duration) {
		t.Dialing(now, &m.row)
		m.dialedAt = now
	})
}

func (m *observer) Heard(report detector.Report) {
	m.network.health.step(func(t *detector.Table, now time.Duration) { t.Heard(now, &m.row, report) })
}

// State returns what is known of the member's health. It sends nothing.
func (m *Member) State() (state detector.State) {
	m.network.health.step(func(t *detector.Table, now time.Duration) { state = t.State(now, &m.row) })
	return state
}

// Report returns what the member said of itself with its last reply, and whether that is recent enough to count.
func (m *Member) Report() (report detector.Report, recent bool) {
	m.network.health.step(func(t *detector.Table, now time.Duration) { report, recent = t.Report(now, &m.row) })
	return report, recent
}

// FirstHealthy returns nil if no member is.
func FirstHealthy(members []*Member) *Member {
	if i := slices.IndexFunc(members, func(m *Member) bool { return m.State() == detector.Healthy }); i >= 0 {
		return members[i]
	}
	return nil
}

// PassOver has the member asked after the healthy ones, until that is taken back.
func (m *Member) PassOver(is bool) {
	m.network.health.step(func(t *detector.Table, _ time.Duration) { t.PassOver(&m.row, is) })
}

// served needs no clock, which matters since every answer passes here.
func (m *Member) served() {
	h := &m.network.health
	h.mu.Lock()
	defer h.mu.Unlock()
	h.table.Served(&m.row)
}

func (m *Member) ping() {
	m.Peer.Ping(func(err error) {
		var again bool
		m.network.health.step(func(t *detector.Table, now time.Duration) { again = t.PingEnded(now, &m.row, err == nil) })
		if again {
			m.ping()
		}
	})
}

// usualReplicas sizes buffers on the stack. A group may have more.
const usualReplicas = 8

func appendRows(rows []*detector.Row, members []*Member) []*detector.Row {
	for _, m := range members {
		rows = append(rows, &m.row)
	}
	return rows
}

// IsDown reports whether a group is known to be down, so that a caller need not even begin to wait for it.
// It sends nothing, unless the group is down: then it looks for the group's return.
func (n *Network) IsDown(g entry.Group) (down bool) {
	rows := appendRows(make([]*detector.Row, 0, usualReplicas), n.Hosts(g))
	n.health.step(func(t *detector.Table, now time.Duration) { down = t.GroupState(now, g, rows) == detector.Down })
	if down {
		down, _ = n.Watch(g)
	}
	return down
}

// Watch is IsDown for a caller that has waited a while for the group, and has its hosts pinged if need be.
// It does not block. A caller that goes on waiting calls it again after the time that it returns.
func (n *Network) Watch(g entry.Group) (down bool, again time.Duration) {
	hosts := n.Hosts(g)
	rows := appendRows(make([]*detector.Row, 0, usualReplicas), hosts)
	var verdict detector.Verdict
	n.health.step(func(t *detector.Table, now time.Duration) { verdict = t.Watch(now, g, rows) })
	for _, i := range verdict.Ping {
		hosts[i].ping()
	}
	return verdict.State == detector.Down, verdict.Again
}

// AwaitDown watches a group until it is down. It returns false if the context ends first.
func (n *Network) AwaitDown(ctx context.Context, g entry.Group) bool {
	for ctx.Err() == nil {
		down, again := n.Watch(g)
		if down {
			return true
		}
		wait.For(ctx, again)
	}
	return false
}

// Overdue has a group count as down, since it has left a request unanswered past its deadline.
// The caller keeps the request open, and calls answered once when that has ended.
func (n *Network) Overdue(g entry.Group) (answered func()) {
	n.health.step(func(t *detector.Table, _ time.Duration) { t.Overdue(g) })
	return func() { n.health.step(func(t *detector.Table, _ time.Duration) { t.Answered(g) }) }
}

// Suspect takes another node's word that a group is down, and saves the time of finding out.
func (n *Network) Suspect(g entry.Group) {
	n.health.step(func(t *detector.Table, now time.Duration) { t.Suspect(now, g) })
}
