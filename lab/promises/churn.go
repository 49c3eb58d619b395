package main

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// keepOn calls do until so many seconds have passed.
func (s *stage) keepOn(seconds float64, do func()) {
	for end := time.Now().Add(time.Duration(seconds * float64(time.Second))); time.Now().Before(end) && s.ctx.Err() == nil; {
		do()
	}
}

// churn has brief faults follow each other so closely that each meets the recovery from the last.
func churn(s *stage) {
	brief := []mishap{paused, paused, killed, cutOff, deaf, unheard, rejected}
	s.keepOn(35, func() {
		lane := s.lane()
		victims := [][]string{s.leader(), lane, s.some(1, without(s.role(cluster.Gateway), lane...)), s.group(s.r.IntN(groups)), s.role(cluster.Relay)}
		var strikes []func()
		for _, i := range s.r.Perm(len(victims))[:3] {
			strikes = append(strikes, s.later(major(victims[i]...), pick(s.r, brief), 0.05+s.r.Float64()))
		}
		together(strikes...)
	})
}

// crowds adds bursts to churn. The reads are so many that gateways gather them, and the sends so slow that the lane divides its work.
// Each burst waits for the last, so that the load fits the machine.
func crowds(s *stage) {
	for _, p := range s.do(launch.Status, s.gateways[0].name) {
		if page, _ := testnet.Page(p.Ops, "/metrics", patience); !strings.Contains(page, `"pool-1"`) {
			s.check(errors.New("the gateways have no second shard: see widen"))
		}
	}
	c := s.client("crowd", false)
	look := object{"to": s.eye, "data": hexutil.Bytes(s.look().data)}
	reads := func() {
		s.rest(0.5)
		g := pick(s.random(), s.gateways)
		inParallel(100, 100, func(int) {
			r := s.random()
			c.call(g, Needs{Any: true}, "eth_call", look, pick(r, []any{"latest", atPosition(s.recent(r).position), atPosition(s.earlier(r).position)}))
		})
	}
	sends := func() { s.flood(600, floodRounds/4, 500*time.Millisecond); s.rest(3) }
	s.during(Fault{What: "bursts of reads and of sends", Class: severe}, func() {
		together(func() { s.keepOn(40, reads) }, func() { s.keepOn(40, sends) }, func() { s.rest(5); churn(s) })
	})
}

// sleepers pauses or cuts off nodes that have work under way for longer than the retention, so that they wake in a log that has forgotten it.
func sleepers(s *stage) {
	lane, m := s.lane(), pick(s.r, []mishap{paused, cutOff, deaf})
	gateway, leader := s.some(1, without(s.role(cluster.Gateway), lane...)), s.leader()
	together(
		func() { s.strike(minor(lane...), m, 26) },
		func() { s.strike(minor(gateway...), m, 27) },
		func() { s.rest(0.02); s.strike(minor(leader...), paused, 28) },
	)
	s.rest(8)
}

// shuttle moves busy contracts and accounts back and forth without a break, while nodes fail.
func shuttle(s *stage) {
	subjects := append([]common.Address{s.pool, s.mints[0], s.factory, s.knots[1], purse(0)}, s.rovers...)
	var parts []func()
	for _, subject := range s.r.Perm(len(subjects))[:4] {
		r, at := fork(s.r), groupOf(subjects[subject])
		parts = append(parts, func() {
			s.keepOn(35, func() {
				at = (at + 1 + r.IntN(groups-1)) % groups
				s.move(subjects[subject], at, false)
			})
		})
	}
	together(append(parts, func() { churn(s) })...)
}

func thin(r *rand.Rand) cluster.Shape {
	return cluster.Shape{Sequencers: 1 + r.IntN(2), Relays: r.IntN(2), Gateways: 2, Groups: groups, Replicas: 1, History: 1}
}

// thinFaults leaves a node nobody to copy from, so each has to come back from its own disk.
func thinFaults(s *stage) {
	go confirm.Follow(s.ctx, s.network.ClusterFile, protocol.TopicLone) // as an operator would, who knows that no disk was put back
	s.keepOn(60, func() {
		var strikes []func()
		for _, name := range s.some(1+s.r.IntN(5), without(s.names(nil), s.role(cluster.Gateway)[0])) {
			strikes = append(strikes, s.later(major(name), pick(s.r, append(withoutLoss, powerless, powerless)), 3*s.r.Float64()))
		}
		together(strikes...)
		s.rest(2 * s.r.Float64())
	})
}

// standstill takes whole roles away for longer than the retention. Hosts prune by their clocks and relays by blocks, so they then keep different things.
func standstill(s *stage) {
	s.rest(4)
	s.strike(major(s.role(cluster.Sequencer)...), pick(s.r, []mishap{paused, killed}), 25)
	s.rest(8)
	senders := Fault{Class: severe, Nodes: s.role(cluster.Gateway, cluster.Lane)}
	s.strike(senders, pick(s.r, []mishap{paused, cutOff}), 25)
	s.rest(8)
	s.strike(senders, killed, 25)
	s.rest(8)
}

// torrents has two senders that never wait for a receipt, so that a void takes long chains of nonces with it.
// Two lanes then run at once, which makes voids common.
func torrents(s *stage) {
	const perSecond, lasts = 150, 50
	torrent := func() {
		c, a := s.client("torrent", false), s.fresh()
		var signing sync.Mutex
		s.repeat(perSecond, lasts, func(r *rand.Rand) {
			signing.Lock()
			tx := s.usual(r, a)
			signing.Unlock()
			if s.persist(c, r, tx, s.one(r), 0) && r.IntN(4) == 0 {
				c.call(pick(r, s.gateways), Needs{}, "weft_attempts", tx.hash)
			}
		})
	}
	s.during(Fault{What: "two senders send without a break", Class: severe}, func() {
		together(torrent, torrent, func() {
			s.strike(minor(s.role(cluster.Lane)...), parted("cut off from gateway-0", []string{"gateway-0"}, true, true, false), 12)
			churn(s)
		})
	})
}
