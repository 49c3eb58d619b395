//go:build slow

package log_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/memo"
)

// A machine goes back to when it had the only sequencer, and is wrongly told to lead. Its relay restarts with the present cluster file.
func TestARelayOfASecondLogStopsAndTheTrueLogGoesOn(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Relays: 1, Gateways: 1, Groups: 1, Replicas: 1}})
	const sequencer, relay = "sequencer-0", "relay-0"
	first, old := n.LoadFile(), n.CopyDisks(launch.Kill, sequencer, relay)
	n.rejoin(sequencer, relay)
	n.Operate("node", "add", "sequencer-1", "--role", "sequencer")
	n.Operate("node", "add", "sequencer-2", "--role", "sequencer")
	saved.bump(n, 3)
	n.Do(launch.Kill, launch.All)
	whole := n.LoadFile()

	n.RollBack(old)
	for name := range old {
		n.Must(memo.Drop(memo.Path(certs.Beside(n.ClusterFile), name)))
	}
	n.Must(first.Save(n.ClusterFile))
	n.Do(launch.Start, sequencer, relay)
	n.Until("the old disk leads", func() bool {
		status, _ := exec.Command(n.Binary(), "status", "--json", "--dir", n.Dir).Output() // it fails while nodes are down
		for _, id := range gjson.GetBytes(status, "questions.#.id").Array() {
			_, _ = n.TryOperate("confirm", id.Str) // it may have been withdrawn
		}
		return n.NotReady(sequencer) == "" && n.NotReady(relay) == ""
	})
	time.Sleep(3 * time.Second)
	n.Do(launch.Kill, relay)
	n.Do(launch.Wipe, sequencer)
	n.Must(os.Remove(filepath.Join(n.Process(relay).Dir, "reached"))) // its log has the batches all the same

	n.Must(whole.Save(n.ClusterFile))
	n.Do(launch.Start, launch.All)
	n.Until("the relay stops", func() bool { return strings.Contains(n.NotReady(relay), "the log has forked") })
	n.StartAfter(launch.Wipe, relay)
	saved.goOn(n)
}
