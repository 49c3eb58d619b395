package healer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
)

func TestADeadMachinesNodesAreMadeAnewInTheirZonesAndNotBeforeTheDelay(t *testing.T) {
	w := newWorld(t, 1, 9, 30)
	w.off["a1"] = true
	w.run(deadAfter)
	w.demand(w.deeds == nil && w.says("a1 is silent"), "the healer did not wait")
	w.demandWhole()
	for _, address := range []string{"a2", "a3"} {
		hosts := slices.DeleteFunc(w.on(address), func(n cluster.Node) bool { return n.Role != cluster.Host })
		w.demand(len(hosts) == 15, "%s has %d hosts", address, len(hosts))
	}
	w.demand(w.says("Only the operator replaces sequencer-0"), "the sequencer is not mentioned")
}

func TestADeadMachinesHostsAreNotMadeAnewBesideABusyOne(t *testing.T) {
	w := newWorld(t, 1, 9, 30)
	isHost := func(n cluster.Node) bool { return n.Role == cluster.Host }
	before := w.nodes(func(n cluster.Node) bool { return isHost(n) && n.Machine() == "a2" })
	w.order(protocol.FleetRequest{Verb: protocol.TransferNodes, Busy: []protocol.BusyGroup{{Group: before[0].Group, Rate: 50_000}}})
	w.off["a1"] = true
	w.run(deadAfter)
	w.demandWhole()
	after := w.nodes(func(n cluster.Node) bool { return isHost(n) && n.Machine() == "a2" })
	w.demand(len(after) == len(before), "a2 had %d hosts, and has %d", len(before), len(after))
}

func TestTheHealerDoesNothingWhenTheFaultMayNotBeTheMachines(t *testing.T) {
	for note, fault := range map[string]func(*world){
		"all of zone b is silent":    func(w *world) { w.off["b1"], w.off["b2"], w.off["b3"] = true, true, true },
		"4 of 9 machines are silent": func(w *world) { w.off["a1"], w.off["b1"], w.off["c1"], w.off["a2"] = true, true, true, true },
		"a2 is silent":               func(w *world) { w.unseen["a2"] = true },
		"but the node answers":       func(w *world) { w.noAgent["a2"] = true },
		"paused":                     func(w *world) { w.off["a2"] = true; w.tell(protocol.PauseHealing, "") },
	} {
		w := newWorld(t, 1, 9, 6)
		fault(w)
		w.run(10 * deadAfter)
		w.demand(w.deeds == nil && w.says(note), "want nothing done, and the note %q", note)
	}
}

func TestTheLastMachineOfAZoneToComeBackGetsTheWholeDelay(t *testing.T) {
	w := newWorld(t, 1, 9, 6)
	w.off["b1"], w.off["b2"], w.off["b3"] = true, true, true
	w.run(10 * deadAfter)
	w.off["b1"] = false
	w.run(deadAfter - time.Second)
	w.demand(w.deeds == nil, "the healer did not wait")
	w.demandWhole()
}

func TestOnlyAMajorityThatNobodyContradictsCallsAMachineDead(t *testing.T) {
	silent := protocol.Silence{Silent: []string{"m1"}}
	dead := protocol.Silence{Silent: silent.Silent, Dead: silent.Silent}
	for i, others := range [][]protocol.Silence{{dead, dead}, {dead}, {dead, silent, silent}, {dead, dead, dead, {}}} {
		if got := Agree(dead, others, 5); (got.Dead != nil) != (i == 0) {
			t.Errorf("with %v, the leader concludes %v", others, got)
		}
	}
}

func TestANewLeaderNeedNotCountAgain(t *testing.T) {
	w := newWorld(t, 1, 9, 6)
	w.off["a2"] = true
	w.run(deadAfter)
	w.killLeader()
	w.run(SilentAfter + time.Second)
	w.demand(w.did("a2 is dead"), "the healer waits")
}

func TestGroupsWithTheFewestCopiesGoFirst(t *testing.T) {
	w := newWorld(t, 1, 11, 60)
	w.off["a1"], w.off["c2"] = true, true
	for len(w.deeds) == 0 {
		w.tick()
	}
	for _, repair := range w.roster.Fleet.Repairs {
		old := w.nodes(func(n cluster.Node) bool { return n.Name == repair.Old })[0]
		left := w.nodes(func(n cluster.Node) bool { return layout.SetOf(n) == layout.SetOf(old) && w.condition(n) == Ready })
		w.demand(len(left) <= 1, "%s goes first, with %d copies left", old.Name, len(left))
	}
}

func TestAMachineThatComesBackKeepsWhatItHasLeft(t *testing.T) {
	w := newWorld(t, 1, 9, 30)
	before := slices.Clone(w.roster.Nodes)
	for w.off["a2"] = true; len(w.deeds) == 0; {
		w.tick()
	}
	w.off["a2"] = false
	w.demandWhole()
	w.demand(slices.Equal(before, w.roster.Nodes), "the nodes have changed")
}

