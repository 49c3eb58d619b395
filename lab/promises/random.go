package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/workload"
)

// In the scenario "random", the seed draws the network's shape, a workload, and some rounds of faults.
// Each round begins with every node ready, and is a script, or else brief mishaps of several roles at once.

var (
	briefMishaps = map[string][]mishap{
		"kill": {killed, killed, killed, killedTwice}, "pause": {paused}, "slow": {fitful(paused, 45*time.Millisecond, 5*time.Millisecond)},
		"isolate": {cutOff, cutOff, deaf, unheard}, "power-loss": {powerless}, "full-disk": {diskFull, restartedOnFullDisk},
		"wipe": {wiped}, "old-disk": {justRolledBack}, "bit-flip": {damaged},
	}
	// Troubles go with mishaps.
	troubles = map[string]func(*stage) func(){"partition": partition, "clock": clockJump}
	scripts  = map[string]func(*stage){
		"everything": func(s *stage) { s.strike(s.everything(), pick(s.r, []mishap{killed, paused}), s.briefly()) },
		"blackout":   func(s *stage) { s.strike(s.everything(), powerless, s.briefly()) },
		"outage":     func(s *stage) { s.calm(); s.takeDown(s.r.IntN(groups), 0) },
		"lone-entry": loneEntry, "move": moveAndReturn, "replace": replaceOne, "restore": restoreOne, "kill-writer": killWriter, "store-away": storeAway,
		"gateway-void": gatewayVoid, "lane-in-flight": laneInFlight, "lane-backlog": laneBacklog,
		"forget": func(s *stage) {
			s.copyDisks(s.role(cluster.Sequencer)...)
			s.forget(s.r.IntN(2), 0.5, func() { s.rest(2) })
		},
		"stale-host": func(s *stage) {
			g := s.r.IntN(groups)
			hosts := s.some(3, s.group(g))
			s.strike(minor(hosts[0]), terminated, 0) // so that the copy has a whole state
			s.copyDisks(hosts[0])
			s.rest(0.3 + s.r.Float64()/2)
			s.staleHost(g, hosts, s.r.IntN(3) == 0, pick(s.r, []launch.Action{launch.Kill, launch.Kill, launch.Pause}), awaitsReplicas+1+s.r.Float64())
		},
	}
	// These take longer. Unless they are asked for, a run of four rounds or more ends with a lasting fault, and half of those with a procedure.
	lastingFaults = map[string]func(*stage){"hanging-disk": hangingDisk, "partial-cut": partialCut, "long-outage": longOutage}
	procedures    = map[string]func(*stage){
		"each-disk": func(s *stage) { s.replaceDisks(pick(s.r, s.keepers()), s.r) },
		"flip-replace": func(s *stage) {
			names := pick(s.r, s.keepers())
			s.strike(minor(names[0]), damaged, s.r.Float64())
			s.replaceDisks(names[1:], s.r)
		},
		"before-change": func(s *stage) {
			name := pick(s.r, s.keepers())[0]
			s.copyDisks(name)
			if replaceOne(s); slices.Contains(s.names(nil), name) {
				s.strike(minor(name), rolledBack, 0)
			}
		},
	}
)

// allowed returns the names that are wanted, or all if wanted is nil.
func allowed[T any](all map[string]T, wanted []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return wanted != nil && !slices.Contains(wanted, name) })
}

func faultNames() []string {
	return slices.Concat(allowed(briefMishaps, nil), allowed(troubles, nil), allowed(scripts, nil), allowed(lastingFaults, nil), allowed(procedures, nil))
}

// drawRounds returns the name of each round's script. A round of mishaps has an empty name.
func drawRounds(seed uint64, n int, wanted []string) (rounds []string) {
	r, names := rand.New(rand.NewPCG(seed, 2)), allowed(scripts, wanted)
	if wanted != nil {
		names = slices.Concat(names, allowed(lastingFaults, wanted), allowed(procedures, wanted))
	}
	for range n {
		if len(names) == len(wanted) || len(names) > 0 && r.IntN(5) < 2 {
			rounds = append(rounds, pick(r, names))
		} else {
			rounds = append(rounds, "")
		}
	}
	if wanted == nil && n >= 4 {
		if rounds = append(rounds, pick(r, allowed(lastingFaults, nil))); r.IntN(2) == 0 {
			rounds = append(rounds, pick(r, allowed(procedures, nil)))
		}
	}
	return rounds
}

