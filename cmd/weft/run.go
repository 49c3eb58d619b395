package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/teamadmin"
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
			return roles.ServeProcess(cmd.Context(), config)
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
		RunE: func(cmd *cobra.Command, _ []string) error {
			edit := deploy.AnonymousEdit(clusterFile)
			if err := deploy.Refresh(clusterFile); err != nil {
				return err
			}
			fmt.Printf("Every node has its certificate in %s, and each machine's files are up to date.\n", certs.Beside(clusterFile))
			if edit != nil {
				applyAnonymousEdit(cmd.Context(), clusterFile, edit)
			}
			return nil
		},
	}
	clusterFlag(cmd, &clusterFile)
	return cmd
}

// applyAnonymousEdit puts an edit of the cluster file in the log. A network that does not answer may never have run, and then needs none.
func applyAnonymousEdit(ctx context.Context, clusterFile string, edit *protocol.TeamChange) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	n, err := node.Dial(clusterFile)
	if err == nil {
		defer n.Close()
		_, err = teamadmin.Change(ctx, n, edit)
	}
	if err != nil {
		fmt.Printf("The edit of \"anonymous\" is not known to be in the log: %v.\nIf the network has ever run, make that change with \"weft team set anonymous\" too.\n", err)
		return
	}
	fmt.Println(`The edit of "anonymous" is in the log, and in force.`)
}

func clusterFlag(cmd *cobra.Command, path *string) {
	requiredFlag(cmd, path, "cluster", `the cluster file, with the folder "certs" beside it`)
}

func requiredFlag(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage)
	cobra.CheckErr(cmd.MarkFlagRequired(name))
}
