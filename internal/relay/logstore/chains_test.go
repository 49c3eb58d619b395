package logstore_test

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// No settlement states its inputs, and every key is busy. So chains are long, unless a later witness ends them.
func TestWithoutHistoryEveryEntryThatStaysCanBeRun(t *testing.T) {
	t.Parallel()
	const dead, stopsAt = entry.Group(1), 500
	runs := 0
	for seed, retention := range []time.Duration{8 * time.Second, 16 * time.Second, 40 * time.Second} {
		log, a := logtest.New(&cluster.File{Groups: groups}, uint64(seed)), open(t, vfs.NewMem(), "a", retention)
		log.Senders, log.Contracts, log.StepMs = 30, 10, 100
		run := func(work *entry.Work, _ func(common.Hash) ([]byte, bool)) (*entry.Outcome, error) {
			p := work.Entry.Position
			outcome := &entry.Outcome{Position: p, Verdict: log.Verdicts[p]}
			for i, c := range work.Entry.Claims {
				equal(t, "an input", work.Inputs[i], log.Value(c.Key, p-1))
				outcome.Changes = append(outcome.Changes, entry.Change{Key: c.Key, After: log.Value(c.Key, p)})
			}
			runs++
			return outcome, nil
		}
		var durable entry.Position
		for i := range 2 * stopsAt {
			log.Avoid = func(address common.Address) bool { return i > stopsAt+5 && log.GroupOf(address) == dead }
			b := log.Grow(4)
			if i <= stopsAt {
				durable = b.Last
			}
			must(t, a.Write([]*entry.Batch{b}))
			for a.Due(math.MaxUint64) {
				must(t, a.PruneAlone([]entry.Position{b.Last, durable, b.Last, b.Last, b.Last}, run))
				must(t, a.Read(func(v *logstore.View) error {
					_, pruned := v.Pruned()
					old := 0
					for _, original := range log.Entries {
						e, err := v.Entry(original.Position)
						if err != nil {
							continue
						}
						if e.Position <= pruned {
							old++
						}
						for _, c := range e.Claims {
							if c.Writer == 0 {
								equal(t, "a witness", c.Value, log.Value(c.Key, e.Position-1))
							} else if _, err := v.Entry(c.Writer); err != nil {
								t.Fatalf("the entry at %d needs the one at %d: %v", e.Position, c.Writer, err)
							}
						}
					}
					if old > 500 {
						t.Fatalf("%d of %d pruned entries are kept", old, pruned)
					}
					return nil
				}))
			}
		}
		must(t, a.Read(func(v *logstore.View) error {
			if restart(t, log, v, dead, durable, 0) == 0 {
				t.Fatal("the test is wrong: nothing was recomputed")
			}
			return nil
		}))
	}
	if runs == 0 {
		t.Fatal("the test is wrong: no chain was cut")
	}
}
