package submit

import (
	"slices"
	"time"

	"weft.dev/weft/internal/gateway/canvass"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

// gaps asks all gateways about the nonces that the pools have long waited for. The answers decide only when a gap is refused.
type gaps struct {
	rounds canvass.Rounds[gapQuestion] // a sender has one open at most
	others canvass.Others[protocol.CopiesRequest, protocol.CopiesReply]
}

type gapQuestion struct {
	gap  protocol.Gap
	done func(txpool.Whereabouts)
}

func (g *gaps) init(p *Pipeline) {
	g.rounds.Run, g.rounds.Most = p.settleGaps, mostInRound
	g.others.Network, g.others.Method, g.others.Patience = p.env.Network, protocol.Copies, txpool.CopiesWait
}

// findMissing is txpool.Config.FindMissing for the shard with that world.
func (g *gaps) findMissing(w *world, gap protocol.Gap, done func(txpool.Whereabouts)) {
	g.rounds.Add(gapQuestion{gap, func(answer txpool.Whereabouts) { w.Post(func() { done(answer) }) }})
}

func (p *Pipeline) settleGaps(round []gapQuestion) {
	request := new(protocol.CopiesRequest)
	for _, q := range round {
		request.Gaps = append(request.Gaps, q.gap)
	}
	replies, isAll := p.gaps.others.Ask(request)
	own, err := rpc.Wait(p.stopped, func(done func(*protocol.CopiesReply, error)) { p.describeGaps(request.Gaps, done) })
	if err != nil {
		return
	}
	type answer = canvass.Answer[protocol.CopiesReply]
	all := append(replies, answer{Reply: own})
	whole := slices.DeleteFunc(all, func(a answer) bool { return len(a.Reply.MayFill) != len(round) })
	for i, q := range round {
		switch {
		case slices.ContainsFunc(whole, func(a answer) bool { return a.Reply.MayFill[i] }):
			q.done(txpool.Somewhere)
		case isAll && len(whole) == len(all):
			q.done(txpool.Nowhere)
		default:
			q.done(txpool.Unsaid)
		}
	}
}

func (p *Pipeline) describeGaps(gaps []protocol.Gap, reply func(*protocol.CopiesReply, error)) {
	if p.pauses.Unread(time.Now()) > 0 { // any nonce may be in its sockets
		reply(new(protocol.CopiesReply), nil)
		return
	}
	p.pools.MayFill(gaps, func(mayFill []bool) {
		workers.Go(func() { reply(&protocol.CopiesReply{MayFill: mayFill}, nil) })
	})
}
