package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/checker"
	"weft.dev/weft/lab/workload"
)

// Gateways seldom make a void by themselves, so a short run could pass without one ever meeting a fault.
// The scripts in this file bring that about, and fail the run if they can't.

// A mint is one on a new contract, which the first gateway has predicted on a counter that is out of date.
type mint struct {
	raw   []byte
	group int           // of its contract
	left  chan struct{} // closed when its client has stopped waiting
}

// overtakeMint has the first gateway predict a mint while it is cut off from the log, and has another mint ordered first.
// Then it calls overtaken, and mends the cut. The mint is void unless the gateway took longer than headStart to predict it.
func (s *stage) overtakeMint(headStart time.Duration, overtaken func()) mint {
	defer time.AfterFunc(patience, func() { s.fail(errors.New("a mint on a new contract did not run")) }).Stop()
	owner, victim := s.account(), s.role(cluster.Gateway)[:1]
	contract := crypto.CreateAddress(owner.Address, 0) // nobody treats a new contract as contended
	s.insist(s.ctx, 0, s.sign(&workload.Tx{From: owner, Gas: 2 * probeGas, Data: knot().Deploy()}))
	s.insist(s.ctx, 0, s.sign(s.callKnot(contract, "mint")))
	var group int
	s.check(s.CallContext(s.ctx, &group, "weft_groupOf", contract))
	s.sleep(headStart) // for that mint's settlement to leave the gateway

	defer s.note(&checker.Fault{}, "%v is cut off from the log, and has a mint overtaken", victim)()
	defer s.board.part(victim, s.role(cluster.Sequencer))()
	m := mint{s.sign(s.callKnot(contract, "mint")), group, make(chan struct{})}
	s.spawn(func() {
		defer close(m.left)
		s.send(s.ctx, 0, m.raw, time.Second)
	})
	s.sleep(headStart)
	s.insist(s.ctx, 1, s.sign(s.callKnot(contract, "mint")))
	s.sleep(headStart / 2) // for its settlement: behind an unsettled write, the sequencers turn the first mint down, and it is not void
	overtaken()
	return m
}

// headStart is longer for later tries, in case the machine is busy.
func headStart(try int) time.Duration { return time.Duration(1+try%5) * 100 * time.Millisecond }

// holdVoid gets a void attempt into the log, and calls fault while no gateway or lane hears any host, so that none can finish the
// transaction. fault may call release to end that early. The client has left by then, and never sends the transaction again.
// Only the log's word counts: holdVoid tries until weft_attempts says that the attempt was void.
func (s *stage) holdVoid(fault func(group int, release func())) {
	s.calm()
	for try, deadline := 0, time.Now().Add(2*patience); s.ctx.Err() == nil; try++ {
		if time.Now().After(deadline) {
			s.fail(fmt.Errorf("in %d tries, no void was in the log when a fault began", try))
			return
		}
		var release func()
		m := s.overtakeMint(headStart(try), func() {
			end, mend := s.note(&checker.Fault{}, "no gateway or lane hears any host"), s.board.cut(s.role(cluster.Host), s.predictors())
			release = sync.OnceFunc(func() { mend(); end() })
		})
		<-m.left
		held := s.isSavedWithoutReceipt(m.raw)
		if held {
			fault(m.group, release)
		}
		release()
		s.awaitReady()
		if held && s.firstVerdict(m.raw) == "void" {
			s.counts.add(Counts{VoidsInFaults: 1})
			return
		}
	}
}

// isSavedWithoutReceipt sends a transaction again, until the first gateway says that it is saved or some seconds have passed.
func (s *stage) isSavedWithoutReceipt(raw []byte) bool {
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline) && s.ctx.Err() == nil; s.sleep(20 * time.Millisecond) {
		if call := s.send(s.ctx, 0, raw, 100*time.Millisecond); call.Found() || strings.Contains(call.Error, "is saved") {
			return !call.Found()
		}
	}
	return false
}

// firstVerdict returns that of a saved transaction's first attempt.
func (s *stage) firstVerdict(raw []byte) string {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	var attempts []struct{ Verdict string }
	if s.check(s.CallContext(ctx, &attempts, "weft_attempts", crypto.Keccak256Hash(raw))); len(attempts) == 0 {
		return ""
	}
	return attempts[0].Verdict
}

// strikeVoid has a mishap befall the gateway, the sequencers or the hosts of a held void, which is released while that lasts.
// The mishap is one of those wanted or, if none is, a kill or a pause.
func (s *stage) strikeVoid(r *rand.Rand, wanted []string) {
	names := allowed(mishaps, wanted)
	if len(names) == 0 {
		names = []string{"kill", "pause"}
	}
	s.holdVoid(func(group int, release func()) {
		m, role, delay := mishaps[pick(r, names)], pick(r, []cluster.Role{cluster.Gateway, cluster.Sequencer, cluster.Host}), between(r, 50, 300)
		victims := s.role(cluster.Gateway)[:1]
		switch role {
		case cluster.Sequencer:
			victims = []string{s.leader()}
		case cluster.Host:
			victims = s.victimsAmong(r, role, s.group(group), m.forgets)
		}
		var striking sync.WaitGroup
		defer striking.Wait()
		before := s.begun.Load()
		striking.Go(func() { m.do(s, r, victims) })
		for s.begun.Load() == before && s.ctx.Err() == nil {
			s.sleep(5 * time.Millisecond)
		}
		s.sleep(delay)
		release()
	})
}

// strandVoid kills the gateway of a held void. Only another gateway can then see to it that the transaction runs.
func (s *stage) strandVoid() {
	victim := s.role(cluster.Gateway)[:1]
	s.holdVoid(func(_ int, release func()) {
		defer s.note(&checker.Fault{}, "%v is killed before it can finish a void", victim)()
		s.do(launch.Kill, victim...)
		release()
		s.do(launch.Start, victim...)
	})
}

// ambush makes voids and storms of mints until a gateway or lane has had a void, and then kills or pauses that node at once.
func (s *stage) ambush(r *rand.Rand) {
	s.calm()
	nodes, k := s.predictorNodes(), pick(r, s.knots)
	before := map[string]int{}
	for _, n := range nodes {
		before[n.Name] = voidsIn(patient.metrics(n))
	}
	hasRisen := func(n cluster.Node) bool { return voidsIn(hasty.metrics(n)) > before[n.Name] }
	for try, deadline := 0, time.Now().Add(patience); time.Now().Before(deadline) && s.ctx.Err() == nil; try++ {
		s.overtakeMint(headStart(try), func() {})
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end) && s.ctx.Err() == nil; s.sleep(5 * time.Millisecond) {
			s.mintStorm(k, 8)
			if i := slices.IndexFunc(nodes, hasRisen); i >= 0 {
				s.note(&checker.Fault{}, "%s has just had a void", nodes[i].Name)()
				mishaps[pick(r, []string{"kill", "kill", "pause"})].do(s, r, []string{nodes[i].Name})
				return
			}
		}
	}
	s.fail(errors.New("no gateway or lane had a void to be ambushed at"))
}
