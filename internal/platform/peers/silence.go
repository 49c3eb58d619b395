package peers

import (
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// silence is how long a node may leave a ping unanswered and still count as alive.
const silence = 50 * time.Millisecond

// Silent reports whether none of the members is of any use now: each has failed
// lately or does not answer a ping. It may take a moment. Being wrong costs only work.
func Silent(members []*Member) bool {
	silence := slack.stretch(silence)
	failing := func(m *Member) bool { return m.Suspect() && m.failing.Load() }
	heard := func(m *Member) bool { return !failing(m) && m.Peer.AnsweredWithin(silence/2) }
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
	defer time.AfterFunc(silence/4, func() { ping(members[first:]) }).Stop()
	timeout := time.NewTimer(silence)
	defer timeout.Stop()
	connecting := func(m *Member) bool { return m.Peer.DialedWithin(silence + silence/4) }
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
			timeout.Reset(silence * 2 / 3)
		}
	}
	return true
}

// silentFor is how long a verdict of silence is in force.
const silentFor = 4 * silence

// verdicts are on the health of groups. All who wait for a group share one.
type verdicts struct {
	mu     sync.Mutex
	groups map[entry.Group]*verdict
}

type verdict struct {
	ready  chan struct{}
	silent bool
	until  time.Time
}

// current returns the verdict that is in force or under way, if any. The lock is held.
func (vs *verdicts) current(g entry.Group) *verdict {
	if v := vs.groups[g]; v != nil && (v.until.IsZero() || time.Now().Before(v.until)) {
		return v
	}
	return nil
}

// KnownSilent reports, without waiting, whether the group has just been found silent.
func (n *Network) KnownSilent(g entry.Group) bool {
	n.verdicts.mu.Lock()
	defer n.verdicts.mu.Unlock()
	v := n.verdicts.current(g)
	return v != nil && v.silent
}

// AssumeSilent takes another node's word that a group is silent, and saves the time of finding out.
func (n *Network) AssumeSilent(g entry.Group) {
	n.verdicts.mu.Lock()
	defer n.verdicts.mu.Unlock()
	if v := n.verdicts.current(g); v == nil || !v.silent {
		v = &verdict{ready: make(chan struct{}), silent: true, until: time.Now().Add(silentFor)}
		close(v.ready)
		n.verdicts.groups[g] = v
	}
}

// GroupSilent is Silent for a group's hosts.
func (n *Network) GroupSilent(g entry.Group) bool {
	vs := &n.verdicts
	vs.mu.Lock()
	if v := vs.current(g); v != nil {
		vs.mu.Unlock()
		<-v.ready
		return v.silent
	}
	v := &verdict{ready: make(chan struct{})}
	vs.groups[g] = v
	vs.mu.Unlock()

	silent := Silent(n.Hosts(g))
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if v.silent, v.until = silent, time.Now().Add(slack.stretch(silence)/2); silent {
		v.until = time.Now().Add(silentFor)
	}
	close(v.ready)
	return silent
}
