package logstore_test

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// Most settlements state their entry's inputs, but one in five does not, as if it were a host's answer from its disk.
func TestSparedEntriesKeepTheirSettlements(t *testing.T) {
	t.Parallel()
	const dead, durable = entry.Group(1), entry.Position(500)
	log, a := logtest.New(&cluster.File{Groups: groups}, 5), open(t, vfs.NewMem(), "a", 16*time.Second)
	log.Senders, log.Contracts, log.StepMs = 1000, 10, 100
	inputsOf := func(e *entry.Entry) (inputs []common.Hash) {
		for _, c := range e.Claims {
			inputs = append(inputs, log.Value(c.Key, e.Position-1))
		}
		return inputs
	}
	stated := map[entry.Position]bool{}
	for i := range 1000 {
		log.Avoid = func(address common.Address) bool { return i > 100 && i%100 != 0 && log.GroupOf(address) == dead }
		b := log.Grow(8)
		for j := range b.Settled {
			if note, e := &b.Settled[j], log.Entries[b.Settled[j].Position-1]; e.Position%5 != 0 {
				note.Inputs = e.PackInputs(inputsOf(e))
				stated[e.Position] = len(note.Inputs) > 0
			}
		}
		must(t, a.Write([]*entry.Batch{b}))
		for a.Due(math.MaxUint64) {
			must(t, a.Prune([]entry.Position{b.Last, durable, b.Last, b.Last, b.Last}))
		}
	}
	must(t, a.Read(func(v *logstore.View) error {
		_, pruned := v.Pruned()
		kept, own := 0, 0
		for _, original := range log.Entries[:pruned] {
			if original.Involves(dead) && original.Position > durable {
				own++
			}
			if e, err := v.Entry(original.Position); err == nil {
				kept++
				note := v.SettlementAt(e.Position)
				if note == nil || note.Verdict != log.Verdicts[e.Position] || stated[e.Position] != (len(note.Inputs) > 0) {
					t.Fatalf("position %d has the settlement %+v", e.Position, note)
				}
				if stated[e.Position] { // hosts compare that list with the one that they get from these claims
					equal(t, "the claims of an entry whose inputs are stated", e.Claims, original.Claims)
				}
			}
		}
		if own == 0 || kept <= own || kept > 2*own {
			t.Errorf("%d old entries are kept for the group's %d", kept, own)
		}

		graph, entries := schedule.New(dead, durable), follow(t, v, dead, durable)
		for _, e := range entries {
			task := graph.Hold(e, nil)
			if note := v.SettlementAt(e.Position); note != nil {
				graph.Settle(note)
			}
			graph.Start(task)
		}
		for busy := true; busy; {
			ready, needs := graph.Ready(nil), graph.Needs()
			for _, task := range ready {
				equal(t, "the inputs", append([]common.Hash(nil), task.Inputs...), inputsOf(task.Entry))
				outcome := &entry.Outcome{Position: task.Entry.Position, Verdict: entry.Committed}
				for _, c := range task.Entry.Claims {
					outcome.Changes = append(outcome.Changes, entry.Change{Key: c.Key, After: log.Value(c.Key, outcome.Position)})
				}
				graph.Agree(task, outcome)
			}
			for _, need := range needs {
				if graph.Lacks(need) {
					e, err := v.Entry(need.Position)
					must(t, err)
					graph.Recompute(e, v.SettlementAt(e.Position), nil)
				}
			}
			busy = len(ready)+len(needs) > 0
		}
		finished, _ := graph.Prefix()
		equal(t, "finished entries", len(finished), len(entries))
		return nil
	}))
}
