package node

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/uptime"
)

// A relay gathers the hosts' questions for so long. A host gives it calmLookEvery to answer.
const gatherHeadsFor = 50 * time.Millisecond

// Every host needs the leader's word each second, for its Lag and its lease. There may be thousands, so a host
// gets that word through a relay, and needs no connection to the leader. In any doubt it asks all sequencers itself.
type passedHeads struct {
	turn atomic.Uint32             // counts the questions that were left unanswered, and so picks the next relay and follower
	at   atomic.Pointer[time.Time] // when the last question was put that a relay has answered
}

// areRecent reports whether one of the node's relays is in touch with the leader.
func (p *passedHeads) areRecent() bool {
	at := p.at.Load()
	return at != nil && time.Since(*at) < askEndEvery+2*lookEvery
}

// passHeads serves protocol.PassHead.
func (e *Env) passHeads() {
	protocol.PassHead.Handle(e.Server, func(ctx context.Context, _ *protocol.None) (*protocol.PassedHead, error) {
		ctx, cancel := context.WithTimeout(ctx, askEndEvery)
		defer cancel()
		time.Sleep(gatherHeadsFor - uptime.Now()%gatherHeadsFor) // calls of Latest that are made together share a question
		head, err := e.Network.Latest(ctx)
		leader := e.Network.Leader()
		if err != nil || leader == nil { // the latter only as the node stops
			return nil, cmp.Or(err, context.Canceled)
		}
		return &protocol.PassedHead{Head: *head, Leader: leader.Name}, nil
	})
}

// askThroughRelay reports whether it has put the question. It calls take only with an answer that the leader would have given this node too.
//
// A follower must answer a ping first. A host has objections and credits for the sequencers, so the operator must learn if it reaches none.
func (e *Env) askThroughRelay(now time.Time, take func(*protocol.Head)) bool {
	relays, sequencers := e.Network.RelaysByRole()
	if e.Self.Role != cluster.Host || len(relays) == 0 || len(sequencers) < 2 {
		return false
	}
	seen, turn := e.Network.Reached(), e.passed.turn.Add(1)-1
	relay, follower := relays[int(turn)%len(relays)], sequencers[int(turn)%(len(sequencers)-1)]
	answered := func(passed *protocol.PassedHead, err error) {
		// The leader has not seen this node's proof. Its log has the proof's batch if it has made that batch itself. See entry.Batch.Tenure.
		if err == nil && seen.Tenure == passed.Head.Tenure && seen.Seq <= passed.Head.Seq {
			e.passed.turn.Store(turn)
			e.passed.at.Store(&now)
			e.Network.NoteLeader(passed.Leader)
			take(&passed.Head)
		}
	}
	follower.Peer.Ping(func(err error) {
		if err == nil {
			protocol.PassHead.Go(relay.Peer, new(protocol.None), answered)
		}
	})
	return true
}
