package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/hostile"
)

func floodCommand() *cobra.Command {
	b := &benchFlags{Config: bench.Defaults()}
	cmd := loadCommand(b)
	cmd.Use, cmd.Args = "flood "+strings.Join(hostile.FloodKinds(), "|"), cobra.ExactArgs(1)
	cmd.Short = "Flood your own network from this machine, while a weft bench on another times what other clients get"
	cmd.Example = "  weft bench flood heavy-calls --cluster conf/cluster.json --attack-rate 100 --for 30s"
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		rate := b.Load.Attack.Rate
		if err := b.complete(); err != nil {
			return err
		}
		lasting, cancel := context.WithTimeout(cmd.Context(), b.lasts)
		defer cancel()
		return bench.FloodFault(args[0], b.RPC, rate, cmd.OutOrStdout())(cmd.Context(), -1, lasting.Done())
	}
	keepFlags(cmd, "dir", "cluster", "rpc", "attack-rate", "for")
	return cmd
}
