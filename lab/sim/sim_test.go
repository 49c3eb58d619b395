package sim

import (
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestSeeds(t *testing.T) {
	t.Parallel()
	unreached := []string{
		"entry chained to the sender's previous", "entry reverts", "retry claims far more gas",
		"retry claims more logs", "entry has fewer logs than it claimed", "block claims very many logs", "retry fails because it may not deploy",
		"gateway has an outcome from a bystander", "gateway bypasses the lane", "two lanes are at work at once",
		"pool misses a block", "pool retries a void attempt", "pool offers a transaction", "pool adopts an orphan", "pool times out",
		"lane proposes a move", "lane node that is not named has a share",
		"lane node finishes a transaction", "pool skips the lane", "pool submits ahead of a nonce", "pool submits too soon", "lane sends an attempt past a guess", "lane finishes a transaction in another loop", "lane waits for a write", "pool has a steady call void", "lane goes ahead on a guess", "lane walks its chain", "lane runs an attempt again",
		"lane runs a transaction ahead", "lane keeps a run that was made ahead",
		"lane sets a transaction aside", "lane holds for a transaction", "lane misses a block", "lane retries a void attempt",
		"finisher repairs a run", "finisher has an input from the leader", "finisher asks the hosts", "finisher times out",
		"finisher has an input with its admission", "fault: a predicted input reaches the finisher wrong",
		"finisher runs a borrowed entry", "finisher hedges a second run", "second run lacks code", "finisher runs again what has built on a wrong outcome",
		"finisher has a run matched by a forerunner", "finisher has inputs from two forerunners", "finisher objects to a forerunner",
		"fault: relays say that they have pruned an entry", "finisher objects to a gateway", "finisher objects to a lane", "finisher objects to a host", "fault: a host answers with a wrong outcome",
		"fault: a gateway misreads a signature", "fault: a prediction has a wrong value", "fault: an update has a wrong value",
		"fault: crash of a lane at work", "fault: pause of a lane at work", "fault: a lane at work is cut off from some nodes",
		"fault: crash of a lane with a backlog", "fault: pause of a lane with a backlog", "fault: a lane with a backlog is cut off from some nodes",
		"fault: an offer or its answer is lost", "fault: an offer is repeated", "fault: a report is lost", "fault: a report is repeated",
		"refusal: the gateway is overloaded", "refusal: group is not answering in time and too many transactions wait for it", "refusal: nonce too low",
		"host catches up by results", "host gets an empty disk", "host gets an old disk",
		"host has an input from another participant", "host recomputes an entry", "host tells an outcome from its disk",
		"host voids an entry because of the sender's previous",
		"move is cancelled", "move mirrors a transaction", "move switches", "move of a share switches", "host is asked for a key that has moved",
		"sequencer gets an empty disk", "sequencer gets an old disk", "sequencer has recovered from a lost disk",
		"fault: the only holder of saved entries is cut off", "sequencer restores a snapshot", "sequencer sends a snapshot",
		"host has inputs from the log", "host has inputs from the lead", "host does without the lead", "host gives up on the log",
		"host has a run matched by another node", "host has a settlement without inputs", "host recomputes an entry from its settlement",
		"host takes over another replica's share", "host adopts another replica's outcome", "host refuses another replica's outcome",
		"fault: shares keep changing", "host is outvoted, and takes the others' outcome",
		"host stands by", "host that stands by is called", "settlement is late", "settlement is lost",
		"gateway has an outcome from another participant than the lead",
		"submission is a duplicate", "submission has a used nonce", "submission needs its code",
		"submission follows a gap", "submission follows one that has no position", "submission is for another block",
		"submission went unanswered", "fault: an unanswered submission arrives late",
		"submission is too late", "saved transaction expires", "predicted retry expires", "refusal: deadline passed", "refusal: replaced", "refusal: replacement transaction underpriced",
		"submission must be exact", "crowded log takes a transaction", "pool loads a page", "passer-by is served",
		"forerunner runs an entry", "forerunner runs a heavy entry", "forerunner skips an entry", "forerunner finds an entry settled before its turn",
		"forerunner leaves out a backlog", "forerunner gives up on its queue", "forerunner corrects itself", "forerunner fetches code",
		"follower restarts after acknowledging what is not yet committed",
	}
	for reason, words := range reasonMarks {
		if reason != protocol.KeysMove && reason != protocol.AuthorityHeld { // which have tests of their own
			unreached = append(unreached, "lane returns a transaction "+words)
		}
	}
	// Any change to a core gives each seed another run, so the rarest marks may need a few more.
	const batch, mostSeeds = 32, 1024
	for first := uint64(1); first <= 2*batch || len(unreached) > 0 && first < mostSeeds && !t.Failed(); first += batch {
		summary := Sweep(t.Context(), first, batch, min(runtime.GOMAXPROCS(0), 8), func(r Report) {
			if r.Err != nil {
				t.Errorf("weft-lab sim --trace --seed %d: %v", r.Seed, r.Err)
			}
		})
		unreached = slices.DeleteFunc(unreached, func(what string) bool { return summary.Marks[what] > 0 })
	}
	if len(unreached) > 0 {
		t.Errorf("no seed reached %q", unreached)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := uint64(100); seed < 108; seed++ {
		var first, second strings.Builder
		a, b := Run(seed, &first), Run(seed, &second)
		if a.Fingerprint != b.Fingerprint || first.String() != second.String() || !maps.Equal(a.Marks, b.Marks) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}

// played returns a finished run that has not been checked.
func played(t *testing.T, seed uint64) *world {
	w := newWorld(seed, nil)
	t.Cleanup(w.close)
	if err := catch(w.play); err != nil {
		t.Fatal(err)
	}
	return w
}

// Every seed checks this too.
func TestOneLogGivesTheSameResultOn1And3And16Groups(t *testing.T) {
	t.Parallel()
	// Any change to a core gives each seed another run, so it takes the first whose log has a chain of voids.
	w := played(t, 8)
	for w.moves || w.report.Marks["host voids an entry because of the sender's previous"] == 0 {
		if w.report.Seed == 40 {
			t.Fatal("no log has such a void entry")
		}
		w = played(t, w.report.Seed+1)
	}
	for _, groups := range []int{1, 3, 16} {
		if err := catch(func() { w.replayOnGroups(groups) }); err != nil {
			t.Error(err)
		}
	}
}

func TestCheckFindsPlantedErrors(t *testing.T) {
	t.Parallel()
	committed := func(w *world) *submission {
		for _, r := range w.history.submissions {
			if r.outcome != nil && r.outcome.Verdict == entry.Committed {
				return r
			}
		}
		panic("nothing committed")
	}
	for want, plant := range map[string]func(*world){
		"P1: the log notes": func(w *world) { w.log.settled[0].GasUsed++ },
		"P2: position":      func(w *world) { w.history.outcomes[committed(w).outcome.Position].GasUsed++ },
		"P2: a witness":     func(w *world) { w.log.entries[0].Claims[0].Value[0]++ },
		"P2: the settlement": func(w *world) {
			inputs := w.log.settled[slices.IndexFunc(w.log.settled, func(s entry.Settlement) bool { return len(s.Inputs) > 0 })].Inputs
			inputs[len(inputs)-1]++
		},
		"P2: the state":   func(w *world) { w.groups[0][0].store = w.groups[1][0].store },
		"P3, P7":          func(w *world) { w.history.told[0].value[0]++ },
		"P4: a duplicate": func(w *world) { committed(w).saved, committed(w).refusal = true, new(protocol.Refusal) },
		"P4: a refused": func(w *world) {
			for _, s := range w.history.submissions {
				s.saved, s.refusal = false, new(protocol.Refusal)
			}
		},
	} {
		w := played(t, 8)
		own := w.groups[0][0].store
		plant(w)
		if err := catch(w.check); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		w.groups[0][0].store = own
	}
}

// Each block gives these calls another slot, and a witness takes longer than a block. A few seeds don't keep that up for long enough.
func TestLaneReturnsATransactionWhoseKeysItCannotCatch(t *testing.T) {
	t.Parallel()
	returned := 0
	for seed := range uint64(40) {
		w := scripted(1+seed, storm)
		w.gasTime, w.waiting = 10*time.Nanosecond, 100_000
		w.script = func() {
			w.weather.slowGroup, w.weather.witnessDelay = w.log.placement().GroupOf(theCast().knots[0]), 3*entry.BlockInterval/2
			w.clients.planSteady(0, 200*ms, 20*ms, func(tx *types.LegacyTx) { tx.Data = theCast().knot.Call("drop") })
		}
		report := w.run()
		if report.Err != nil {
			t.Fatal(report.Err)
		}
		if report.Marks["lane returns a transaction "+reasonMarks[protocol.KeysMove]] > 0 {
			returned++
		}
	}
	if returned < 30 {
		t.Errorf("the lane returned one in only %d of 40 runs", returned)
	}
}

// An outcome had to come from a host that read the log only every 63 ms, and a job waited for that write for 52 ms.
// Any change to a core gives the seed another run, so package txpool has an exact test too.
func TestAWaitForAWriteOutlastsAHostThatLags(t *testing.T) {
	if r := Run(2864, nil); r.Err != nil {
		t.Error(r.Err)
	}
}

// Likewise, a lane waited for 53 ms for the settlement of an entry whose gateway waited for such a host. Package finish has an exact test.
func TestAWaitForASettlementOutlastsAHostThatLags(t *testing.T) {
	if r := Run(9888, nil); r.Err != nil {
		t.Error(r.Err)
	}
}

// A lane asked hosts for the outcomes of a chain of 25 entries, and waited for their paused lead at each. Package peers has an exact test.
func TestAChainOfOutcomesWaitsForAPausedLeadOnlyOnce(t *testing.T) {
	if r := Run(586, nil); r.Err != nil {
		t.Error(r.Err)
	}
}
