package main

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
)

func statusCommand() *cobra.Command {
	var target checkedNetwork
	cmd := &cobra.Command{
		Use:   "status [--dir DIR | --cluster FILE]",
		Short: "Show a network's health, and fail if transactions are held up",
		Args:  cobra.NoArgs,
	}
	target.addFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print the whole report as JSON")
	all := cmd.Flags().Bool("all", false, "list every group and problem")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		n, err := node.Dial(cmp.Or(target.path(), devnet.ClusterFile(defaultDevDir)))
		if err != nil {
			return err
		}
		defer n.Close()
		monitor := health.NewMonitor(n)
		second := time.After(time.Second)
		monitor.Look() // latency is measured from one look to the next
		<-second
		report := monitor.Look()
		switch {
		case *asJSON:
			err = printJSON(report)
		case *all:
			report.Print(cmd.OutOrStdout(), math.MaxInt)
		default:
			report.Print(cmd.OutOrStdout(), 16)
		}
		if len(report.Problems) > 0 && report.Problems[0].Severe {
			return errors.New("the network is not healthy")
		}
		return err
	}
	return cmd
}
