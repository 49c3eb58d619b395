package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	agent "weft.dev/weft/internal/ops/machine"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/sequencer/healer"
	"weft.dev/weft/lab/fault"
)

// In these scripts each machine is a loopback address and a folder, and its agent runs whatever the log assigns to it.

// wideVariable is set for the nodes of a wide scenario.
const wideVariable = "PROMISES_WIDE"

// widen has a gateway or a lane count on ten cores, so that on these machines it has two shards, or three loops.
// In other scenarios a gateway has a single shard, since it shares four cores with every node.
func widen(self cluster.Node) {
	if os.Getenv(wideVariable) == "true" && (self.Role == cluster.Gateway || self.Role == cluster.Lane) {
		runtime.GOMAXPROCS(10)
	}
}

// A site is one such machine.
type site struct {
	config launch.Config
	*launch.Control
	stop func() // leaves its folder as a loss of all its processes would
}

// launchMachines gives each of three zones a machine for a sequencer and a gateway, whose address the clients keep, and two for the other nodes.
func (s *stage) launchMachines(file *cluster.File, shape cluster.Shape, config launch.Config) (err error) {
	list, subnet := "", fmt.Sprintf("127.%d.%d.", 200+rand.IntN(50), rand.IntN(250))
	for i := range 9 {
		list += fmt.Sprintf("%s%d zone=zone-%d %s\n", subnet, i+1, i%3, []string{"sequencer gateway", "host relay lane forerunner history"}[min(i/3, 1)])
	}
	if file.Machines, err = deploy.ParseMachines(list); err != nil {
		return err
	}
	if file.Nodes, err = deploy.Place(file.Machines, shape, layout.Ports{Base: 28100, RPC: 28545}); err != nil {
		return err
	}
	if err := deploy.Write(s.dir, file); err != nil {
		return err
	}
	s.network, s.sites = &devnet.Network{Control: &launch.Control{ClusterFile: devnet.ClusterFile(s.dir)}, File: file}, map[string]*site{}
	for _, m := range file.Machines {
		config.Machine, config.Dir = m.Address, filepath.Join(s.dir, "machines", m.Address)
		config.ClusterFile = devnet.ClusterFile(config.Dir)
		s.sites[m.Address] = &site{config: config, stop: func() {}}
		err = errors.Join(err, os.MkdirAll(filepath.Join(s.dir, "logs"), 0o755), os.Symlink("../../logs", filepath.Join(config.Dir, "logs")), s.sites[m.Address].boot())
	}
	return err
}

// boot returns once the machine has started its nodes.
func (m *site) boot() error {
	launcher, err := launch.Lock(m.config)
	if err == nil {
		m.Control, err = launcher.Listen()
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	started := make(chan error, 2)
	running.Go(func() {
		err := agent.Run(ctx, launcher, io.Discard, func() { started <- nil })
		if started <- err; errors.Is(err, agent.ErrRestart) {
			launcher.Stop()
			_ = m.boot() // or else the restart never ends
		}
	})
	m.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		launcher.CutPower()
	})
	return <-started
}

// doOnMachines is Control.Do for nodes of several launchers.
func (s *stage) doOnMachines(action launch.Action, names []string) (all []launch.Process) {
	for address, m := range s.sites {
		for _, name := range s.on(address) {
			if slices.Contains(names, name) {
				processes, err := m.Do(context.WithoutCancel(s.ctx), action, name)
				s.check(err)
				all = append(all, processes...)
			}
		}
	}
	return all
}

func (s *stage) on(address string) []string {
	return s.names(func(n cluster.Node) bool { return n.Machine() == address })
}

func (s *stage) machineOf(name string) (address string) {
	for address := range s.sites {
		if slices.Contains(s.on(address), name) {
			return address
		}
	}
	panic(name + " is on no machine")
}

// awaitRoster looks at the log's roster until it is as wanted.
func (s *stage) awaitRoster(ctx context.Context, e *membership.Editor, isWanted func(*protocol.Roster) bool) error {
	for ; ctx.Err() == nil; s.wait(50 * time.Millisecond) {
		if now, err := e.Fleet(ctx); err != nil || isWanted(&now.Roster) {
			return err
		}
	}
	return ctx.Err()
}

// checkWhole wants as many nodes of each kind as at first, and no two replicas on a machine.
func (s *stage) checkWhole(nodes []cluster.Node) error {
	lacking := map[layout.Set]int{}
	for _, n := range s.network.File.Nodes {
		lacking[layout.SetOf(n)]++
	}
	for _, n := range nodes {
		lacking[layout.SetOf(n)]--
	}
	for set, count := range lacking {
		if crowds := cluster.Crowds(nodes); count != 0 || len(crowds) > 0 {
			return fmt.Errorf("%v lacks %d nodes, and these share machines: %v", set, count, crowds)
		}
	}
	return nil
}

func isRepairing(r *protocol.Roster) bool { return len(r.Fleet.Repairs) > 0 }

