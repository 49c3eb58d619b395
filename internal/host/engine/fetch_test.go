package engine

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// A stage is a running engine of group 0, among a relay, a history node and a group 1 that are played by the test.
// Its entries hold no transaction, so each is void, and passes on the one key's value.
type stage struct {
	*Engine
	t *testing.T

	relayed       map[entry.Position]*entry.Entry // the relay has pruned all others
	ours          []*entry.Entry
	settled       atomic.Pointer[entry.Settlement] // a look-up finds it, but it comes with no entry
	sealed        atomic.Bool                      // history has every outcome
	cut           atomic.Pointer[entry.Entry]      // the relay has put this in the place of the one that it had
	prunedThrough uint64                           // the last block that the relay has pruned; it has spared those of its entries
	isSpent       bool                             // the host has no recomputations left, and gets none
	hung          bool                             // group 1 answers only pings; otherwise it has pruned everything
	fetched       sync.Map                         // the positions whose entries the relay has given
	askedFor      sync.Map                         // the positions that group 1 was asked for
	asked         atomic.Int64                     // and how often
}

var (
	stagedKey   = entry.Key{Address: common.Address{1}}
	stagedValue = common.Hash{7}
)

// link returns an entry of a group that takes the key, which is group 1's, from a writer. Without one it has a witness.
func link(p, writer entry.Position, g entry.Group) *entry.Entry {
	claim := entry.Claim{Key: stagedKey, Write: true, Group: 1, Writer: writer, Lead: 1}
	if writer == 0 {
		claim.Value = stagedValue
	}
	return &entry.Entry{Place: entry.Place{Position: p, Groups: []entry.Group{g}}, Attempt: entry.Attempt{Claims: entry.Claims{claim}}}
}

func (s *stage) start(t *testing.T, log ...*entry.Entry) *stage {
	t.Parallel()
	s.t, s.relayed = t, map[entry.Position]*entry.Entry{}
	for _, e := range log {
		if s.relayed[e.Position] = e; e.Involves(0) {
			s.ours = append(s.ours, e)
		}
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 1, Groups: 2, Replicas: 1, History: 1})
	play := func(name string, serve func(*rpc.Server)) {
		serving := make(chan struct{})
		c.Start(name, func(ctx context.Context, env *node.Env) error {
			serve(env.Server)
			close(serving)
			<-ctx.Done()
			return nil
		})
		<-serving
	}
	play("sequencer-0", s.playRelay)
	play("history-0", s.playHistory)
	play("host-1-0", s.playGroup)
	ctx, cancel := context.WithCancel(t.Context())
	s.Engine = idleEngine(ctx, t, c)
	if s.isSpent {
		s.thrift.recomputes = rate.NewLimiter(0, 0)
	}
	var running sync.WaitGroup
	running.Go(func() { _ = s.run() })
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	return s
}

func (s *stage) playRelay(server *rpc.Server) {
	protocol.Latest.Handle(server, func(context.Context, *protocol.None) (*protocol.Head, error) {
		return &protocol.Head{Position: 100}, nil
	})
	protocol.Follow.Handle(server, func(_ context.Context, request *protocol.FollowRequest) (*protocol.FollowReply, error) {
		reply := &protocol.FollowReply{Watermark: 100, Last: 100}
		if request.After == 0 {
			reply.Entries = s.ours
		} else {
			time.Sleep(10 * time.Millisecond)
		}
		return reply, nil
	})
	protocol.Entries.Handle(server, func(_ context.Context, request *protocol.EntriesRequest) (*protocol.EntriesReply, error) {
		reply := &protocol.EntriesReply{PrunedThrough: s.prunedThrough}
		for _, p := range request.Positions {
			if s.relayed[p] == nil {
				return nil, rpc.Errorf(rpc.Pruned, "position %d has been pruned", p)
			}
			e := s.relayed[p]
			if cut := s.cut.Load(); cut != nil && cut.Position == p {
				e = cut
			}
			reply.Entries = append(reply.Entries, e)
			s.fetched.Store(p, true)
		}
		return reply, nil
	})
	protocol.Settlements.Handle(server, func(context.Context, *protocol.SettlementsRequest) (*protocol.SettlementsReply, error) {
		if note := s.settled.Load(); note != nil {
			return &protocol.SettlementsReply{Settled: []entry.Settlement{*note}}, nil
		}
		return new(protocol.SettlementsReply), nil
	})
}

func (s *stage) playHistory(server *rpc.Server) {
	protocol.Await.Handle(server, func(_ context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
		if !s.sealed.Load() {
			return nil, rpc.Errorf(rpc.Pruned, "history has lost it")
		}
		return request.Part.Of(&entry.Outcome{Position: request.Position, Verdict: entry.Committed, Changes: []entry.Change{{Key: stagedKey, After: stagedValue}}}), nil
	})
}

