package host_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/known"
)

// The host has stored a wrong result, under a right checksum. It starts while its replicas are away, and the load goes on.
func TestAHostThatHasComputedWronglyIsPutRightOnceItsReplicasAreBack(t *testing.T) {
	if clocktest.Run(t, TestAHostThatHasComputedWronglyIsPutRightOnceItsReplicasAreBack) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	plant(t, r, first)
	r.Stop(second)
	r.Stop(third)
	r.StartHost(first)
	r.Ready(first)
	r.StartHost(second)
	r.StartHost(third)
	expectCounted(r, first, "diverged")
	r.Ready(first)
	r.Check()
	if n := r.Metric(second, "weft_host_diverged_total") + r.Metric(third, "weft_host_diverged_total"); n > 0 {
		t.Error("a right host gave up its state")
	}
}

func TestVerifySaysWhichOfTwoReplicasIsWrong(t *testing.T) {
	if clocktest.Run(t, TestVerifySaysWhichOfTwoReplicasIsWrong) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	r.Stop(third)
	plant(t, r, first)
	r.LaunchBehind(first, &hosttest.Censor{PrunedThrough: storedEnd(t, r, first)}) // so no second run shows its fault
	for _, name := range replicas[:2] {
		r.Until(name+" stops answering", func() bool { return strings.Contains(r.Env(name).NotReady(), "no majority") })
	}
	operator := r.Dial(certs.Operator)
	operator.SetNodes(slices.DeleteFunc(slices.Clone(r.File.Nodes), func(n cluster.Node) bool { return n.Name == third }))
	audit, err := verify.Network(t.Context(), r.File, operator)
	noError(t, err)
	if found := strings.Join(audit.Mismatches.First, "\n"); !strings.Contains(found, first+" has 0xba0d") || strings.Contains(found, second+" has") {
		t.Errorf("%s has a wrong value, but verify finds:\n%s", first, found)
	}
	if _, err := protocol.Outcomes.Call(t.Context(), r.Dial(third).Member(first).Peer, &protocol.OutcomesRequest{}); err == nil {
		t.Error("a disputed host gives its results to another host")
	}
}

// aloneAndWrong leaves the first host running with a wrong result. The second has the right one, and the third is behind.
// The first does not get that entry again, and so is like a machine that repeats its fault.
func aloneAndWrong(t *testing.T) *hosttest.Rig {
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	for _, name := range []string{third, first} {
		stockAt(t, r, name, r.Last())
		r.Stop(name)
		r.Run(100)
	}
	plant(t, r, first)
	r.Rest()
	stockAt(t, r, second, r.Last())
	r.Stop(second)
	r.StartBehind(first, &hosttest.Censor{PrunedThrough: storedEnd(t, r, first)})
	return r
}

func TestAReplicaThatCatchesUpCopiesNoResultThatOnlyOneHostHasComputed(t *testing.T) {
	if clocktest.Run(t, TestAReplicaThatCatchesUpCopiesNoResultThatOnlyOneHostHasComputed) {
		return
	}
	r := aloneAndWrong(t)
	r.StartHost(third)
	r.Until("the third has a result of its own, or the wrong one", func() bool {
		tally := func(name string) (own protocol.Tally) {
			if stock, err := protocol.Stock.Call(t.Context(), r.Operator.Member(name).Peer, &protocol.StockRequest{At: r.Last()}); err == nil && stock.At == r.Last() {
				own = stock.Tally
			}
			return own
		}
		if copied := tally(third); copied != (protocol.Tally{}) && copied == tally(first) {
			t.Fatal("the replica has copied a result that nothing had confirmed, and votes for it")
		}
		return strings.Contains(r.Env(third).NotReady(), "no majority")
	})
	r.StartHost(second)
	expectCounted(r, first, "diverged")
	r.Ready(first)
	r.Check()
	if n := r.Metric(second, "weft_host_diverged_total") + r.Metric(third, "weft_host_diverged_total"); n > 0 {
		t.Error("a right host gave up its state")
	}
}

func TestASnapshotOfALoneWrongHostIsNoSecondVote(t *testing.T) {
	if clocktest.Run(t, TestASnapshotOfALoneWrongHostIsNoSecondVote) {
		return
	}
	r := aloneAndWrong(t)
	wrong, voter := stockAt(t, r, first, r.Last()), r.Dial(second).Member(third).Peer
	r.SetFS(third, vfs.NewMem())
	r.StartHost(third)
	r.Until("the third votes", func() bool {
		vote, err := protocol.Stock.Call(t.Context(), voter, &protocol.StockRequest{At: wrong.At})
		if err == nil && vote.Tally == wrong.Tally {
			t.Fatal("the replica has copied a result that nothing had confirmed, and votes for it")
		}
		return err == nil && vote.At == wrong.At
	})
	r.Until("the third finds a tie", func() bool { return strings.Contains(r.Env(third).NotReady(), "no majority") })
	r.StartHost(second)
	expectCounted(r, first, "diverged")
	r.Ready(first)
	r.Check()
	if r.Metric(second, "weft_host_diverged_total") > 0 || r.Metric(third, "weft_host_diverged_total") > 1 { // the third drops its copy
		t.Error("a host gave up a right state")
	}
}

func TestReplicasWithEmptyDisksOutvoteTheWrongHostThatTheyCopied(t *testing.T) {
	if clocktest.Run(t, TestReplicasWithEmptyDisksOutvoteTheWrongHostThatTheyCopied) {
		return
	}
	r := aloneAndWrong(t)
	for _, name := range replicas[1:] {
		r.SetFS(name, vfs.NewMem())
		r.StartHost(name)
	}
	expectCounted(r, first, "diverged")
	r.Check()
}

