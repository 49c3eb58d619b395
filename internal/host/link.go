package host

import (
	"context"
	"errors"
	"fmt"

	"weft.dev/weft/internal/host/engine"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// The two sides of a fork have the same log's name, and the same leaders. Only the hash of a store's last batch tells which side
// it is of, and whatever the log or history adds to the store replaces that. So the hash is looked up first.

// errUnlinked means that the store must wait, and that the host has said why.
var errUnlinked = errors.New("nothing links its store to the log yet")

// link returns nil once a hash, or the operator's word, links the store to the running log. Until then the host runs nothing on
// it, and answers no client. It returns errUnconfirmed if no node has that hash and the store can be built again, and otherwise errUnlinked.
func (r *replica) link(ctx context.Context) error {
	proof := r.store.Reached()
	// A store at the genesis has no proof. One of an earlier log was compared with history by its restore.
	if roster, _ := r.env.Roster(); r.linked || proof.Seq == 0 || proof.Log != roster.Log {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	reply, _, err := peers.AskLog(asking, r.env.Network, protocol.CompareBatch, &proof, engine.BusyPatience)
	switch {
	case err == nil && reply.OtherSide: // it stays, since it may be the log that has gone back
		r.env.Withdraw(protocol.TopicStoreSide)
		r.env.SetBroken(fmt.Sprintf("down: its store has another batch %d than the log. If the log is right, empty this host's disk", proof.Seq))
		return errUnlinked
	case err == nil:
	case rpc.CodeOf(err) != rpc.Pruned:
		r.env.SetNotReady(fmt.Sprintf("waiting for a relay to confirm its store's last batch: %v", err))
		return errUnlinked
	case isGone(err) && (r.historyIsWhole(ctx) || r.canStartOver(ctx, nil)):
		return fmt.Errorf("%w: no node has the hash of its last batch, %d", errUnconfirmed, proof.Seq)
	case !r.env.Confirmed(r.sideQuestion(proof)):
		r.env.SetNotReady(fmt.Sprintf("waiting for a replica, history or the operator to confirm its store's last batch: %v", err))
		return errUnlinked
	}
	r.linked = true
	r.env.Withdraw(protocol.TopicStoreSide)
	return nil
}

func (r *replica) sideQuestion(proof protocol.Proof) node.Question {
	return node.Question{
		Topic:   protocol.TopicStoreSide,
		Unknown: fmt.Sprintf("whether its store, which ends at batch %d, is of this log and not of a fork's other side", proof.Seq),
		Risk:    "the group gives wrong state",
		Instead: "start a replica that is further, or history, or use weft restore",
	}
}
