package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/text"
)

const initHelp = `Turn a list of machines into a cluster file, certificates and systemd units.

MACHINES is a file, or - for standard input, with a line for each machine:

  ADDRESS [zone=ZONE] [sequencer] [relay] [gateway] [lane] [forerunner] [host] [history]

A machine with no role listed takes any. ROLE=WEIGHT gives it a larger or smaller
share. Replicas never share a machine, and every role is spread over the zones. If no
machine takes history nodes, they go to each zone's with the least on a transaction's way.`

const safeSequencers = 5

// anonymousQuota lets strangers try a network out, but not fill it.
var anonymousQuota = cluster.Quota{GasPerSecond: 10_000_000, StateBytes: 64 << 20}

func initCommand() *cobra.Command {
	var (
		shape       = devnet.DefaultShape
		ports       layout.Ports
		file        cluster.File
		retention   time.Duration
		firstBlock  uint64
		out, dump   string
		devAccounts bool
		funds       []string
		proxies     []string
		pem         cluster.TLS
	)
	cmd := &cobra.Command{Use: "init MACHINES", Short: "Lay a network out on a list of machines", Long: initHelp, Args: cobra.ExactArgs(1)}
	flags := cmd.Flags()
	// With three, one dead and one restarting leave no quorum: see docs/nodes.md.
	shape.Sequencers = safeSequencers
	shapeFlags(cmd, &shape)
	retentionFlag(cmd, &retention, cluster.DefaultRetentionSeconds)
	flags.Lookup("history").DefValue = "3, if there are that many machines"
	flags.Lookup("lanes").DefValue = "one on each machine that names the role, or else one for every 12 machines, up to 3"
	flags.Lookup("forerunners").DefValue = "one in each zone, and 3 at least, if that many machines take them"
	historyStoreFlag(cmd, &file.History.Store, "a copy in each one's own folder")
	flags.StringVar(&out, "out", "weft-cluster", "the folder to write")
	portFlags(cmd, &ports)
	flags.Uint64Var(&file.ChainID, "chain-id", 0, "the chain ID (default: a random one or, with --dev-accounts, that of weft dev)")
	// cluster.Limits says why this, --require-key and --trusted-proxy are off, and cluster.File why TLS is.
	flags.BoolVar(&file.Limits.AllowUnprotectedTxs, "allow-unprotected-txs", false, "take transactions that were signed without a chain ID, and so can be replayed from any chain")
	flags.StringVar(&dump, "import", "", `begin with the state in this file, or - for standard input: a genesis of go-ethereum, or what "geth dump" wrote`)
	flags.Uint64Var(&firstBlock, "first-block", 1, "the first block's number: with --import, one more than that of the block that was dumped")
	flags.StringSliceVar(&funds, "fund", nil, "ADDRESS=ETHER to hold at genesis; may be repeated")
	// With --dev-accounts, tools and benchmarks work with no setup; there is no gain to measure. It is off because anybody can then spend
	// those funds, and fill the disks. Use it only for a test network. The journal has no entry on it.
	flags.BoolVar(&devAccounts, "dev-accounts", false, "fund the ten accounts whose keys everybody knows, and set no quota, and no rate limit unless told to")
	flags.Float64Var(&file.Limits.CallsPerSecond, "rate-limit", 1000, "calls a second from each client address (0: no limit)")
	flags.BoolVar(&file.Limits.RequireKey, "require-key", false, "turn away every client that shows no team's API key")
	flags.StringSliceVar(&proxies, "trusted-proxy", nil, "an address or a network, such as 10.0.0.0/8, whose X-Forwarded-For names the client, and which may pass on API keys without TLS; may be repeated")
	flags.StringVar(&pem.CertFile, "tls-cert", "", "have gateways serve HTTPS with this certificate: its path on their machines")
	flags.StringVar(&pem.KeyFile, "tls-key", "", "the path of that certificate's key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")

	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if flags.Changed("import") && (dump == "" || dump == "-" && args[0] == "-") {
			return errors.New("--import needs a file, or - unless the machines come from standard input")
		}
		if firstBlock == 0 {
			return errors.New("--first-block must be at least 1")
		}
		file.GenesisBlock = firstBlock - 1
		machines, err := readMachines(args[0])
		if err != nil {
			return err
		}
		if fitting := deploy.HistoryNodes(machines); !flags.Changed("history") {
			shape.History = fitting
		} else if shape.History == 0 {
			return errors.New(`--history 0: a network needs a history node, or a group can be lost with two of its three disks. "weft history drop" bounds what history keeps`)
		}
		if !flags.Changed("lanes") {
			shape.Lanes = deploy.Lanes(machines)
		}
		if !flags.Changed("forerunners") {
			shape.Forerunners = deploy.Forerunners(machines)
		}
		if file.Nodes, err = deploy.Place(machines, shape, ports); err != nil {
			if !flags.Changed("sequencers") && strings.Contains(err.Error(), "for sequencer-") {
				err = fmt.Errorf("%w (--sequencers 3 needs fewer machines, but stops if one restarts while another is dead)", err)
			}
			return err
		}
		file.Machines, file.GenesisDelegates = machines, true
		if file.Limits.TrustedProxies, err = parseNetworks(proxies); err != nil {
			return fmt.Errorf("--trusted-proxy: %w", err)
		}
		if pem.CertFile != "" {
			file.GatewayTLS = &pem
		}
		file.Anonymous, file.DiskWarningPercent = &anonymousQuota, 80
		file.Groups, file.RetentionSeconds, file.Genesis = shape.Groups, int(retention.Seconds()), cluster.StandardGenesis()
		if !flags.Changed("chain-id") {
			file.ChainID = defaultChainID(devAccounts)
		}
		if devAccounts {
			file.Genesis, file.Anonymous = cluster.DevGenesis(), nil
			if !flags.Changed("rate-limit") {
				file.Limits.CallsPerSecond = 0
			}
		}
		if err := fund(file.Genesis, funds); err != nil {
			return err
		}
		if dump == "" {
			err = deploy.Write(out, &file)
		} else {
			err = writeWithImport(cmd.Context(), out, &file, dump, funds)
		}
		if err != nil {
			return err
		}
		printLayout(machines, &file, out)
		return nil
	}
	return cmd
}

