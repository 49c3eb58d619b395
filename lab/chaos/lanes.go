package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/checker"
)

// A lane affects only speed. The scripts in this file take the named one away at a bad moment, and keep it away
// until a hot contract has been shown to go on without it. They fail the run if that moment never comes.

const (
	// hotClients keep a contract hot, each with one transaction at a time.
	hotClients = 8
	// backlogSize is many times a flow's credit.
	backlogSize = 400
)

// lanesOf returns how many lane nodes a seed's network has. With none, a gateway is the lane.
func lanesOf(seed uint64) int { return int(seed % 3) }

// predictors returns all who can be named as the lane.
func (s *stage) predictors() []string {
	return append(s.role(cluster.Gateway), s.role(cluster.Lane)...)
}

func (s *stage) predictorNodes() []cluster.Node {
	return slices.Concat(s.File.WithRole(cluster.Lane), s.File.WithRole(cluster.Gateway))
}

// busyLane returns the named lane if it has attempts under way, or else nothing.
func (s *stage) busyLane() string {
	for _, n := range s.predictorNodes() {
		if m := hasty.metrics(n); m["weft_lane_named"] == 1 && m["weft_lane_unfinished"] > 0 {
			return n.Name
		}
	}
	return ""
}

// laneInFlight strikes the lane while it has attempts under way. Some are mints whose clients have walked away.
func (s *stage) laneInFlight(r *rand.Rand) {
	s.calm()
	k := pick(r, s.knots)
	defer s.keepHot(k)()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && s.ctx.Err() == nil; s.sleep(5 * time.Millisecond) {
		s.mintStorm(k, 4)
		if lane := s.busyLane(); lane != "" {
			s.strikeLane(r, lane, "attempts under way", k)
			return
		}
	}
	s.fail(errors.New("no lane was ever seen with an attempt under way"))
}

// laneBacklog pauses a contract's group until gateways have a backlog for it, and strikes the lane while that works it off.
func (s *stage) laneBacklog(r *rand.Rand) {
	for deadline := time.Now().Add(2 * patience); time.Now().Before(deadline) && s.ctx.Err() == nil; {
		s.calm()
		g := r.IntN(len(s.knots))
		waiting := s.buildBacklog(g)
		for waiting.Load() > backlogSize/2 && s.ctx.Err() == nil && time.Now().Before(deadline) {
			if lane := s.busyLane(); lane != "" && waiting.Load() > backlogSize/2 {
				s.strikeLane(r, lane, fmt.Sprintf("a backlog of %d", waiting.Load()), s.knots[g])
				return
			}
		}
	}
	s.fail(errors.New("no lane was ever seen at work on a backlog"))
}

// buildBacklog returns, once the group runs again, a count of the transactions that have yet to get their receipts.
func (s *stage) buildBacklog(g int) *atomic.Int64 {
	hosts, waiting := s.group(g), new(atomic.Int64)
	defer s.note(&checker.Fault{}, "group %d is paused, and %d transactions are sent to it", g, backlogSize)()
	s.do(launch.Pause, hosts...)
	defer s.do(launch.Resume, hosts...)
	s.sleep(outageJudged) // for gateways to notice, or they would run some on the witnesses that they have
	waiting.Store(backlogSize)
	for range backlogSize {
		s.spawn(func() {
			defer waiting.Add(-1)
			s.insist(s.load.ctx, s.any(), s.sign(s.callKnot(s.knots[g], "mint")))
		})
	}
	s.sleep(outageJudged)
	return waiting
}

// keepHot calls a contract from several clients, until the function that it returns is called.
func (s *stage) keepHot(k common.Address) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	for range hotClients {
		s.spawn(func() {
			for ctx.Err() == nil {
				s.insist(s.load.ctx, s.any(), s.sign(s.stir(k)))
			}
		})
	}
	return cancel
}

// strikeLane takes a lane away. Meanwhile another gateway must serve its hot contract, and all that was under way must end.
func (s *stage) strikeLane(r *rand.Rand, lane, moment string, k common.Address) {
	victim, how := []string{lane}, pick(r, []string{"killed", "killed", "paused", "cut off", "cut off from the log", "cut off from the gateways", "not heard by the gateways"})
	others := slices.DeleteFunc(s.role(cluster.Gateway), func(name string) bool { return name == lane })
	defer s.note(&checker.Fault{}, "the lane, %s, is %s with %s", lane, how, moment)()
	switch how {
	case "killed":
		s.do(launch.Kill, lane)
		defer s.do(launch.Start, lane)
	case "paused":
		s.do(launch.Pause, lane)
		defer s.do(launch.Resume, lane)
	case "cut off":
		defer s.board.part(victim, s.except(lane))()
	case "cut off from the log":
		defer s.board.part(victim, s.role(cluster.Sequencer))()
	case "cut off from the gateways": // so it stays the named one
		defer s.board.part(victim, others)()
	default: // it runs what it is offered, and nobody learns of that
		defer s.board.cut(victim, others)()
	}
	struckAt := checker.Now()
	s.counts.add(Counts{LanesStruck: 1})

	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	gateway := slices.Index(s.role(cluster.Gateway), others[0])
	var clients sync.WaitGroup
	for range hotClients {
		clients.Go(func() {
			for i := 0; i < roundTrips && ctx.Err() == nil; i++ {
				if call := s.send(ctx, gateway, s.sign(s.stir(k)), patience); !call.Found() {
					s.fail(fmt.Errorf("while the lane, %s, was %s, %v got no receipt: %s", lane, how, call, call.Error))
				}
			}
		})
	}
	clients.Wait()
	for s.waitingSince(struckAt) && ctx.Err() == nil {
		s.sleep(20 * time.Millisecond)
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		s.fail(fmt.Errorf("what was under way did not end while the lane, %s, was %s", lane, how))
	}
}
