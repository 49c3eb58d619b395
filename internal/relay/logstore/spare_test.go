package logstore_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// restart runs a group's entries after a position on the real scheduler, with no
// other host to ask, and checks every input. It returns how many it recomputed.
func restart(t *testing.T, log *logtest.Log, v *logstore.View, g entry.Group, durable entry.Position, seed uint64) (recomputed int) {
	own := follow(t, v, g, durable)
	equal(t, "the group's entries", positions(own), positions(log.Of(g, durable)))
	graph, random := schedule.New(g, durable), rand.New(rand.NewPCG(seed, 0))
	for _, e := range own {
		graph.Add(e, nil)
	}
	var needs []schedule.Need
	for {
		ready := graph.Ready(nil)
		for _, task := range ready {
			outcome := &entry.Outcome{Position: task.Entry.Position, Verdict: entry.Committed}
			for i, c := range task.Entry.Claims {
				equal(t, "an input", task.Inputs[i], log.Value(c.Key, task.Entry.Position-1))
				outcome.Changes = append(outcome.Changes, entry.Change{Key: c.Key, After: log.Value(c.Key, task.Entry.Position)})
			}
			graph.Agree(task, outcome)
		}
		if needs = append(needs, graph.Needs()...); len(needs) > 0 {
			i := random.IntN(len(needs))
			e, err := v.Entry(needs[i].Position)
			must(t, err)
			graph.Recompute(e, nil, nil)
			needs[i], needs = needs[len(needs)-1], needs[:len(needs)-1]
			recomputed++
		} else if len(ready) == 0 {
			finished, _ := graph.Prefix()
			equal(t, "finished entries", len(finished), len(own))
			return recomputed
		}
	}
}

func TestAGroupRestartsLongAfterItsErasWerePruned(t *testing.T) {
	t.Parallel()
	t.Run("many senders", func(t *testing.T) { stopAndRestart(t, 1000, 10) })
	t.Run("chained attempts", func(t *testing.T) { stopAndRestart(t, 8, 25) }) // many are void, and those chains are kept
}

func stopAndRestart(t *testing.T, senders, percentKept int) {
	const dead = entry.Group(1)
	file := &cluster.File{Groups: groups}
	log, a := logtest.New(file, 3), open(t, vfs.NewMem(), "a", 16*time.Second)
	log.Senders, log.Contracts, log.StepMs = senders, 10, 100 // every key is busy
	var durable entry.Position
	advance := func(batches int, alive bool) {
		for i := range batches {
			// A dead group gives no witnesses, so only a trickle still reaches it.
			log.Avoid = func(address common.Address) bool { return !alive && i%200 != 0 && log.GroupOf(address) == dead }
			must(t, a.Write([]*entry.Batch{log.Grow(8)}))
			all := make([]entry.Position, groups)
			for g := range all {
				all[g] = log.Batches[max(len(log.Batches)-10, 0)].Last
			}
			if alive {
				durable = all[dead]
			}
			for all[dead] = durable; a.Due(math.MaxUint64); {
				must(t, a.Prune(all))
			}
		}
	}
	countOld := func(v *logstore.View) (n int) {
		for _, e := range log.Entries {
			if _, err := v.Entry(e.Position); err == nil && e.Time+20 < v.Head.Time {
				n++
			}
		}
		return n
	}
	advance(300, true)
	advance(1500, false)
	must(t, a.Read(func(v *logstore.View) error {
		for seed := range uint64(5) {
			if restart(t, log, v, dead, durable, seed) == 0 {
				t.Fatal("nothing was recomputed")
			}
		}
		if old := countOld(v); old == 0 || old > len(log.Entries)*percentKept/100 {
			t.Fatalf("%d of %d entries outlive the retention", old, len(log.Entries))
		}
		_, _, err := v.Follow(dead, log.Select(0, func(e *entry.Entry) bool { return e.Involves(dead) && e.Position > durable-50 })[0].Position-1)
		equal(t, "an entry before the durable position", rpc.CodeOf(err), rpc.Pruned)
		equal(t, "a group that is added now", len(follow(t, v, groups, 0)), 0)
		_, _, err = v.Follow(dead+1, durable)
		equal(t, "a live group's old entries", rpc.CodeOf(err), rpc.Pruned)
		return nil
	}))
	advance(50, true)
	must(t, a.Read(func(v *logstore.View) error {
		equal(t, "old entries once the group is back", countOld(v), 0)
		return nil
	}))
}
