package main

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/machine"
	"weft.dev/weft/internal/ops/membership"
)

func machineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "machine", Short: "List, add, drain and remove the machines of a live network"}
	cmd.AddCommand(machineListCommand(), machineAddCommand(), machineDrainCommand(), machineRemoveCommand())
	return cmd
}

func dryRunFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("dry-run", false, "print the plan, and change nothing")
}

func machineListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the machines, and say which are heard", Args: cobra.NoArgs}
	return editing(cmd, func(e *membership.Editor, _ []string) error {
		now, err := e.Fleet(cmd.Context())
		if err != nil {
			return err
		}
		table, placed := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0), map[string]int{}
		for _, n := range now.Roster.Nodes {
			placed[cluster.CanonicalMachine(n.Machine())]++
		}
		fmt.Fprintln(table, "MACHINE\tNAME\tZONE\tSTATE\tNODES\tFREE\tTAKES")
		for _, m := range now.Roster.Fleet.Machines {
			free := "-"
			if disk := now.Disks[m.Name]; disk.Bytes > 0 {
				free = fmt.Sprintf("%s (%d%%)", humanize.IBytes(disk.Free), 100*disk.Free/disk.Bytes)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%s\n", m.Address, m.Name, m.Zone, stateOf(m, now.Silence), placed[cluster.CanonicalMachine(m.Address)], free, m.Roles())
		}
		return table.Flush()
	})
}

func stateOf(m protocol.MachineState, silence protocol.Silence) (state string) {
	switch {
	case !slices.Contains(silence.Silent, m.Name):
		state = "up"
	case m.Invitation != nil:
		state = "invited"
	case slices.Contains(silence.Dead, m.Name):
		state = "dead"
	default:
		state = "silent"
	}
	if m.Draining {
		state += ", draining"
	}
	return state
}

func machineAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add ADDRESS [zone=ZONE] [ROLE[=WEIGHT]]...",
		Short: `Add a machine, and print the token for its "weft join"`,
		Long: `Add a machine, described as for "weft init", and print the token for its "weft join". That works once, within a day.` +
			"\nA machine that is listed already gets the new roles and weights, and need not join again.",
		Args: cobra.MinimumNArgs(1),
	}
	stdout := cmd.OutOrStdout()
	cmd.SetOut(cmd.ErrOrStderr()) // so that a script gets only the token
	return editing(cmd, func(e *membership.Editor, words []string) error {
		m, err := deploy.ParseMachine(words)
		if err != nil {
			return err
		}
		token, err := e.Invite(cmd.Context(), m)
		if err == nil {
			cmd.Printf("On %s, run \"weft join\" with this secret token. It works once, within a day.\n", m.Address)
			fmt.Fprintln(stdout, token)
		}
		return err
	})
}

func machineDrainCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "drain ADDRESS", Short: "Replace every node of a machine, dead or alive, by a node elsewhere", Args: cobra.ExactArgs(1)}
	dryRun := dryRunFlag(cmd)
	cancel := cmd.Flags().Bool("cancel", false, "let the machine keep the nodes that it has left, and be given others")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "cancel")
	return editing(cmd, func(e *membership.Editor, args []string) error {
		if *cancel {
			return changeMachine(cmd, e, protocol.KeepMachine, args[0], "%s may be given nodes again.\n")
		}
		return e.Drain(cmd.Context(), args[0], *dryRun)
	})
}

func machineRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove ADDRESS", Short: "Take a machine without nodes off the list, which makes its key useless", Args: cobra.ExactArgs(1)}
	return editing(cmd, func(e *membership.Editor, args []string) error {
		if _, listed := e.File.MachineAt(args[0]); !listed {
			return fmt.Errorf(`there is no machine %s: see "weft machine list"`, args[0])
		}
		return changeMachine(cmd, e, protocol.ForgetMachine, args[0], "Removed %s.\n")
	})
}

func changeMachine(cmd *cobra.Command, e *membership.Editor, verb protocol.FleetVerb, address, done string) error {
	_, err := e.ChangeFleet(cmd.Context(), protocol.FleetRequest{Verb: verb, Machine: cluster.Machine{Address: address}})
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), done, address)
	}
	return err
}

func machineJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join TOKEN",
		Short: `Fetch a new machine's files, with a token from "weft machine add", or - to read that`,
		Args:  cobra.ExactArgs(1),
	}
	out := cmd.Flags().String("out", "/etc/weft", "the folder to write")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if args[0] == "-" {
			text, err := io.ReadAll(cmd.InOrStdin())
			if err != nil {
				return err
			}
			args[0] = string(text)
		}
		token, err := machine.ParseToken(args[0])
		if err == nil {
			err = machine.Join(cmd.Context(), token, *out)
		}
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Joined. Now start the units in %s, or run\n  weft up --cluster %s --machine %s --dir /var/lib/weft\n",
				filepath.Join(*out, "systemd"), filepath.Join(*out, cluster.FileName), token.Address)
		}
		return err
	}
	return cmd
}
