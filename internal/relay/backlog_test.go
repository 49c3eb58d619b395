package relay_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// History is away for as long as this relay runs, and the log that the retention keeps is larger than the backlog may be.
func TestARelayThatHasNotHeardFromHistoryCountsOnlyWhatIsBeyondTheRetention(t *testing.T) {
	if clocktest.Run(t, TestARelayThatHasNotHeardFromHistoryCountsOnlyWhatIsBeyondTheRetention) {
		return
	}
	const name, retention = "sequencer-0", 2 * entry.BlocksPerSecond
	c := nodetest.New(t, cluster.Shape{Sequencers: 1, Groups: 4, History: 1})
	c.File.RetentionSeconds, c.File.History.BacklogMiB = 2, 1
	r := &rig{Cluster: c, t: t, log: logtest.New(c.File, 1), client: c.Dial(certs.Operator), fed: map[string]*relay.Relay{}}
	r.embed(name)
	restartAt := func(block uint64) string {
		for r.log.Head().Block < block {
			r.grow(1, 200)
		}
		awaitHead := func() {
			if _, err := ask(r, name, protocol.Find, &protocol.FindRequest{Seq: r.log.Head().Seq}); err != nil {
				t.Fatal(err)
			}
		}
		awaitHead()
		r.Stop(name)
		r.embed(name)
		awaitHead()
		return r.fed[name].WhyFull()
	}
	if why := restartAt(retention + entry.BlocksPerSecond); why != "" {
		t.Errorf("nothing is due to be pruned yet, but it says %q", why)
	}
	if why := restartAt(4 * retention); !strings.Contains(why, "over 1 MiB of the log wait") {
		t.Errorf("pruning has been held up for longer than the retention, but it says %q", why)
	}
}

// History has never answered, and the retention is far from over.
func TestARelayThatHasNotHeardFromHistorySaysThatSealingTrails(t *testing.T) {
	if clocktest.Run(t, TestARelayThatHasNotHeardFromHistorySaysThatSealingTrails) {
		return
	}
	const name = "sequencer-0"
	c := nodetest.New(t, cluster.Shape{Sequencers: 1, Groups: 4, History: 1})
	c.File.RetentionSeconds = 3600
	r := &rig{Cluster: c, t: t, log: logtest.New(c.File, 1), client: c.Dial(certs.Operator), fed: map[string]*relay.Relay{}}
	r.embed(name)
	for r.log.Head().Block < uint64((2*c.File.SealInterval()+time.Minute)/entry.BlockInterval) {
		r.grow(1, 1)
	}
	for _, when := range []string{"before", "after"} {
		if _, err := ask(r, name, protocol.Find, &protocol.FindRequest{Seq: r.log.Head().Seq}); err != nil {
			t.Fatal(err)
		}
		if r.fed[name].StalledSealing() == 0 {
			t.Errorf("%s a restart, it does not say that sealing trails", when)
		}
		r.Stop(name)
		r.embed(name)
	}
}
