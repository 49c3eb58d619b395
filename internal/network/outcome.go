package network

import (
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/protocol"
	"weft.dev/weft/internal/wire"
)

// silence is how long a node may leave a ping unanswered and still count as alive.
const silence = 50 * time.Millisecond

// Silent reports whether none of the members is of any use now: each has failed
// lately or does not answer a ping. It may take a moment. Being wrong costs only work.
func Silent(members []*Member) bool {
	failing := func(m *Member) bool { return m.Suspect() && m.failing.Load() }
	heard := func(m *Member) bool { return !failing(m) && m.Peer.HeardWithin(silence/2) }
	if slices.ContainsFunc(members, heard) {
		return false
	}
	alive := make(chan bool, len(members))
	for _, m := range members {
		if failing(m) {
			alive <- false
		} else {
			m.Peer.Ping(func(err error) { alive <- err == nil })
		}
	}
	timeout := time.NewTimer(silence)
	defer timeout.Stop()
	for range members {
		select {
		case ok := <-alive:
			if ok {
				return false
			}
		case <-timeout.C:
			return !slices.ContainsFunc(members, heard)
		}
	}
	return true
}

// Outcome returns the outcome of a saved entry, with its logs. It needs no
// particular group: if the participants are silent, another host recomputes it.
func (n *Network) Outcome(ctx context.Context, place *entry.Place) (*entry.Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return wire.Wait(ctx, func(done func(*entry.Outcome, error)) {
		answers := make(chan struct{}, 1)
		once := func(outcome *entry.Outcome, err error) {
			select {
			case answers <- struct{}{}:
				done(outcome, err)
			default:
			}
		}
		participants := n.Participants(place.Groups)
		Go(ctx, participants, protocol.Await, &protocol.AwaitRequest{Position: place.Position}, Patience, once)
		var recompute func()
		recompute = func() {
			if ctx.Err() != nil {
				return
			}
			if !Silent(participants) { // they are only busy
				time.AfterFunc(silence, recompute)
				return
			}
			request := &protocol.AwaitRequest{Position: place.Position, Recompute: true}
			Go(ctx, n.bystanders(place), protocol.Await, request, 10*silence, func(outcome *entry.Outcome, err error) {
				if err == nil {
					once(outcome, nil)
				}
			})
		}
		time.AfterFunc(2*silence, recompute)
	})
}

// Participants returns the hosts of the groups, each group's favourite first.
func (n *Network) Participants(groups []entry.Group) []*Member {
	if len(groups) == 1 {
		return n.Hosts(groups[0])
	}
	groups = groups[:min(len(groups), 4)]
	members := make([]*Member, 0, 3*len(groups))
	for rank, more := 0, true; more; rank++ {
		more = false
		for _, g := range groups {
			if hosts := n.Hosts(g); rank < len(hosts) {
				members, more = append(members, hosts[rank]), true
			}
		}
	}
	return members
}

// bystanders returns the hosts of the few groups after the entry's first, so
// that a silent group's entries meet at one host and share their inputs.
func (n *Network) bystanders(place *entry.Place) []*Member {
	var groups []entry.Group
	for i := 1; i < n.Groups() && len(groups) < 4; i++ {
		if g := entry.Group((int(place.Groups[0]) + i) % n.Groups()); !place.Involves(g) {
			groups = append(groups, g)
		}
	}
	return n.Participants(groups)
}
