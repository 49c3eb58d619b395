package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/devnet"
)

const initHelp = `Turn a list of machines into a cluster file, certificates and systemd units.

MACHINES is a file, or - for standard input, with a line for each machine:

  ADDRESS [zone=ZONE] [sequencer] [relay] [gateway] [host]

A machine with no role listed takes any. ROLE=WEIGHT gives it a larger or smaller
share. Replicas never share a machine, and are spread over the zones.`

func initCommand() *cobra.Command {
	var (
		shape       = devnet.DefaultShape
		ports       deploy.Ports
		file        cluster.File
		retention   time.Duration
		out         string
		devAccounts bool
		funds       map[string]int64
	)
	cmd := &cobra.Command{Use: "init MACHINES", Short: "Lay a network out on a list of machines", Long: initHelp, Args: cobra.ExactArgs(1)}
	flags := cmd.Flags()
	shapeFlags(cmd, &shape)
	retentionFlag(cmd, &retention)
	flags.StringVar(&out, "out", "weft-cluster", "the folder to write")
	flags.IntVar(&ports.Base, "base-port", 7100, "each machine's first port; every node takes two")
	flags.IntVar(&ports.RPC, "port", 8545, "each machine's first port for clients")
	flags.Uint64Var(&file.ChainID, "chain-id", cluster.DevChainID, "the chain ID; give a real network one of its own")
	flags.StringToInt64Var(&funds, "fund", nil, "ADDRESS=ETHER to hold at genesis; may be repeated")
	flags.BoolVar(&devAccounts, "dev-accounts", false, "fund the ten accounts whose keys everybody knows, and limit no rate unless told to")
	flags.Float64Var(&file.Limits.CallsPerSecond, "rate-limit", 1000, "calls a second from each client address (0: no limit)")

	cmd.RunE = func(_ *cobra.Command, args []string) error {
		machines, err := readMachines(args[0])
		if err != nil {
			return err
		}
		if file.Nodes, err = deploy.Place(machines, shape, ports); err != nil {
			return err
		}
		file.Groups, file.RetentionSeconds, file.Genesis = shape.Groups, int(retention.Seconds()), cluster.StandardGenesis()
		if devAccounts {
			file.Genesis = cluster.DevGenesis()
			if !flags.Changed("rate-limit") {
				file.Limits.CallsPerSecond = 0
			}
		}
		for address, ether := range funds {
			if !common.IsHexAddress(address) || ether < 0 {
				return fmt.Errorf("--fund %s=%d: want an address and a number of ether", address, ether)
			}
			file.Genesis[common.HexToAddress(address)] = cluster.Account{Balance: cluster.Ether(ether)}
		}
		if err := deploy.Write(out, &file); err != nil {
			return err
		}
		printLayout(machines, &file, out)
		return nil
	}
	return cmd
}

func readMachines(path string) ([]deploy.Machine, error) {
	read := os.ReadFile
	if path == "-" {
		read = func(string) ([]byte, error) { return io.ReadAll(os.Stdin) }
	}
	text, err := read(path)
	if err != nil {
		return nil, err
	}
	return deploy.ParseMachines(string(text))
}

func printLayout(machines []deploy.Machine, file *cluster.File, out string) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MACHINE\tZONE\tSEQUENCERS\tRELAYS\tGATEWAYS\tHOSTS")
	placed := deploy.ByMachine(file.Nodes)
	for _, m := range machines {
		count := map[cluster.Role]int{}
		for _, n := range placed[m.Address] {
			count[n.Role]++
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\n", m.Address, m.Zone, count[cluster.Sequencer], count[cluster.Relay], count[cluster.Gateway], count[cluster.Host])
	}
	table.Flush()
	if rate := file.Limits.CallsPerSecond; rate > 0 {
		fmt.Printf("\nEach client may make %.0f calls a second (--rate-limit).", rate)
	}
	fmt.Printf(`
JSON-RPC: %s

Keep %[2]s safe: it holds every key. Copy %[2]s/machines/MACHINE to /etc/weft on each machine, and there either
  cp /etc/weft/systemd/* /etc/systemd/system && systemctl enable --now weft.target
or
  weft up --cluster /etc/weft/cluster.json --machine MACHINE --dir /var/lib/weft
docs/operators.md has every step.
`, strings.Join(file.URLs(), ","), out)
}
