package main

import (
	"context"
	"fmt"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

// The usual load lasts so long before a shock, and after it.
const before, after = 4 * time.Second, 8 * time.Second

type shock struct {
	name  string
	needs means
	// plan is given a run at the usual rate.
	plan func(*bench.Config, network)
}

func (s shock) String() string { return s.name }

var shocks = []shock{
	{"calm", signals, func(c *bench.Config, _ network) { c.Load.Duration = before + after }},
	{"overload", signals, overload},
	{"group", signals, pausedGroup},
	{"zone", links, lostZone},
	{"starved-leader", signals, func(c *bench.Config, n network) { strike(c, 6*time.Second, n.Leader, n.starve) }},
	{"starved-lane", signals, func(c *bench.Config, n network) { strike(c, 6*time.Second, n.lane, n.starve) }},
	{"frozen-leader", signals, func(c *bench.Config, n network) { strike(c, 6*time.Second, n.Leader, n.freeze) }},
	{"halved-leader", signals, func(c *bench.Config, n network) { strike(c, 8*time.Second, n.Leader, n.halve) }},
	{"frozen-lane", signals, func(c *bench.Config, n network) { strike(c, 6*time.Second, n.lane, n.freeze) }},
	{"frozen-relay", signals, frozen(cluster.Relay)},
	{"frozen-forerunner", signals, frozen(cluster.Forerunner)},
	{"frozen-host", signals, frozenHost},
	{"slow-syncs", linksAndDisks, func(c *bench.Config, n network) { strike(c, 6*time.Second, n.Leader, n.slowSyncs) }},
	{"gateway", signals, pausedGateway},
	{"cold-start", signals, func(c *bench.Config, n network) {
		c.Load.Duration, c.AfterSetup = after, bench.RestartPredictors(n.Control)
	}},
}

// saturation is no shock: it keeps the network full, to find its ceiling.
func saturation(needs means) shock {
	return shock{needs: needs, plan: func(c *bench.Config, _ network) {
		c.Load.Rate, c.Load.Duration, c.Window = 30_000, 10*time.Second, 8000
	}}
}

// overload offers twice the ceiling, from clients who resend. Meanwhile a bystander sends a little.
func overload(c *bench.Config, n network) {
	c.Load.Rate, c.Load.Duration, c.ResendAfter = 2*c.Load.Rate/usualShare, 20*time.Second, 5*time.Second
	c.Events = []bench.Event{{Name: "overload", For: c.Load.Duration, Fault: withBystander(n.URLs()[0], nil)}}
}

func pausedGroup(c *bench.Config, n network) {
	pause, _ := bench.DevFault(n.Control, "pause", "") // it fails only for an unknown kind
	c.Split = "pool"
	schedule(c, 10*time.Second, pause)
}

// pausedGateway has a bystander at another gateway.
func pausedGateway(c *bench.Config, n network) {
	pause, _ := bench.DevFault(n.Control, "pause", n.File.WithRole(cluster.Gateway)[1].Name) // likewise
	schedule(c, 3*time.Second, withBystander(n.URLs()[0], pause))
}

// lostZone also ends the zone's gateway, since clients' links can't be cut.
func lostZone(c *bench.Config, n network) {
	schedule(c, 20*time.Second, func(ctx context.Context, group int, over <-chan struct{}) error {
		leader, err := n.Leader(ctx)
		if err != nil {
			return err
		}
		zone, others, gateway := n.sides(leader)
		defer n.links.Part(zone, others)()
		kill, _ := bench.DevFault(n.Control, "kill", gateway) // likewise
		return kill(ctx, group, over)
	})
	c.Load.Duration += after // the zone has much to catch up with
}

// frozen strikes the first node of a role.
func frozen(role cluster.Role) func(*bench.Config, network) {
	return func(c *bench.Config, n network) {
		strike(c, 6*time.Second, func(context.Context) (string, error) { return n.File.WithRole(role)[0].Name, nil }, n.freeze)
	}
}

// frozenHost strikes the first host of the pool's group.
func frozenHost(c *bench.Config, n network) {
	c.Split = "pool"
	schedule(c, 6*time.Second, func(ctx context.Context, group int, over <-chan struct{}) error {
		return harmUntil(ctx, over, fmt.Sprintf("host-%d-0", group), n.freeze)
	})
}

// A harm befalls a node, until mend is called.
type harm func(ctx context.Context, name string) (mend func(), err error)

func (n network) starve(ctx context.Context, name string) (mend func(), err error) {
	return n.stopOften(ctx, name, 95*time.Millisecond, 100*time.Millisecond)
}

func (n network) freeze(ctx context.Context, name string) (mend func(), err error) {
	return n.stopOften(ctx, name, 60*time.Millisecond, 300*time.Millisecond)
}

// halve takes half of a node's time, in stops that are too short for freezes.
func (n network) halve(ctx context.Context, name string) (mend func(), err error) {
	return n.stopOften(ctx, name, 15*time.Millisecond, 30*time.Millisecond)
}

func (n network) stopOften(ctx context.Context, name string, stopped, period time.Duration) (mend func(), err error) {
	processes, err := n.Do(ctx, launch.Status, name)
	if err != nil {
		return nil, err
	}
	return testnet.Freeze(processes[0].PID, stopped, period), nil
}

func (n network) slowSyncs(_ context.Context, name string) (mend func(), err error) {
	set := func(d time.Duration) { n.links.Set([]string{name}, func(c *fault.Condition) { c.SyncsTake = d }) }
	set(400 * time.Millisecond)
	return func() { set(0) }, nil
}

// strike harms whichever node has some role when the time has come.
func strike(c *bench.Config, lasts time.Duration, find func(context.Context) (string, error), do harm) {
	schedule(c, lasts, func(ctx context.Context, _ int, over <-chan struct{}) error {
		victim, err := find(ctx)
		if err != nil {
			return err
		}
		return harmUntil(ctx, over, victim, do)
	})
}

func harmUntil(ctx context.Context, over <-chan struct{}, victim string, do harm) error {
	mend, err := do(ctx, victim)
	if err != nil {
		return err
	}
	<-over
	mend()
	return nil
}

func schedule(c *bench.Config, lasts time.Duration, fault bench.Fault) {
	c.Load.Duration, c.Events = before+lasts+after, []bench.Event{{Name: "the shock", At: before, For: lasts, Fault: fault}}
}
