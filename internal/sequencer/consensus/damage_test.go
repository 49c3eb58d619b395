package consensus

import (
	"fmt"
	"testing"
)

// All machines lose power. Two disks are damaged, or one is damaged and one is empty.
func TestDamagedDisksWaitOnlyIfNobodyHasTheirRecords(t *testing.T) {
	for _, c := range []struct{ thirdIsBehind, secondIsEmpty bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newWorld(t, 1, 3)
			leader, others := w.roles()
			hit, third := []*machine{leader, others[0]}, others[1]
			early := []Stored{hit[0].disk, hit[1].disk}
			if c.thirdIsBehind {
				third.Node = nil
			}
			w.run(10)
			for range 10 {
				w.tick()
			}
			w.flight = nil
			w.start(third)
			for i, m := range hit {
				config := m.Config
				config.Forgot, config.Lost, m.disk = true, m.last(), early[i]
				if i == 1 && c.secondIsEmpty {
					config, m.disk = m.Config, Stored{}
				}
				w.start(m)
				m.Node, _ = New(config, m.disk)
			}
			if !c.thirdIsBehind {
				w.progress(w.machines...)
				return
			}
			w.run(200)
			for _, m := range w.machines {
				if status := m.Status(); status.Leader != 0 || len(status.Damaged) == 0 {
					t.Errorf("node %d: %+v", m.id, status)
				}
			}
		})
	}
}
