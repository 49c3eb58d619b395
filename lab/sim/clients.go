package sim

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/sequencer/order"
)

const clientPatience = 700 * ms

// The clients share one node, which never fails.
type clients struct {
	*node
	mix    *mix
	open   int            // requests without an answer
	latest entry.Position // the highest in any receipt
}

func (c *clients) start(w *world) {
	c.node, c.mix = w.newNode("clients", nil), newMix(w)
	c.up = true
	crowd := w.between(500*ms, 2*time.Second) // when most senders start
	for sender := range theCast().senders {
		// Senders come in bursts, with many nonces in flight. The first keeps it up for a long time.
		count, gap := 4+w.rand.IntN(12), pick(w, []time.Duration{ms, 20 * ms, 300 * ms})
		if sender == 0 {
			count, gap = 20+w.rand.IntN(80), pick(w, []time.Duration{3 * ms, 10 * ms})
		}
		at, loyal := crowd+w.between(0, 200*ms), sender == 0 && w.chance(0.5)
		if sender > 0 && w.chance(0.5) {
			at = w.between(0, max(busyTime-time.Duration(count)*gap, 0))
		}
		for nonce := range uint64(count) {
			at += w.between(0, 2*gap)
			tx := c.mix.next(sender, nonce, loyal)
			c.at(at, func() { c.send(tx) })
			if w.chance(0.1) { // the same again, perhaps much later
				c.at(at+pick(w, []time.Duration{0, time.Second}), func() { c.send(tx) })
			}
			if w.chance(0.03) {
				rival := c.mix.next(sender, nonce, loyal)
				c.at(at, func() { c.send(rival) })
			}
		}
	}
	for range 20 {
		c.at(w.between(0, busyTime), c.read)
	}
}

func (c *clients) at(when time.Duration, request func()) {
	c.open++
	c.after(when, func() {
		c.spawn(func() {
			request()
			c.open--
		})
	})
}

// send repeats a transaction until it has an answer. Some clients give up once it is in the log.
func (c *clients) send(tx *evm.Tx) {
	w, fickle := c.w, c.w.chance(0.3)
	for {
		g := pick(w, w.gateways)
		r, s := call(c.node, g.node, clientPatience, func(reply func(*receipt, status)) {
			j := g.take(tx, nil)
			j.waiting = append(j.waiting, reply)
		})
		if s == answered {
			if w.history.receipts = append(w.history.receipts, r); r.outcome != nil {
				c.latest = max(c.latest, r.outcome.Position)
			}
			return
		}
		if fickle && w.log.attempt(tx.Hash, w.log.last()) != nil {
			w.mark("client gives up")
			return
		}
	}
}

// read reads a key at the latest position, which must cover every receipt so far, or at an earlier one.
func (c *clients) read() {
	w, seen, key := c.w, c.latest, c.mix.key()
	at := readLeader(c.node, (*order.Machine).Head).Position
	if at < seen {
		failf("P3: the latest position is %d, after a receipt for %d", at, seen)
	}
	if w.chance(0.5) {
		at = entry.Position(w.rand.Uint64N(uint64(at) + 1))
	}
	for {
		g := pick(w, w.gateways)
		value, s := call(c.node, g.node, clientPatience, func(reply func(common.Hash, status)) {
			g.spawn(func() {
				value, err := g.runner.At(at).Get(context.Background(), key)
				must(err)
				reply(value, answered)
			})
		})
		if s == answered {
			w.history.told = append(w.history.told, fact{g.node, key, at, value})
			return
		}
	}
}

// unfinished says what the network still owes, if anything.
func (w *world) unfinished() string {
	switch {
	case w.clients.open > 0:
		return "clients are still waiting"
	case len(w.log.settled) < len(w.log.entries):
		return "some entries are not settled"
	case slices.ContainsFunc(w.gateways, func(g *gateway) bool { return len(g.jobs) > 0 }):
		return "a gateway is still at work"
	}
	for _, s := range w.log.settled {
		if e := w.log.entries[s.Position-1]; s.Verdict == entry.Void && !e.IsStep() && w.log.attempt(e.Hash, w.log.last()) == e {
			return "a void attempt has not been retried"
		}
	}
	for _, s := range w.sequencers {
		if s.order == nil || s.order.Head().Position < w.log.last() || !s.raft.Status().Recovered {
			return s.name + " has not caught up"
		}
		if s.order.Moving() {
			return "a move has not ended"
		}
	}
	for _, h := range slices.Concat(w.groups...) {
		if h.stored() < w.log.last() {
			return h.name + " has not caught up"
		}
	}
	return ""
}
