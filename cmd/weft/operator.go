package main

import (
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/sockets"
)

func operatorCommand() *cobra.Command {
	var clusterFile string
	replace := &cobra.Command{
		Use:   "replace --cluster FILE",
		Short: "Make a new certificate for the operator, and revoke all the earlier ones",
		Long: "Make a new certificate for the operator, and revoke all the earlier ones.\n" +
			"It needs certs/ca.key and a quorum of sequencers, but not the old certificate.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return membership.ReplaceOperator(cmd.Context(), sockets.TCP, clusterFile, cmd.OutOrStdout())
		},
	}
	clusterFlag(replace, &clusterFile)
	cmd := &cobra.Command{Use: "operator", Short: "Manage the operator's certificate"}
	cmd.AddCommand(replace)
	return cmd
}
