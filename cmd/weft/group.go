package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/wait"
)

func groupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "group",
		Short: "Add, split and remove the groups of a live network",
		Long:  "Add, split and remove the groups of a live network.\nThe plan is kept in the log, so a command that is interrupted goes on if you run it again.",
	}
	add := &cobra.Command{Use: "add", Short: "Add a group that holds nothing yet", Args: cobra.NoArgs}
	dryRun := dryRunFlag(add)
	cancel := &cobra.Command{Use: "cancel", Short: "Give up the addition, split, removal or balance that has not ended", Args: cobra.NoArgs}
	split := &cobra.Command{Use: "split GROUP", Short: "Give half of a group's state to a new group", Args: cobra.ExactArgs(1)}
	remove := &cobra.Command{Use: "remove GROUP...", Short: "Give all that groups hold to the smallest other groups, and remove their hosts", Args: cobra.MinimumNArgs(1)}
	cmd.AddCommand(
		editing(add, func(e *membership.Editor, _ []string) error { return e.AddGroup(add.Context(), *dryRun) }),
		editing(cancel, func(e *membership.Editor, _ []string) error { return e.CancelRegrouping(cancel.Context()) }),
		giving(split, func(e *membership.Editor, groups []entry.Group, to *entry.Group, dryRun bool) error {
			return e.SplitGroup(split.Context(), groups[0], to, dryRun)
		}),
		giving(remove, func(e *membership.Editor, groups []entry.Group, to *entry.Group, dryRun bool) error {
			return e.RemoveGroups(remove.Context(), groups, to, dryRun)
		}),
	)
	return cmd
}

// giving completes a command whose arguments are groups that give addresses away.
func giving(cmd *cobra.Command, run func(e *membership.Editor, groups []entry.Group, to *entry.Group, dryRun bool) error) *cobra.Command {
	dryRun := dryRunFlag(cmd)
	to := (*entry.Group)(cmd.Flags().Uint16("to", 0, "give the addresses to this group instead"))
	return editing(cmd, func(e *membership.Editor, args []string) error {
		var groups []entry.Group
		for _, arg := range args {
			number, err := strconv.ParseUint(arg, 10, 16)
			if err != nil {
				return fmt.Errorf("%q is not a group's number", arg)
			}
			groups = append(groups, entry.Group(number))
		}
		if !cmd.Flags().Changed("to") {
			to = nil
		}
		return run(e, groups, to, *dryRun)
	})
}

func balanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "balance",
		Short: "Even out the hosts over the machines, and the contracts over the groups",
		Long:  "Take hosts off full disks, and even out the hosts over the machines and zones, and then the contracts over the groups.\nWhat you have placed with \"weft move\" stays where it is.\nBy load, the hosts of a busy group count as many, so that they get machines of their own. Later repairs and balances keep to that.",
		Args:  cobra.NoArgs,
	}
	dryRun := dryRunFlag(cmd)
	by := cmd.Flags().String("by", membership.Bytes.Name, "what the groups should have even amounts of: bytes, or the present load")
	every := cmd.Flags().Duration("every", 0, "keep running, and balance again after each pause of this length")
	return editing(cmd, func(e *membership.Editor, _ []string) error {
		measure, isKnown := map[string]membership.Measure{membership.Bytes.Name: membership.Bytes, membership.Load.Name: membership.Load}[*by]
		switch {
		case !isKnown:
			return fmt.Errorf("--by %s: want bytes or load", *by)
		case !cmd.Flags().Changed("every"):
			return e.Balance(cmd.Context(), measure, *dryRun)
		case *every < time.Second:
			return fmt.Errorf("--every %v: want a second or more", *every)
		}
		for more := true; more; more = wait.For(cmd.Context(), *every) {
			if err := e.Balance(cmd.Context(), measure, *dryRun); err != nil && cmd.Context().Err() == nil {
				cmd.PrintErrf("This balance has failed, and the next is in %v: %v\n", *every, err)
			}
		}
		return nil
	})
}
