package healer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// SilentAfter is how long a machine may miss its heartbeats. It is also the shortest Fleet.DeadAfter.
	SilentAfter = 6 * protocol.AttendEvery
	// TickEvery is the time between calls of Watch.Tick. Time is counted in ticks, so a sequencer that was paused blames no machine for that.
	TickEvery = protocol.AttendEvery
)

// A Watch is one sequencer's own judgement of the machines. Every sequencer has one, so a new leader need not begin the count again.
// The zero value has heard no machine.
type Watch struct {
	credit map[string]time.Duration // for how much longer a machine counts as heard
	blame  map[string]time.Duration // how long it has been silent since the last hold
}

// Heard notes a heartbeat.
func (w *Watch) Heard(machine string) {
	if w.credit == nil {
		w.credit = map[string]time.Duration{}
	}
	w.credit[machine] = SilentAfter
}

// Tick lets TickEvery pass, and judges the machines.
func (w *Watch) Tick(fleet *protocol.Fleet, nodes []cluster.Node) (s protocol.Silence) {
	for _, m := range fleet.Machines {
		if w.credit[m.Name] > 0 {
			w.credit[m.Name] -= TickEvery
		} else {
			s.Silent = append(s.Silent, m.Name)
		}
	}
	before := w.blame
	if w.blame = nil; s.Silent == nil {
		return s
	}
	// The machines of a zone come back one by one. The last of them get the whole delay, from when the first is heard.
	if s.Hold = hold(fleet, nodes, s.Silent); s.Hold != "" {
		return s
	}
	w.blame = map[string]time.Duration{}
	for _, name := range s.Silent {
		if w.blame[name] = before[name] + TickEvery; w.blame[name] >= fleet.DeadAfter() {
			s.Dead = append(s.Dead, name)
		}
	}
	return s
}

// hold says why the silence looks like the fault of a zone or of links, or nothing. To copy so much would then do more harm than to wait.
// A silent machine does not count if it has no nodes, or if the operator has given it up.
func hold(fleet *protocol.Fleet, nodes []cluster.Node, silent []string) string {
	occupied, heardIn := map[string]bool{}, map[string]int{}
	for _, n := range nodes {
		occupied[cluster.CanonicalMachine(n.Machine())] = true
	}
	var missed []protocol.MachineState
	for _, m := range fleet.Machines {
		if !slices.Contains(silent, m.Name) {
			heardIn[m.Zone]++
		} else if !m.Draining && occupied[cluster.CanonicalMachine(m.Address)] {
			missed = append(missed, m)
		}
	}
	for _, m := range missed {
		if m.Zone != "" && heardIn[m.Zone] == 0 {
			return fmt.Sprintf("all of zone %s is silent", m.Zone)
		}
	}
	if all := len(fleet.Machines) - len(silent) + len(missed); len(missed) > max(1, all/3) {
		return fmt.Sprintf("%d of %d machines are silent", len(missed), all)
	}
	return ""
}

// Agree returns what the leader may act on, given its own judgement, those of the others that have answered, and the number of all sequencers.
// A machine is dead only if most sequencers say so, and none hears it.
func Agree(own protocol.Silence, others []protocol.Silence, sequencers int) protocol.Silence {
	agreed, all := protocol.Silence{Silent: own.Silent, Hold: own.Hold}, append(slices.Clip(others), own)
	if len(all) <= sequencers/2 {
		agreed.Hold = cmp.Or(own.Hold, "most sequencers do not answer")
	}
	for _, name := range own.Silent {
		votes, heard := 0, false
		for _, s := range all {
			if heard = heard || !slices.Contains(s.Silent, name); slices.Contains(s.Dead, name) {
				votes++
			}
		}
		if agreed.Hold == "" && !heard && votes > sequencers/2 {
			agreed.Dead = append(agreed.Dead, name)
		}
	}
	return agreed
}
