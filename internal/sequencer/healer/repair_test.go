package healer

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
)

var seeds = flag.Uint64("seeds", 40, "how many seeds TestEverySetReachesItsSizeOnceFaultsStop runs")

func (w *world) node(name string) cluster.Node {
	return w.nodes(func(n cluster.Node) bool { return n.Name == name })[0]
}

// awaitHeir runs until a node has a replacement, which has yet to copy anything.
func (w *world) awaitHeir(old cluster.Node) cluster.Node {
	for end := w.now + time.Minute; ; w.tick() {
		if i := slices.IndexFunc(w.roster.Fleet.Repairs, func(r protocol.Repair) bool { return r.Old == old.Name }); i >= 0 {
			return w.node(w.roster.Fleet.Repairs[i].New)
		}
		w.demand(w.now < end, "%s gets no replacement", old.Name)
	}
}

func TestAReplacementThatNeverGetsReadyIsGivenUp(t *testing.T) {
	for stall, why := range map[stall]string{hangs: "it makes no progress", fillsDisk: "its disk is full", beginsAgain: "it makes no progress", trails: "it makes no progress"} {
		w := newWorld(t, 1, 9, 2)
		hosts := w.hostsOf(1)
		w.off[hosts[0].Machine()] = true
		heir := w.awaitHeir(hosts[0])
		w.stalls[heir.Machine()], w.off[hosts[1].Machine()] = stall, true
		w.run(time.Second)
		w.demand(w.says("gives that up if "+why), "the operator is not told what the repair waits for")
		w.demandWhole()
		w.demand(w.did("remove "+heir.Name+", because "+why), "%s was not given up", heir.Name)
	}
}

func TestASlowCopyIsNotGivenUp(t *testing.T) {
	w := newWorld(t, 1, 9, 2)
	old := w.hostsOf(1)[0]
	w.off[old.Machine()] = true
	heir := w.awaitHeir(old)
	w.lacks[heir.Name] = int(5 * leastUnready / TickEvery)
	w.demandWhole()
	w.demand(!w.did("remove "+heir.Name), "it was given up")
}

// A step that shows no progress takes longer than the first deadline, on the only machine that can take the node.
func TestEachReplacementThatIsGivenUpLeavesTheNextMoreTime(t *testing.T) {
	w := newWorld(t, 1, 4, 1)
	old := w.hostsOf(0)[1]
	w.tell(protocol.DrainMachine, old.Machine())
	for tries := 0; slices.Contains(w.roster.Nodes, old); tries++ {
		w.demand(tries < mostDoublings+1, "no replacement gets the time that it needs")
		heir := w.awaitHeir(old)
		w.stuck[heir.Name] = hangs
		for end := w.now + 3*leastUnready; w.now < end && slices.Contains(w.roster.Nodes, heir); {
			w.tick()
		}
		if delete(w.stuck, heir.Name); slices.Contains(w.roster.Nodes, heir) {
			w.run(10 * time.Second)
		}
	}
}

func TestTheOnlyNodeOfARoleIsHealedThoughItsReplacementFails(t *testing.T) {
	for _, role := range []cluster.Role{cluster.Gateway, cluster.Lane, cluster.Relay} {
		for fault, strike := range map[string]func(w *world, address string){
			"dies":           func(w *world, address string) { w.off[address] = true },
			"does not start": func(w *world, address string) { w.broken[address] = true },
			"is drained":     func(w *world, address string) { w.broken[address] = true; w.tell(protocol.DrainMachine, address) },
		} {
			t.Run(fmt.Sprint(role, " ", fault), func(t *testing.T) {
				w := newWorldOf(t, 1, 9, cluster.Shape{Relays: 1, Gateways: 1, Groups: 1})
				old := w.nodes(func(n cluster.Node) bool { return n.Role == role })[0]
				w.off[old.Machine()] = true
				strike(w, w.awaitHeir(old).Machine())
				w.demandWhole()
			})
		}
	}
}

func TestAFullGroupIsRescuedThoughAReplacementDies(t *testing.T) {
	w := newWorld(t, 1, 9, 2)
	hosts := w.hostsOf(1)
	w.ailing = map[string]Condition{hosts[0].Name: Full, hosts[1].Name: Full, hosts[2].Name: Full}
	w.tell(protocol.DrainMachine, hosts[0].Machine())
	w.off[w.awaitHeir(hosts[0]).Machine()] = true
	w.demandWhole()
	w.demand(!slices.Contains(w.roster.Nodes, hosts[0]), "%s is still there", hosts[0].Name)
}

func TestADrainEndsThoughAZoneFellSilentDuringAHealing(t *testing.T) {
	w := newWorld(t, 1, 9, 6)
	w.off["c1"] = true
	heir := w.awaitHeir(w.on("c1")[len(w.on("c1"))-1])
	w.off["c2"], w.off["c3"] = true, true
	w.run(10 * deadAfter)
	w.demand(heir.Zone == "c" && slices.Contains(w.roster.Nodes, heir) && w.says("waits for healing to go on"), "the repair does not stand still")
	w.tell(protocol.DrainMachine, "c1")
	w.run(2 * time.Minute)
	w.demand(len(w.on("c1")) == 0, "%v are left", w.on("c1"))
}