// drawScenario fills in a random scenario for a seed.
func drawScenario(sc scenario, seed uint64, n int, wanted []string) scenario {
	rounds := drawRounds(seed, n, wanted)
	shape := cluster.Shape{Sequencers: 3, Gateways: 2, Lanes: int(seed % 3), Groups: groups, Replicas: 3, History: 1 + int(seed/3%3)}
	if seed%7 == 0 {
		shape.Sequencers, shape.Gateways = 5, 3
	}
	sc.shape = func(r *rand.Rand) cluster.Shape { shape.Relays = r.IntN(3) / 2; return shape }
	sc.sharesStore, sc.retention = shape.History < 3, long
	if slices.ContainsFunc(rounds, func(name string) bool { return name == "long-outage" || name == "kill-writer" || name == "store-away" }) {
		sc.retention = short
	}
	sc.clients.probes = true
	sc.clients.workload = workload.Config{Workload: []string{"steady", "hot-pool", "dynamic"}[seed%3], Attack: map[uint64]workload.Attack{
		3: {Kind: "scatter", Rate: 5, At: time.Second, For: 3 * time.Second},
		6: {Kind: "burn", Rate: 2, At: time.Second, For: 3 * time.Second},
		9: {Kind: "overload", Rate: 1000, At: time.Second, For: time.Second},
	}[seed%10]}
	sc.script = func(s *stage) {
		if s.play(rounds, wanted); n > 0 && s.record.Counts[heldVoids] == 0 {
			s.strikeVoid(wanted)
		}
	}
	return sc
}

func (s *stage) play(rounds, wanted []string) {
	for _, name := range rounds {
		s.rest(0.1 + 0.4*s.r.Float64())
		if name == "" {
			s.disturb(wanted)
		}
		for _, table := range []map[string]func(*stage){scripts, lastingFaults, procedures} {
			if script := table[name]; script != nil && s.ctx.Err() == nil {
				script(s)
			}
		}
		s.awaitReady(s.names(nil)...)
	}
}

// briefly draws a fault's length in seconds.
func (s *stage) briefly() float64 { return 0.1 + 1.9*s.r.Float64() }

func (s *stage) everything() Fault { return major(s.names(nil)...) }

// disturb lets troubles, and up to one mishap for each role, begin within a second.
func (s *stage) disturb(wanted []string) {
	var strikes []func()
	names := allowed(briefMishaps, wanted)
	for _, name := range allowed(troubles, wanted) {
		if s.r.IntN(4) == 0 || len(names) == 0 {
			strikes = append(strikes, troubles[name](s))
		}
	}
	sure := pick(s.r, []cluster.Role{cluster.Sequencer, cluster.Host})
	for _, role := range cluster.NodeRoles {
		nodes := s.role(role)
		if role == cluster.Host {
			nodes = s.group(s.r.IntN(groups))
		}
		if len(names) > 0 && len(nodes) > 0 && (role == sure || s.r.IntN(2) == 0) {
			m := pick(s.r, briefMishaps[pick(s.r, names)])
			strikes = append(strikes, s.later(s.victims(role, nodes, m), m, s.briefly()))
		}
	}
	together(strikes...)
}

// victims draws some of a role's nodes, or of a group's hosts. It keeps to the fault model.
func (s *stage) victims(role cluster.Role, nodes []string, m mishap) Fault {
	most := len(nodes)
	switch {
	case role == cluster.Sequencer && s.r.IntN(2) == 0:
		return major(s.leader()...)
	case m.what == damaged.what, m.forgets && role == cluster.History: // damage may lie unnoticed into later rounds
		most = 1
	case m.forgets && role == cluster.Sequencer:
		most = (most - 1) / 2
	case m.forgets && role == cluster.Host:
		most--
	}
	return major(s.some(1+s.r.IntN(most), nodes)...)
}

var (
	restartedOnFullDisk = mishap{what: "killed, and started on a full disk", do: func(s *stage, names []string, d time.Duration) {
		together(func() { diskFull.do(s, names, d) }, func() { s.wait(d / 2); s.do(launch.Kill, names...) })
	}}
	justRolledBack = mishap{what: "given a disk that is a moment old", forgets: true, do: func(s *stage, names []string, d time.Duration) {
		s.copyDisks(names...)
		s.wait(d)
		rolledBack.do(s, names, 0)
	}}
)

// cutAnyWay draws which ways are cut.
func (s *stage) cutAnyWay(others []string) mishap {
	way := s.r.IntN(4)
	m := parted(fmt.Sprint([]string{"not heard by ", "deaf to ", "cut off from ", "cut off from "}[way], others), others, way != 1, way != 0, false)
	loses := func(role cluster.Role) bool { return len(without(s.role(role), others...)) < len(s.role(role)) }
	m.losesLog, m.losesGateways = loses(cluster.Sequencer), loses(cluster.Gateway)
	return m
}

