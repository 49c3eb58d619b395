package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/probe"
)

// Event is something that happens to the network during the load.
type Event struct {
	Name    string
	At, For time.Duration
	Fault   Fault // nil if the event is an attack, or comes from outside
	Outside bool  // somebody else causes it, so At and For are only what is expected
}

// A Fault breaks something, given the group of the split or -1, and mends it once over is closed.
type Fault func(ctx context.Context, group int, over <-chan struct{}) error

// stage runs the event's fault. An interrupted run ends it early, and still mends.
func (b *bench) stage(ctx context.Context, e Event, c *courier, by *split) error {
	group := -1
	if by != nil {
		group = by.group
	}
	if !wait.For(ctx, time.Until(c.start.Add(e.At))) {
		return nil
	}
	lasting, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel() // only after the last look
		c.lookDuring(lasting, e)
	}()
	b.sayf("%s begins", e.Name)
	defer b.sayf("%s is over", e.Name)
	return e.Fault(context.WithoutCancel(ctx), group, lasting.Done())
}

// Watch names a host to question directly during the load, whoever wipes or replaces it meanwhile.
type Watch struct {
	Host    string // a name, OneHost, or empty for none
	Network *peers.Network
}

// watch starts the probe, if there is to be one, and returns what ends it.
func (b *bench) watch(ctx context.Context, by *split) (stop func() *probe.Report, err error) {
	host := b.Watch.Host
	if host == "" {
		return func() *probe.Report { return nil }, nil
	}
	if host == OneHost {
		if by == nil || len(b.Watch.Network.Hosts(entry.Group(by.group))) == 0 {
			return nil, errors.New("say which group's host to watch with --split")
		}
		host = b.Watch.Network.Hosts(entry.Group(by.group))[0].Name
	}
	p, err := probe.Start(ctx, b.Watch.Network, host)
	b.sayf("watching %s", host)
	return func() *probe.Report { return p.Stop(ctx, b.Patience) }, err
}

// ShellFault runs one shell command to break and another to mend, with the group in $WEFT_GROUP.
func ShellFault(breaks, mends string) Fault {
	return func(ctx context.Context, group int, over <-chan struct{}) error {
		variable := fmt.Sprint("WEFT_GROUP=", group)
		err := runShell(ctx, breaks, variable)
		if err == nil {
			<-over
		}
		return errors.Join(err, runShell(ctx, mends, variable))
	}
}

func runShell(ctx context.Context, command string, variables ...string) error {
	shell := exec.CommandContext(ctx, "sh", "-c", command)
	shell.Env = append(os.Environ(), variables...)
	shell.Stdout, shell.Stderr = os.Stderr, os.Stderr
	if err := shell.Run(); err != nil {
		return fmt.Errorf("%s: %w", command, err)
	}
	return nil
}

// OneHost is the target that means one host of the split's group.
const OneHost = "host"

// DevFault pauses, kills, wipes or slows nodes of a dev network: those of a launch target, OneHost, or
// the split's whole group if the target is empty. A slow node is paused for 90 ms of every 100.
func DevFault(control *launch.Control, kind, target string) (Fault, error) {
	actions, known := map[string][2]launch.Action{
		"pause": {launch.Pause, launch.Resume},
		"slow":  {launch.Pause, launch.Resume},
		"kill":  {launch.Kill, launch.Start},
		"wipe":  {launch.Wipe, launch.Start},
	}[kind]
	if !known {
		return nil, fmt.Errorf("no event %q: choose pause, kill, wipe or slow", kind)
	}
	return func(ctx context.Context, group int, over <-chan struct{}) error {
		target, err := resolve(ctx, control, target, group)
		for err == nil {
			if _, err = control.Do(ctx, actions[0], target); err != nil {
				break
			}
			if kind == "slow" {
				time.Sleep(90 * time.Millisecond)
			} else {
				<-over
			}
			_, err = control.Do(ctx, actions[1], target)
			select {
			case <-over:
				return err
			case <-time.After(10 * time.Millisecond):
			}
		}
		return err
	}, nil
}

// resolve returns a target that will still mean the same nodes when it is time to mend them.
func resolve(ctx context.Context, control *launch.Control, target string, group int) (string, error) {
	switch target {
	case "":
		return launch.Group(group), nil
	case launch.Leader:
		return control.Leader(ctx)
	case OneHost:
		hosts, err := control.Do(ctx, launch.Status, launch.Group(group))
		if err != nil {
			return "", err
		}
		return hosts[0].Name, nil // the one that the first gateway prefers
	}
	return target, nil
}
