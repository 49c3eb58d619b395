package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

// The clients share one node, which never fails.
type clients struct {
	*node
	mix       *mix
	gateways  []*gateway     // that they send to
	open      int            // requests without an answer
	latest    entry.Position // the highest in any receipt
	deadlines map[*evm.Tx]entry.Deadline
}

// A sender is an account, and the habits of the client that sends for it.
type sender struct {
	account  int
	client   string
	gateways []*gateway // that it uses
	patience time.Duration
}

// A submission is one arrival of a transaction at a gateway, and the answer if there was one.
type submission struct {
	tx      *evm.Tx
	runBy   entry.Deadline
	arrived time.Duration
	saved   bool // the transaction was in the log by then
	outcome *entry.Outcome
	refusal *protocol.Refusal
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

// submit returns nil if the gateway does not answer in time.
func (c *clients) submit(s *sender, tx *evm.Tx) *submission {
	w, g := c.w, pick(c.w, s.gateways)
	answer, _ := call(c.node, g.node, s.patience, func(reply func(*submission, status)) {
		sub := &submission{tx: tx, runBy: c.deadlines[tx], arrived: w.now, saved: w.log.attempts[tx.Hash] != nil}
		logEnd := w.log.last()
		w.history.submissions = append(w.history.submissions, sub)
		w.note("transaction arrives", g, "sender", s.account, "nonce", tx.Nonce, tx.Hash)
		unchecked, err := evm.Decode(tx.Raw, common.Address{})
		must(err)
		unchecked.Hash = tx.Hash
		done := false
		r := &txpool.Request{Tx: unchecked, Client: s.client, RunBy: sub.runBy, Done: func(result txpool.Result, err error) {
			if done || err == nil && result.Place.Position != result.Outcome.Position || result.Saved && w.log.attempts[tx.Hash] == nil {
				failf("P1: %v answers twice, or wrongly: %+v, %v", g, result, err)
			}
			if result.IsNew && result.Place.Position <= logEnd {
				failf("P4: %v calls %v new, which had its position, %d, when the request came", g, tx.Hash, result.Place.Position)
			}
			done, sub.outcome = true, result.Outcome
			sub.refusal, _ = errors.AsType[*protocol.Refusal](err)
			w.note("transaction is answered", g, tx.Hash, "after", w.now-sub.arrived, err)
			reply(sub, answered)
		}}
		abandon := g.receive(r)
		g.after(s.patience, func() {
			if !done {
				abandon()
			}
		})
	})
	return answer
}

// send goes on until the transaction's nonce is used. After a refusal it often signs another in its place,
// so that the refused one must never run. Some clients give up once theirs is in the log.
func (c *clients) send(s *sender, tx *evm.Tx) {
	w, fickle := c.w, c.w.chance(0.3)
	for {
		switch sub := c.submit(s, tx); {
		case sub != nil && sub.outcome != nil:
			c.latest = max(c.latest, sub.outcome.Position)
			return
		case sub != nil && sub.refusal != nil:
			if c.markRefusal(sub.refusal); sub.refusal.Used {
				return
			}
			mayRetry := sub.refusal.Retry || sub.refusal.Gap
			if mayRetry || strings.HasPrefix(sub.refusal.Message, "replace") { // or two rivals would outbid each other without end
				c.sleep(w.between(0, 400*ms))
			}
			if !mayRetry || w.chance(0.5) {
				tx = c.mix.sign(s.account, tx.Nonce, c.mix.stir)
			}
		case fickle && w.log.attempts[tx.Hash] != nil:
			w.mark("client gives up")
			return
		default:
			c.sleep(pollEvery)
		}
	}
}

// repeatWithoutQuota sends a few transactions that have run to a gateway that has just started, and so does not know their senders' nonces.
// It finds their client over its quota, and must give them their receipts all the same (P4).
func (c *clients) repeatWithoutQuota(g *gateway) {
	w := g.w
	for range min(len(w.history.submissions), 4) {
		if old := pick(w, w.history.submissions); old.outcome != nil {
			w.mark("fault: a new gateway gets a duplicate that is over its quota", g, old.tx.Hash)
			c.at(w.between(0, 50*ms), func() { c.submit(&sender{client: spentClient, gateways: []*gateway{g}, patience: 700 * ms}, old.tx) })
		}
	}
}

func (c *clients) markRefusal(r *protocol.Refusal) {
	reason, _, _ := strings.Cut(r.Message, ":")
	words := slices.DeleteFunc(strings.Fields(reason), func(word string) bool { return word[0] <= '9' }) // addresses and numbers
	c.w.mark("refusal: " + strings.Join(words, " "))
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
		value, s := call(c.node, g.node, 700*ms, func(reply func(common.Hash, status)) {
			g.spawn(func() {
				value, err := g.runner.At(at).Get(context.Background(), key)
				must(err)
				reply(value, answered)
			})
		})
		if s == answered {
			w.history.told = append(w.history.told, fact{"P3, P7: " + g.name, key, at, value})
			return
		}
	}
}

// unfinished says what the network still owes, if anything.
func (w *world) unfinished() string {
	for _, g := range w.gateways {
		if g.isAtWork() {
			return fmt.Sprintf("%v is still at work: %v", g, g.status().InState)
		}
	}
	for _, p := range w.predictors {
		if p.lane.jobs() > 0 || p.fetches > 0 {
			return fmt.Sprintf("the lane of %v is still at work: %+v", p, p.lane.status())
		}
	}
	switch {
	case w.clients.open > 0:
		return "clients are still waiting"
	case len(w.log.settled) < len(w.log.entries):
		return "some entries are not settled"
	case len(w.log.unfinished) > 0:
		return "a void attempt has not been retried"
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
