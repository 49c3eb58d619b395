package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/lab/testnet"
)

// The scripts of this file bring about a rare moment, and let a fault meet it. They fail the run if the moment never comes.

// heldVoids names the count of void attempts that were in the log, with no new attempt yet, when a fault struck.
const heldVoids = "voids held for a fault"

// until repeats an attempt until it succeeds.
func (s *stage) until(what string, attempt func(try int) bool) {
	for try, deadline := 0, time.Now().Add(2*patience); s.ctx.Err() == nil && !attempt(try); try++ {
		if time.Now().After(deadline) {
			s.check(errors.New("it never happened that " + what))
		}
	}
}

// ask has a new account send a transaction through a gateway until it has run. It returns the address of what that may have deployed.
func (s *stage) ask(gateway int, i intent) common.Address {
	a, r := s.fresh(), s.random()
	ran := make(chan bool, 1)
	s.sending.Go(func() { ran <- s.persistAt(s.gateways[gateway], a.sign(r, i)) })
	select {
	case <-ran:
	case <-s.ctx.Done():
	case <-time.After(patience):
		s.operated("L5", errors.New("it got no receipt"), "a transaction of the script")
	}
	return crypto.CreateAddress(a.address, 0)
}

func (s *stage) persistAt(g gateway, tx *signed) bool {
	return s.persist(s.follower, s.random(), tx, []gateway{g}, 0)
}

// sendOff sends a new account's transaction through any gateway, and does not wait for it.
func (s *stage) sendOff(i intent, done func()) {
	r := s.random()
	s.sending.Go(func() { s.persistAt(pick(r, s.gateways), s.fresh().sign(r, i)); done() })
}

// mintStorm sends transactions that make one another void, and walks away. Whichever is saved must run, even if its gateway dies.
func (s *stage) mintStorm(count int) {
	for i := range count {
		tx, g := s.fresh().sign(s.r, invoke(s.mints[0], "mint")), pick(s.r, s.gateways)
		s.sending.Go(func() { s.follower.call(g, tx.needs, "eth_sendRawTransactionSync", tx.raw, 1+3*i) })
	}
	s.rest(0.005)
}

// loneEntry is the hard case of an outage. An entry that only one group takes part in is saved, then a cross-call that needs its result,
// and then the group goes down before either has reached it. What follows that cross-call in the other group must commit.
// The first entry is heavy, so only its hosts and forerunners run it. Otherwise its gateway would settle it, and nobody would need the group.
func loneEntry(s *stage) {
	g := s.r.IntN(groups)
	tie := func(from, to common.Address) intent {
		return invoke(from, "tie", 0, 99, to, 0, 0).reaching(cmp.Or(to, from))
	}
	lone, other := s.knots[g], s.knots[(g+1)%groups]
	heavy := tie(lone, s.ask(0, intent{data: common.FromHex("60fe5f5360015ff3"), gas: 100_000, needs: Needs{Any: true}})) // its code is INVALID
	heavy.gas = 4 * fair.GasBudget
	for gateway := range s.gateways { // so that each has the code, and recent witnesses
		s.ask(gateway, heavy)
	}
	s.calm()
	f := s.down(g)
	f.What = fmt.Sprintf("group %d hears nothing more of the log", g)
	mend := s.board.Cut(s.role(cluster.Sequencer, cluster.Relay), f.Nodes)
	s.during(f, func() {
		s.sendOff(heavy, func() {})
		s.rest(0.03)
		s.sendOff(tie(other, lone), func() {})
		s.rest(0.15) // it first waits for that write outside the log
		time.AfterFunc(50*time.Millisecond, func() { s.sendOff(tie(other, common.Address{}), func() {}) })
		time.AfterFunc(outageNotice+outageGrace+500*time.Millisecond, mend)
		s.takeDown(g, 0)
	})
}

// laneInFlight strikes the lane while it has attempts under way. Some are mints whose clients have walked away.
func laneInFlight(s *stage) {
	s.calm()
	s.until("the lane had an attempt under way", func(int) bool { s.mintStorm(4); return s.strikeBusyLane(func() bool { return true }) })
}

// laneBacklog pauses a contract's group until the gateways have a backlog for it, and strikes the lane while that works it off.
func laneBacklog(s *stage) {
	const backlog = 400 // many times a flow's credit
	s.until("the lane was at work on a backlog", func(int) (struck bool) {
		var left atomic.Int64
		left.Store(backlog)
		f := s.down(groupOf(s.mints[0]))
		f.What = fmt.Sprintf("group %d is paused, and %d transactions are sent to it", f.Group, backlog)
		s.during(f, func() {
			s.do(launch.Pause, f.Nodes...)
			s.wait(outageNotice) // or gateways would run some on the witnesses that they have
			for range backlog {
				s.sendOff(invoke(s.mints[0], "mint"), func() { left.Add(-1) })
			}
			s.wait(outageNotice)
			s.do(launch.Resume, f.Nodes...)
		})
		isLarge := func() bool { return left.Load() > backlog/2 }
		s.until("half of the backlog had run", func(int) bool { struck = s.strikeBusyLane(isLarge); return struck || !isLarge() })
		return struck
	})
}

