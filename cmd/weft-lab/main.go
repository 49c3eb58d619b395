// Command weft-lab has the tools that test Weft itself: the simulation, and a node that takes faults. lab/promises breaks and judges real networks.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/lab/fault"
)

func main() {
	root := &cobra.Command{Use: "weft-lab", Short: "Simulate Weft, or run a node that takes faults", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(simCommand(), runCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "weft-lab:", err)
		os.Exit(1)
	}
}

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --cluster FILE --name NODE --dir FOLDER",
		Short: "Run one node as weft run does, taking faults from the switchboard at $" + fault.Variable,
		Args:  cobra.NoArgs,
	}
	clusterFile := cmd.Flags().String("cluster", "", "the cluster file")
	name := cmd.Flags().String("name", "", "the node's name in it")
	dir := cmd.Flags().String("dir", "", "the node's own folder")
	cmd.MarkFlagsOneRequired("cluster")
	cmd.MarkFlagsRequiredTogether("cluster", "name", "dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := node.Prepare(cmd.Context(), *clusterFile, *name, *dir)
		if err == nil {
			err = fault.Attach(&config)
		}
		if err != nil {
			return err
		}
		return roles.ServeProcess(cmd.Context(), config)
	}
	return cmd
}
