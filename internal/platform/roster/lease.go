package roster

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A node.Lag renews the lease each second. Once less than borrowBelow is left, the node asks one more relay in each borrowEvery.
	borrowBelow = protocol.Lease - 3*time.Second
	borrowEvery = 100 * time.Millisecond
)

// A lease says until when a node that keeps data may trust its roster, which says whose certificates are revoked.
// Without the lease it answers only two kinds of caller, who must be able to save the log and start it again while it is down:
//   - an operator with a pass, which the thief of a certificate can't make;
//   - unless it is a host, the other nodes that keep data. One of those that has been removed gets no state that way,
//     and only the log from before its removal.
//
// Invariant: when protocol.Lease was left until end, the log had no roster that this node lacks.
type lease struct {
	mu  sync.Mutex   // of those who write
	end atomic.Int64 // an uptime
}

func (l *lease) left() time.Duration { return time.Duration(l.end.Load()) - uptime.Now() }

// ExtendLease takes the word that the log's roster was at a revision when a lease with this end began.
func (k *Keeper) ExtendLease(revision uint64, end time.Duration) {
	k.lease.mu.Lock()
	defer k.lease.mu.Unlock()
	if k.Network.Revision() >= revision {
		k.lease.end.Store(max(k.lease.end.Load(), int64(end)))
	}
}

// copiesLog reports whether a call between two roles is one by which the log is copied, mended or started again.
func copiesLog(caller, server cluster.Role) bool {
	keepsLog := func(r cluster.Role) bool { return r == cluster.Sequencer || r == cluster.Relay || r == cluster.History }
	return keepsLog(server) && (keepsLog(caller) || caller == cluster.Host)
}

// RequireLease has the node take calls only as its lease allows.
// Gateways and lanes need none: the leader checks the list behind all that they submit.
func (k *Keeper) RequireLease() {
	if TrustsSenders(k.Self.Role) {
		return
	}
	code := rpc.NotReady
	if k.Self.Role == cluster.Sequencer { // or else a submission would seem to have perhaps been taken
		code = rpc.NotLeader
	}
	const lapsed = "%s has had no word of a leading sequencer for %v, so it can't tell whether %s"
	toNodes := rpc.Errorf(code, lapsed, k.Self.Name, protocol.Lease, "the caller is still on the list of nodes")
	toOperator := rpc.Errorf(code, lapsed, k.Self.Name, protocol.Lease,
		"this operator's certificate has been revoked. Meanwhile it obeys only commands whose cluster file has certs/ca.key beside it")
	k.Server.RequireLease(func(caller cluster.Role) error {
		switch {
		case copiesLog(caller, k.Self.Role), k.lease.left() > 0:
			return nil
		case caller == cluster.Operator:
			return toOperator
		}
		return toNodes
	})
}

// shareLease passes the lease on, and takes one from the relays while the leader is out of reach, until the context ends.
// So a group that is cut off from the leader alone keeps working. A lease that is passed on never grows.
func (k *Keeper) shareLease(ctx context.Context) {
	if TrustsSenders(k.Self.Role) {
		return
	}
	protocol.ShareLease.HandleInline(k.Server, func(_ context.Context, _ *protocol.None, reply func(*protocol.RosterLease, error)) {
		left := k.lease.left() // before the revision, which only grows
		reply(&protocol.RosterLease{Revision: k.Network.Revision(), LeftMs: left.Milliseconds()}, nil)
	})
	for turn := 0; wait.For(ctx, max(borrowEvery, k.lease.left()-borrowBelow)); turn++ { // a quiet host must seldom wake
		if k.lease.left() >= borrowBelow {
			continue
		}
		if sources := k.Network.Others(k.Network.Relays()); len(sources) > 0 {
			askedAt := uptime.Now()
			protocol.ShareLease.Go(sources[turn%len(sources)].Peer, new(protocol.None), func(theirs *protocol.RosterLease, err error) {
				if err == nil {
					k.ExtendLease(theirs.Revision, askedAt+time.Duration(theirs.LeftMs)*time.Millisecond)
				}
			})
		}
	}
}