// strikeBusyLane takes the lane away if it has attempts under way, and the moment still holds. All that was under way must end without it.
func (s *stage) strikeBusyLane(holds func() bool) bool {
	lane, gateways := s.lane(), s.role(cluster.Gateway)
	if !slices.ContainsFunc(s.do(launch.Status, lane...), func(p launch.Process) bool { return metric(p, "weft_lane_unfinished") > 0 }) || !holds() {
		return false
	}
	mute := parted("not heard by the gateways", gateways, true, false, false) // it runs what it is offered, and nobody learns of that
	mute.losesGateways = true
	m := pick(s.r, []mishap{killed, killed, paused, cutOff, s.cutFrom("the log", cluster.Sequencer), s.cutFrom("the gateways", cluster.Gateway), mute})
	s.strike(Fault{Class: tolerated, Nodes: lane, Lane: true, Grace: anyBound}, m, anyBound.Seconds()+0.5)
	return true
}

// overtakeMint has the first gateway predict a mint on a new contract while it is cut off from the log, and has another mint ordered first.
// Then it calls overtaken, and mends the cut. The mint is void unless the gateway took longer than its head start to predict it.
func (s *stage) overtakeMint(try int, overtaken func()) *signed {
	headStart := time.Duration(1+try%5) * 100 * time.Millisecond // longer for later tries, in case the machine is busy
	mint := invoke(s.ask(0, intent{data: compiled.Code["Mint"], gas: 2_000_000, needs: Needs{Any: true}}), "mint")
	s.ask(0, mint)
	s.wait(headStart) // for that mint's settlement to leave the gateway
	tx, victim := s.fresh().sign(s.r, mint), []string{s.gateways[0].name}
	var client sync.WaitGroup
	defer client.Wait()
	s.during(Fault{What: victim[0] + " is cut off from the log, and has a mint overtaken", Class: severe, Nodes: victim, Silent: true, LosesLog: true}, func() {
		defer s.board.Part(victim, s.role(cluster.Sequencer))()
		client.Go(func() { s.follower.call(s.gateways[0], tx.needs, "eth_sendRawTransactionSync", tx.raw, 1000) })
		s.wait(headStart)
		s.ask(1, mint)
		s.wait(headStart / 2) // for its settlement: behind an unsettled write, the sequencers turn the first mint down, and it is not void
		overtaken()
	})
	return tx
}

// holdVoid gets a void attempt into the log, and calls fault while no gateway or lane hears any host, so that none can finish the transaction.
// fault calls release to end that. The client has left by then, and never sends the transaction again. Only the log's word counts that it was void.
func (s *stage) holdVoid(fault func(group int, release func())) {
	s.until("a void was in the log when a fault began", func(try int) (held bool) {
		var tx *signed
		s.during(Fault{What: "no gateway or lane will hear any host", Class: severe}, func() {
			release := func() {}
			tx = s.overtakeMint(try, func() { release = s.board.Cut(s.role(cluster.Host), s.role(cluster.Gateway, cluster.Lane)) })
			defer release()
			ran := false
			for deadline := time.Now().Add(3 * time.Second); !held && !ran && time.Now().Before(deadline); s.rest(0.02) {
				answer := s.follower.call(s.gateways[0], tx.needs, "eth_sendRawTransactionSync", tx.raw, 100)
				held, ran = isLeftToRun(answer), answer.found()
			}
			if held {
				fault(groupOf(tx.needs.Accounts[0]), release)
			}
		}, s.names(nil)...)
		if !held {
			return false
		}
		if !testnet.Within(patience, func() bool {
			return s.follower.call(s.gateways[1], Needs{}, "eth_getTransactionReceipt", tx.hash).found()
		}) {
			s.operated("S1", errors.New("it did not run"), "a saved transaction whose client has left")
			return false
		}
		return s.follower.call(s.gateways[1], Needs{}, "weft_attempts", tx.hash).answer().Get("0.verdict").Str == "void"
	})
	s.record.count(heldVoids, 1)
}

// strikeVoid has a mishap befall the gateway, the leader or the hosts of a held void, which is released while that lasts.
func (s *stage) strikeVoid(wanted []string) {
	names := allowed(briefMishaps, wanted)
	if len(names) == 0 {
		names = []string{"kill", "pause"}
	}
	s.holdVoid(func(g int, release func()) {
		m := pick(s.r, briefMishaps[pick(s.r, names)])
		time.AfterFunc(time.Duration(50+s.r.IntN(250))*time.Millisecond, release)
		s.strike(pick(s.r, []Fault{major(s.gateways[0].name), major(s.leader()...), s.victims(cluster.Host, s.group(g), m)}), m, 0.3+s.r.Float64())
	})
}

// gatewayVoid kills the gateway of a held void, so that only another can finish it. Then it strikes whichever node has a void next, at once.
func gatewayVoid(s *stage) {
	s.holdVoid(func(_ int, release func()) {
		victim := s.gateways[0].name
		s.during(Fault{What: victim + " is killed before it can finish a void", Class: severe, Nodes: []string{victim}}, func() {
			s.do(launch.Kill, victim)
			release()
			s.start(victim)
		}, victim)
	})
	voids := func(p launch.Process) int { return metric(p, "weft_gateway_voids_total", "weft_lane_voids_total") }
	nodes, before := s.do(launch.Status, s.role(cluster.Lane, cluster.Gateway)...), map[string]int{}
	for _, p := range nodes {
		before[p.Name] = voids(p)
	}
	s.until("a gateway or lane had a void", func(try int) bool {
		if s.mintStorm(8); try%200 == 0 {
			s.overtakeMint(try/200, func() {})
		}
		i := slices.IndexFunc(nodes, func(p launch.Process) bool { return voids(p) > before[p.Name] })
		if i >= 0 {
			s.strike(major(nodes[i].Name), pick(s.r, []mishap{killed, killed, paused}), s.briefly())
		}
		return i >= 0
	})
}
