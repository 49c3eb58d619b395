package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
)

func runCommand() *cobra.Command {
	var clusterFile, name, dir string
	cmd := &cobra.Command{
		Use:   "run --cluster FILE --name NODE --dir FOLDER",
		Short: "Run one node of a cluster file",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := node.Prepare(cmd.Context(), clusterFile, name, dir)
			if err != nil {
				return err
			}
			return roles.Serve(cmd.Context(), config)
		},
	}
	clusterFlag(cmd, &clusterFile)
	requiredFlag(cmd, &name, "name", "the node's name in the cluster file")
	requiredFlag(cmd, &dir, "dir", "the node's own folder")
	return cmd
}

func certsCommand() *cobra.Command {
	var clusterFile string
	cmd := &cobra.Command{
		Use:   "certs --cluster FILE",
		Short: "Make the certificates that a cluster file's nodes lack",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := deploy.Refresh(clusterFile); err != nil {
				return err
			}
			fmt.Printf("Every node has its certificate in %s, and each machine's files are up to date.\n", certs.Beside(clusterFile))
			return nil
		},
	}
	clusterFlag(cmd, &clusterFile)
	return cmd
}

func clusterFlag(cmd *cobra.Command, path *string) {
	requiredFlag(cmd, path, "cluster", `the cluster file, with the folder "certs" beside it`)
}

func requiredFlag(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage)
	cobra.CheckErr(cmd.MarkFlagRequired(name))
}