func TestGroupsWithoutACopyAreLeftAloneAndHoldNoOtherUp(t *testing.T) {
	w := newWorld(t, 1, 9, 60)
	for i, n := range w.roster.Nodes { // half of the groups are on a1, b1 and c1, and the others have one host there
		if address := n.Zone + "1"; n.Role == cluster.Host && !n.Archive {
			if n.Group >= 30 && n.Zone != "a" {
				address = n.Zone + "2"
			}
			w.roster.Nodes[i].Addr, w.roster.Nodes[i].Ops = fmt.Sprint(address, ":", 10000+i), fmt.Sprint(address, ":", 20000+i)
		}
	}
	w.off["a1"], w.off["b1"], w.off["c1"] = true, true, true
	lost := w.nodes(func(n cluster.Node) bool {
		return n.Role == cluster.Host && !n.Archive && w.off[n.Machine()] && !w.isCovered(n)
	})
	w.demand(len(lost) > 3*lookAhead, "only %v are lost", lost)
	w.demandWhole()
	for _, n := range lost {
		w.demand(!w.did(n.Name+","), "%s was touched", n.Name)
	}
	w.demand(w.says("no host of its group is ready"), "the operator is not told")
}

func TestANodeThatDoesNotStartIsMadeElsewhere(t *testing.T) {
	w := newWorld(t, 1, 9, 6)
	w.off["a1"], w.broken["a2"] = true, true
	w.demandWhole()
	w.demand(w.did("it does not start"), "no node was tried on the broken machine")
}

func TestADrainStopsAGatewayBeforeItIsRemovedAndGoesOnWhileAZoneIsAway(t *testing.T) {
	w := newWorld(t, 1, 9, 6)
	gateway := w.nodes(func(n cluster.Node) bool { return n.Role == cluster.Gateway && n.Zone != "b" })[0]
	w.off["b1"], w.off["b2"], w.off["b3"] = true, true, true
	w.run(deadAfter)
	w.tell(protocol.DrainMachine, gateway.Machine())
	w.run(time.Minute)
	w.demand(len(w.on(gateway.Machine())) == 0 && w.did("stop "+gateway.Name) && !w.did("dead"), "the drain went wrong")
}

func TestAGatewayRunsAgainIfItsReplacementDiesWhileItStops(t *testing.T) {
	w := newWorld(t, 1, 9, 1)
	old := w.nodes(func(n cluster.Node) bool { return n.Role == cluster.Gateway })[0]
	for w.tell(protocol.DrainMachine, old.Machine()); !w.did("stop " + old.Name); {
		w.tick()
	}
	for _, other := range w.nodes(func(n cluster.Node) bool { return n.Role == cluster.Gateway && n != old }) {
		w.off[other.Machine()] = true
	}
	w.tick()
	w.demand(w.condition(old) == Ready, "no gateway runs")
}

func TestCopiesThatNeverEndHoldTheOthersUpOnlyForAWhile(t *testing.T) {
	w := newWorld(t, 1, 12, 30)
	for w.off["a1"] = true; len(w.deeds) == 0; {
		w.tick()
	}
	for _, repair := range w.roster.Fleet.Repairs {
		w.lacks[repair.New] = endless
	}
	stuck := len(w.roster.Fleet.Repairs)
	w.tick()
	w.now += copyPatience
	w.run(time.Minute)
	w.demand(stuck == atOnce && len(w.on("a1")) == stuck, "%v are left, beside %d copies that are stuck", w.on("a1"), stuck)
}

func TestManyCopiesThatEndAtOnceAreTakenUpAFewAtATime(t *testing.T) {
	w := newWorld(t, 1, 21, 90)
	for w.off["a1"] = true; len(w.roster.Fleet.Repairs) <= atOnce; w.tick() {
		for _, repair := range w.roster.Fleet.Repairs {
			if w.lacks[repair.New] < endless/2 { // from there it makes progress, and so is not given up
				w.lacks[repair.New] = endless
			}
		}
		w.now += copyPatience / 4
	}
	clear(w.lacks)
	w.demandWhole()
}

// Two drains that plan at the same moment choose the same name. Each would then remove its own sequencer.
func TestOneNodeNeverReplacesTwo(t *testing.T) {
	w := newWorld(t, 1, 6, 1)
	grant := func(address, replaces string) protocol.FleetRequest {
		return protocol.FleetRequest{Verb: protocol.GrantToNode, Machine: cluster.Machine{Address: address}, Grant: protocol.Grant{Node: "sequencer-3", Replaces: replaces}}
	}
	w.order(grant("a2", "sequencer-0"))
	w.order(grant("a2", "sequencer-0"))
	for _, address := range []string{"a2", "b2"} {
		if _, _, err := Obey(&w.roster, new(grant(address, "sequencer-1"))); err == nil {
			t.Errorf("on %s, sequencer-3 may replace sequencer-1 too", address)
		}
	}
}

