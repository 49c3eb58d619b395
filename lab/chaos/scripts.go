package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/lab/checker"
	"weft.dev/weft/lab/workload"
)

// A script has the network to itself.
var scripts = map[string]func(*stage, *rand.Rand){
	"everything":     (*stage).everything,
	"blackout":       func(s *stage, r *rand.Rand) { s.losePower(r, s.except()) },
	"outage":         (*stage).outage,
	"lone-entry":     (*stage).loneEntry,
	"forget":         (*stage).forget,
	"move":           (*stage).move,
	"replace":        (*stage).replace,
	"restore":        (*stage).restore,
	"kill-writer":    (*stage).killWriter,
	"store-away":     (*stage).takeStoreAway,
	"stale-host":     (*stage).staleHost,
	"gateway-void":   func(s *stage, r *rand.Rand) { s.strandVoid(); s.ambush(r) },
	"lane-in-flight": (*stage).laneInFlight,
	"lane-backlog":   (*stage).laneBacklog,
}

const (
	// Calls made in the first part of an outage must end in the rest of it.
	outageJudged = 700 * time.Millisecond
	outageGrace  = 1500 * time.Millisecond
	// On a busy machine, a time is stretched until it has held this many transactions in a row.
	roundTrips = 20
	// stallFor is several elections long.
	stallFor = 2 * time.Second
)

// Outage describes one that somebody else has caused.
func Outage(group int, from, to checker.Time) checker.Fault {
	return checker.Fault{What: fmt.Sprintf("group %d was down", group), Start: from, End: to, Outage: &checker.Outage{Group: group, Judged: to.Add(-outageGrace)}}
}

func (s *stage) everything(r *rand.Rand) {
	mishaps[pick(r, []string{"kill", "pause"})].do(s, r, s.except())
}

// commit runs transactions on a group one after another, and gives up after a while.
func (s *stage) commit(group, count int) {
	ctx, cancel := context.WithTimeout(s.ctx, patience/6)
	defer cancel()
	for i := 0; i < count && ctx.Err() == nil; i++ {
		s.insist(ctx, s.any(), s.sign(s.stir(s.knots[group])))
	}
}

// calm waits for the backlog of earlier rounds, so that nothing else is wrong during an outage.
func (s *stage) calm() {
	for g := range s.knots {
		s.commit(g, 2)
	}
	since := checker.Now()
	for deadline := time.Now().Add(patience); s.waitingSince(since) && s.ctx.Err() == nil; s.sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.fail(errors.New("the backlog of a round did not go away"))
		}
	}
}

// outage takes a whole group down. Everything else must go on.
func (s *stage) outage(r *rand.Rand) {
	s.calm()
	s.takeDown(r, r.IntN(len(s.knots)), func() {})
}

// takeDown calls down once the group is.
func (s *stage) takeDown(r *rand.Rand, g int, down func()) {
	how, mend := s.strikeGroup(r, g)
	defer mend()
	s.judgeOutage(g, how, down)
}

func (s *stage) strikeGroup(r *rand.Rand, g int) (how string, mend func()) {
	hosts, how := s.group(g), pick(r, []string{"paused", "killed", "cut off", "cut off from the log"})
	switch how {
	case "paused":
		s.do(launch.Pause, hosts...)
		return how, func() { s.do(launch.Resume, hosts...) }
	case "killed":
		s.do(launch.Kill, hosts...)
		return how, func() { s.do(launch.Start, hosts...) }
	case "cut off":
		return how, s.board.part(hosts, s.except(hosts...))
	default: // it still answers everybody else
		return how, s.board.part(hosts, s.relays())
	}
}

// judgeOutage lets time pass while a group is down, for the checker to demand the others' progress.
func (s *stage) judgeOutage(g int, how string, down func()) {
	f := &checker.Fault{Outage: &checker.Outage{Group: g}}
	defer s.note(f, "group %d is %s", g, how)()
	down()
	s.sleep(outageJudged)
	f.Outage.Judged = checker.Now()
	s.sleep(outageGrace)
	s.commit((g+1)%len(s.knots), roundTrips)
}

