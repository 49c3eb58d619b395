package detector

import (
	"testing"
	"time"
)

// A machine says whether a process runs at some time after its trouble began, and what a sample would then show.
type machine func(since time.Duration) (runs bool, s Sample)

func stopping(stops, every time.Duration, hasWork bool) machine {
	return func(since time.Duration) (bool, Sample) {
		return since%every >= stops, Sample{HasWork: hasWork, CPU: since/every*(every-stops) + max(since%every-stops, 0)}
	}
}

func syncing(takes time.Duration) machine {
	return func(since time.Duration) (bool, Sample) { return true, Sample{Waited: since % takes} }
}

func inRole(on machine) machine {
	return func(since time.Duration) (bool, Sample) {
		runs, s := on(since)
		s.HasRole = true
		return runs, s
	}
}

func well(time.Duration) (bool, Sample) { return true, Sample{} }

// run returns how long the meter took to come to a verdict, or never.
func (m *Meter) run(now *time.Duration, on machine, untilSlow bool) time.Duration {
	const step = ms / 10
	var probeLeft time.Duration
	for began := *now; *now-began < 2*relapseLasts; *now += step {
		switch runs, s := on(*now - began); {
		case !runs:
		case probeLeft > 0:
			if probeLeft -= step; probeLeft == 0 {
				m.Probed(*now, s)
			}
		case *now >= m.sampledAt+SampleEvery:
			if m.Add(*now, s); m.WantsProbe(*now) {
				probeLeft = ProbeWork
			}
		}
		if IsSlow(m.Waited()) == untilSlow {
			return *now - began
		}
	}
	return never
}

func TestASlowMachineShowsSoonAndIsForgivenSoon(t *testing.T) {
	for name, on := range map[string]machine{
		"a twentieth of a core":                        stopping(95*ms, 100*ms, false),
		"the same in short turns, at work":             stopping(19*ms, 20*ms, true),
		"the same, with its work still in its sockets": stopping(19*ms, 20*ms, false),
		"the same in turns of 3 ms":                    stopping(57*ms, 60*ms, false),
		"the same in turns of 0.1 ms, at work":         stopping(19*ms/10, 2*ms, true),
		"long stops":                                   stopping(400*ms, 405*ms, false),
		"two fifths of a core, in long turns":          stopping(60*ms, 100*ms, false),
		"frozen for 60 ms in each 300":                 stopping(60*ms, 300*ms, false),
		"the same, with eight cores at work": func(since time.Duration) (bool, Sample) {
			runs, s := stopping(60*ms, 300*ms, true)(since)
			s.CPU *= 8
			return runs, s
		},
		"slow syncs":        syncing(400 * ms),
		"a sync that hangs": syncing(time.Hour),
	} {
		var m Meter
		now := time.Hour
		m.run(&now, well, true)
		slow := m.run(&now, on, true)
		m.run(&now, on, false)
		quick := m.run(&now, func(time.Duration) (bool, Sample) { return true, Sample{CPU: m.cpuBefore} }, false)
		if t.Logf("%s: slow after %v, and quick after %v", name, slow, quick); min(slow, quick) == never || max(slow, quick) > 1300*ms {
			t.Errorf("%s is judged too late", name)
		}
	}
}

func TestAWellMachineIsNeverSlow(t *testing.T) {
	for name, on := range map[string]machine{
		"overload":                             func(since time.Duration) (bool, Sample) { return true, Sample{HasWork: true, CPU: since} },
		"overload on a third of a core":        stopping(6*ms, 9*ms, true),
		"a loop that waits for something else": func(time.Duration) (bool, Sample) { return true, Sample{HasWork: true} },
		"one long pause":                       stopping(10*time.Second, time.Hour, false),
		"a pause every second":                 stopping(200*ms, time.Second, false),
		"samples that wait behind its own work": func(since time.Duration) (bool, Sample) {
			return since%(300*ms) >= 60*ms, Sample{HasWork: true, CPU: since}
		},
		"three long pauses": func(since time.Duration) (bool, Sample) {
			return since > time.Second || since%(350*ms) >= 150*ms, Sample{}
		},
		"stops of 35 ms in each 100":           stopping(35*ms, 100*ms, false),
		"samples that wait for a crowded core": func(since time.Duration) (bool, Sample) { return since%(300*ms) >= 60*ms, Sample{CPU: since * 2 / 5} },
		"syncs of 30 ms":                       syncing(30 * ms),
	} {
		var m Meter
		now := time.Hour
		m.run(&now, well, true)
		if took := m.run(&now, on, true); took != never {
			t.Errorf("with %s it is slow after %v", name, took)
		}
	}
}

func TestANodeThatIsSlowOnlyAtWorkDoesNotKeepGettingItBack(t *testing.T) {
	var m Meter
	now := time.Hour
	for i, want := range []bool{false, true, true} {
		m.run(&now, inRole(syncing(400*ms)), true)
		if took := m.run(&now, well, false); took == never || took > relapseLasts/2 != want {
			t.Errorf("time %d: it is forgiven after %v", i+1, took)
		}
	}
}

func TestANodeThatNeverLosesARoleIsAlwaysForgivenSoon(t *testing.T) {
	for name, as := range map[string]func(machine) machine{"the holder": inRole, "another": func(on machine) machine { return on }} {
		var m Meter
		now := time.Hour
		for i := range 3 {
			m.run(&now, as(syncing(400*ms)), true)
			if took := m.run(&now, as(well), false); took == never || took > 1300*ms {
				t.Errorf("time %d: %s is forgiven after %v", i+1, name, took)
			}
		}
	}
}

func TestNoTwoNodesYieldToEachOther(t *testing.T) {
	for a := time.Duration(0); a < time.Second; a += 5 * ms {
		for b := range a/ms + 1 {
			if ShouldYield(b*ms, a) {
				t.Fatalf("a node that waits %v yields to one that waits %v", b*ms, a)
			}
		}
	}
}

func TestOnlyALastingLossOfTimeCounts(t *testing.T) {
	for name, c := range map[string]struct {
		on   machine
		want bool
	}{
		"a well machine":         {well, false},
		"stops of 20 ms in 40":   {stopping(20*ms, 40*ms, true), true},
		"stops of 7 ms in 14":    {stopping(7*ms, 14*ms, true), true},
		"a pause in every 2 s":   {stopping(500*ms, 2*time.Second, true), false},
		"half is stolen, finely": {func(since time.Duration) (bool, Sample) { return true, Sample{Stolen: time.Hour + since/2} }, true},
		"a tenth is stolen":      {func(since time.Duration) (bool, Sample) { return true, Sample{Stolen: time.Hour + since/10} }, false},
	} {
		var m Meter
		for now := ms; now < 10*time.Second; now += ms {
			if runs, s := c.on(now); runs && now >= m.sampledAt+SampleEvery {
				if !m.EndsSlot(now) {
					s.Stolen = 0
				}
				m.Add(now, s)
			}
			if now > time.Second && m.Lost().FarAbove(0) != c.want {
				t.Fatalf("%s: after %v it has lost %d%%", name, now, m.Lost())
			}
		}
	}
}