// loseMachine stops a machine, does something else once the healer has begun, and waits until the network is whole.
func (s *stage) loseMachine(address, what string, returns bool, meanwhile func()) {
	m := s.sites[address]
	s.edit(Fault{What: fmt.Sprint(s.on(address), " ", what), Class: tolerated, Nodes: s.on(address), Forgets: true}, func(ctx context.Context, e *membership.Editor) error {
		_, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.SetDeadAfter, DeadAfterMs: 4000})
		m.stop()
		if err = errors.Join(err, s.awaitRoster(ctx, e, isRepairing)); err != nil {
			return err
		}
		if meanwhile(); returns {
			err = m.boot()
		} else {
			err = os.RemoveAll(filepath.Join(m.config.Dir, "nodes"))
		}
		err = errors.Join(err, s.awaitRoster(ctx, e, func(r *protocol.Roster) bool {
			isLeft := func(n cluster.Node) bool { return n.Machine() == address && healer.Replaces(n) }
			return !isRepairing(r) && (returns || !slices.ContainsFunc(r.Nodes, isLeft))
		}), s.checkWhole(e.File.Nodes))
		if err == nil && !returns {
			err = e.Drain(ctx, address, false) // for its history node
		}
		return err
	})
	s.awaitReady(s.names(nil)...)
	s.rest(2)
}

func healing(s *stage) {
	s.rest(12) // so that the beginning has been pruned
	s.loseMachine(s.machineOf(s.group(0)[0]), "are away until the healer has begun", true, func() {})
	m, after := pick(s.r, []mishap{killed, paused, cutOff}), s.r.Float64()
	s.loseMachine(s.machineOf(s.role(cluster.Relay)[0]), "are destroyed", false, func() { s.rest(after); s.strike(minor(s.leader()...), m, 2) })
	s.loseMachine(s.machineOf(s.role(cluster.Lane)[0]), "are destroyed", false, func() {})
}

// brokenDisk leaves a host to the healer, and then restarts the network around a dead node that is never healed.
func brokenDisk(s *stage) {
	broken := s.some(1, s.role(cluster.Host))
	s.edit(Fault{What: broken[0] + " can't write any more", Class: tolerated, Nodes: broken, Silent: true}, func(ctx context.Context, e *membership.Editor) error {
		_, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.SetDeadAfter, DeadAfterMs: 20_000})
		s.excuse(broken, true)
		s.board.Set(broken, func(c *fault.Condition) { c.DiskFull = true })
		s.do(launch.Kill, broken...)
		s.do(launch.Start, broken...)
		return errors.Join(err, s.awaitRoster(ctx, e, func(r *protocol.Roster) bool { return slices.Contains(r.Retired, broken[0]) }), s.checkWhole(e.File.Nodes))
	})
	dead := s.role(cluster.History)[2]
	s.edit(Fault{What: "each machine restarts in turn, without " + dead, Class: tolerated, Nodes: s.names(nil), Drains: true}, func(ctx context.Context, e *membership.Editor) error {
		s.do(launch.Kill, dead)
		defer s.do(launch.Start, dead)
		return e.Restart(ctx, false, dead)
	})
}

// upkeep balances the groups by their load, and then restarts each machine in turn.
func upkeep(s *stage) {
	byLoad := membership.Load
	byLoad.Least = 1
	s.regroup("the groups are balanced", func(ctx context.Context, e *membership.Editor) error { return e.Balance(ctx, byLoad, false) })
	operator := s.dial()
	defer operator.Close()
	_, err := operator.Latest(s.ctx) // which brings the placement up to date
	s.check(err)
	s.record.count("ranges that a balance moved", len(operator.Placement().Placements()))
	s.edit(Fault{What: "each machine restarts in turn", Class: tolerated, Nodes: s.names(nil), Drains: true}, func(ctx context.Context, e *membership.Editor) error {
		return e.Restart(ctx, false)
	})
}

func draining(s *stage) {
	s.rest(12)
	drain := func(address string) {
		s.edit(Fault{What: fmt.Sprint(s.on(address), " are drained"), Class: tolerated, Nodes: s.on(address)}, func(ctx context.Context, e *membership.Editor) error {
			interrupted, cancel := context.WithTimeout(ctx, time.Duration(s.record.Seed%8)*time.Second/2)
			defer cancel()
			_ = e.Drain(interrupted, address, false) // the operator runs it again
			err := e.Drain(ctx, address, false)
			_, keeping := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.KeepMachine, Machine: cluster.Machine{Address: address}})
			return errors.Join(err, keeping, s.checkWhole(e.File.Nodes))
		})
	}
	for _, role := range []cluster.Role{cluster.Relay, cluster.Lane, cluster.History} {
		address, m, after := s.machineOf(s.role(role)[0]), pick(s.r, []mishap{killed, paused, cutOff}), 3*s.r.Float64()
		together(
			func() { drain(address) },
			func() { s.rest(after); s.strike(minor(s.leader()...), m, 2) },
		)
		s.rest(2)
	}
}
