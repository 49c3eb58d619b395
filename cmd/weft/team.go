package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
)

func teamCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "team",
		Short: "Manage the teams, API keys and quotas of a live network",
		Long: "Manage the teams, API keys and quotas of a live network, through the log.\n" +
			"A client without a key is charged to the team whose voucher it has, or to the sponsor of the contract that it calls,\nor else to the team " + cluster.Anonymous + ".",
	}
	cmd.AddCommand(teamAddCommand(), teamListCommand(), teamSetCommand(), teamRevokeCommand(), teamSponsorCommand())
	return cmd
}

// onNetwork gives a command the flags that name a network, a connection to it, and a time limit.
func onNetwork(cmd *cobra.Command, run func(context.Context, *peers.Network, []string) error) *cobra.Command {
	return onNetworkAt(cmd, func(ctx context.Context, n *peers.Network, _ string, args []string) error { return run(ctx, n, args) })
}

// onNetworkAt also gives the path of the cluster file.
func onNetworkAt(cmd *cobra.Command, run func(context.Context, *peers.Network, string, []string) error) *cobra.Command {
	var target checkedNetwork
	target.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path := cmp.Or(target.path(), devnet.ClusterFile(defaultDevDir))
		n, err := node.Dial(path)
		if err != nil {
			return err
		}
		defer n.Close()
		ctx, stop := context.WithTimeout(cmd.Context(), leaderTimeout)
		defer stop()
		if err := health.AwaitLeader(ctx, n, cmd.ErrOrStderr()); err != nil {
			return err
		}
		return run(ctx, n, path, args)
	}
	return cmd
}

// An amount is a flag that takes a number with a unit, such as 30M or 2GiB, or "unlimited".
type amount struct {
	target **int64
	text   string
}

func (a *amount) String() string { return a.text }
func (a *amount) Type() string   { return "amount" }

func (a *amount) Set(text string) error {
	value := int64(cluster.Unlimited)
	if text != "unlimited" {
		n, err := humanize.ParseBytes(text)
		if value = int64(n); err != nil || value < 0 {
			return errors.New(`want a number such as 5000, 30M or 2GiB, or "unlimited"`)
		}
	}
	a.text, *a.target = text, &value
	return nil
}

// quotaFlags has flags fill in a change, and returns the value of --deploy. An empty default leaves a field as it is.
func quotaFlags(cmd *cobra.Command, change *protocol.TeamChange, gas, state, calls string) (deploy *bool) {
	define := func(target **int64, name, initial, usage string) {
		a := &amount{target: target}
		if initial != "" {
			_ = a.Set(initial) // the defaults are valid
		}
		cmd.Flags().Var(a, name, usage+`, or "unlimited"`)
	}
	define(&change.GasPerSecond, "gas", gas, "gas a second, over all gateways")
	define(&change.StateBytes, "state", state, "bytes of state that the team may add in all")
	define(&change.CallsPerSecond, "calls", calls, "JSON-RPC calls a second at each gateway")
	return cmd.Flags().Bool("deploy", change.Add, "whether the team may create contracts: --deploy or --deploy=false")
}

// changeTeam makes a change, with a new key if asked to. The key is all that goes to standard output.
func changeTeam(ctx context.Context, cmd *cobra.Command, n *peers.Network, change *protocol.TeamChange, withKey bool, done string) error {
	key := teamadmin.NewKey()
	if withKey {
		change.NewKeys = []common.Hash{protocol.KeyDigest(key)}
	}
	unconfirmed, err := teamadmin.Change(ctx, n, change)
	if err != nil {
		return explainDoubt(ctx, err)
	}
	cmd.PrintErrln(done)
	if len(unconfirmed) > 0 {
		cmd.PrintErrf("No confirmation from %s. A gateway takes the change up as soon as it reaches the leader.\n", strings.Join(unconfirmed, ", "))
	}
	if withKey {
		cmd.PrintErrf("Its API key, with the ID %s, is shown only this once:\n", teamadmin.KeyID(change.NewKeys[0]))
		fmt.Fprintln(cmd.OutOrStdout(), key)
	}
	return nil
}

// explainDoubt says so if a change may have been made although it failed.
func explainDoubt(ctx context.Context, err error) error {
	if ctx.Err() == nil || errors.Is(err, teamadmin.ErrLeaseLeft) {
		return err
	}
	return fmt.Errorf("the change may or may not have been made, which \"weft team list\" will show: %w", err)
}

func teamAddCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "add NAME", Short: "Add a team, and print its API key", Example: "  weft team add payments --gas 50M --state 2GiB", Args: cobra.ExactArgs(1)}
	change := &protocol.TeamChange{Add: true}
	change.Deploy = quotaFlags(cmd, change, "100M", "1GiB", "5000")
	return onNetwork(cmd, func(ctx context.Context, n *peers.Network, args []string) error {
		change.Name = args[0]
		return changeTeam(ctx, cmd, n, change, true, "Added team "+change.Name+".")
	})
}

func teamSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set NAME", Short: "Change a team's quotas, or give it another key", Args: cobra.ExactArgs(1),
		Example: "  weft team set payments --gas unlimited --new-key\n  weft team set anonymous --gas 0",
	}
	change := new(protocol.TeamChange)
	deploy := quotaFlags(cmd, change, "", "", "")
	newKey := cmd.Flags().Bool("new-key", false, "print another API key; the old ones work until they are revoked")
	cmd.MarkFlagsOneRequired("gas", "state", "calls", "deploy", "new-key")
	return onNetwork(cmd, func(ctx context.Context, n *peers.Network, args []string) error {
		if change.Name = args[0]; cmd.Flags().Changed("deploy") {
			change.Deploy = deploy
		}
		return changeTeam(ctx, cmd, n, change, *newKey, "Changed team "+change.Name+".")
	})
}

func teamRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME", Short: "Revoke a team's API keys, and close their connections; its contracts stay", Args: cobra.ExactArgs(1)}
	cmd.Long = cmd.Short + ".\nOnce this has succeeded no gateway honours those keys. It takes " + protocol.Lease.String() + " if a gateway is down or cut off."
	id := cmd.Flags().String("key", "", "revoke only the key with this ID")
	return onNetworkAt(cmd, func(ctx context.Context, n *peers.Network, clusterFile string, args []string) error {
		if args[0] == cluster.Anonymous {
			return errors.New("the anonymous team has no key: to stop its transactions, set its --gas to 0")
		}
		keys, err := teamadmin.Keys(ctx, n, args[0], *id)
		if err != nil {
			return err
		}
		lapsed, err := teamadmin.Revoke(ctx, n, args[0], keys)
		if err != nil {
			return explainDoubt(ctx, err)
		}
		cmd.PrintErrf("Revoked %d of team %s's keys.\n", len(keys), args[0])
		if len(lapsed) > 0 {
			cmd.PrintErrf("No confirmation from %s, whose lease has run out. Such a gateway takes no key until it reaches the leader.\n", strings.Join(lapsed, ", "))
		}
		if err := teamadmin.Preserve(ctx, n, clusterFile, args[0], keys); err != nil { // the keys are dead all the same
			cmd.PrintErrf("Until history has sealed this, a recovery after the loss of all disks would bring the keys back: %v.\n", err)
		}
		return nil
	})
}

func teamSponsorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sponsor NAME CONTRACT...",
		Short: "Have a team pay for transactions to these contracts from clients without a key",
		Long: "Have a team pay for transactions to these contracts from clients without a key, such as wallets.\n" +
			"A team can do that itself, with weft_sponsor, for contracts that it has just deployed.\n" +
			"If a factory made them, that is tentative until this command confirms it: see docs/teams.md.",
		Args: cobra.MinimumNArgs(2),
	}
	stop := cmd.Flags().Bool("stop", false, "end the sponsorships instead")
	return onNetwork(cmd, func(ctx context.Context, n *peers.Network, args []string) error {
		var contracts []common.Address
		for _, text := range args[1:] {
			if !common.IsHexAddress(text) {
				return fmt.Errorf("%q is not a contract's address", text)
			}
			contracts = append(contracts, common.HexToAddress(text))
		}
		change, done := &protocol.TeamChange{Name: args[0], Sponsor: contracts}, "Team %s sponsors %s."
		if *stop {
			change, done = &protocol.TeamChange{Name: args[0], Unsponsor: contracts}, "Team %s does not sponsor %s."
		}
		return changeTeam(ctx, cmd, n, change, false, fmt.Sprintf(done, args[0], strings.Join(args[1:], ", ")))
	})
}

func teamListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list [NAME...]", Short: "List teams with their quotas, their use and their keys' IDs"}
	asJSON := cmd.Flags().Bool("json", false, "print JSON, with each team's totals and the contracts that it sponsors")
	type listing struct {
		health.Team
		CallsPerSecond int64            `json:"callsPerSecond"`
		Keys           []string         `json:"keys"`
		Sponsored      []common.Address `json:"sponsored"`
		Tentative      []common.Address `json:"tentative,omitempty"`
	}
	return onNetwork(cmd, func(ctx context.Context, n *peers.Network, names []string) error {
		all, err := teamadmin.List(ctx, n)
		if err != nil {
			return err
		}
		for _, name := range names {
			if !slices.ContainsFunc(all.Teams, func(t protocol.Team) bool { return t.Name == name }) {
				return fmt.Errorf("there is no team %q", name)
			}
		}
		var teams []listing
		for i, team := range health.TeamsOf(all) {
			l := listing{team, all.Teams[i].CallsPerSecond, []string{}, append([]common.Address{}, all.Teams[i].Sponsored...), all.Teams[i].Tentative}
			for _, digest := range all.Teams[i].Keys {
				l.Keys = append(l.Keys, teamadmin.KeyID(digest))
			}
			if len(names) == 0 || slices.Contains(names, team.Name) {
				teams = append(teams, l)
			}
		}
		slices.SortFunc(teams, func(a, b listing) int { return cmp.Compare(a.Name, b.Name) })
		if *asJSON {
			return printJSON(teams)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, health.TeamHeader+"\tCALLS/S\tSPONSORS\tKEYS")
		for _, l := range teams {
			calls := "-"
			if l.CallsPerSecond != cluster.Unlimited {
				calls = humanize.Comma(l.CallsPerSecond)
			}
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", l.Row(), calls, len(l.Sponsored), cmp.Or(strings.Join(l.Keys, " "), "none"))
		}
		return table.Flush()
	})
}
