// Package relaychoice moves a node that follows the log from a slow relay to one that keeps up, and back later.
//
// A relay's cost is the time that it takes to answer a probe, plus how late it says that it hands out the log. A node probes its own
// relay once a second. If another may be better, it probes both at the same moments, so a slow machine of its own favours neither.
//
// A Choice is a step function, and a Watcher drives it. They affect only whom a node asks first. See journal/slow-relays.md.
package relaychoice

import (
	"slices"
	"time"
)

// A Kind says how willingly a node uses a relay.
type Kind int

const (
	Home     Kind = iota // the first on the node's list
	Peer                 // another of that one's role
	Follower             // a following sequencer, while there are relays that stand alone
	Leader
)

// handicaps are added to the costs. Everybody waits for the sequencers, so a relay must be far behind before they get its work.
var handicaps = [...]time.Duration{Peer: 5 * time.Millisecond, Follower: 40 * time.Millisecond, Leader: 150 * time.Millisecond}

const (
	// A relay wins a trial by a quarter of the other's cost, and at least by leastMargin.
	leastMargin = 4 * time.Millisecond
	// A loser's cost is remembered for a hold. That doubles each time that it loses again within relapseWithin of the last hold's end.
	shortestHold, longestHold = time.Second, 16 * time.Second
	relapseWithin             = 30 * time.Second
)

// A Relay is one on the node's list.
type Relay struct {
	Name string
	Kind Kind
}

// A Sample is the result of some probes of one relay.
type Sample struct {
	Cost time.Duration
	// Failed means that the relay refused them. It is then down and not slow, so it will be as good as ever when it is back.
	Failed bool
}

// A Choice is one node's. It is not safe for concurrent use.
type Choice struct {
	// Tolerance, from 1 to 2, multiplies the handicaps and the holds. Each node draws its own, so a relay with too many followers
	// loses some and not all, and gets them back one by one.
	Tolerance float64

	chosen string
	losers map[string]loser
}

// A loser is a relay that has lost a trial. It counts as having that cost until its hold ends.
type loser struct {
	cost, hold, until time.Duration
}

// Current returns the index of the relay to ask first. There must be one.
func (c *Choice) Current(relays []Relay) int {
	return max(slices.IndexFunc(relays, func(r Relay) bool { return r.Name == c.chosen }), 0)
}

// Challenger takes the current relay's cost, and returns the index of the relay that is most likely to beat that, or -1 if none may.
func (c *Choice) Challenger(now time.Duration, relays []Relay, cost time.Duration) int {
	current := c.Current(relays)
	best, bar := -1, c.bar(relays[current], cost)
	for i, r := range relays {
		hope := c.handicap(r)
		if lost := c.losers[r.Name]; now < lost.until {
			hope += lost.cost
		}
		if i != current && hope < bar {
			best, bar = i, hope
		}
	}
	return best
}

// Tried takes a trial's samples, and reports whether the challenger is now the current relay.
func (c *Choice) Tried(now time.Duration, current, challenger Relay, own, other Sample) bool {
	if c.handicap(challenger)+other.Cost >= c.bar(current, own.Cost) {
		c.noteLoss(now, challenger, other)
		return false
	}
	if c.chosen = challenger.Name; challenger.Kind == Home {
		c.chosen = "" // the list may change
	}
	c.noteLoss(now, current, own)
	return true
}

func (c *Choice) handicap(r Relay) time.Duration { return c.tolerate(handicaps[r.Kind]) }

func (c *Choice) tolerate(d time.Duration) time.Duration {
	return time.Duration(c.Tolerance * float64(d))
}

// bar returns what another relay's cost and handicap must be under, to replace one with this cost.
func (c *Choice) bar(r Relay, cost time.Duration) time.Duration {
	return c.handicap(r) + cost - max(cost/4, leastMargin)
}

func (c *Choice) noteLoss(now time.Duration, r Relay, s Sample) {
	hold := shortestHold
	if last, ok := c.losers[r.Name]; ok && !s.Failed && now < last.until+relapseWithin {
		hold = min(2*last.hold, longestHold)
	}
	if c.losers == nil {
		c.losers = map[string]loser{}
	}
	c.losers[r.Name] = loser{s.Cost, hold, now + c.tolerate(hold)}
}
