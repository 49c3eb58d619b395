package peers

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// stalledAfter is how long a host that runs nothing may wait for its disk or a relay before it counts as stalled.
const stalledAfter = 2 * pingTimeout

// GroupStalled reports whether a group answers, but says itself that it can't work out outcomes now. It may take a moment.
//
// A host that is merely busy never says so. So a stalled group can be passed over long before it is overdue, and an
// overloaded one's work still does not spread to the others. Being wrong costs only work.
func (n *Network) GroupStalled(g entry.Group) bool {
	return n.stallChecks.share(g, func() bool { return stalled(n.Hosts(g)) })
}

// KnownStalled is GroupStalled without waiting.
func (n *Network) KnownStalled(g entry.Group) bool { return n.stallChecks.known(g) }

// stalled reports whether some of the hosts are, and the rest do not answer. The first is usually at work, and then no other is asked.
func stalled(hosts []*Member) (some bool) {
	for _, m := range hosts {
		ctx, cancel := context.WithTimeout(context.Background(), slack.stretch(pingTimeout))
		reply, err := protocol.Stall.Call(ctx, m.Peer, new(protocol.None))
		if cancel(); err != nil {
			continue
		}
		if time.Duration(reply.WaitedMs)*time.Millisecond < slack.stretch(stalledAfter) {
			return false
		}
		m.demote() // so that the next is asked for outcomes too
		some = true
	}
	return some
}
