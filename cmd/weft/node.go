package main

import (
	"cmp"
	"errors"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/sockets"
)

func nodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node",
		Short: "List, add, remove, replace and clear the nodes of a live network",
		Long: "Change a live network's nodes through the log, and bring the cluster file up to date.\n" +
			"On a dev network, addresses are chosen and processes started and stopped as well.",
	}
	cmd.AddCommand(nodeListCommand(), nodeAddCommand(), nodeRemoveCommand(), nodeReplaceCommand(), nodeCheckCommand(), nodeClearCommand(), nodeGiveUpCommand())
	return cmd
}

// editing gives a command the flags that name a network, and an editor of it.
func editing(cmd *cobra.Command, run func(*membership.Editor, []string) error) *cobra.Command {
	var target checkedNetwork
	target.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		editor, err := membership.Open(cmd.Context(), cmp.Or(target.path(), devnet.ClusterFile(defaultDevDir)), cmd.OutOrStdout())
		if err != nil {
			return err
		}
		defer editor.Close()
		return run(editor, args)
	}
	return cmd
}

func placeFlags(cmd *cobra.Command, n *cluster.Node) (machine *string, share *bool) {
	flags := cmd.Flags()
	flags.StringVar(&n.Zone, "zone", "", "the machine's zone (default: that of its other nodes)")
	flags.StringVar(&n.Addr, "addr", "", "host:port for other nodes (default: the machine's next port)")
	flags.StringVar(&n.Ops, "ops", "", "host:port for metrics and health (default: likewise)")
	flags.StringVar(&n.RPC, "rpc", "", "a gateway's host:port for clients (default: likewise)")
	machine = flags.String("machine", "", "the name or address of the machine that it will run on")
	// membership.Editor says why this is off.
	return machine, flags.Bool("share-machine", false, "let a replica run on a machine that has another of the same data")
}

// forceFlag lets a node be dropped although no other is known to have its data; there is no gain to measure. It is off because that
// can lose the last copy. Use it for a group that will be restored from a backup, or for history that is to be given up.
// See journal/bug-10-replace-removes-the-last-history.md.
func forceFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("force", false, "drop a host even though no other of its group is caught up, or the last history node or archive host")
}

func nodeListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the nodes, as the log has them", Args: cobra.NoArgs}
	return editing(cmd, func(e *membership.Editor, _ []string) error {
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tROLE\tZONE\tADDR\tOPS\tRPC")
		for _, n := range e.File.Nodes {
			role := string(n.Role)
			if n.Role == cluster.Host {
				role = fmt.Sprint("host of group ", n.Group)
			}
			if n.Archive {
				role = "archive " + role
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", n.Name, role, n.Zone, n.Addr, n.Ops, n.RPC)
		}
		return table.Flush()
	})
}

func nodeAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add NAME... --role ROLE",
		Short:   "Add nodes; hosts with the next group number make a new group",
		Example: "  weft node add host-4-0 --role host --group 4 --machine a2.example --cluster net/cluster.json\n  weft node add archive-2 --role host --group 2 --archive\n  weft node add gateway-2 --role gateway --machine d1.example --cluster net/cluster.json",
		Args:    cobra.MinimumNArgs(1),
	}
	var like cluster.Node
	machine, share := placeFlags(cmd, &like)
	requiredFlag(cmd, (*string)(&like.Role), "role", "sequencer, relay, host, gateway, lane, forerunner or history")
	cmd.Flags().Uint16Var((*uint16)(&like.Group), "group", 0, "a host's group")
	// cluster.Node says what --archive gains, and why it is off.
	cmd.Flags().BoolVar(&like.Archive, "archive", false, "make hosts keep their group's state at every block since the genesis")
	wait := cmd.Flags().Bool("wait", true, "wait until the nodes are ready")
	return editing(cmd, func(e *membership.Editor, names []string) error {
		if cmd.Flags().Changed("group") != (like.Role == cluster.Host) {
			return errors.New("hosts, and only they, need --group")
		}
		var nodes []cluster.Node
		for _, like.Name = range names {
			nodes = append(nodes, like)
		}
		e.ShareMachines = *share
		return e.Add(cmd.Context(), nodes, *machine, *wait)
	})
}

func nodeRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Remove a node, unless that would lose a quorum or a last copy", Args: cobra.ExactArgs(1)}
	force := forceFlag(cmd)
	return editing(cmd, func(e *membership.Editor, args []string) error { return e.Remove(cmd.Context(), args[0], *force) })
}

func nodeCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check NAME",
		Short: "Before a node's disk is emptied, make sure that it has no last copy of history or of old state",
		Long: "Before the disk of a history node or an archive host is emptied, make sure that it has no last copy.\n" +
			"Another history node reads its whole store for that, which may take hours. Nothing is changed.",
		Args: cobra.ExactArgs(1),
	}
	return editing(cmd, func(e *membership.Editor, args []string) error { return e.Check(cmd.Context(), args[0]) })
}

func nodeClearCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clear NAME",
		Short: "Let a node work again that is in quarantine for a wrong result",
		Long: "Let a node work again that is in quarantine for a wrong result.\n" +
			"First find out why it was wrong, and run weft verify: see docs/quarantine.md.",
		Args: cobra.ExactArgs(1),
	}
	return editing(cmd, func(e *membership.Editor, args []string) error { return e.Clear(cmd.Context(), args[0]) })
}

func nodeGiveUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "give-up NODE...",
		Short: "Let the sequencers go on without one that is gone for good, after a loss of power",
		Long: "Let the sequencers that say \"waiting to hear from\" go on without those, which are gone for good.\n" +
			"A majority of all must be left, and must be running.\n" +
			"It also ends their wait for hosts, relays or history nodes, which may come back later.\n\n" + membership.GiveUpAssumes,
		Args: cobra.MinimumNArgs(1),
	}
	var target checkedNetwork
	target.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		return membership.GiveUp(cmd.Context(), sockets.TCP, cmp.Or(target.path(), devnet.ClusterFile(defaultDevDir)), names, cmd.OutOrStdout())
	}
	return cmd
}

func nodeReplaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Add a node like an old one, wait until it is ready, and remove the old one",
		Long: "Add a node like an old one, wait until it is ready, and remove the old one.\n" +
			"With the same name twice, a host, relay, gateway, lane or forerunner just gets other addresses.\n" +
			"With the same name twice and only --zone, any node just gets that zone.\n" +
			"A node that has only lost its disk needs no command: start it again.",
		Args: cobra.ExactArgs(2),
	}
	var heir cluster.Node
	machine, share := placeFlags(cmd, &heir)
	force := forceFlag(cmd)
	return editing(cmd, func(e *membership.Editor, args []string) error {
		heir.Name, e.ShareMachines = args[1], *share
		return e.Replace(cmd.Context(), args[0], heir, *machine, *force)
	})
}
