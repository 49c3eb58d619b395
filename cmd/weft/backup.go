package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/host/upload"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
)

func openBackup(clusterFile, dir string) (*backup.Backup, error) {
	file, err := cluster.Load(clusterFile)
	return &backup.Backup{FS: vfs.Default, Dir: dir, Cluster: file, ClusterFile: clusterFile, Log: slog.Default()}, err
}

// dialStrictly returns the operator's view of a network, in which only nodes with the file's settings answer.
func dialStrictly(file *cluster.File, path string) (*peers.Network, error) {
	identity, err := certs.Load(certs.Beside(path), certs.Operator, cluster.Operator)
	if err != nil {
		return nil, err
	}
	return peers.NewStrict(file, certs.Operator, identity), nil
}

func backupCommand() *cobra.Command {
	var clusterFile, dir string
	var groups []uint
	var schedule backup.Schedule
	var mibPerSecond uint32
	cmd := &cobra.Command{
		Use:   "backup --cluster FILE --to FOLDER [--upload STORE] [--every DURATION]",
		Short: "Take snapshots of the groups, and copy history",
		Long: "Take snapshots of the groups, save the nonces, the nodes and the teams, and copy history's segments unless they are in S3.\n\n" +
			"With --upload, one host of each group writes only what has changed, straight to a folder or a bucket.\n" +
			"Otherwise this command copies each group whole. The folder remembers --upload and --keep.\n\n" +
			"A group is restored from its snapshot and the segments since. If this has not been running\n" +
			"with --every, run it once more before a restore, to fetch the newest segments.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b, err := openBackup(clusterFile, dir)
			if err != nil {
				return err
			}
			if schedule.BytesPerSecond = int64(mibPerSecond) << 20; mibPerSecond == 0 {
				return errors.New("--rate must be at least 1")
			}
			if cmd.Flags().Changed("keep") && schedule.Keep == 0 {
				return errors.New("--keep must be more than 0: give 1s to keep only the newest backup")
			}
			if strings.Contains(dir, "://") {
				return errors.New("--to is a folder, for the manifests and the nonces. Give the bucket with --upload")
			}
			net, err := dialStrictly(b.Cluster, clusterFile) // a recovery has only these settings to go by
			if err != nil {
				return err
			}
			defer net.Close()
			for _, g := range groups {
				if g > math.MaxUint16 || len(net.Hosts(entry.Group(g))) == 0 {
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
	cmd.Flags().Var((*storeAddress)(&schedule.Upload), "upload", "have the hosts write the snapshots to s3://BUCKET/PREFIX, or to a folder that every machine has at this path")
	cmd.Flags().Var((*duration)(&schedule.Keep), "keep", `how far back "weft recover --until" must be able to go (default 1d with --upload)`)
	cmd.Flags().Uint32Var(&mibPerSecond, "rate", backup.DefaultBytesPerSecond>>20, "the MiB of its state that a host reads each second for an upload")
	cmd.AddCommand(listBackupCommand())
	return cmd
}

// A storeAddress is a flag that takes a bucket, or a folder. It holds the folder's whole path, since other processes use it.
type storeAddress string

func (a *storeAddress) Type() string   { return "store" }
func (a *storeAddress) String() string { return string(*a) }

func (a *storeAddress) Set(text string) (err error) {
	if text == "" {
		return errors.New("name a folder or a bucket")
	} else if !strings.Contains(text, "://") {
		text, err = filepath.Abs(text)
	} else {
		_, err = objects.Open(text)
	}
	*a = storeAddress(text)
	return err
}

func movedUploadsFlag(cmd *cobra.Command, address *string) {
	cmd.Flags().Var((*storeAddress)(address), "upload", "where the snapshots that hosts have uploaded are now, if they have been moved")
}

func listBackupCommand() *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use:   "list --from FOLDER",
		Short: "List the whole backups that a folder keeps",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b, err := backup.Open(from, slog.Default())
			if err != nil {
				return fmt.Errorf("%s is no backup that can be read: %w", from, err)
			}
			id, err := b.Identity()
			if err != nil {
				return err
			}
			kept, err := b.Manifests(id)
			if len(kept) == 0 && err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), `It has no manifest. "weft backup" writes those with --upload or --keep, in each round of all groups.`)
			}
			isAway := map[upload.Place]bool{}
			for _, m := range kept {
				content := fmt.Sprint(len(m.Snapshots), " groups")
				if lacking := b.Lacking(m); lacking != nil {
					content = fmt.Sprintf("NOT WHOLE: it has lost the snapshots of the groups %v", lacking)
				} else if away := b.OutOfReach(cmd.Context(), m, isAway); away != nil {
					content += fmt.Sprintf(", but NOT WHOLE from here: the uploads' store %s is lost or out of reach", strings.Join(away, " and "))
				}
				fmt.Fprintf(cmd.OutOrStdout(), "%s  position %d  block %d  %s\n", m.Time.UTC().Format(time.RFC3339), m.Position, m.Block, content)
			}
			return err
		},
	}
	requiredFlag(cmd, &from, "from", "the backup's folder")
	return cmd
}

