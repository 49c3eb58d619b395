package rejoin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	machine "weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// An Answer is a node's reply to a canvass.
type Answer struct {
	*protocol.Testimony
	From *peers.Member
	At   time.Duration // this machine's uptime
}

// Canvass asks some nodes how far they have seen the log go. It returns the answers that come in time, the furthest first.
func Canvass(l *raftloop.Loop, members []*peers.Member) (answers []Answer) {
	members = l.Env.Network.Others(members)
	question := &protocol.Testimony{Proof: protocol.Proof{Roster: l.Env.Network.Revision()}}
	replies := make(chan Answer, len(members))
	for _, m := range members {
		protocol.AskProof.Go(m.Peer, question, func(t *protocol.Testimony, _ error) { replies <- Answer{t, m, machine.Now()} })
	}
	ctx, cancel := context.WithTimeout(l.Ctx, canvassTime)
	defer cancel()
	for left := len(members); left > 0 && (ctx.Err() == nil || len(replies) > 0); {
		select {
		case a := <-replies:
			if left--; a.Testimony != nil {
				answers = append(answers, a)
			}
		case <-ctx.Done():
		}
	}
	slices.SortFunc(answers, func(a, b Answer) int { return cmp.Compare(b.Proof.Seq, a.Proof.Seq) })
	return answers
}
