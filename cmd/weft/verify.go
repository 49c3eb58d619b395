package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/verify"
)

// checkedNetwork is the flags that name the network to load or check.
type checkedNetwork struct{ dir, clusterFile string }

func (n *checkedNetwork) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&n.dir, "dir", "", "the folder of a dev network")
	cmd.Flags().StringVar(&n.clusterFile, "cluster", "", "a cluster file, with the operator's certificate beside it")
	cmd.MarkFlagsMutuallyExclusive("dir", "cluster")
}

// path returns the cluster file's path, or nothing if no network was named.
func (n *checkedNetwork) path() string {
	if n.dir != "" {
		return devnet.ClusterFile(n.dir)
	}
	return n.clusterFile
}

func (n *checkedNetwork) audit(ctx context.Context) (*verify.Audit, error) {
	file, err := cluster.Load(n.path())
	if err != nil {
		return nil, err
	}
	net, err := dialStrictly(file, n.path()) // the replay goes by these settings
	if err != nil {
		return nil, err
	}
	defer net.Close()
	listing, cancel := context.WithTimeout(ctx, 10*listTime)
	defer cancel()
	if err := net.UpdateNodes(listing); err != nil { // the file may be from before a change of nodes
		return nil, fmt.Errorf("asking the sequencers for the list of nodes: %w", err)
	}
	return verify.Network(ctx, file, net)
}

func printAudit(w io.Writer, audit *verify.Audit) {
	for _, why := range audit.Unchecked {
		fmt.Fprintf(w, "%-10s %s\n", "unchecked", why)
	}
	for _, mismatch := range audit.Mismatches.First {
		fmt.Fprintf(w, "%-10s %s\n", "MISMATCH", mismatch)
	}
	fmt.Fprintf(w, "%-10s %v\n", "verified", audit)
}

func verifyCommand() *cobra.Command {
	var target checkedNetwork
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "verify --dir DIR | --cluster FILE",
		Short: "Replay a running network's log on plain go-ethereum, and compare every host with it",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if target.path() == "" {
				return errors.New("name the network with --dir or --cluster")
			}
			audit, err := target.audit(cmd.Context())
			if err != nil {
				return err
			}
			if asJSON {
				return errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(audit), audit.Err())
			}
			printAudit(cmd.OutOrStdout(), audit)
			return audit.Err()
		},
	}
	target.addFlags(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}