func TestALoneHostRunsAnEntryAgainIfItsSettlementDiffers(t *testing.T) {
	if clocktest.Run(t, TestALoneHostRunsAnEntryAgainIfItsSettlementDiffers) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	censor := r.Censor(third)
	r.CutOff(third, 0) // so no vote exposes it
	r.CutOff(third, 1)
	r.Until("it gives up what it has computed wrongly", func() bool {
		censor.Spoil.Store(true)
		return r.Metric(third, "weft_host_diverged_total") > 0
	})
}

func TestALoneHostGivesNoValueThatItHasComputedWrongly(t *testing.T) {
	if clocktest.Run(t, TestALoneHostGivesNoValueThatItHasComputedWrongly) {
		return
	}
	expectNoWrongValueAlone(t, func(r *hosttest.Rig, _ entry.Position) { r.StartHost(first) })
}

func expectNoWrongValueAlone(t *testing.T, start func(r *hosttest.Rig, planted entry.Position)) {
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	// No later entry touches this slot. One that did would bring the right earlier value along.
	stray := entry.Key{Address: r.Counters[0].Address, Slot: common.Hash{1}}
	plantAt(t, r, first, stray)
	planted := storedEnd(t, r, first)
	r.Rest()
	r.Stop(second)
	r.Stop(third)
	start(r, planted)
	r.Until("it answers", func() bool {
		read, err := protocol.Read.Call(t.Context(), r.Operator.Member(first).Peer, &protocol.ReadRequest{At: planted, Keys: []entry.Key{stray}})
		if err == nil && read.Values[0] == (common.Hash{0xba, 0xd}) {
			t.Fatal("it gives the wrong value")
		}
		return err == nil
	})
}

func TestAHostThatHasComputedWronglyGivesNoWitness(t *testing.T) {
	if clocktest.Run(t, TestAHostThatHasComputedWronglyGivesNoWitness) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	unused := entry.Key{Address: r.Counters[0].Address, Slot: common.Hash{1}}
	inStore(t, r, first, func(s *store.Store) {
		p, _ := s.Position()
		wrong := &entry.Outcome{Verdict: entry.Committed, Changes: []entry.Change{{Key: unused, After: common.Hash{0xba, 0xd}}}}
		noError(t, s.Apply([]protocol.Result{{Record: protocol.Record{Position: p + 1}, Outcome: wrong}}, p+1))
	})
	r.Stop(second)
	r.Stop(third)
	r.StartHost(first)
	request := &protocol.WitnessRequest{Wants: []protocol.Want{{Key: unused}}}
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(time.Millisecond) {
		reply, err := protocol.Witness.Call(t.Context(), r.Operator.Member(first).Peer, request)
		if err == nil && reply.Witnesses[0].Value != (common.Hash{}) {
			t.Fatalf("it gives %v for a slot that nothing writes", reply.Witnesses[0].Value)
		}
	}
}

func TestALoneHostThatRepeatsItsFaultGivesNoWrongValue(t *testing.T) {
	known.Bug(t, 177).MayFailWith("it gives the wrong value")
	if clocktest.Run(t, TestALoneHostThatRepeatsItsFaultGivesNoWrongValue) {
		return
	}
	expectNoWrongValueAlone(t, func(r *hosttest.Rig, planted entry.Position) {
		r.StartBehind(first, &hosttest.Censor{PrunedThrough: planted})
	})
}

func TestATieEndsWithoutTheThirdIfTheWrongHostsSecondRunDiffers(t *testing.T) {
	if clocktest.Run(t, TestATieEndsWithoutTheThirdIfTheWrongHostsSecondRunDiffers) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	r.Stop(third)
	plant(t, r, first)
	r.Rest()
	stockAt(t, r, second, r.Last())
	r.StartHost(first)
	expectCounted(r, first, "diverged")
	r.Ready(first)
	r.Ready(second)
	r.StartHost(third)
	r.Check()
	if r.Metric(second, "weft_host_diverged_total") > 0 {
		t.Error("the right host gave up its state")
	}
}

// The second host's results are right, but it has only copied them, and their source is away.
func TestOneVoteDoesNotCondemnTheStoreOfAHostThatAbstains(t *testing.T) {
	if clocktest.Run(t, TestOneVoteDoesNotCondemnTheStoreOfAHostThatAbstains) {
		return
	}
	r := aloneAndWrong(t)
	copyOfResults, voter := vfs.NewMem(), r.Dial(third).Member(second).Peer
	inStore(t, r, second, func(s *store.Store) {
		results, through, err := s.Results(0, 0, 1<<30)
		noError(t, err)
		copied, err := store.Open(copyOfResults, stateDir, store.Options{})
		noError(t, err)
		copied.NoteCopied(through)
		noError(t, errors.Join(copied.Apply([]protocol.Result{{Outcome: r.File.GenesisOutcome(0)}}, 0), copied.Apply(results, through), copied.Close()))
	})
	r.SetFS(second, copyOfResults)
	r.StartHost(second)
	r.Until("the second has earned its vote", func() bool {
		if r.Metric(second, "weft_host_diverged_total") > 0 {
			t.Fatal("the right host gave up its state")
		}
		vote, err := protocol.Checked.Call(t.Context(), voter, new(protocol.StockRequest))
		return err == nil && vote.Through >= r.Last() && strings.Contains(r.Env(second).NotReady(), "no majority")
	})
	r.StartHost(third)
	expectCounted(r, first, "diverged")
	r.Check()
}
