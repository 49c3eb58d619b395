package host_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/known"
)

// These are bug 361's tests. The wrong result is one that an earlier release has stored, on one run.

// aloneAndWrong leaves the first host running with a wrong result. The second has the right one, and the third is behind.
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
	r.StartBehind(first, hosttest.WithoutEntries())
	stockAt(t, r, first, r.Last())
	return r
}

func isDisputed(r *hosttest.Rig, name string) bool {
	return strings.Contains(r.Env(name).NotReady(), "no majority")
}

func TestAReplicaCopiesNoResultThatOnlyOneHostHasComputed(t *testing.T) {
	if clocktest.Run(t, TestAReplicaCopiesNoResultThatOnlyOneHostHasComputed) {
		return
	}
	for name, isEmpty := range map[string]bool{"by results": false, "by a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			r := aloneAndWrong(t)
			wrong := stockAt(t, r, first, r.Last())
			if isEmpty {
				r.SetFS(third, vfs.NewMem())
			}
			r.StartHost(third)
			r.Until("the third finds a tie", func() bool {
				vote, err := protocol.Stock.Call(t.Context(), r.Operator.Member(third).Peer, &protocol.StockRequest{At: wrong.At})
				if err == nil && vote.Tally == wrong.Tally {
					t.Fatal("the replica has copied a result that nothing had confirmed")
				}
				return isDisputed(r, third)
			})
			r.StartHost(second)
			expectCounted(r, first, "diverged")
			r.Ready(first)
			r.Check()
			if r.Metric(second, "weft_host_diverged_total")+r.Metric(third, "weft_host_diverged_total") > 0 {
				t.Error("a right host gave up its state")
			}
		})
	}
}

func TestReplicasWithEmptyDisksOutvoteTheWrongHost(t *testing.T) {
	if clocktest.Run(t, TestReplicasWithEmptyDisksOutvoteTheWrongHost) {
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

// startStranded has the third copy the first, since no relay gives it the entries.
func startStranded(t *testing.T, r *hosttest.Rig, isEmpty bool) {
	if isEmpty {
		r.SetFS(third, vfs.NewMem())
	}
	r.StartBehind(third, &hosttest.Censor{PrunedThrough: r.Last()})
	if stockAt(t, r, third, r.Last()).Tally != stockAt(t, r, first, r.Last()).Tally {
		t.Fatal("the third has not copied the first")
	}
}

func TestACopyOfALoneWrongHostIsNoSecondVote(t *testing.T) {
	if clocktest.Run(t, TestACopyOfALoneWrongHostIsNoSecondVote) {
		return
	}
	for name, isEmpty := range map[string]bool{"by results": false, "by a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			r := aloneAndWrong(t)
			startStranded(t, r, isEmpty)
			time.Sleep(5 * time.Second) // in which the two compare
			r.Stop(third)               // it must not forget
			r.StartHost(third)
			r.StartHost(second)
			r.Until("all stop answering", func() bool {
				if r.Metric(second, "weft_host_diverged_total") > 0 {
					t.Fatal("the right host gave up its state")
				}
				return isDisputed(r, first) && isDisputed(r, second) && isDisputed(r, third)
			})
			r.Stop(third)
			r.SetFS(third, vfs.NewMem())
			r.StartHost(third)
			expectCounted(r, first, "diverged")
			r.Check()
		})
	}
}

// The second host's results are right, but it has only copied them, and their source is away.
func TestOneVoteDoesNotCondemnTheStoreOfAHostThatAbstains(t *testing.T) {
	if clocktest.Run(t, TestOneVoteDoesNotCondemnTheStoreOfAHostThatAbstains) {
		return
	}
	r := aloneAndWrong(t)
	copyOfResults := vfs.NewMem()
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
	r.Until("the second finds a tie", func() bool { return isDisputed(r, second) })
	time.Sleep(5 * time.Second)
	if r.Metric(second, "weft_host_diverged_total") > 0 || !stockAt(t, r, second, r.Last()).Abstains {
		t.Fatal("the right host gave up its state, or votes")
	}
}

// Otherwise the group would never compare again.
func TestCopiesVoteAgainOnceNoReplicaIsLeftThatCouldDiffer(t *testing.T) {
	if clocktest.Run(t, TestCopiesVoteAgainOnceNoReplicaIsLeftThatCouldDiffer) {
		return
	}
	r := aloneAndWrong(t)
	startStranded(t, r, true)
	r.SetFS(second, vfs.NewMem())
	r.StartBehind(second, &hosttest.Censor{PrunedThrough: r.Last()})
	for _, name := range replicas {
		r.Until(name+" votes", func() bool {
			stock := stockAt(t, r, name, r.Last())
			return !stock.Abstains && !stock.Unchecked
		})
	}
}

// expectPutRight starts the replicas again with the whole log, from which each could compute what it has copied.
// The log has no agreed settlement of such a result, so a comparison with it shows nothing.
func expectPutRight(t *testing.T, r *hosttest.Rig, symptom string) {
	for _, name := range replicas[1:] {
		r.LaunchBehind(name, &hosttest.Censor{ThirdRelease: true})
	}
	time.Sleep(30 * time.Second)
	if r.Metric(first, "weft_host_diverged_total") == 0 {
		t.Fatalf("%s: the wrong host keeps its store. It says %q, and the second %q", symptom, r.Env(first).NotReady(), r.Env(second).NotReady())
	}
	r.Check()
}

func TestAWrongResultIsFoundThoughBothReplicasHadToCopyIt(t *testing.T) {
	known.Bug(t, 361).FailsWith(`all count it as checked: the wrong host keeps its store`)
	if clocktest.Run(t, TestAWrongResultIsFoundThoughBothReplicasHadToCopyIt) {
		return
	}
	r := aloneAndWrong(t)
	startStranded(t, r, true)
	r.SetFS(second, vfs.NewMem())
	r.StartBehind(second, &hosttest.Censor{PrunedThrough: r.Last()})
	time.Sleep(10 * time.Second) // in which the three compare
	symptom := "it is still unchecked"
	if !slices.ContainsFunc(replicas, func(name string) bool { return stockAt(t, r, name, r.Last()).Unchecked }) {
		symptom = "all count it as checked"
	}
	r.Stop(second)
	r.Stop(third)
	expectPutRight(t, r, symptom)
}

func TestAWrongHostItsCopyAndARightHostNeedNoOperator(t *testing.T) {
	if clocktest.Run(t, TestAWrongHostItsCopyAndARightHostNeedNoOperator) {
		return
	}
	r := aloneAndWrong(t)
	startStranded(t, r, true)
	r.Stop(third)
	expectPutRight(t, r, "the tie stays")
	if r.Metric(second, "weft_host_diverged_total") > 0 {
		t.Error("the right host gave up its state")
	}
}
