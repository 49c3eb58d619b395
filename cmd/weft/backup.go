package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
)

func openBackup(clusterFile, dir string) (*backup.Backup, error) {
	file, err := cluster.Load(clusterFile)
	return &backup.Backup{FS: vfs.Default, Dir: dir, Cluster: file, Log: slog.Default()}, err
}

func backupCommand() *cobra.Command {
	var clusterFile, dir string
	var groups []uint
	var schedule backup.Schedule
	cmd := &cobra.Command{
		Use:   "backup --cluster FILE --to FOLDER [--every DURATION]",
		Short: "Take snapshots of the groups, and copy history",
		Long: "Take snapshots of the groups, and copy history's segments unless they are in S3.\n\n" +
			"A group is restored from its snapshot and the segments since. If this has not been running\n" +
			"with --every, run it once more before a restore, to fetch the newest segments.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b, err := openBackup(clusterFile, dir)
			if err != nil {
				return err
			}
			net, err := node.Dial(clusterFile)
			if err != nil {
				return err
			}
			defer net.Close()
			for _, g := range groups {
				if g >= uint(net.Groups()) {
					return fmt.Errorf("there is no group %d", g)
				}
				schedule.Groups = append(schedule.Groups, entry.Group(g))
			}
			if err = b.Keep(cmd.Context(), net, schedule); schedule.Every > 0 && errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	clusterFlag(cmd, &clusterFile)
	requiredFlag(cmd, &dir, "to", "the backup's folder")
	cmd.Flags().UintSliceVar(&groups, "group", nil, "the groups to take snapshots of (default all, and those that are added later)")
	cmd.Flags().Var((*duration)(&schedule.Every), "every", "keep copying history, and take snapshots this often")
	return cmd
}

func restoreCommand() *cobra.Command {
	var clusterFile, from, name, dir string
	cmd := &cobra.Command{
		Use:   "restore --cluster FILE --from FOLDER --name HOST --dir FOLDER",
		Short: "Give a stopped host its group's state from a backup",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b, err := openBackup(clusterFile, from)
			if err != nil {
				return err
			}
			self, err := b.Cluster.Node(name)
			if err != nil {
				return err
			}
			if self.Role != cluster.Host {
				return fmt.Errorf("%s is a %s, and only hosts are restored", name, self.Role)
			}
			if identity, err := certs.Load(certs.Beside(clusterFile), name, cluster.Host); err == nil { // it is seldom needed
				b.Network = peers.New(b.Cluster, name, identity)
				defer b.Network.Close()
			}
			position, err := b.Restore(cmd.Context(), self.Group, vfs.Default, dir)
			if err == nil {
				fmt.Printf("%s has group %d up to position %d. Start it: the other replicas will copy it.\n", name, self.Group, position)
			}
			return err
		},
	}
	clusterFlag(cmd, &clusterFile)
	requiredFlag(cmd, &from, "from", "the backup's folder")
	requiredFlag(cmd, &name, "name", "the host's name in the cluster file")
	requiredFlag(cmd, &dir, "dir", "the host's own folder")
	return cmd
}
