package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
)

// listTime outlasts an ordinary change of leader.
const listTime = 3 * time.Second

func statusCommand() *cobra.Command {
	var target checkedNetwork
	cmd := &cobra.Command{
		Use:   "status [--dir DIR | --cluster FILE]",
		Short: "Show a network's health, and fail if transactions are held up, sealing trails the log or a node is down",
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
		listing, cancel := context.WithTimeout(cmd.Context(), listTime)
		defer cancel()
		unlisted := n.UpdateNodes(listing) // the file may be from before a change of nodes
		monitor := health.NewMonitor(n)
		second := time.After(time.Second)
		monitor.Look() // latency is measured from one look to the next
		<-second
		report := *monitor.Look()
		if unlisted != nil {
			text := fmt.Sprintf("The log's list of nodes could not be had, so this report has only those of the cluster file: %v", unlisted)
			report.Problems = append(slices.Clip(report.Problems), health.Problem{Severe: true, Text: text})
			slices.SortStableFunc(report.Problems, health.WorstFirst)
		}
		switch {
		case *asJSON:
			err = printJSON(report)
		case *all:
			report.Print(cmd.OutOrStdout(), math.MaxInt)
		default:
			report.Print(cmd.OutOrStdout(), 16)
		}
		return cmp.Or(report.Err(), err)
	}
	return cmd
}
