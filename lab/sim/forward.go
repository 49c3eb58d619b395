package sim

import (
	"errors"
	"slices"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
)

const watchEvery, goneAfter = 50 * ms, 400 * ms

var errBroken = errors.New("the connection broke")

// A holder is what a gateway knows of another that it forwards to.
type holder struct {
	open    int // calls
	failing bool
	silence time.Duration // since it last answered a ping
}

// Forward keeps a call open for as long as it takes. If a message is lost or the other gateway crashes, the call fails, sooner or later.
func (o outside) Forward(name string, request *protocol.ForwardRequest, done func(*protocol.ForwardReply, error)) {
	w, life, over := o.w, o.life, false
	i := slices.IndexFunc(w.gateways, func(g *gateway) bool { return g.name == name })
	to, h := w.gateways[i], &o.holders[i]
	h.open++
	end := func(reply *protocol.ForwardReply, err error) {
		if o.life == life && !over {
			over, h.open, h.failing = true, h.open-1, h.failing || err != nil
			o.step(func() { done(reply, err) })
		}
	}
	noticed := w.between(ms, pick(w, []time.Duration{2 * ms, 2 * ms, time.Second}))
	broken := func() {
		if !over {
			w.schedule(noticed, func() { o.run(func() { end(nil, errBroken) }) })
		}
	}
	serve := func() {
		tx, err := evm.Decode(request.Raw, request.Sender)
		must(err)
		tx.Hash = request.Hash
		to.receive(&txpool.Request{Tx: tx, Checked: true, Client: request.Client, Forward: request, Done: func(result txpool.Result, err error) {
			reply := txpool.ForwardReply(result, err)
			if reply.Holder != "" {
				w.mark("forward is redirected", to, "to", reply.Holder, tx.Hash)
			}
			if !to.send(o.node, func() { end(reply, nil) }) {
				broken()
			}
		}})
	}
	if to.inbound = append(to.inbound, broken); !to.up || !o.send(to.node, serve) {
		broken()
	}
}

// watchHolders tells the pool of gateways that the sequencer may still hear, but this one does not.
func (g *gateway) watchHolders() {
	for i, to := range g.w.gateways {
		h := &g.holders[i]
		if h.open == 0 && !h.failing {
			h.silence = 0
			continue
		}
		if h.failing = h.silence >= goneAfter || h.failing && h.silence > 0; h.failing {
			g.w.mark("gateway finds a lease holder unreachable", g, to)
			g.step(func() { g.pool.Unreachable(to.name) })
		}
		h.silence += watchEvery
		g.send(to.node, func() { to.send(g.node, func() { h.silence = 0 }) })
	}
}
