package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/lab/demo"
)

const defaultDevDir = ".weft"

func devCommand() *cobra.Command {
	config := devnet.Config{Shape: devnet.DefaultShape, OnCrash: reportCrash}
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole network on this machine",
		Long:  "Run a whole network on loopback, each node a process of its own.\nCtrl-C stops it; starting it again resumes it.",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	cmd.PersistentFlags().StringVar(&config.Dir, "dir", defaultDevDir, "the network's folder")
	shapeFlags(cmd, &config.Shape)
	flags.IntVar(&config.Port, "port", 8545, "the first gateway's port, for HTTP and WebSocket; the others follow (0: any)")
	retentionFlag(cmd, &config.Retention, cluster.DevRetentionSeconds)
	historyStoreFlag(cmd, &config.HistoryStore, "the folder history in --dir")
	rttFlag(cmd, &config.RTT)
	flags.StringVar(&config.Binary, "binary", "", "run the nodes from this program: another version of weft, or weft-lab (default: this one)")
	withDemo := flags.Bool("demo", false, "open a small exchange and trade on it; a new network gets 12 groups")
	cmd.AddCommand(controlCommands(&config.Dir)...)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *withDemo && !flags.Changed("groups") {
			config.Shape.Groups = demo.Groups
		}
		if config.Shape.History < 1 {
			return errors.New("a dev network has at least one history node")
		}
		if err := config.Shape.Validate(); err != nil {
			return err
		}
		if _, err := os.Stat(devnet.ClusterFile(config.Dir)); err == nil {
			// A resumed network keeps what it had, unless a flag says otherwise.
			s := &config.Shape
			for name, value := range map[string]*int{
				"groups": &s.Groups, "replicas": &s.Replicas, "sequencers": &s.Sequencers,
				"relays": &s.Relays, "gateways": &s.Gateways, "lanes": &s.Lanes, "forerunners": &s.Forerunners, "history": &s.History, "port": &config.Port,
			} {
				if !flags.Changed(name) {
					*value = 0
				}
			}
			if !flags.Changed("retention") {
				config.Retention = 0
			}
		}
		return runDev(cmd.Context(), config, *withDemo)
	}
	return cmd
}

func shapeFlags(cmd *cobra.Command, shape *cluster.Shape) {
	flags := cmd.Flags()
	flags.IntVar(&shape.Groups, "groups", shape.Groups, "groups of hosts")
	flags.IntVar(&shape.Replicas, "replicas", shape.Replicas, "hosts in each group")
	flags.IntVar(&shape.Sequencers, "sequencers", shape.Sequencers, "sequencers")
	flags.IntVar(&shape.Relays, "relays", shape.Relays, "relays, besides the one in each sequencer")
	flags.IntVar(&shape.Gateways, "gateways", shape.Gateways, "gateways")
	flags.IntVar(&shape.Lanes, "lanes", shape.Lanes, "lanes, which share the predictions of transactions on hot keys; without one, a gateway does that too")
	flags.IntVar(&shape.Forerunners, "forerunners", shape.Forerunners, "forerunners, which run every entry ahead of its settlement; with fewer than two, other nodes do that too")
	flags.IntVar(&shape.History, "history", shape.History, "history nodes, which keep blocks, receipts and logs from the genesis on")
}

func historyStoreFlag(cmd *cobra.Command, store *string, fallback string) {
	cmd.Flags().Func("history-store", "a folder, or s3://BUCKET[/PREFIX][?endpoint=URL&region=REGION], for all history nodes (default "+fallback+")", func(given string) (err error) {
		if err := cluster.CheckStore(given); err != nil {
			return err
		}
		if *store = given; !strings.Contains(given, "://") {
			*store, err = filepath.Abs(given)
			return err
		}
		_, err = objects.Open(given)
		return err
	})
}

func retentionFlag(cmd *cobra.Command, retention *time.Duration, seconds time.Duration) {
	*retention = seconds * time.Second
	cmd.Flags().Var((*duration)(retention), "retention", "how long old state is kept at least, such as 10m or 30d; history keeps the rest")
}

func rttFlag(cmd *cobra.Command, rtt *time.Duration) {
	cmd.Flags().DurationVar(rtt, "rtt", *rtt, "add this round trip between any two nodes, such as 2ms; clients are not delayed")
}

func runDev(ctx context.Context, config devnet.Config, withDemo bool) error {
	n, err := devnet.Launch(config)
	if err != nil {
		return err
	}
	defer n.Stop()
	go confirm.Follow(ctx, devnet.ClusterFile(config.Dir), confirm.DevTopics...)
	fmt.Printf("Starting %v in %s\n", n.File.Shape(), config.Dir)
	if n.Overruled(config.Shape) {
		fmt.Println(`Those are the nodes as "weft node" has left them, whatever the flags say. Only it can change them now`)
	}
	if config.RTT > 0 {
		fmt.Printf("A round trip between nodes takes %v more\n", config.RTT)
	}
	err = awaitReady(ctx, n.Control)
	var exchange *demo.Exchange
	if err == nil && withDemo {
		exchange, err = demo.Open(ctx, n.URLs()[0])
	}
	if ctx.Err() == nil {
		if err != nil {
			return err
		}
		welcome(n, config.Dir, exchange)
		if withDemo {
			exchange.Trade(ctx, demo.Rate)
		}
	}
	<-ctx.Done()
	fmt.Println("\nStopping. The same command resumes this network.")
	return nil
}

func welcome(n *devnet.Network, dir string, exchange *demo.Exchange) {
	url := n.URLs()[0]
	fmt.Printf("\nFunded accounts (%d ETH each; everybody knows these keys)\n", cluster.DevEther)
	for _, key := range cluster.DevKeys() {
		fmt.Printf("  %s  0x%x\n", crypto.PubkeyToAddress(key.PublicKey), crypto.FromECDSA(key))
	}
	fmt.Printf("  Mnemonic: %s\n\n", cluster.DevMnemonic)
	if exchange != nil {
		fmt.Printf("The exchange (%d transactions a second; every account holds every token)\n", demo.Rate)
		names := []string{"Router", "Pool", "Token A", "Token B"}
		for i, address := range []common.Address{exchange.Router, exchange.Pools[0], exchange.Tokens[0], exchange.Tokens[1]} {
			fmt.Printf("  %-8s %s  group %d\n", names[i], address, placement.ByHash(address, n.File.Groups))
		}
		fmt.Println()
	}
	fmt.Printf("JSON-RPC  %s  (WebSocket on the same port)\n", strings.Join(n.URLs(), " "))
	fmt.Printf("Chain ID  %d\nConsole   %s\nLogs      %s/logs\n\n", n.File.ChainID, url, dir)

	weft, where := os.Args[0], ""
	if strings.Contains(weft, "go-build") {
		weft = "go run ./cmd/weft"
	}
	if dir != defaultDevDir {
		where = " --dir " + dir
	}
	fmt.Println("Try, in another terminal")
	fmt.Printf("  cast block-number --rpc-url %s\n", url)
	fmt.Printf("  %s bench --rpc %s --workload steady --rate 500 --duration 10s\n", weft, url)
	fmt.Printf("  %s dev pause group:0%s    (then resume; also kill, wipe, start)\n", weft, where)
	fmt.Printf("  %s status%s\n\nReady. Ctrl-C stops every process.\n", weft, where)
}
