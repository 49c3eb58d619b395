package bench

import (
	"context"
	"fmt"
	"time"

	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/wait"
)

// RestartPredictors is an AfterSetup for a dev network. The setup passes through the gateways and lanes, which remember
// much of what it writes. Afterwards they have seen none of it, as they would not have seen most of a real network's state.
func RestartPredictors(control *launch.Control) func(context.Context) error {
	return func(ctx context.Context) error {
		const predictors = "role:gateway,role:lane"
		for _, action := range []launch.Action{launch.Kill, launch.Start} {
			if _, err := control.Do(ctx, action, predictors); err != nil {
				return err
			}
		}
		return control.WaitReady(ctx, predictors)
	}
}

// Shell is an AfterSetup that runs a command.
func Shell(command string) func(context.Context) error {
	return func(ctx context.Context) error { return runShell(ctx, command) }
}

func (b *bench) afterSetup(ctx context.Context) error {
	if b.AfterSetup == nil {
		return nil
	}
	if err := b.AfterSetup(ctx); err != nil {
		return fmt.Errorf("after the setup: %w", err)
	}
	wait.For(ctx, time.Second) // for broken connections to be dialled again
	return nil
}
