package main

import (
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/ops/membership"
)

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade [--dir DIR | --cluster FILE]",
		Short: "Switch the log to this release's rules, once every node runs it",
		Long: "Switch the log to the newest rules that this binary knows. It is refused unless every node says that it knows them.\n" +
			"Until then any node can go back to the release before. Afterwards none can.",
		Args: cobra.NoArgs,
	}
	return editing(cmd, func(e *membership.Editor, _ []string) error { return e.Upgrade(cmd.Context(), compat.Rules.Newest) })
}

func restartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restart --cluster FILE",
		Short: "Restart every machine's nodes in turn, from the binary that the machine has now",
		Long: "Restart every machine's nodes in turn, from the binary that the machine has now. Each waits until every node is ready.\n" +
			"If this is interrupted, run it again: it goes on where it was. It fails if a node then runs another release than this program.",
		Args: cobra.NoArgs,
	}
	dryRun := dryRunFlag(cmd)
	// There is no gain to measure. It is off because no node can go back afterwards. See journal/machines-and-healing.md.
	upgrade := cmd.Flags().Bool("upgrade", false, `then switch the log to this release's rules, as "weft upgrade" does`)
	skip := cmd.Flags().StringSlice("skip", nil, "do not wait for this node, or for the machine with this address, which is then not restarted either")
	return editing(cmd, func(e *membership.Editor, _ []string) error {
		if err := e.Restart(cmd.Context(), *dryRun, *skip...); err != nil || *dryRun || !*upgrade {
			return err
		}
		return e.Upgrade(cmd.Context(), compat.Rules.Newest)
	})
}
