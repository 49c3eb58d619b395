package host_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestAGroupThatTheLogNoLongerReachesTurnsToHistory(t *testing.T) {
	if clocktest.Run(t, TestAGroupThatTheLogNoLongerReachesTurnsToHistory) {
		return
	}
	for name, lost := range map[string][]string{"one host has an old disk": {second, third}, "none has a disk": replicas} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, shortRetention)
			r.Run(100)
			r.Stop(first)
			r.Pruned(0, r.Last()+100)
			for _, name := range lost {
				r.Stop(name)
				r.SetFS(name, vfs.NewMem())
			}
			r.Outlast()
			for _, name := range replicas {
				r.StartHost(name)
			}
			r.Run(100)
			r.Check()
		})
	}
}

func TestAStrandedHostSaysWhyHistoryIsOfNoHelp(t *testing.T) {
	if clocktest.Run(t, TestAStrandedHostSaysWhyHistoryIsOfNoHelp) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	r.RefuseReplays()
	for _, name := range replicas {
		r.Stop(name)
	}
	r.SetFS(first, vfs.NewMem())
	r.StartHost(first)
	r.Until("it is down, and says why", func() bool {
		why := r.Env(first).NotReady()
		return strings.HasPrefix(why, "down") && strings.Contains(why, "not today")
	})
}

func TestHistoryGivesAHostWhatAnEntryWrote(t *testing.T) {
	if clocktest.Run(t, TestHistoryGivesAHostWhatAnEntryWrote) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, shortRetention)
	r.Run(100)
	request := &protocol.AwaitRequest{Position: r.Last(), Part: protocol.StatePart}
	var sealed *entry.Outcome
	r.Until("history has the position", func() bool {
		sealed, _ = protocol.Await.Call(t.Context(), r.Env(first).Network.History()[0].Peer, request)
		return sealed != nil
	})
	if sealed.Position != request.Position || sealed.Find(&r.Counters[0]) == nil && sealed.Find(&r.Counters[1]) == nil {
		t.Errorf("the outcome has no counter: %+v", sealed)
	}
}
