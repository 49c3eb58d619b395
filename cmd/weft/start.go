package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/capacity"
)

// startFlags describe the network that weft bench starts for itself, if it does.
type startFlags struct {
	what, anvil string
	devnet.Config
}

func (s *startFlags) addFlags(cmd *cobra.Command) {
	s.Shape = cluster.Shape{Sequencers: 3, Gateways: 2, Groups: 8, Replicas: 3}
	f := cmd.Flags()
	f.StringVar(&s.what, "start", s.what, "weft or anvil: start a new one on this machine for each run, and delete it afterwards")
	shapeFlags(cmd, &s.Shape)
	rttFlag(cmd, &s.RTT)
	f.StringVar(&s.Binary, "binary", "", "run Weft's nodes from this program (default: this one)")
	f.StringVar(&s.anvil, "anvil", "anvil", "anvil's program")
}

// check refuses flags that would have no effect, since a figure would then be taken for what it is not.
func (s *startFlags) check(cmd *cobra.Command) error {
	changed := cmd.Flags().Changed
	switch {
	case s.what != "" && s.what != "weft" && s.what != "anvil":
		return fmt.Errorf("--start is %q, and must be weft or anvil", s.what)
	case s.what != "" && slices.ContainsFunc([]string{"rpc", "dir", "cluster"}, changed):
		return errors.New("--start makes a network of its own, so it does not go with --rpc, --dir or --cluster")
	case s.what != "weft" && slices.ContainsFunc([]string{"rtt", "groups", "replicas", "sequencers", "relays", "gateways", "lanes", "forerunners", "binary"}, changed):
		return errors.New("--rtt, --binary and the numbers of nodes need --start weft; give them to weft dev for a network that you start yourself")
	}
	return s.Shape.Validate()
}

// startNetwork starts what --start names, if anything, and points the other flags at it.
func (b *benchFlags) startNetwork(ctx context.Context) (stop func(), err error) {
	switch b.start.what {
	case "anvil":
		url, stop, err := capacity.StartAnvil(ctx, b.start.anvil)
		b.RPC, b.cold = []string{url}, false
		return stop, err
	case "weft":
		config := b.start.Config
		if config.Dir, err = os.MkdirTemp("", "weft-bench-"); err != nil {
			return nil, err
		}
		config.OnCrash = func(p launch.Process) {
			fmt.Fprintf(os.Stderr, "%s has crashed (%s):\n%s\n", p.Name, p.Exit, p.LogTail(60))
		}
		n, err := devnet.Start(ctx, config)
		if err != nil {
			os.RemoveAll(config.Dir)
			return nil, err
		}
		b.dir, b.cold = config.Dir, b.afterSetup == ""
		return func() { n.Stop(); os.RemoveAll(config.Dir) }, nil
	}
	return func() {}, nil
}
