package host_test

import (
	"slices"
	"strings"
	"sync/atomic"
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
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/known"
)

// Bug 177. The rig asks each host for witnesses and values all the time, and Check judges every answer.
func TestAHostThatComputesWronglyStoresAndTellsNothingWrongAndIsStopped(t *testing.T) {
	if clocktest.Run(t, TestAHostThatComputesWronglyStoresAndTellsNothingWrongAndIsStopped) {
		return
	}
	for name, c := range map[string]struct {
		wrong          string
		hasSettlements bool
	}{
		"the runner": {first, true}, "another replica": {second, true},
		"the runner, without settlements": {first, false}, "another replica, without settlements": {second, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.New(t, 2, longRetention)
			censor := r.Censor(c.wrong)
			censor.Settlements.Store(!c.hasSettlements)
			mend := r.Miscompute(c.wrong)
			r.Until("it is in quarantine", func() bool { return len(quarantined(t, r)) > 0 })
			r.Run(100)
			if stopped := quarantined(t, r); len(stopped) != 1 || stopped[0].Node != c.wrong || !strings.Contains(stopped[0].Why, "outvoted") {
				t.Fatalf("these are in quarantine: %+v", stopped)
			}
			mend()
			r.Stop(c.wrong)
			_, _, err := peers.AskLeader(t.Context(), r.Operator, protocol.Clear, &protocol.ClearRequest{Node: c.wrong})
			noError(t, err)
			r.StartHost(c.wrong)
			r.Check()
			expectNoStoreGivenUp(t, r)
		})
	}
}

func quarantined(t *testing.T, r *hosttest.Rig) []protocol.Quarantine {
	status, err := protocol.Health.Call(t.Context(), r.Operator.Member("sequencer-0").Peer, new(protocol.None))
	noError(t, err)
	return status.Quarantined
}

func expectNoStoreGivenUp(t *testing.T, r *hosttest.Rig) {
	for _, name := range replicas {
		if r.Metric(name, "weft_host_diverged_total") > 0 {
			t.Errorf("%s had a wrong result in its store", name)
		}
	}
}

// Bug 177. Its replicas come back by its results and by its snapshot, while it still gets every run wrong.
func TestALoneHostThatRepeatsItsFaultGoesOnAndGivesNoWrongValue(t *testing.T) {
	if clocktest.Run(t, TestALoneHostThatRepeatsItsFaultGoesOnAndGivesNoWrongValue) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Stop(second)
	r.Stop(third)
	mend := r.Miscompute(first)
	r.Run(1000)
	r.Rest()
	stockAt(t, r, first, r.Last())
	if stopped, lost := quarantined(t, r), r.Metric(first, "weft_host_outvoted_total"); len(stopped) > 0 || lost < 100 {
		t.Fatalf("it has been outvoted %v times, and these are in quarantine: %+v", lost, stopped)
	}
	time.Sleep(2 * time.Second) // in which it looks for a replica for the last time
	mend()
	r.SetFS(third, vfs.NewMem())
	r.StartHost(second)
	r.StartHost(third)
	r.Check()
	expectCounted(r, second, "adopted")
	expectCounted(r, third, "snapshots_copied")
	expectNoStoreGivenUp(t, r)
}

// Others agree with it, since they are given its copy. So only the settlement shows the fault.
func TestAHostWhoseCopyOfAnEntryHasGoneBadReadsItAgain(t *testing.T) {
	if clocktest.Run(t, TestAHostWhoseCopyOfAnEntryHasGoneBadReadsItAgain) {
		return
	}
	var spoiled atomic.Bool
	expectBadCopyReadAgain(t, hosttest.New(t, 2, longRetention), func(entry.Position) bool { return !spoiled.Swap(true) })
}

func TestAHostWhoseRelayHasABadCopyOfAnEntryReadsAnothers(t *testing.T) {
	if clocktest.Run(t, TestAHostWhoseRelayHasABadCopyOfAnEntryReadsAnothers) {
		return
	}
	var spoiled atomic.Uint64
	expectBadCopyReadAgain(t, hosttest.NewWithRelay(t, 2, longRetention), func(p entry.Position) bool {
		spoiled.CompareAndSwap(0, uint64(p))
		return spoiled.Load() == uint64(p)
	})
}

