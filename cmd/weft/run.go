package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/gateway"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer"
)

var roles = map[cluster.Role]node.Role{
	cluster.Gateway:   gateway.Run,
	cluster.Sequencer: sequencer.Run,
	cluster.Relay:     relay.Run,
	cluster.Host:      host.Run,
}

func runCommand() *cobra.Command {
	var clusterFile, name, dir string
	cmd := &cobra.Command{
		Use:   "run --cluster FILE --name NODE --dir FOLDER",
		Short: "Run one node of a cluster file",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return node.Run(cmd.Context(), clusterFile, name, dir, func(ctx context.Context, env *node.Env) error {
				if env.Self.Role != cluster.Sequencer {
					if err := env.AwaitLog(ctx); err != nil {
						return err
					}
				}
				return roles[env.Self.Role](ctx, env)
			})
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
