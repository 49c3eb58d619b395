package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/machine"
)

func upCommand() *cobra.Command {
	config := launch.Config{OnCrash: func(p launch.Process) {
		fmt.Fprintf(os.Stderr, "%s has ended (%s), and is started again; see %s\n", p.Name, p.Exit, p.Log)
	}}
	cmd := &cobra.Command{
		Use:   "up --cluster FILE --machine NAME --dir FOLDER",
		Short: "Run whatever nodes the log assigns to this machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			// By the name that it was started with, so that a restart follows a link to another release.
			if config.Binary, err = exec.LookPath(os.Args[0]); err == nil {
				config.Binary, err = filepath.Abs(config.Binary)
			}
			if err != nil {
				return err
			}
			err = runMachine(cmd.Context(), config)
			if !errors.Is(err, machine.ErrRestart) {
				return err
			} else if cmd.Context().Err() != nil {
				return nil
			}
			fmt.Printf("Running %s again, since %v.\n", config.Binary, err)
			return syscall.Exec(config.Binary, os.Args, os.Environ())
		},
	}
	clusterFlag(cmd, &config.ClusterFile)
	requiredFlag(cmd, &config.Machine, "machine", "this machine, as the cluster file's addresses name it")
	cmd.PersistentFlags().StringVar(&config.Dir, "dir", "/var/lib/weft", "the folder for the nodes' data and logs")
	cmd.AddCommand(controlCommands(&config.Dir)...)
	return cmd
}

// runMachine returns once all the machine's nodes have stopped.
func runMachine(ctx context.Context, config launch.Config) error {
	launcher, err := launch.Lock(config)
	if err != nil {
		return err
	}
	defer launcher.Stop()
	control, err := launcher.Listen()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	announce := func() { // one node's trouble is no reason to stop the machine's others
		if err := awaitReady(ctx, control); err == nil {
			fmt.Printf("Ready: every node on %s.\n", config.Machine)
		} else if ctx.Err() == nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
	return machine.Run(ctx, launcher, os.Stdout, func() { go announce() })
}

// awaitReady waits for every node, saying now and then what it waits for.
func awaitReady(ctx context.Context, control *launch.Control) error {
	for {
		round, cancel := context.WithTimeout(ctx, 10*time.Second)
		err := control.WaitReady(round, launch.All)
		cancel()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		fmt.Printf("Still waiting: %v. \"weft status\" tells more\n", err)
	}
}

func reportCrash(p launch.Process) {
	fmt.Fprintf(os.Stderr, "%s has ended (%s) and stays down until it is started; see %s\n", p.Name, p.Exit, p.Log)
}

// controlCommands are the subcommands that act on a launcher's nodes.
func controlCommands(dir *string) []*cobra.Command {
	var commands []*cobra.Command
	for action, short := range map[launch.Action]string{
		launch.Status:  "List the nodes' processes",
		launch.Kill:    "Kill nodes at once, as a crash would",
		launch.Pause:   "Freeze nodes",
		launch.Resume:  "Wake frozen nodes",
		launch.Wipe:    "Kill nodes and delete their data",
		launch.Restart: "Stop nodes gently and start them again, one after another",
		launch.Start:   "Start nodes that are down",
	} {
		cmd := &cobra.Command{
			Use:   string(action) + " TARGET...",
			Short: short,
			Long:  short + ".\nA target is a node's name, group:N, role:ROLE, leader or all.",
			Args:  cobra.MinimumNArgs(1),
		}
		if action == launch.Status {
			cmd.Use, cmd.Args = "status [TARGET...]", cobra.ArbitraryArgs
		}
		asJSON := cmd.Flags().Bool("json", false, "print an array of {name, role, group, pid, dir, state, …}")
		cmd.RunE = func(cmd *cobra.Command, targets []string) error {
			control, err := launch.Attach(*dir)
			if err != nil {
				return err
			}
			if len(targets) == 0 {
				targets = []string{launch.All}
			}
			var all []launch.Process
			for _, target := range targets {
				processes, err := control.Do(cmd.Context(), action, target)
				if err != nil {
					return err
				}
				all = append(all, processes...)
			}
			if *asJSON {
				return printJSON(all)
			}
			return printProcesses(all)
		}
		commands = append(commands, cmd)
	}
	return commands
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func printProcesses(processes []launch.Process) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSTATE\tPID\tOPS\tDIR")
	for _, p := range processes {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", p.Name, p.State, p.PID, p.Ops, p.Dir)
	}
	return table.Flush()
}