// fund sets the balance of each ADDRESS=ETHER. A contract of the genesis keeps its code.
func fund(genesis map[common.Address]cluster.Account, funds []string) error {
	funded := map[common.Address]bool{}
	for _, given := range funds {
		digits, amount, _ := strings.Cut(given, "=")
		ether, err := strconv.ParseInt(amount, 10, 64)
		if err != nil || ether < 0 || !common.IsHexAddress(digits) {
			return fmt.Errorf("--fund %s: want an address and a whole number of ether", given)
		}
		address := common.HexToAddress(digits)
		if funded[address] {
			return fmt.Errorf("--fund: %s is listed twice", digits)
		}
		account := genesis[address]
		account.Balance = cluster.Ether(ether)
		genesis[address], funded[address] = account, true
	}
	return nil
}

// defaultChainID keeps what developers sign for their own machines from being valid on a real network.
// A random one is above the IDs of well-known chains, and small enough for every wallet.
func defaultChainID(devAccounts bool) uint64 {
	if devAccounts {
		return cluster.DevChainID
	}
	return 1<<30 + rand.Uint64N(1<<30)
}

func portFlags(cmd *cobra.Command, ports *layout.Ports) {
	cmd.Flags().IntVar(&ports.Base, "base-port", 7100, "each machine's first port; every node takes two")
	cmd.Flags().IntVar(&ports.RPC, "port", 8545, "each machine's first port for clients")
}

// parseNetworks takes a lone address as a network of one.
func parseNetworks(all []string) (networks []netip.Prefix, err error) {
	for _, given := range all {
		if address, err := netip.ParseAddr(given); err == nil {
			given = fmt.Sprint(address, "/", address.BitLen())
		}
		network, err := netip.ParsePrefix(given)
		if err != nil {
			return nil, err
		}
		networks = append(networks, network)
	}
	return networks, nil
}

func readMachines(path string) ([]cluster.Machine, error) {
	read := os.ReadFile
	if path == "-" {
		read = func(string) ([]byte, error) { return io.ReadAll(os.Stdin) }
	}
	saved, err := read(path)
	if err != nil {
		return nil, err
	}
	list, err := text.Decode(saved)
	if err != nil {
		return nil, err
	}
	return deploy.ParseMachines(string(list))
}

func printLayout(machines []cluster.Machine, file *cluster.File, out string) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MACHINE\tZONE\tSEQUENCERS\tRELAYS\tGATEWAYS\tLANES\tFORERUNNERS\tHOSTS\tHISTORY")
	placed := deploy.ByMachine(file.Nodes)
	for _, m := range machines {
		count := map[cluster.Role]int{}
		for _, n := range placed[m.Address] {
			count[n.Role]++
		}
		fmt.Fprintf(table, "%s\t%s", m.Address, m.Zone)
		for _, role := range cluster.NodeRoles {
			fmt.Fprintf(table, "\t%d", count[role])
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	for _, zone := range cluster.WeakZones(file.Nodes, file.HistoryStore() != "") {
		fmt.Printf("\n! %v.", zone)
	}
	if len(file.WithRole(cluster.Sequencer)) == 1 {
		fmt.Print("\n! A lone sequencer waits for \"weft confirm\" after each restart of its machine.")
	}
	fmt.Printf("\nThe chain ID is %d (--chain-id).", file.ChainID)
	if file.ChainID == cluster.DevChainID {
		fmt.Print(" That is the ID of every dev network: whatever is signed for one of those is valid here.")
	}
	if rate := file.Limits.CallsPerSecond; rate > 0 {
		fmt.Printf("\nEach client may make %.0f calls a second (--rate-limit).", rate)
	}
	if file.Anonymous != nil {
		fmt.Print("\nClients without an API key share a small quota, unless a team sponsors the contract that they call, and may not deploy.\n\"weft team add NAME\" makes a key.")
	}
	if file.GatewayTLS == nil && len(file.Limits.TrustedProxies) == 0 {
		fmt.Print("\nGateways will refuse API keys from other machines, since those would travel in the clear (--tls-cert, or --trusted-proxy).")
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
