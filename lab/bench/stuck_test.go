package bench

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/workload"
)

// The node holds back what would touch a group, as it must, and all mints, for no reason.
func TestOnlyWhatWouldHaveTouchedTheGroupIsStuck(t *testing.T) {
	if clocktest.Run(t, TestOnlyWhatWouldHaveTouchedTheGroupIsStuck) {
		return
	}
	for _, live := range []bool{false, true} {
		node, down := new(fake), true
		config := node.start(t, true)
		config.Load.Workload, config.Load.Senders, config.Load.Seed, config.CheckLive = "dynamic", 10_000, 1, live
		plan, err := workload.NewPlan(config.Load)
		if err != nil {
			t.Fatal(err)
		}
		mint, factory, group := plan.Landmarks()["mint"], plan.Landmarks()["factory"], 0
		for group == node.GroupOf(mint) || group == node.GroupOf(factory) {
			group++
		}
		// From its first product on. Otherwise a look that came before the earlier ones would find a way through for all.
		node.placed = map[common.Address]int{crypto.CreateAddress(factory, 1): group}
		node.beforeSend = func(msg *core.Message) error {
			node.machine.Call(*msg, verify.Block{})
			touches := slices.ContainsFunc(node.machine.Touched(), func(a common.Address) bool { return node.GroupOf(a) == group })
			if !down || !touches && *msg.To != mint {
				return nil
			}
			return groupDown(group)
		}
		config.Split, config.Events = strconv.Itoa(group), []Event{{For: 2 * time.Second, Fault: func(_ context.Context, _ int, over <-chan struct{}) error {
			<-over
			node.mu.Lock()
			defer node.mu.Unlock()
			down = false
			return nil
		}}}
		r := run(t, config)
		s := r.Split
		if p := s.Parts["factory"]; p.Stuck == 0 || p.Free.Failed >= p.Stuck {
			t.Errorf("the factory: %v", p)
		}
		if p := s.Parts["mint"]; p.Stuck > 0 || p.Free.Failed == 0 || r.Events[0].FreeDuring < 1000 {
			t.Errorf("the mint: %v; %v", p, r.Events[0])
		}
		if w := s.Whole; w.Touching != s.Touching.Count || w.Stuck+w.Behind+w.Free.Count != s.Others.Count || r.Mismatches.Count > 0 {
			t.Errorf("%v does not add up to %+v and %+v; %v", w, s.Touching, s.Others, r.Mismatches.First)
		}
	}
}

func TestOneThatHadAWayThroughIsFreeAndSoIsWhatCameAfterTheWait(t *testing.T) {
	records := []record{
		{previous: -1, touchedAtFirst: true},
		{previous: -1, touchedAtLast: true},
		{previous: 0},
		{previous: -1, touchedAtFirst: true, touchedAtLast: true, confirmed: true, waitMicros: 100},
		{previous: 3, confirmed: true, at: 50 * time.Microsecond, waitMicros: 60},
		{previous: 4, confirmed: true, at: 105 * time.Microsecond, waitMicros: 10},
		{previous: 5, at: 200 * time.Microsecond},
	}
	spreadStuck(records)
	for i, want := range []bool{true, true, true, false, false, false, true} {
		if records[i].free() != want {
			t.Errorf("transaction %d: free is %v", i, !want)
		}
	}
}
