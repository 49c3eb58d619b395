package sim

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

func (p *predictor) placement() *placement.Map { return p.w.log.placements[p.head.Placements] }

func (p *predictor) hear(head protocol.Head) {
	if head.Seq > p.head.Seq {
		p.head = head
	}
}

func (p *predictor) latest() entry.Position {
	head := readLeader(p.node, (*order.Machine).Head)
	p.hear(head)
	return head.Position
}

// versions asks a group until it answers. Unless newest is set, each After is the exact position.
func (p *predictor) versions(group entry.Group, wants []protocol.Want, newest bool) (*protocol.WitnessReply, error) {
	for ; ; p.sleep(4 * pollEvery) {
		reply, ok := askGroup(p.node, group, func(h *host, reply func(*protocol.WitnessReply, status)) { h.versions(wants, newest, reply) })
		if ok && reply == nil {
			p.latest()
			return nil, errMoved
		} else if ok {
			return reply, nil
		}
	}
}

// A source is the dryrun.Source of a gateway.
type source struct{ *predictor }

func (s source) Read(_ context.Context, at entry.Position, keys []entry.Key) ([]dryrun.Answer, error) {
	answers := make([]dryrun.Answer, len(keys))
	for i, k := range keys {
		for !answers[i].Found {
			group, _ := s.placement().At(k.Address, at)
			if reply, err := s.versions(group, []protocol.Want{{Key: k, After: at}}, false); err == nil {
				answers[i] = dryrun.Answer{Value: reply.Witnesses[0].Value, Found: true}
			}
		}
	}
	return answers, nil
}

func (s source) Code(_ context.Context, address common.Address, hash common.Hash) ([]byte, error) {
	code, _ := ask(s.node, s.w.groups[s.placement().GroupOf(address)], func(h *host) ([]byte, status) { return h.ownCode(hash) })
	if code == nil {
		code, _ = ask(s.node, s.w.sequencers, relay(0, func(protocol.Head) []byte { return s.w.log.code[hash] }))
	}
	if code == nil {
		return nil, errors.New("nobody gives the code")
	}
	return code, nil
}