// No outcome depends on these, so the settlement matches all the same.
func TestAHostStoresNoRecordOrPayerThatHasGoneBad(t *testing.T) {
	if clocktest.Run(t, TestAHostStoresNoRecordOrPayerThatHasGoneBad) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Stop(first)
	r.Run(100)
	r.Rest()
	r.Stop(second)
	r.Stop(third)
	spoils := []func(*entry.Entry){func(e *entry.Entry) { e.Payer++ }, func(e *entry.Entry) { e.Hash[0]++ }, func(e *entry.Entry) { e.FirstLog++ }}
	var readings, spoiled atomic.Uint64
	r.LaunchBehind(first, &hosttest.Censor{KeepsSums: true, Alter: func(e *entry.Entry) {
		if e.Position+50 > r.Last() && len(e.Raw) > 0 {
			spoiled.CompareAndSwap(0, uint64(e.Position))
		}
		if spoiled.Load() == uint64(e.Position) {
			if n := int(readings.Add(1)); n <= len(spoils) {
				spoils[n-1](e)
			}
		}
	}})
	stockAt(t, r, first, r.Last())
	if readings.Load() <= uint64(len(spoils)) {
		t.Errorf("it has stored the entry's bad copy number %d", readings.Load())
	}
	r.StartHost(second)
	r.StartHost(third)
	r.Check()
	expectNoStoreGivenUp(t, r)
}

func expectBadCopyReadAgain(t *testing.T, r *hosttest.Rig, spoils func(entry.Position) bool) {
	r.Stop(first)
	r.Run(200)
	r.Rest()
	time.Sleep(time.Second) // in which all is settled
	r.Stop(second)
	r.Stop(third)
	r.StartBehind(first, &hosttest.Censor{Alter: func(e *entry.Entry) {
		if e.Position+50 > r.Last() && e.Previous == 0 && spoils(e.Position) {
			e.GasClaim = 1
		}
	}})
	stockAt(t, r, first, r.Last())
	expectCounted(r, first, "settlements_differing")
	r.StartHost(second)
	r.StartHost(third)
	r.Check()
	if expectNoStoreGivenUp(t, r); len(quarantined(t, r)) > 0 {
		t.Errorf("these are in quarantine: %+v", quarantined(t, r))
	}
}

// The host has a wrong value under a right checksum, as if its memory had gone bad after the match. It starts while its replicas are away.
func TestAHostWhoseStoreIsWrongIsPutRightOnceItsReplicasAreBack(t *testing.T) {
	if clocktest.Run(t, TestAHostWhoseStoreIsWrongIsPutRightOnceItsReplicasAreBack) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	plantAt(t, r, first, strayKey(r)) // which nobody asks for meanwhile
	r.Stop(second)
	r.Stop(third)
	r.StartBehind(first, hosttest.WithoutEntries())
	r.StartHost(second)
	r.StartHost(third)
	expectCounted(r, first, "diverged")
	r.Ready(first)
	r.Check()
	if n := r.Metric(second, "weft_host_diverged_total") + r.Metric(third, "weft_host_diverged_total"); n > 0 {
		t.Error("a right host gave up its state")
	}
}

// The value is under a right checksum, as if the host's memory had gone bad after the match.
func TestALoneHostGivesNoValueThatHasGoneBadAfterItsMatch(t *testing.T) {
	if clocktest.Run(t, TestALoneHostGivesNoValueThatHasGoneBadAfterItsMatch) {
		return
	}
	expectNoWrongValueAlone(t, func(r *hosttest.Rig) { r.StartHost(first) })
}

// That stands for a result that is too old to be compared, and for a host that has never stopped.
func TestALoneHostThatCannotAskTheLogGivesNoValueThatHasGoneBad(t *testing.T) {
	known.Bug(t, 565).FailsWith("it gives the wrong value")
	if clocktest.Run(t, TestALoneHostThatCannotAskTheLogGivesNoValueThatHasGoneBad) {
		return
	}
	expectNoWrongValueAlone(t, func(r *hosttest.Rig) { r.StartBehind(first, hosttest.WithoutEntries()) })
}