// loneEntry is the hard case of an outage. An entry that only one group takes part in is
// saved, then a cross-call that needs its result, and then the group goes down before
// either has reached it. What follows that cross-call in the other group must commit.
// The first entry is heavy, so only its hosts run it. Otherwise its gateway would settle it, and nobody would need the group.
func (s *stage) loneEntry(r *rand.Rand) {
	s.calm()
	g := r.IntN(len(s.knots))
	lone, other := s.knots[g], s.knots[(g+1)%len(s.knots)]
	later := func(tx *workload.Tx) { s.spawn(func() { s.insist(s.load.ctx, s.any(), s.sign(tx)) }) }
	burner := s.deployBurner()
	heavy := func() *workload.Tx {
		tx := s.hop(noStep, lone, burner)
		tx.Gas = 4 * fair.GasBudget
		return tx
	}
	for gateway := range s.gateways { // so that each has the code, and recent witnesses
		s.insist(s.ctx, gateway, s.sign(heavy()))
	}
	defer s.note(&checker.Fault{}, "group %d hears nothing more of the log", g)()
	defer s.board.cut(s.relays(), s.group(g))()
	later(heavy())
	s.sleep(30 * time.Millisecond)
	later(s.hop(noStep, other, lone))
	s.sleep(150 * time.Millisecond) // it first waits for that write outside the log
	s.takeDown(r, g, func() { later(s.stir(other)) })
}

// deployBurner returns a new contract that uses up all the gas of any call.
func (s *stage) deployBurner() common.Address {
	owner, returnsInvalid := s.account(), common.FromHex("60fe5f5360015ff3") // its code is the one opcode INVALID
	s.insist(s.ctx, s.any(), s.sign(&workload.Tx{From: owner, Gas: probeGas, Data: returnsInvalid}))
	return crypto.CreateAddress(owner.Address, 0)
}

// forget has half the followers forget entries that they acknowledged, while the only other
// holder, the leader, is cut off. With the other half they make a quorum that lacks them, and must wait.
func (s *stage) forget(r *rand.Rand) {
	s.calm()
	leader := s.leader()
	followers := slices.DeleteFunc(s.role(cluster.Sequencer), func(name string) bool { return name == leader })
	r.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	forgetful, behind := followers[:len(followers)/2], followers[len(followers)/2:]
	for _, name := range forgetful {
		s.copyDisk(name)
	}

	end := s.note(&checker.Fault{}, "%v are cut off while %s and %v save entries", behind, leader, forgetful)
	mend := s.board.part(behind, s.except(behind...))
	s.commit(0, 5)
	defer s.board.part([]string{leader}, s.except(leader))()
	for _, name := range forgetful {
		if r.IntN(2) == 0 {
			s.do(launch.Wipe, name)
		} else {
			s.rollBack(name)
		}
	}
	end()
	defer s.note(&checker.Fault{Forgot: true, Stall: true}, "%v have forgotten them and %s is cut off", forgetful, leader)()
	mend()
	s.do(launch.Start, forgetful...)
	s.sleep(stallFor)
}

// staleHost leaves a group with one host that can be reached: one that has an older
// disk, or an empty one, and can't hear the log. It must not answer from what it has.
func (s *stage) staleHost(r *rand.Rand) {
	hosts := s.group(r.IntN(len(s.knots)))
	i := r.IntN(len(hosts))
	stale, peers := hosts[i], slices.Delete(slices.Clone(hosts), i, i+1)
	defer s.note(&checker.Fault{Forgot: true}, "%s comes back with an old disk, away from the log and its peers", stale)()
	s.terminate(stale)
	s.do(launch.Start, stale)
	s.copyDisk(stale)
	s.sleep(between(r, 300, 800))
	if r.IntN(3) == 0 {
		s.do(launch.Wipe, stale)
	} else {
		s.rollBack(stale)
	}
	mend := s.board.part([]string{stale}, s.relays())
	s.do(pick(r, []launch.Action{launch.Kill, launch.Kill, launch.Pause}), peers...)
	s.do(launch.Start, stale)
	s.sleep(between(r, 1000, 1800))
	mend()
	s.sleep(between(r, 200, 700))
	s.do(launch.Resume, peers...)
	s.do(launch.Start, peers...)
}
