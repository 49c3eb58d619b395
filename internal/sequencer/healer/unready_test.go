package healer

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func (w *world) hostsOf(g entry.Group) []cluster.Node {
	return w.nodes(func(n cluster.Node) bool { return n.Role == cluster.Host && n.Group == g })
}

func TestANodeThatKeepsFailingOnALivingMachineIsReplaced(t *testing.T) {
	for _, condition := range []Condition{Absent, Starting, Full} {
		w := newWorld(t, 1, 9, 6)
		host := w.hostsOf(1)[0]
		for range 2 { // the count begins again once it has been ready
			w.ailing = nil
			w.run(time.Second)
			w.ailing = map[string]Condition{host.Name: condition}
			w.run(leastUnready - time.Second)
		}
		w.demand(w.deeds == nil, "the healer did not wait")
		w.demandWhole()
		w.demand(len(w.deeds) == 2 && w.did("remove "+host.Name), "with condition %d, it is not replaced alone", condition)
	}
}

func TestAFailingNodeStaysIfAnotherWouldDoNoBetter(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"it copies its data": func(w *world) { w.ailing[w.hostsOf(1)[0].Name] = Occupied },
		"it is in quarantine": func(w *world) {
			host := w.hostsOf(1)[0].Name
			w.ailing[host], w.roster.Quarantines.List = Starting, []protocol.Quarantine{{Node: host}}
		},
		"it is a history node": func(w *world) { w.ailing["history-0"] = Absent },
		"all gateways fail":    func(w *world) { w.ailing["gateway-0"], w.ailing["gateway-1"] = Starting, Starting },
		"nodes fail everywhere": func(w *world) {
			for g := range entry.Group(11) {
				w.ailing[w.hostsOf(g + 1)[g%3].Name] = Starting
			}
		},
	} {
		w := newWorld(t, 1, 9, 12)
		w.ailing = map[string]Condition{}
		fault(w)
		w.run(3 * leastUnready)
		w.demand(w.deeds == nil, "the healer acts though %s", name)
	}
}
