package history_test

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// docs/history.md: the writer is "the first in the list of nodes that can reach its store. If it fails, the next takes over within seconds".
// A folder that is out of reach need not give errors: on a stalled disk, or a network mount whose server is cut off, calls just don't return.
func TestAnotherNodeWritesWhileTheFirstOnesStoreHangs(t *testing.T) {
	if clocktest.Run(t, TestAnotherNodeWritesWhileTheFirstOnesStoreHangs) {
		return
	}
	for name, hangs := range map[string]bool{"control, it gives errors": false, "it hangs": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t, 3, cluster.HistorySettings{})
			var away atomic.Bool
			var back sync.WaitGroup
			back.Add(1)
			defer back.Done()
			n.Stop("history-0")
			n.SetFS("history-0", errorfs.Wrap(n.FS("history-0"), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if !away.Load() || !strings.HasPrefix(op.Path, nodetest.Dir+"/"+history.OwnStore) {
					return nil
				}
				if hangs {
					back.Wait()
				}
				return os.ErrDeadlineExceeded
			})))
			n.run("history-0")
			n.awaitState("history-0", "")
			time.Sleep(2 * time.Second) // it writes again

			away.Store(true)
			head, err := n.operator.Latest(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			var sealed uint64
			for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
				if reply, err := protocol.Sealed.Call(t.Context(), n.operator.Member("history-1").Peer, &protocol.None{}); err == nil {
					if sealed = reply.Block; sealed > head.Block+20 {
						return
					}
				}
			}
			report := health.NewMonitor(n.operator).Look()
			t.Errorf("after 30 s, two healthy history nodes have sealed up to block %d of %d. weft status lists these problems: %v", sealed, report.Block, report.Problems)
		})
	}
}
