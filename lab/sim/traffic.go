package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func (c *clients) start(w *world) {
	c.node, c.mix = w.newNode("clients", nil), newMix(w)
	c.up, c.gateways, c.deadlines = true, w.gateways, map[*evm.Tx]entry.Deadline{}
}

// planTraffic has always the regulars, and some of what is hardest for a gateway.
func (c *clients) planTraffic() {
	w := c.w
	rush := w.between(500*ms, 2*time.Second) // when most senders start
	c.planRegulars(rush)
	if w.chance(0.4) {
		c.planCrowd(rush)
	}
	if w.chance(0.15) {
		c.planFlood(rush)
	}
	if w.gasTime <= 10*time.Nanosecond && w.waiting > protocol.MaxPending && w.chance(0.15) {
		c.planBot(rush)
	}
	if w.chance(0.05) {
		c.planEndlessGap()
	}
	if w.scenario != storm && !w.moves {
		c.planPassersBy(rush)
	}
	for range 20 {
		c.at(w.between(0, busyTime), c.read)
	}
	if w.report.Seed%7 == 5 && len(w.gateways) > 1 && w.gasTime >= 10*time.Nanosecond {
		c.planTwoMarkets(rush)
	}
	if hasStampede(w.report.Seed) {
		c.planStampede(rush)
	}
	if hasWallets(w.report.Seed) {
		c.planWallets(rush)
	}
	if hasMakers(w.report.Seed) {
		c.planMakers(rush)
	}
}

// newSender takes the next account. It sends through one gateway, or scatters its nonces over all.
func (c *clients) newSender(client string) *sender {
	w := c.w
	s := &sender{account: c.mix.accounts, client: client, gateways: c.gateways, patience: pick(w, []time.Duration{700 * ms, 3 * time.Second})}
	if c.mix.accounts++; w.chance(0.5) {
		s.gateways = []*gateway{pick(w, c.gateways)}
	}
	return s
}

// plan has a transaction sent, sometimes with a duplicate or a rival for its nonce.
func (c *clients) plan(at time.Duration, s *sender, nonce uint64, choose func() kind) {
	w, tx := c.w, c.mix.sign(s.account, nonce, choose())
	if w.chance(0.01) { // it leaves a gap for a while
		at += w.between(0, time.Second)
	}
	c.at(at, func() { c.send(s, tx) })
	elsewhere := &sender{s.account, s.client, c.gateways, s.patience}
	if w.chance(0.1) { // perhaps much later
		c.at(at+w.between(0, pick(w, []time.Duration{0, 20 * ms, 2 * time.Second})), func() { c.send(elsewhere, tx) })
	}
	if w.chance(0.03) {
		rival := c.mix.sign(s.account, nonce, choose())
		c.at(at, func() { c.send(elsewhere, rival) })
	}
}

// planRegulars has senders come in bursts, with many nonces in flight. The first keeps it up for a long time.
func (c *clients) planRegulars(rush time.Duration) {
	w := c.w
	for i := range regulars {
		s, choose := c.newSender(fmt.Sprint("regular-", i)), c.mix.any
		count, gap := 4+w.rand.IntN(12), pick(w, []time.Duration{ms, 20 * ms, 300 * ms})
		at := rush + w.between(0, 200*ms)
		if i == 0 {
			count, gap = 20+w.rand.IntN(80), pick(w, []time.Duration{ms / 4, 3 * ms, 10 * ms})
			if w.chance(0.5) {
				choose = c.mix.favourites()
			}
		} else if w.chance(0.5) {
			at = w.between(0, max(busyTime-time.Duration(count)*gap, 0))
		}
		for nonce := range uint64(count) {
			at += w.between(0, 2*gap)
			c.plan(at, s, nonce, choose)
		}
	}
}

// planCrowd has many senders contend for one or two contracts, often faster than those can run.
func (c *clients) planCrowd(at time.Duration) {
	w := c.w
	crowd, nonces := make([]*sender, 5+w.rand.IntN(60)), map[*sender]uint64{}
	markets := []func() kind{c.mix.favourites(), c.mix.favourites()}[:1+w.rand.IntN(2)]
	for i := range crowd {
		crowd[i] = c.newSender(fmt.Sprint("crowd-", i%5))
	}
	gap := pick(w, []time.Duration{ms / 4, ms, 3 * ms, 8 * ms})
	for range 80 + w.rand.IntN(220) {
		i := w.rand.IntN(len(crowd))
		at += w.between(0, 2*gap)
		c.plan(at, crowd[i], nonces[crowd[i]], markets[i%len(markets)])
		nonces[crowd[i]]++
	}
}