func (s *stage) playGroup(server *rpc.Server) {
	protocol.Await.Handle(server, func(ctx context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
		s.asked.Add(1)
		if s.askedFor.Store(request.Position, true); s.hung {
			<-ctx.Done()
		}
		return nil, rpc.Errorf(rpc.Pruned, "the host has pruned it")
	})
}

func (s *stage) eventually(what string, so func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !so(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("waited in vain until %s; the host says %q", what, s.env.NotReady())
		}
	}
}

func (s *stage) outcome(p entry.Position, recompute bool) (*entry.Outcome, error) {
	return rpc.Wait(s.t.Context(), func(done func(*entry.Outcome, error)) {
		s.await(&protocol.AwaitRequest{Position: p, Part: protocol.StatePart, Recompute: recompute}, done)
	})
}

// expectRight waits until the host has run an entry, and checks the input.
func (s *stage) expectRight(p entry.Position, recompute bool) {
	s.t.Helper()
	s.eventually("the entry has run", func() bool {
		s.mu.Lock()
		defer s.unlockAndStart()
		t := s.graph.Task(p)
		if t != nil && t.Outcome != nil && t.Outcome.Find(&stagedKey).Before != stagedValue {
			s.t.Errorf("the entry ran on a wrong input: %+v", t.Outcome)
		}
		if t != nil {
			s.graph.Urge(t)
		} else if recompute {
			go s.outcome(p, true)
		}
		return t != nil && t.Outcome != nil || !recompute && s.graph.Passed(p)
	})
}

func TestARecomputationThatCannotFinishFails(t *testing.T) {
	if clocktest.Run(t, TestARecomputationThatCannotFinishFails) {
		return
	}
	s := new(stage).start(t, link(4, 3, 1), link(5, 4, 1))
	s.eventually("the caller is told that the position is pruned", func() bool {
		_, err := s.outcome(3, true)
		return rpc.CodeOf(err) == rpc.Pruned
	})
	s.eventually("the caller is told that an input is", func() bool {
		_, err := s.outcome(5, true)
		return err != nil && strings.Contains(err.Error(), "can't be recomputed: ")
	})
	s.eventually("nothing is left of it", func() bool {
		_, wantsAny := s.stillWanted()
		s.mu.Lock()
		defer s.mu.Unlock()
		return !wantsAny && s.graph.Task(4) == nil && s.graph.Task(5) == nil
	})
	s.eventually("the host is ready, since its own entries lack nothing", func() bool { return s.env.NotReady() == "" })

	s.sealed.Store(true)
	s.expectRight(5, true)
}

func TestAHostThatLacksAnInputIsNotReadyUntilItGetsIt(t *testing.T) {
	if clocktest.Run(t, TestAHostThatLacksAnInputIsNotReadyUntilItGetsIt) {
		return
	}
	own := link(5, 4, 0)
	for name, give := range map[string]func(*stage){
		"from history": func(s *stage) { s.sealed.Store(true) },
		"from a relay that has written it into the entry before": func(s *stage) { s.cut.Store(link(4, 0, 1)) },
		"from a settlement that came late": func(s *stage) {
			s.settled.Store(&entry.Settlement{Position: 5, Verdict: entry.Void, Inputs: own.PackInputs([]common.Hash{stagedValue})})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := new(stage).start(t, link(4, 3, 1), own)
			s.eventually("the host says what it lacks", func() bool {
				why := s.env.NotReady()
				if why == "" {
					t.Fatal("the host is ready, though it has not run its entry")
				}
				return strings.HasPrefix(why, "down: its entry at position 5 lacks an input")
			})
			give(s)
			s.expectRight(5, false)
			s.eventually("the host is ready", func() bool { return s.env.NotReady() == "" })
		})
	}
}

// Each try asks for all that is lacking, and each part of that may fail by itself. So tries would multiply.
func TestManyFailuresForOneInputBringOneMoreTry(t *testing.T) {
	if clocktest.Run(t, TestManyFailuresForOneInputBringOneMoreTry) {
		return
	}
	const failures = 50
	s := new(stage).start(t, link(5, 4, 0))
	s.eventually("the host says what it lacks", func() bool { return strings.HasPrefix(s.env.NotReady(), "down") })
	before, began := s.asked.Load(), time.Now()
	for range failures {
		s.pruned(4, []schedule.Need{{Position: 4, Group: 1, Lead: 1}}, rpc.Errorf(rpc.Pruned, "it has been pruned"))
	}
	time.Sleep(2 * maxWait)
	if asked, seconds := s.asked.Load()-before, int64(time.Since(began)/maxWait); asked > 2*(seconds+2) {
		t.Errorf("it asked %d times in %d s", asked, seconds)
	}
}