// partition leaves some nodes in reach of both sides.
func partition(s *stage) func() {
	all := s.some(len(s.names(nil)), s.names(nil))
	side := 1 + s.r.IntN(len(all)-1)
	bridges := s.r.IntN(1 + (len(all)-side)/2)
	return s.later(major(all[:side]...), s.cutAnyWay(all[side+bridges:]), s.briefly())
}

func clockJump(s *stage) func() {
	by := pick(s.r, []time.Duration{time.Second, 30 * time.Second, 2 * time.Hour}) * pick(s.r, []time.Duration{1, -1})
	return s.later(minor(pick(s.r, [][]string{s.leader(), s.role(cluster.Sequencer)})...), clockOff(by), s.briefly())
}

// calm waits until earlier faults are no excuse any more.
func (s *stage) calm() {
	s.state.Lock()
	mendedAt := s.mendedAt
	s.state.Unlock()
	s.wait(time.Until(mendedAt.Add(aftermath)))
}

// takeDown has a group away for some seconds longer than the others may wait.
func (s *stage) takeDown(g int, seconds float64) {
	f, m := s.down(g), pick(s.r, []mishap{paused, killed, cutOff, s.cutFrom("the log", cluster.Sequencer, cluster.Relay)})
	f.Notice, f.Grace = outageNotice, outageGrace
	s.strike(f, m, (f.Notice+f.Grace).Seconds()+0.5+seconds)
}

// longOutage keeps a group down until every relay has pruned the time at which it went.
func longOutage(s *stage) {
	operator := s.dial()
	defer operator.Close()
	s.calm()
	head, err := operator.Latest(s.ctx)
	if s.check(err); err != nil {
		return
	}
	together(func() { s.takeDown(s.r.IntN(groups), s.outlasting()) }, func() {
		s.rest(s.outlasting() + 2)
		for _, relay := range operator.Relays() {
			if _, err := protocol.Block.Call(s.ctx, relay.Peer, &protocol.BlockRequest{Number: head.Block + 1}); rpc.CodeOf(err) != rpc.Pruned {
				s.check(fmt.Errorf("%s did not prune the log while a group was down: %v", relay.Name, err))
			}
		}
	})
}

// outlasting is the seconds after which all that could be pruned has been. Relays prune a whole era at a time, and some seconds late.
func (s *stage) outlasting() float64 { return 2.5 * s.record.Retention.Seconds() }

// bearable draws nodes that the network must do without. A node that is only partly there takes seconds to notice.
func (s *stage) bearable() (f Fault) {
	s.calm()
	roles := slices.DeleteFunc(slices.Clone(cluster.NodeRoles), func(role cluster.Role) bool { return len(s.role(role)) == 0 })
	switch role, g := pick(s.r, append(roles, cluster.Sequencer, cluster.Host)), s.r.IntN(groups); {
	case role == cluster.Sequencer && s.r.IntN(3) > 0:
		f = minor(s.leader()...)
	case role == cluster.Host && s.r.IntN(3) == 0:
		f = s.down(g)
	case role == cluster.Host:
		f = minor(s.some(1+s.r.IntN(2), s.group(g))...)
	default:
		f = minor(s.some(1, s.role(role))...)
		f.NoHistory = role == cluster.History && len(s.role(role)) == 1 && s.record.Retention < long
	}
	f.Notice, f.Grace = 4*time.Second, 6*time.Second
	return f
}

func hangingDisk(s *stage) {
	s.strike(s.bearable(), pick(s.r, []mishap{hanging(false), hanging(true), hangingOn("reads", false, true)}), 10.5)
}

// partialCut takes the links to one role, or to half of all nodes.
func partialCut(s *stage) {
	f := s.bearable()
	var others []string
	for len(others) == 0 {
		if others = s.role(pick(s.r, cluster.NodeRoles)); s.r.IntN(3) == 0 {
			others = s.some(len(s.names(nil))/2, s.names(nil))
		}
		others = without(others, f.Nodes...)
	}
	s.strike(f, s.cutAnyWay(others), 10.5)
}

// moveAndReturn takes a busy contract to another group and home again, mostly amid mishaps.
func moveAndReturn(s *stage) {
	contract := pick(s.r, []common.Address{pick(s.r, s.knots[:]), s.mints[0], s.tokenA, s.pool})
	span := entry.Range{First: contract, Last: contract}
	if s.r.IntN(2) == 0 { // with its neighbours, which every group has to be searched for
		span.First[19], span.Last[19] = 0, 0xff
	}
	for _, to := range []int{groupOf(contract) + 1 + s.r.IntN(groups-1), groupOf(contract)} {
		var moving sync.WaitGroup
		if moving.Go(func() { s.moveRange(span, contract, to%groups, false) }); s.r.IntN(4) > 0 {
			s.disturb(nil)
		}
		moving.Wait()
	}
}

