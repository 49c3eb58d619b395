package protocol

import (
	"time"

	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple RosterLease

// A node that hears nothing can't know what the operator has revoked. So it goes by its API keys
// and its list of nodes only under a lease, which the operator can wait out.
const (
	// Lease is how long that lasts, from the question that the leader has last answered.
	Lease = 10 * time.Second
	// LeaseMargin is what the operator waits beyond that: clocks differ in pace, and idle connections are closed a little later.
	LeaseMargin = 500 * time.Millisecond
)

// ShareLease tells at once what is left of a relay's lease on its list of nodes. It is for a node that can't reach the leader.
var ShareLease = rpc.Define[None, RosterLease](173, "ShareLease", sequencer, relay, host, forerunner, history)

// PassHead is Latest by way of a relay, which asks the leader once for many callers, and only after their calls have arrived.
var PassHead = rpc.Define[None, PassedHead](174, "PassHead", host)

// A PassedHead also names the sequencer that the relay takes for the leader, so that the caller can keep away from that.
type PassedHead struct {
	Head   Head
	Leader string
}

// A RosterLease says that the roster had no later Revision when a lease began that has LeftMs to run.
type RosterLease struct {
	Revision uint64
	LeftMs   int64
}
