package logstore_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

func TestTheSmallestGroupsAreHeldWithinTheBudget(t *testing.T) {
	t.Parallel()
	const busy, quiet, budget = entry.Group(0), entry.Group(1), 100 << 10
	log, a := logtest.New(&cluster.File{Groups: groups}, 3), open(t, vfs.NewMem(), "a", 16*time.Second)
	log.Senders, log.Contracts, log.StepMs = 1000, 10, 100
	held := []entry.Group{busy, quiet}
	for i := range 600 {
		log.Avoid = func(address common.Address) bool { return i%100 != 0 && log.GroupOf(address) == quiet }
		must(t, a.Write([]*entry.Batch{log.Grow(8)}))
		for a.Due(math.MaxUint64) {
			durable := slices.Repeat([]entry.Position{log.Head().Position}, groups)
			used, unfit, err := a.Hold(durable, held, budget)
			if must(t, err); used > budget {
				t.Fatalf("it holds %d bytes", used)
			}
			held = slices.DeleteFunc(held, func(g entry.Group) bool { return slices.Contains(unfit, g) })
			must(t, a.Prune(durable))
		}
	}
	equal(t, "the groups that still fit", held, []entry.Group{quiet})
	must(t, a.Read(func(v *logstore.View) error {
		restart(t, log, v, quiet, 0, 1)
		_, _, err := v.Follow(busy, 0)
		equal(t, "the busy group's first entries", rpc.CodeOf(err), rpc.Pruned)
		return nil
	}))
}