func replaceOne(s *stage) {
	old := pick(s.r, slices.Concat(s.leader(), s.some(1, s.role(cluster.Sequencer)), s.some(1, s.role(cluster.Host))))
	s.replace(old, fmt.Sprint("heir-", s.r.Uint32()), s.r.IntN(2) == 0)
}

func restoreOne(s *stage) {
	g := s.r.IntN(groups)
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.operated("K1", s.backUp(ctx, backup.Schedule{Groups: []entry.Group{entry.Group(g)}}), "a backup of one group")
	s.rest(s.briefly())
	s.restore(g, 0)
}

// killWriter strikes whichever history node seals, again and again. Then it leaves all of them dead for longer than the retention.
func killWriter(s *stage) {
	all := s.role(cluster.History)
	for range 3 {
		i := slices.IndexFunc(s.do(launch.Status, all...), func(p launch.Process) bool { return metric(p, "weft_history_writing") == 1 })
		s.strike(Fault{Class: tolerated, Nodes: all[max(i, 0):][:1], NoHistory: len(all) == 1}, pick(s.r, []mishap{killed, powerless}), s.briefly())
		s.rest(s.briefly())
	}
	s.during(Fault{What: "history is dead for longer than the retention", Class: tolerated, Nodes: all, NoHistory: true}, func() {
		s.do(launch.Kill, all...)
		s.outlastRelays()
		s.start(all...)
	}, all...)
}

// outlastRelays waits until relays could have pruned the present, and have dropped it from their memory too.
func (s *stage) outlastRelays() {
	const batchesInMemory = 2048
	operator := s.dial()
	defer operator.Close()
	began, err := operator.Latest(s.ctx)
	s.check(err)
	s.rest(s.outlasting())
	s.until("the log had grown by what relays keep in memory", func(int) bool {
		s.rest(0.5)
		head, err := operator.Latest(s.ctx)
		return err == nil && head.Seq > began.Seq+batchesInMemory
	})
}

// storeAway hides history's folders for longer than the retention, as a lost mount would, and may restart the nodes meanwhile.
func storeAway(s *stage) {
	nodes, folders := s.role(cluster.History), []string{filepath.Join(s.dir, s.network.File.History.Store)}
	if s.network.File.History.Store == "" {
		folders = nil
		for _, name := range nodes {
			folders = append(folders, filepath.Join(s.disk(name), history.OwnStore))
		}
	}
	hidden := func(i int) string { return filepath.Join(s.dir, fmt.Sprint("away-", i)) }
	s.during(Fault{What: "history's store is away", Class: tolerated, Nodes: nodes, NoHistory: true}, func() {
		for i, folder := range folders {
			s.check(os.Rename(folder, hidden(i)))
		}
		restarts := s.r.IntN(2) == 0
		if restarts {
			killed.do(s, nodes, time.Second)
		}
		if s.outlastRelays(); restarts { // a process that may lose power has to begin with all its files
			s.do(launch.Kill, nodes...)
		}
		for i, folder := range folders {
			s.check(os.Rename(hidden(i), folder))
		}
		s.start(nodes...)
	}, nodes...)
}

// allAtOnce has a team over its quota, beside a fixed row of faults with an upgrade in it.
func allAtOnce(s *stage) {
	const gasPerSecond = 2_000_000
	key := s.addTenant(gasPerSecond, true)
	old, empty := []string{"sequencer-1", "relay-0", "history-0", "host-1-0", "host-2-1"}, []string{"sequencer-2", "history-1", "host-0-0", "host-3-1"}
	together(func() { s.overspend(key, gasPerSecond, 80, true) }, func() {
		s.copyDisks(old...)
		s.strike(s.down(1), paused, 8)
		s.rest(4)
		s.strike(s.down(2), killed, 8)
		s.strike(major(s.lane()...), killed, 3)
		s.strike(major(s.lane()...), paused, 5)
		s.strike(major(append(s.lane(), s.leader()...)...), killed, 3)
		s.strike(major(empty...), wiped, 0)
		s.strike(major(old...), rolledBack, 0)
		s.strike(major(s.leader()...), paused, 3)
		s.install(true, s.names(nil)...)
		s.during(Fault{What: "the log switches to the next rules", Class: tolerated}, func() { s.operated("K6", s.switchRules(), "the switch") })
		together(s.later(major("host-1-0", "history-0"), rolledBack, 0), s.later(major(s.lane()...), killed, 3))
		s.strike(s.everything(), killed, 1)
	})
}
