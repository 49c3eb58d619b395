// Command weft runs, operates, loads and checks a Weft network.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{
		Use:           "weft",
		Short:         "Contracts on many machines that call each other as if on one",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(benchCommand(), verifyCommand(), wellKnownCommand())
	root.AddCommand(devCommand(), initCommand(), certsCommand(), operatorCommand(), upCommand(), runCommand(), statusCommand(), targetsCommand(), confirmCommand())
	root.AddCommand(backupCommand(), restoreCommand(), recoverCommand(), historyCommand(), moveCommand(), nodeCommand(), upgradeCommand(), teamCommand(), timeCommand(), versionCommand())
	root.AddCommand(machineCommand(), machineJoinCommand(), healCommand(), restartCommand(), groupCommand(), balanceCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "weft:", err)
		os.Exit(1)
	}
}