// BenchmarkARound is the leader's work in each second while one of 136 machines is silent, with 1,200 hosts.
func BenchmarkARound(b *testing.B) {
	w := newWorld(b, 1, 136, 400)
	for b.Loop() {
		w.healer.Begin(0, &w.roster, protocol.Silence{Silent: []string{"m1"}}).Decide(nil)
	}
}

// Each step of a healing, and of a drain, is followed by each kind of death.
func TestAnythingMayDieAtAnyStep(t *testing.T) {
	for name, begin := range map[string]func(*world){
		"heal":  func(w *world) { w.off["a1"] = true; w.run(deadAfter + SilentAfter - time.Second) },
		"drain": func(w *world) { w.tell(protocol.DrainMachine, "a1") },
	} {
		deaths := map[string]func(*world){
			"leader":               (*world).killLeader,
			"leader before saving": func(w *world) { w.dropsNext = true; w.tick(); w.killLeader() },
			"none, and a1 returns": func(w *world) { w.off["a1"] = false },
		}
		for _, address := range []string{"a1", "a2", "a3", "b1", "c2"} {
			deaths[address] = func(w *world) { w.off[address] = true }
			deaths[address+" briefly"] = func(w *world) { w.off[address] = true; w.run(deadAfter + 4*time.Second); w.off[address] = false }
		}
		for victim, die := range deaths {
			t.Run(name+"/"+victim, func(t *testing.T) {
				for steps, ended := 0, false; !ended; steps++ {
					w := newWorld(t, 1, 9, 8)
					begin(w)
					w.run(time.Duration(steps) * TickEvery)
					ended = len(w.on("a1")) == 0
					die(w)
					w.demandWhole()
				}
			})
		}
	}
}

func TestRandomFaultsAndOrders(t *testing.T) {
	unreached := []string{"is back", "is ready in its place", "is dead", "is being drained", "stop gateway", "the operator moves it", "drop the transfer"}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, 7+int(seed%6), 8)
			draw := func() string { return w.roster.Fleet.Machines[w.r.IntN(len(w.roster.Fleet.Machines))].Address }
			for range 400 {
				switch address := draw(); w.r.IntN(60) {
				case 0, 1:
					w.off[address] = true
				case 2, 3, 4, 5, 6, 7, 8:
					w.off[address] = false
					delete(w.noAgent, address)
					w.tell(protocol.KeepMachine, address)
				case 9:
					w.killLeader()
				case 10:
					w.dropsNext = true
				case 11:
					[]map[string]bool{w.unseen, w.noAgent}[w.r.IntN(2)][address] = true
				case 12:
					w.tell(protocol.DrainMachine, address)
				case 13:
					w.tell(protocol.PauseHealing, "")
				case 14, 15, 16, 17, 18:
					w.tell(protocol.ResumeHealing, "")
				case 19:
					for _, n := range w.on(address) {
						w.order(protocol.FleetRequest{Verb: protocol.TransferNodes, Transfers: []protocol.Transfer{{Node: n.Name, To: draw()}}})
					}
				}
				w.tick()
			}
			clear(w.off)
			clear(w.noAgent)
			clear(w.unseen)
			for _, m := range w.roster.Fleet.Machines[1:] {
				w.tell(protocol.KeepMachine, m.Address)
			}
			w.tell(protocol.ResumeHealing, "")
			w.off[draw()] = true
			w.demandWhole()
			unreached = slices.DeleteFunc(unreached, w.did)
		})
	}
	if len(unreached) > 0 {
		t.Errorf("no seed reached %q", unreached)
	}
}

func TestOrdersThatWouldMisleadThePlannerAreRefused(t *testing.T) {
	w := newWorld(t, 1, 6, 2)
	invitation := func(name, address, zone string) protocol.FleetRequest {
		return protocol.FleetRequest{Verb: protocol.InviteMachine, Machine: cluster.Machine{Name: name, Address: address, Zone: zone}}
	}
	w.order(invitation("m7", "d1", "d"))
	w.tell(protocol.ForgetMachine, "d1")
	for why, request := range map[string]protocol.FleetRequest{
		"a removed machine's name":   invitation("m7", "d2", "d"),
		"a second name":              invitation("m8", "A1", "a"),
		"another zone":               invitation("m1", "a1", "b"),
		"a zone's second spelling":   invitation("m8", "a3", "A"),
		"a machine that has nodes":   {Verb: protocol.ForgetMachine, Machine: cluster.Machine{Address: "a1"}},
		"a delay within a heartbeat": {Verb: protocol.SetDeadAfter, DeadAfterMs: 1},
		"a sequencer's transfer":     {Verb: protocol.TransferNodes, Transfers: []protocol.Transfer{{Node: "sequencer-0", To: "a2"}}},
	} {
		if _, _, err := Obey(&w.roster, &request); err == nil {
			t.Errorf("%s was taken", why)
		}
	}
}
