package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/model/entry"
)

func TestAHostOfALargeNetworkKeepsWithinItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts = 1000
		thrift := newThrift(hosts)
		ask := func(groups int) (asked int) {
			for i := range 400 {
				if thrift.beginAsk(entry.Group(i % groups)) {
					asked++
				}
			}
			for range asked {
				thrift.endAsk()
			}
			return asked
		}
		if asked := ask(400); asked != savedNewGroups {
			t.Errorf("it has connected to %d groups at once", asked)
		}
		if asked := ask(2); asked != networkAsks/hosts {
			t.Errorf("it has %d requests open", asked)
		}
		recompute := func() (paid int) {
			for range 10_000 {
				if thrift.mayRecompute() {
					paid++
				}
			}
			return paid
		}
		if paid := recompute(); paid != savedRecomputes {
			t.Errorf("it has recomputed %d entries at once", paid)
		}
		time.Sleep(2 * time.Second)
		if paid := recompute(); paid != 2*networkRecomputes/hosts {
			t.Errorf("it has recomputed %d more in two seconds", paid)
		}
		time.Sleep(newGroupEvery / 2)
		if asked := ask(400); asked != savedNewGroups+2 {
			t.Errorf("two seconds later it reaches %d groups", asked)
		}
	})
}