func TestAHostThatStandsStillSaysSo(t *testing.T) {
	if clocktest.Run(t, TestAHostThatStandsStillSaysSo) {
		return
	}
	s := new(stage).start(t)
	s.eventually("the host is ready", func() bool { return s.env.NotReady() == "" })
	en := link(101, 0, 0)
	s.mu.Lock()
	task := s.graph.Hold(en, message(en))
	s.graph.Ready(nil) // its run does not end, as if it were reading code from a disk that hangs
	s.mu.Unlock()
	s.eventually("the host says that it is stuck", func() bool { return strings.HasPrefix(s.env.NotReady(), "stuck at position 100") })
	if why := s.env.NotReady(); !strings.Contains(why, "its disk may hang") {
		t.Errorf("it says %q", why)
	}

	outcome := &entry.Outcome{Position: en.Position, Verdict: entry.Void}
	prepare(new([]byte), task, outcome, 0)
	s.change(func() { s.graph.Finish(task, outcome) })
	wait.Signal(s.unstored)
	s.eventually("the host is ready again", func() bool { return s.env.NotReady() == "" })
}

// The last link of a long chain waits like that, for as long as the links are being fetched.
func TestAHostThatWaitsForAnInputDoesNotBlameItsDisk(t *testing.T) {
	if clocktest.Run(t, TestAHostThatWaitsForAnInputDoesNotBlameItsDisk) {
		return
	}
	s := new(stage).start(t)
	s.eventually("the host is ready", func() bool { return s.env.NotReady() == "" })
	en := link(102, 101, 0)
	s.mu.Lock()
	s.graph.Start(s.graph.Hold(en, message(en)))
	s.graph.Needs() // the input does not come, and is not found to be pruned either
	s.mu.Unlock()
	s.eventually("the host says that it is stuck", func() bool { return strings.HasPrefix(s.env.NotReady(), "stuck at position") })
	if why := s.env.NotReady(); strings.Contains(why, "disk") || !strings.Contains(why, "input") {
		t.Errorf("it says %q", why)
	}
}

// The store has had nothing to take, so it gets its whole time from when the input comes.
func TestAHostBlamesItsDiskOnlyLongAfterAnInputHasCome(t *testing.T) {
	if clocktest.Run(t, TestAHostBlamesItsDiskOnlyLongAfterAnInputHasCome) {
		return
	}
	s := new(stage).start(t)
	s.eventually("the host is ready", func() bool { return s.env.NotReady() == "" })
	en := link(102, 101, 0)
	s.mu.Lock()
	s.graph.Start(s.graph.Hold(en, message(en)))
	s.graph.Needs()
	s.mu.Unlock()
	s.eventually("the host says that it lacks an input", func() bool { return strings.Contains(s.env.NotReady(), "input") })

	s.mu.Lock()
	came := time.Now()
	s.graph.Learn(&entry.Outcome{Position: 101, Verdict: entry.Void, Changes: []entry.Change{{Key: en.Claims[0].Key, Group: en.Claims[0].Group}}})
	s.graph.Ready(nil) // its run does not end
	s.mu.Unlock()
	s.eventually("the host blames its disk", func() bool { return strings.Contains(s.env.NotReady(), "its disk may hang") })
	if after := time.Since(came); after < StillAfter/2 {
		t.Errorf("it did so %v after the input came", after)
	}
}

func TestAChainOfInputsWaitsOnceForAGroupThatAnswersOnlyPings(t *testing.T) {
	if clocktest.Run(t, TestAChainOfInputsWaitsOnceForAGroupThatAnswersOnlyPings) {
		return
	}
	const links = 50
	log := []*entry.Entry{link(1, 0, 1)}
	for p := entry.Position(2); p < links; p++ {
		log = append(log, link(p, p-1, 1))
	}
	s := (&stage{hung: true}).start(t, append(log, link(links, links-1, 0))...)
	s.expectRight(links, false)
	asked := 0
	for range s.askedFor.Range {
		asked++
	}
	if asked > links/2 { // it is 1, unless a late ping has had the group suspected at first
		t.Errorf("the host waited for the group at %d of %d links", asked, links)
	}
}

// Bug 373.
func TestAHostWithoutRecomputationsLeftStillTakesEntriesThatHaveTheirInputs(t *testing.T) {
	if clocktest.Run(t, TestAHostWithoutRecomputationsLeftStillTakesEntriesThatHaveTheirInputs) {
		return
	}
	s := (&stage{isSpent: true}).start(t, link(1, 0, 1), link(2, 1, 1), link(3, 2, 0), link(4, 0, 1), link(5, 4, 0))
	go s.outcome(3, false)
	s.eventually("the unsettled entry has been put off", func() bool {
		s.fetcher.mu.Lock()
		defer s.fetcher.mu.Unlock()
		w := s.fetcher.wanted[2]
		return w != nil && !w.notBefore.IsZero()
	})
	s.expectRight(5, false)
	s.cut.Store(link(2, 0, 1))
	s.expectRight(3, false)
}