func restoreCommand() *cobra.Command {
	var clusterFile, from, name, machine, dir, old, uploads string
	cmd := &cobra.Command{
		Use:   "restore --cluster FILE --from FOLDER (--name NODE | --machine ADDRESS) --dir FOLDER",
		Short: "Fill the folders of stopped nodes from a backup",
		Long: "Fill the folder of one stopped node from a backup, or those of all of a machine's nodes.\n\n" +
			"For a group that has lost all its disks, restore one of its hosts: the others copy it.\n" +
			"For a whole network, run \"weft recover\" first, and then restore every machine.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b, err := openBackup(clusterFile, from)
			if err != nil {
				return err
			}
			b.Uploads = uploads
			if _, err := os.Stat(old); old != "" && err != nil {
				return fmt.Errorf("--old: %w", err)
			}
			if name != "" {
				self, err := b.Cluster.Node(name)
				if err != nil {
					return err
				}
				return restoreNode(cmd.Context(), b, clusterFile, self, dir, old)
			}
			nodes := deploy.ByMachine(b.Cluster.Nodes)[machine]
			if m, _ := b.Cluster.MachineAt(machine); len(nodes) == 0 && m.Address == machine {
				fmt.Printf("%s has no nodes, and needs nothing from the backup.\n", machine)
			} else if len(nodes) == 0 {
				return fmt.Errorf("the cluster file has no node on %q", machine)
			}
			for _, self := range nodes {
				var own string
				if old != "" {
					own = launch.NodeFolder(old, self.Name)
				}
				if err := restoreNode(cmd.Context(), b, clusterFile, self, launch.NodeFolder(dir, self.Name), own); err != nil {
					return err
				}
			}
			return nil
		},
	}
	clusterFlag(cmd, &clusterFile)
	requiredFlag(cmd, &from, "from", "the backup's folder")
	cmd.Flags().StringVar(&name, "name", "", "one node's name in the cluster file")
	cmd.Flags().StringVar(&machine, "machine", "", "a machine, as the cluster file's addresses name it")
	cmd.MarkFlagsOneRequired("name", "machine")
	cmd.MarkFlagsMutuallyExclusive("name", "machine")
	requiredFlag(cmd, &dir, "dir", "with --name the node's own folder, and with --machine the one that has nodes/NAME, such as /var/lib/weft")
	cmd.Flags().StringVar(&old, "old", "", "what --dir was before a recovery: an archive host takes its old state from there")
	movedUploadsFlag(cmd, &uploads)
	return cmd
}

func restoreNode(ctx context.Context, b *backup.Backup, clusterFile string, self cluster.Node, dir, old string) error {
	b.Network = nil
	if identity, err := certs.Load(certs.Beside(clusterFile), self.Name, self.Role); err == nil { // a node's machine always has it
		b.Network = peers.New(b.Cluster, self.Name, identity)
		defer b.Network.Close()
	}
	result, err := restore.Survivor(ctx, b, self, vfs.Default, dir, backup.NodeFolder{FS: vfs.Default, Dir: old})
	if err != nil {
		return fmt.Errorf("%s: %w", self.Name, err)
	}
	fmt.Printf("%s %s.\n", self.Name, result)
	return nil
}
