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

// laggingForerunners have each run a while after its position, which counts milliseconds.
type laggingForerunners struct {
	*stage
	lag time.Duration
}

func (s laggingForerunners) Runs(node string, request *protocol.RunsRequest, done func(*protocol.RunsReply, error)) {
	var last entry.Position
	for _, wanted := range request.Wanted {
		last = max(last, wanted.Position)
	}
	slowForerunners{s.stage, time.Duration(last)*time.Millisecond + s.lag}.Runs(node, request, done)
}

func TestInputsAreWaitedForUnlessForerunnersAreFarBehind(t *testing.T) {
	const ms = time.Millisecond
	for lag, want := range map[time.Duration]bool{25 * ms: true, 45 * ms: true, 90 * ms: true, 190 * ms: true, 400 * ms: false} {
		s := newStage(onB(right, nil), "a-gateway", "b-forerunner", "c-forerunner")
		s.panel = New(&s.clock, laggingForerunners{s, lag}, s, 0)
		s.panel.Roster()
		hasKeptThem := true
		for s.clock.Now() < 2*time.Second {
			s.panel.Open(&Case{Position: entry.Position(s.clock.Now() / ms), Gas: lightGas, Detail: protocol.WithInputs})
			s.pass(51 * ms)
			hasKeptThem = hasKeptThem && s.panel.HasForerunners()
		}
		if hasKeptThem != want {
			t.Errorf("with forerunners that are %v late, it has kept them: %t", lag, hasKeptThem)
		}
	}
}
