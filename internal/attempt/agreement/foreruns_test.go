package agreement

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// slowForerunners have every run at readyAt, and hold each question as real ones do.
type slowForerunners struct {
	*stage
	readyAt time.Duration
}

func (s slowForerunners) Runs(node string, request *protocol.RunsRequest, done func(*protocol.RunsReply, error)) {
	if left := s.readyAt - s.clock.Now(); left <= protocol.RunsPatience {
		s.clock.After(max(left, 0), func() { s.stage.Runs(node, request, done) })
		return
	}
	reply := &protocol.RunsReply{Runs: make([]protocol.Forerun, len(request.Wanted))}
	for i := range reply.Runs {
		reply.Runs[i].State = protocol.RunPending
	}
	s.clock.After(protocol.RunsPatience, func() { done(reply, nil) })
}

func beginAtSlowForerunners(gas uint64, readyAt time.Duration) (*stage, *Case) {
	s := newStage(onB(right, nil), "a-gateway", "b-forerunner", "c-forerunner", "d-gateway")
	s.panel = New(&s.clock, slowForerunners{s, readyAt}, s, 0)
	s.panel.Roster()
	return s, s.begin(gas, right, "")
}

func TestAHeavyRunAtForerunnersNeedsNoRerunAndMakesThemNotLate(t *testing.T) {
	for _, gas := range []uint64{fair.GasBudget + 1, heavyGas} {
		takes := 3 * fair.LongestRun(gas) // it waits for two others
		s, c := beginAtSlowForerunners(gas, takes)
		for s.clock.Now() < takes+5*time.Millisecond {
			if s.pass(time.Millisecond); !s.panel.HasForerunners() {
				t.Fatalf("%d gas: after %v it does without forerunners", gas, s.clock.Now())
			}
		}
		if c.Agreed == nil || s.panel.Counts.Reruns > 0 {
			t.Errorf("%d gas: %+v is agreed, after %d reruns", gas, c.Agreed, s.panel.Counts.Reruns)
		}
	}
}

func TestAHeavyRunThatForerunnersNeverMakeIsRerun(t *testing.T) {
	s, c := beginAtSlowForerunners(heavyGas, time.Hour)
	if s.pass(5 * fair.LongestRun(heavyGas)); c.Agreed == nil || c.Second.ID != entry.NodeIDOf("d-gateway") {
		t.Errorf("%+v is agreed, with %+v", c.Agreed, c.Second)
	}
}