// planTwoMarkets keeps two unrelated contracts busy so that they share the lane.
func (c *clients) planTwoMarkets(start time.Duration) {
	const senders, every, cost = 16, 3 * ms, 2500 * time.Microsecond
	toil := c.mix.toil(cost, true)
	for i := range senders {
		s := c.newSender(fmt.Sprint("trader-", i%4))
		trade := func(tx *types.LegacyTx) {
			tx.To = &c.mix.knots[i%2]
			toil(tx)
		}
		for nonce := range 32 {
			c.plan(start+time.Duration(nonce*senders+i)*every, s, uint64(nonce), func() kind { return trade })
		}
	}
}

func hasStampede(seed uint64) bool { return seed%16 == 9 }

// planStampede calls the tally in bursts, faster than one core can run that.
func (c *clients) planStampede(start time.Duration) {
	const senders, bursts, apart = 96, 6, 150 * ms
	add := func(tx *types.LegacyTx) { tx.To, tx.Data = &tally, []byte{byte(c.w.rand.IntN(256))} }
	for i := range senders {
		s := c.newSender(fmt.Sprint("stampede-", i%4))
		for nonce := range bursts {
			c.plan(start+time.Duration(nonce)*apart, s, uint64(nonce), func() kind { return add })
		}
	}
}

// planBot has one sender with more nonces in flight than the sequencer takes.
func (c *clients) planBot(at time.Duration) {
	w, s, choose := c.w, c.newSender("bot"), c.mix.favourites()
	s.patience = 3 * time.Second
	w.mark("bot sends more than the sequencer takes")
	for nonce := range uint64(protocol.MaxPending + 100) {
		at += w.between(0, ms/5)
		tx := c.mix.sign(s.account, nonce, func(tx *types.LegacyTx) {
			choose()(tx)
			if nonce%32 != 0 { // each that it can't afford is refused only once all before it have run, so few may be such
				tx.Value = nil
			}
		})
		c.at(at, func() { c.send(s, tx) })
	}
}

// planFlood has one client send heavy calls from new senders, all at once.
func (c *clients) planFlood(rush time.Duration) {
	w := c.w
	at, lasts := w.between(0, 2*rush), pick(w, []time.Duration{2 * ms, 10 * ms, 20 * ms})
	heavy := c.mix.toil(lasts, w.chance(0.3))
	for range 50 + w.rand.IntN(100) {
		c.plan(at+w.between(0, 50*ms), c.newSender("flood"), 0, func() kind { return heavy })
	}
}

func (c *clients) planPassersBy(from time.Duration) {
	for range 12 {
		c.at(c.w.between(from, busyTime-outageDelay), func() { c.passBy(c.mix.knot()) })
	}
}

// passBy sends one light call from a new client, to a contract that others may be using. Neither
// their load nor the outage of a group that it does not touch may hold it up for long (P5).
func (c *clients) passBy(to common.Address) {
	w, stopped, sent := c.w, c.w.stopped, c.w.now
	s := c.newSender(fmt.Sprint("passer-by-", c.mix.accounts))
	s.patience = outageDelay
	tx := c.mix.sign(s.account, 0, func(tx *types.LegacyTx) {
		tx.To = &to
		c.mix.stir(tx)
	})
	sub := c.submit(s, tx)
	if stopped = cmp.Or(stopped, w.stopped); stopped != nil && *stopped == w.log.placement().GroupOf(to) {
		return
	}
	if sub == nil || sub.outcome == nil && (sub.refusal == nil || sub.refusal.Message != overQuota) {
		failf("P5: a light call, %v, has no receipt after %v", tx.Hash, w.now-sent)
	}
	if w.mark("passer-by is served"); w.now-sent > outageDelay/4 {
		w.mark("passer-by waits for long", tx.Hash)
	}
}

// planEndlessGap sends a transaction whose predecessor never comes.
func (c *clients) planEndlessGap() {
	s := c.newSender("gap")
	s.patience = busyTime + healingTime
	tx := c.mix.sign(s.account, 1, c.mix.stir)
	c.after(c.w.between(0, time.Second), func() {
		c.spawn(func() {
			if sub := c.submit(s, tx); sub != nil && sub.refusal != nil {
				c.markRefusal(sub.refusal)
			}
		})
	})
}
