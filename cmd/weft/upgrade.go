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
