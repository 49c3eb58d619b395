package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/node"
)

func timeCommand() *cobra.Command {
	word := &cobra.Command{
		Use:   "confirm",
		Short: "Confirm that the sequencers' clocks are right, so that the log's time may jump forward to theirs",
		Long: "Confirm that the sequencers' clocks are right, so that the log's time may jump forward to theirs.\n" +
			"The log waits for this after all machines were off for over an hour, or for over 5 s if no sequencer's\n" +
			"clock is synchronised. It also needs this after their clocks were set forward. Check this machine's clock\n" +
			"first: theirs must agree with it within a minute, and block.timestamp can never be taken back.\n" +
			"If their clocks have just been set, this takes up to 30 s.",
		Args: cobra.NoArgs,
	}
	var target checkedNetwork
	target.addFlags(word)
	word.RunE = func(cmd *cobra.Command, _ []string) error {
		n, err := node.Dial(cmp.Or(target.path(), devnet.ClusterFile(defaultDevDir)))
		if err != nil {
			return err
		}
		defer n.Close()
		ctx, stop := context.WithTimeout(cmd.Context(), confirm.Patience)
		defer stop()
		logs, err := confirm.Time(ctx, n)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "The log's time is %s.\n", logs.UTC().Format(time.DateTime+" UTC"))
		}
		return err
	}
	cmd := &cobra.Command{Use: "time", Short: "Manage the log's time"}
	cmd.AddCommand(word)
	return cmd
}
