package main

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/historyadmin"
	"weft.dev/weft/internal/platform/node"
)

func historyCommand() *cobra.Command {
	drop := &cobra.Command{
		Use:   "drop --before BLOCK (--backup FOLDER | --no-backup)",
		Short: "Delete the transactions, receipts and logs before a block, for good",
		Long: "Delete history's segments before a block from every store, for good. Their indexes and headers stay.\n" +
			"It keeps the blocks that hosts, archive hosts or the backups still need, and says so. If it can't tell, it deletes nothing.\n" +
			"Name every backup that you rely on. If this is interrupted, run it again.",
		Args: cobra.NoArgs,
	}
	var target checkedNetwork
	target.addFlags(drop)
	before := drop.Flags().Uint64("before", 0, "the first block to keep")
	folders := drop.Flags().StringArray("backup", nil, "the folder of a backup that must still be able to recover the network; may be repeated")
	hasNone := drop.Flags().Bool("no-backup", false, "the network has no backup that needs its history")
	drop.RunE = func(cmd *cobra.Command, _ []string) error {
		if *before == 0 {
			return errors.New("give the first block to keep, with --before")
		}
		if *hasNone == (len(*folders) > 0) {
			return errors.New("give either each backup's folder, with --backup, or --no-backup")
		}
		path := cmp.Or(target.path(), devnet.ClusterFile(defaultDevDir))
		net, err := node.Dial(path)
		if err != nil {
			return err
		}
		defer net.Close()
		backups := make([]*backup.Backup, len(*folders))
		for i, folder := range *folders {
			if backups[i], err = openBackup(path, folder); err != nil {
				return err
			}
		}
		_, err = historyadmin.Drop(cmd.Context(), net, *before, backups, cmd.OutOrStdout())
		return err
	}
	cmd := &cobra.Command{Use: "history", Short: "Manage the network's history"}
	cmd.AddCommand(drop)
	return cmd
}
