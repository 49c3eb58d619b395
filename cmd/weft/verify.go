package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/peers"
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

// dial returns the network with its present nodes.
func (n *checkedNetwork) dial(ctx context.Context, file *cluster.File) (*peers.Network, error) {
	net, err := dialStrictly(file, n.path()) // a replay goes by these settings
	if err != nil {
		return nil, err
	}
	listing, cancel := context.WithTimeout(ctx, 10*listTime)
	defer cancel()
	if err := net.UpdateNodes(listing); err != nil { // the file may be from before a change of nodes
		net.Close()
		return nil, fmt.Errorf("asking the sequencers for the list of nodes: %w", err)
	}
	return net, nil
}

func (n *checkedNetwork) audit(ctx context.Context) (*verify.Audit, error) {
	file, err := cluster.Load(n.path())
	if err != nil {
		return nil, err
	}
	net, err := n.dial(ctx, file)
	if err != nil {
		return nil, err
	}
	defer net.Close()
	return verify.Network(ctx, file, net)
}

// groupCheck is the flags for checking one group from a backup.
type groupCheck struct {
	group                  uint16
	from, scratch, uploads string
}

func (c *groupCheck) audit(ctx context.Context, n *checkedNetwork) (*verify.Audit, error) {
	b, err := openBackup(n.path(), c.from)
	if err != nil {
		return nil, err
	}
	if b.Network, err = n.dial(ctx, b.Cluster); err != nil {
		return nil, err
	}
	defer b.Network.Close()
	scratch, err := os.MkdirTemp(c.scratch, "weft-verify-")
	if err != nil {
		return nil, fmt.Errorf("--scratch: %w", err)
	}
	defer os.RemoveAll(scratch)
	b.Uploads = c.uploads
	return restore.Verify(ctx, b, entry.Group(c.group), backup.Folder{FS: b.FS, Path: scratch})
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
	var one groupCheck
	cmd := &cobra.Command{
		Use:   "verify (--dir DIR | --cluster FILE) [--group G --from FOLDER]",
		Short: "Replay a running network's log on plain go-ethereum, and compare every host with it",
		Long: "Replay a running network's log on plain go-ethereum, and compare every host with it. That needs all of history, and the state in memory.\n\n" +
			"With --group, replay only that group, on disk, from its snapshot in a backup. That works at any size, and after a drop of history,\n" +
			"but it trusts the snapshot, and runs Weft's own EVM.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if target.path() == "" {
				return errors.New("name the network with --dir or --cluster")
			}
			var audit *verify.Audit
			var err error
			if cmd.Flags().Changed("group") {
				audit, err = one.audit(cmd.Context(), &target)
			} else {
				audit, err = target.audit(cmd.Context())
			}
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
	cmd.Flags().Uint16Var(&one.group, "group", 0, "check only this group, from its snapshot")
	cmd.Flags().StringVar(&one.from, "from", "", "with --group, the backup's folder")
	cmd.Flags().StringVar(&one.scratch, "scratch", os.TempDir(), "with --group, a folder with room for the group's state")
	cmd.MarkFlagsRequiredTogether("group", "from")
	movedUploadsFlag(cmd, &one.uploads)
	return cmd
}
