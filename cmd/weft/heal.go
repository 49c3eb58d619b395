package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/membership"
)

func healCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:       "heal [pause | resume]",
		Short:     "Show, pause or resume the replacing of dead machines' nodes",
		ValidArgs: []string{string(protocol.PauseHealing), string(protocol.ResumeHealing)},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
	}
	after := cmd.Flags().Duration("after", 0, "set how long a machine must be silent before its nodes are replaced (at first, 10m)")
	return editing(cmd, func(e *membership.Editor, args []string) error {
		if cmd.Flags().Changed("after") {
			if _, err := e.ChangeFleet(cmd.Context(), protocol.FleetRequest{Verb: protocol.SetDeadAfter, DeadAfterMs: after.Milliseconds()}); err != nil {
				return err
			}
		}
		var request protocol.FleetRequest
		if len(args) == 1 {
			request.Verb = protocol.FleetVerb(args[0])
		}
		now, err := e.ChangeFleet(cmd.Context(), request)
		if err != nil {
			return err
		}
		switch fleet, out := now.Roster.Fleet, cmd.OutOrStdout(); {
		case len(fleet.Machines) == 0:
			fmt.Fprintln(out, `No machine is listed, so nothing is healed: see "weft machine add".`)
		case fleet.Paused:
			fmt.Fprintln(out, "Healing is paused, and so are drains.")
		default:
			fmt.Fprintf(out, "A machine's nodes are replaced once it has been silent for %v.\n", fleet.DeadAfter())
			for _, note := range now.Healing {
				if len(args) == 0 { // or else the notes are from before the change
					fmt.Fprintln(out, note+".")
				}
			}
		}
		return nil
	})
}
