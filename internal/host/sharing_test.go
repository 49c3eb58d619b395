package host_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/sharing"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
)

const ran = `weft_host_executed_total{verdict="committed"}`

func expectRuns(r *hosttest.Rig, name string, n float64) {
	goal := r.Metric(name, ran) + n
	r.Until(name+" runs entries", func() bool { return r.Metric(name, ran) >= goal })
}

func TestReplicasStoreTheRunnersResultsAndTakeItsPlace(t *testing.T) {
	if clocktest.Run(t, TestReplicasStoreTheRunnersResultsAndTakeItsPlace) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	expectMore(r, second, "accepted", 100)
	expectMore(r, third, "accepted", 100)
	r.Stop(first)
	expectRuns(r, second, 100)
	expectMore(r, third, "accepted", 100)
	r.StartHost(first)
	expectMore(r, second, "accepted", 100)
	r.Check()
}

func TestReplicasDoWithoutARunnerThatTellsThemNothingOrNonsense(t *testing.T) {
	if clocktest.Run(t, TestReplicasDoWithoutARunnerThatTellsThemNothingOrNonsense) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	expectMore(r, second, "accepted", 10)
	r.CutOff(first, 0)
	var nonsense []byte
	for p := r.Last(); p < r.Last()+1000; p++ {
		nonsense = sharing.Append(nonsense, new([]byte), &entry.Outcome{Position: p, Verdict: entry.Void})
	}
	for _, name := range []string{"host-1-1", "host-1-2"} {
		_, err := protocol.Tell.Call(t.Context(), r.Dial("host-1-0").Member(name).Peer, sharing.Pack(new([]byte), nonsense))
		noError(t, err)
	}
	expectRuns(r, "host-1-1", 100)
	expectRuns(r, second, 100)
	expectMore(r, third, "accepted", 200)
	expectMore(r, "host-1-2", "accepted", 200)
	r.Check()
}

// Gateways hold work back only for a group's fastest host. The slow ones can run a third of the entries,
// so by themselves they would be over 5 s behind after 8, and ever more from then on.
func TestTwoSlowReplicasComeBackWithinSecondsOfTheLog(t *testing.T) {
	if clocktest.Run(t, TestTwoSlowReplicasComeBackWithinSecondsOfTheLog) {
		return
	}
	const runTime, before, mostLag = 15 * time.Millisecond, 8 * time.Second, 3 * time.Second
	r := hosttest.New(t, 1, longRetention)
	slow := replicas[:2] // the first is the one that gateways prefer
	for _, name := range slow {
		r.SlowDown(name, runTime)
	}
	time.Sleep(before)
	if couldRun := entry.Position(before / runTime); r.Last() < 2*couldRun {
		t.Fatalf("setting up: the log has only %d entries, of which a slow host can run %d", r.Last(), couldRun)
	}
	for _, name := range slow {
		r.Until(name+" is seconds behind, and no more", func() bool {
			end := r.Last()
			time.Sleep(mostLag)
			return stockAt(t, r, name, 0).Stored >= end
		})
	}
	r.Check()
}

func TestAllReplicasOfAnIdleLogGoOnGivingWitnesses(t *testing.T) {
	if clocktest.Run(t, TestAllReplicasOfAnIdleLogGoOnGivingWitnesses) {
		return
	}
	r := hosttest.New(t, 1, longRetention)
	expectMore(r, second, "accepted", 10)
	r.Rest()
	time.Sleep(4 * time.Second) // longer than one look at the log's end counts
	for _, name := range replicas {
		r.Until(name+" gives a witness", func() bool {
			_, err := protocol.Witness.Call(t.Context(), r.Operator.Member(name).Peer, &protocol.WitnessRequest{Wants: []protocol.Want{{Key: r.Counters[0]}}})
			return err == nil && r.Env(name).NotReady() == ""
		})
	}
}

// No outcome depends on these fields, so the runner's settlements confirm all its results.
func TestReplicasStoreNothingThatOnlyTheRunnersCopyOfAnEntrySays(t *testing.T) {
	if clocktest.Run(t, TestReplicasStoreNothingThatOnlyTheRunnersCopyOfAnEntrySays) {
		return
	}
	for name, alter := range map[string]func(*entry.Entry){
		"payer":     func(e *entry.Entry) { e.Payer = 77 },
		"hash":      func(e *entry.Entry) { e.Hash = common.Hash{77} },
		"index":     func(e *entry.Entry) { e.Index = 77_777 },
		"first log": func(e *entry.Entry) { e.FirstLog = 77_777 },
	} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.New(t, 2, longRetention)
			r.StartBehind(first, &hosttest.Censor{Alter: func(e *entry.Entry) {
				if e.Position%3 == 0 {
					alter(e)
				}
			}})
			after := r.Last()
			expectRuns(r, first, 200)
			expectMore(r, second, "accepted", 100)
			last := r.Last()
			altered := func(host string) (n int) {
				page, err := protocol.Outcomes.Call(t.Context(), r.Operator.Member(host).Peer, &protocol.OutcomesRequest{After: after, Last: last})
				noError(t, err)
				for _, result := range page.Results {
					if at := result.Record; result.Payer == 77 || at.Hash == (common.Hash{77}) || at.Index == 77_777 || at.FirstLog == 77_777 {
						n++
					}
				}
				return n
			}
			if altered(first) == 0 {
				t.Fatal("the runner has stored nothing wrong")
			}
			if n := altered(second) + altered(third); n > 0 {
				t.Errorf("its replicas have stored %d wrong results", n)
			}
		})
	}
}
