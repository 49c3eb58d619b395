package peers

import (
	"time"

	"weft.dev/weft/internal/platform/detector"
)

// A prompt question is one that no member should have to wait to answer, so its time shows how fast a machine is.
// It goes to a machine that has lately been fast, and is hedged early. See journal/the-fastest-replica.md.
const (
	// It is hedged after twice the mean of all such questions, within these bounds.
	leastPatience, mostPatience = 4 * time.Millisecond, Patience
	// What is sent so soon after a dial has waited for the handshake, and is not timed.
	handshakeTakes = 100 * time.Millisecond
)

// promptPatience returns how long to wait for one member.
func (n *Network) promptPatience() (patience time.Duration) {
	n.health.step(func(_ *detector.Table, now time.Duration) {
		if mean, isKnown := n.health.all.Mean(now); isKnown {
			patience = min(max(2*mean, leastPatience), mostPatience)
		} else {
			patience = mostPatience
		}
	})
	return patience
}

// fastest returns the first healthy member whose machine is not clearly slower than another's, or -1.
// It leaves out archive hosts, and those whose bits are set in skipped.
func fastest(members []*Member, skipped uint64) int {
	const unfit = -1
	expected, least := make([]time.Duration, 0, usualReplicas), time.Hour
	members[0].network.health.step(func(t *detector.Table, now time.Duration) {
		for i, m := range members {
			if expected = append(expected, unfit); skipped&(1<<i) == 0 && !m.Archive && t.State(now, &m.row) == detector.Healthy {
				expected[i] = m.speed.Expected(now)
				least = min(least, expected[i])
			}
		}
	})
	for i, took := range expected {
		if took != unfit && !detector.IsClearlySlower(took, least) {
			return i
		}
	}
	return -1
}

// timed notes that a member has taken until now over a prompt question.
func (m *Member) timed(sent int64) {
	h := &m.network.health
	h.step(func(_ *detector.Table, now time.Duration) {
		if sent := time.Duration(sent); sent > m.dialedAt+handshakeTakes {
			m.speed.Add(now, now-sent)
			h.all.Add(now, now-sent)
		}
	})
}

// overtaken notes that member i is still silent, and that one which was asked later has answered. The lock is held.
//
// Any host loses to an early hedge now and then. So that is held against it only once it has had the usual patience too.
func (q *question[Request, Reply]) overtaken(i int) {
	m := q.members[i]
	blame := func() { m.network.health.step(func(t *detector.Table, now time.Duration) { t.Overtaken(now, &m.row) }) }
	if !q.isPrompt {
		blame()
		return
	}
	time.AfterFunc(Patience-time.Duration(now()-q.began), func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.open&(1<<i) != 0 {
			m.timed(q.began) // it may never answer
			blame()
		}
	})
}