// The third release stored results on one run, and ran its newest again when it started alone. Nothing does that now.
func TestALoneHostGivesNoWrongValueThatTheThirdReleaseHasStored(t *testing.T) {
	known.Bug(t, 565).FailsWith("it gives the wrong value")
	if clocktest.Run(t, TestALoneHostGivesNoWrongValueThatTheThirdReleaseHasStored) {
		return
	}
	expectNoWrongValueAlone(t, func(r *hosttest.Rig) { r.StartBehind(first, &hosttest.Censor{ThirdRelease: true}) })
}

func expectNoWrongValueAlone(t *testing.T, start func(*hosttest.Rig)) {
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	stray := strayKey(r)
	plantAt(t, r, first, stray)
	planted := storedEnd(t, r, first)
	r.Rest()
	r.Stop(second)
	r.Stop(third)
	start(r)
	r.Until("it answers", func() bool {
		read, err := protocol.Read.Call(t.Context(), r.Operator.Member(first).Peer, &protocol.ReadRequest{At: planted, Keys: []entry.Key{stray}})
		if err == nil && read.Values[0] == (common.Hash{0xba, 0xd}) {
			t.Fatal("it gives the wrong value")
		}
		return err == nil
	})
}

// The first host's last result is the true one, but for what has gone bad.
func TestATieEndsWithoutTheThirdIfTheLogRefutesOneStore(t *testing.T) {
	if clocktest.Run(t, TestATieEndsWithoutTheThirdIfTheLogRefutesOneStore) {
		return
	}
	for name, spoil := range map[string]func(*protocol.Result){
		"a value": func(r *protocol.Result) { r.Outcome.Changes[0].After[0]++ },
		"its gas": func(r *protocol.Result) { r.Outcome.GasUsed++ },
	} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.New(t, 2, longRetention)
			r.Run(100)
			r.Stop(third)
			r.Stop(first)
			r.Run(100)
			r.Rest()
			stockAt(t, r, second, r.Last())
			inStore(t, r, first, func(s *store.Store) {
				end, _ := s.Position()
				page, err := protocol.Outcomes.Call(t.Context(), r.Dial(first).Member(second).Peer, &protocol.OutcomesRequest{After: end})
				noError(t, err)
				i := slices.IndexFunc(page.Results, func(r protocol.Result) bool {
					return r.Outcome.Verdict == entry.Committed && len(r.Outcome.Changes) > 0
				})
				spoil(&page.Results[i])
				page.Results[i].Outcome.Digest++ // so that the tallies differ in any case
				noError(t, s.ApplyChecked(page.Results[:i+1], page.Results[i].Record.Position))
			})
			r.StartHost(first)
			expectCounted(r, first, "diverged")
			r.Ready(first)
			r.Ready(second)
			r.StartHost(third)
			r.Check()
			if r.Metric(second, "weft_host_diverged_total") > 0 {
				t.Error("the right host gave up its state")
			}
		})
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
	r.LaunchBehind(first, hosttest.WithoutEntries())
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

// The second host answers its replicas, but no relay gives it entries, so it can't take the first's place.
func TestAGroupsLastReadyHostIsSpared(t *testing.T) {
	if clocktest.Run(t, TestAGroupsLastReadyHostIsSpared) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Stop(third)
	r.LaunchBehind(second, &hosttest.Censor{PrunedThrough: entry.Forever})
	r.Until("the second is stranded", func() bool { return stockAt(t, r, second, 0).Stranded })
	r.Miscompute(first)
	r.Until("the leader spares the first", func() bool {
		if stopped := quarantined(t, r); len(stopped) > 0 {
			t.Fatalf("these are in quarantine: %+v", stopped)
		}
		return r.Metric("sequencer-0", "weft_sequencer_spared_suspects_total") > 0
	})
}