func TestATransferIsDroppedIfItsMachineStaysSilentOrHasFilled(t *testing.T) {
	transfer := func(w *world) {
		host := w.nodes(func(n cluster.Node) bool { return n.Role == cluster.Host && n.Group == 1 && n.Zone == "c" })[0]
		to := map[bool]string{true: "c2", false: "c1"}[host.Machine() == "c1"]
		w.order(protocol.FleetRequest{Verb: protocol.TransferNodes, Transfers: []protocol.Transfer{{Node: host.Name, To: to}}})
	}
	w := newWorld(t, 1, 9, 2)
	w.off["c1"], w.off["c2"], w.off["c3"] = true, true, true
	w.run(deadAfter)
	transfer(w)
	w.run(time.Minute)
	w.demand(len(w.roster.Fleet.Transfers) == 0, "the transfer waits for a silent zone")

	w = newWorld(t, 1, 9, 2)
	transfer(w)
	round, answers := w.healer.Begin(w.now, &w.roster, protocol.Silence{}), map[string]Condition{}
	for _, name := range round.Ask {
		answers[name] = Ready
	}
	round.Measure(map[string]protocol.Disk{w.roster.Fleet.At(w.roster.Fleet.Transfers[0].To).Name: {Bytes: 1 << 30}}, nil)
	d := round.Decide(answers)
	w.demand(d.Add == nil && len(d.Fleet.Transfers) == 0, "a host is sent to a full disk: %v", d.Deeds)
}

// strikeAtRandom aims at the machines of repairs as often as at any.
func (w *world) strikeAtRandom() {
	machines := w.roster.Fleet.Machines
	m := machines[w.r.IntN(len(machines))]
	if repairs := w.roster.Fleet.Repairs; len(repairs) > 0 && w.r.IntN(2) == 0 {
		repair := repairs[w.r.IntN(len(repairs))]
		m = *w.roster.Fleet.At(w.node([]string{repair.New, repair.New, repair.Old}[w.r.IntN(3)]).Machine())
	}
	switch address := m.Address; w.r.IntN(24) {
	case 0, 1, 2:
		w.off[address] = true
	case 3:
		for _, other := range machines {
			w.off[other.Address] = w.off[other.Address] || other.Zone == m.Zone
		}
	case 4:
		w.broken[address] = true
	case 5, 6, 7:
		w.stalls[address] = hangs + stall(w.r.IntN(4))
	case 8, 9:
		w.tell(protocol.DrainMachine, address)
	case 10:
		w.killLeader()
	case 11:
		w.dropsNext = true
	case 12:
		[]map[string]bool{w.unseen, w.noAgent}[w.r.IntN(2)][address] = true
	case 13:
		for _, n := range w.on(address) {
			w.order(protocol.FleetRequest{Verb: protocol.TransferNodes, Transfers: []protocol.Transfer{{Node: n.Name, To: machines[w.r.IntN(len(machines))].Address}}})
		}
	default:
		w.mend(machines[w.r.IntN(len(machines))].Address)
	}
}

func (w *world) mend(address string) {
	w.off[address], w.broken[address], w.stalls[address] = false, false, 0
	w.tell(protocol.KeepMachine, address)
}

// No new fault comes, but some of the old ones last: a node that is stuck stays so, and machines stay dead, broken or drained as long as five are well.
// If the silent ones then hold healing up, the operator drains them, as status advises.
func TestEverySetReachesItsSizeOnceFaultsStop(t *testing.T) {
	unreached := []string{"is dead", "is being drained", "its machine is silent", "it does not start", "its disk is full", "it makes no progress", "drop the transfer"}
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorldOf(t, seed, 8+int(seed%5), cluster.Shape{Relays: 1 + int(seed%2), Gateways: 1 + int(seed/2%2), Groups: 3})
			for range 60 {
				w.strikeAtRandom()
				w.run(time.Duration(1+w.r.IntN(8)) * TickEvery)
			}
			clear(w.unseen)
			clear(w.noAgent)
			for _, i := range w.r.Perm(len(w.roster.Fleet.Machines))[:5] {
				w.mend(w.roster.Fleet.Machines[i].Address)
			}
			w.run(SilentAfter + time.Second)
			for _, m := range w.roster.Fleet.Machines {
				if w.off[m.Address] && w.says("Healing waits") {
					w.tell(protocol.DrainMachine, m.Address)
				}
			}
			for end := w.now + time.Hour; w.unfinished() != ""; w.run(10 * time.Second) {
				w.demand(w.now < end, "an hour after the last fault, %s", w.unfinished())
			}
			unreached = slices.DeleteFunc(unreached, w.did)
		})
	}
	if len(unreached) > 0 {
		t.Errorf("no seed reached %q", unreached)
	}
}

// unfinished says what keeps a set from having its size, all ready and on machines that are kept. A group without a host to copy from is excused.
func (w *world) unfinished() string {
	counts := map[layout.Set]int{}
	for _, n := range w.nodes(Replaces) {
		if n.Role == cluster.Host && w.condition(n) != Ready && !w.hasSource(n) {
			continue
		}
		isMoved := slices.ContainsFunc(w.roster.Fleet.Transfers, func(t protocol.Transfer) bool { return t.Node == n.Name })
		if counts[layout.SetOf(n)]++; w.condition(n) != Ready || isMoved || w.roster.Fleet.At(n.Machine()).Draining {
			return n.Name + " has yet to be replaced"
		}
	}
	for set, count := range counts {
		if count != w.sizes[set] {
			return fmt.Sprintf("%v has %d nodes", set, count)
		}
	}
	return ""
}
