package peers

import (
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// pingTimeout is how long a node may leave a ping unanswered and still count as alive.
const pingTimeout = 50 * time.Millisecond

// Suspected reports whether none of the members is of any use now: each has failed
// lately or does not answer a ping. It may take a moment. Being wrong costs only work.
func Suspected(members []*Member) bool {
	pingTimeout := slack.stretch(pingTimeout)
	failing := func(m *Member) bool { return m.Demoted() && m.failing.Load() }
	heard := func(m *Member) bool { return !failing(m) && m.Peer.AnsweredWithin(pingTimeout/2) }
	if slices.ContainsFunc(members, heard) {
		return false
	}
	alive := make(chan bool, len(members))
	ping := func(members []*Member) {
		for _, m := range members {
			if failing(m) {
				alive <- false
			} else {
				slack.time(m.Peer.Ping, func(err error) { alive <- err == nil })
			}
		}
	}
	// The first usually answers, and the others would each take a handshake.
	first := min(len(members), 1)
	ping(members[:first])
	defer time.AfterFunc(pingTimeout/4, func() { ping(members[first:]) }).Stop()
	timeout := time.NewTimer(pingTimeout)
	defer timeout.Stop()
	connecting := func(m *Member) bool { return m.Peer.DialedWithin(pingTimeout + pingTimeout/4) }
	for open, extended := len(members), false; open > 0; {
		select {
		case ok := <-alive:
			if open--; ok {
				return false
			}
		case <-timeout.C:
			if slices.ContainsFunc(members, heard) {
				return false
			} else if extended || !slices.ContainsFunc(members, connecting) {
				return true
			}
			extended = true
			timeout.Reset(pingTimeout * 2 / 3)
		}
	}
	return true
}

// suspectedFor is how long a suspicion lasts.
const suspectedFor = 4 * pingTimeout

// healthChecks has the latest check of each group. All who wait for a group share one.
type healthChecks struct {
	mu     sync.Mutex
	groups map[entry.Group]*healthCheck
}

type healthCheck struct {
	ready     chan struct{}
	suspected bool
	until     time.Time
}

// current returns the check that is in force or under way, if any. The lock is held.
func (checks *healthChecks) current(g entry.Group) *healthCheck {
	if v := checks.groups[g]; v != nil && (v.until.IsZero() || time.Now().Before(v.until)) {
		return v
	}
	return nil
}

// KnownSuspected reports, without waiting, whether the group is suspected now.
func (n *Network) KnownSuspected(g entry.Group) bool { return n.healthChecks.known(g) }

func (checks *healthChecks) known(g entry.Group) bool {
	checks.mu.Lock()
	defer checks.mu.Unlock()
	v := checks.current(g)
	return v != nil && v.suspected
}

// Suspect takes another node's word that a group is down, and saves the time of finding out.
func (n *Network) Suspect(g entry.Group) {
	n.healthChecks.mu.Lock()
	defer n.healthChecks.mu.Unlock()
	if v := n.healthChecks.current(g); v == nil || !v.suspected {
		v = &healthCheck{ready: make(chan struct{}), suspected: true, until: time.Now().Add(suspectedFor)}
		close(v.ready)
		n.healthChecks.groups[g] = v
	}
}

// GroupSuspected is Suspected for a group's hosts.
func (n *Network) GroupSuspected(g entry.Group) bool {
	return n.healthChecks.share(g, func() bool { return Suspected(n.Hosts(g)) })
}

// share returns the result of the check that is in force or under way, or else makes one.
func (checks *healthChecks) share(g entry.Group, check func() bool) bool {
	checks.mu.Lock()
	if v := checks.current(g); v != nil {
		checks.mu.Unlock()
		<-v.ready
		return v.suspected
	}
	v := &healthCheck{ready: make(chan struct{})}
	checks.groups[g] = v
	checks.mu.Unlock()

	suspected := check()
	checks.mu.Lock()
	defer checks.mu.Unlock()
	if v.suspected, v.until = suspected, time.Now().Add(slack.stretch(pingTimeout)/2); suspected {
		v.until = time.Now().Add(suspectedFor)
	}
	close(v.ready)
	return suspected
}
