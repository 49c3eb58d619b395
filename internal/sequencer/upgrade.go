package sequencer

import (
	"context"
	"fmt"
	"strings"
	"time"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/raftloop"
)

const (
	// askAgain gives a thousand nodes, most of which the leader has to dial, more than one chance to answer.
	askAgain = 4
	// maxNamed bounds the nodes that a refusal lists.
	maxNamed = 10
)

// upgrade switches the log to newer rules, if every node on the list says that it knows them. The list must not change meanwhile.
//
// Safety does not rest on those answers: a node that goes back afterwards is refused by the others, and does no harm.
func (s *sequencer) upgrade(ctx context.Context, request *protocol.UpgradeRequest) (*protocol.Head, error) {
	term, err := raftloop.Call(ctx, s.Loop, func() (*uint64, error) { return new(s.Status.Term), nil })
	if err != nil {
		return nil, err
	}
	now, err := s.look(ctx)
	switch {
	case err != nil:
		return nil, err
	case request.Rules == now.Head.Rules:
		return &now.Head, nil
	case request.Rules < now.Head.Rules:
		return nil, rpc.Errorf(rpc.Invalid, "the log has followed rules %d since position %d, and can't go back to %d", now.Head.Rules, now.Head.RulesFrom, request.Rules)
	}
	if err := allKnow(s.Env.Network.Members(), request.Rules); err != nil {
		return nil, err
	}
	_, err = raftloop.Call(ctx, s.Loop, func() (*protocol.None, error) {
		if s.lead == nil || !s.lead.open || s.Status.Term != *term {
			return nil, raftloop.ErrNotLeader
		}
		s.lead.rules = max(s.lead.rules, request.Rules)
		return nil, nil
	})
	for err == nil && now.Head.Rules < request.Rules { // the next record brings them
		time.Sleep(10 * time.Millisecond)
		now, err = s.look(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &now.Head, nil
}

// allKnow says which members have not confirmed that they know the rules.
func allKnow(members []*peers.Member, rules compat.Version) error {
	var lacking []string
	for try := 1; len(members) > 0; try++ {
		replies := health.AskAll(members, protocol.Health, &protocol.None{})
		var silent []*peers.Member
		for _, m := range members {
			switch reply := replies[m.Name]; {
			case reply == nil && try < askAgain:
				silent = append(silent, m)
			case reply == nil:
				lacking = append(lacking, m.Name+" does not answer")
			case !reply.Rules.Contains(rules):
				lacking = append(lacking, fmt.Sprintf("%s knows %v", m.Name, reply.Rules))
			}
		}
		members = silent
	}
	if len(lacking) > maxNamed {
		lacking = append(lacking[:maxNamed], fmt.Sprintf("and %d more", len(lacking)-maxNamed))
	}
	if lacking != nil {
		return rpc.Errorf(rpc.Invalid, "not every node knows rules %d: %s", rules, strings.Join(lacking, ", "))
	}
	return nil
}
