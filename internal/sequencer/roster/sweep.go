package roster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/healer"
)

// dueFor is how long a sweep's verdict holds, from before its roster was read.
const dueFor = 5 * time.Second

// Sweep has machines delete the folders of the nodes that the healer has replaced, while this node leads.
func (e *Editor) Sweep() error {
	for turn := 0; wait.For(e.Ctx, healEvery); turn++ {
		silent := e.machines.read().Silence.Silent
		hasWork := func(m protocol.MachineState) bool { return len(m.Leftovers) > 0 && !slices.Contains(silent, m.Name) }
		if fleet := e.appliedFleet(); fleet == nil || !e.Leads.Load() || fleet.Find(hasWork) == nil {
			continue
		}
		if err := e.sweepOnce(silent, turn); err != nil {
			e.Env.Log.Debug("the folders of replaced nodes stay for now", "why", err)
		}
	}
	return nil
}

func (e *Editor) sweepOnce(silent []string, turn int) error {
	begunAt := uptime.Now()
	roster, err := InTurn(e, e.forgetDeleted)(e.Ctx, nil)
	if err != nil {
		return err
	}
	sweep := healer.BeginSweep(roster, silent, turn)
	due := sweep.Due(conditionsOf(e.askHealth(sweep.Ask)))
	e.machines.mu.Lock()
	defer e.machines.mu.Unlock()
	e.machines.due, e.machines.dueUntil = due, begunAt+dueFor
	return nil
}

// forgetDeleted takes the leftovers that are gone out of the log, and returns the roster without them.
func (e *Editor) forgetDeleted(ctx context.Context, _ *protocol.None) (*protocol.Roster, error) {
	now, err := e.lookAtFleet(ctx)
	if err != nil {
		return nil, err
	}
	e.machines.mu.Lock()
	deleted := maps.Clone(e.machines.deleted)
	e.machines.mu.Unlock()
	roster := now.roster
	var forgotten []string
	if roster.Fleet, forgotten = healer.Forget(roster.Fleet, deleted); len(forgotten) > 0 {
		err = e.commitFleet(ctx, now, roster, roster.Fleet, "the healer", fmt.Sprint("note that these folders are deleted: ", forgotten))
	}
	return &roster, err
}
