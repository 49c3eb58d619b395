package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/testnet"
)

// means are what a network needs for a shock, beyond processes that take signals.
type means int

const (
	signals means = iota
	links
	linksAndDisks
)

// realDisk is set in the environment of nodes whose disks need not fail. A disk that can fail keeps a copy of itself in memory.
const realDisk = "WEFT_SHOCKS_REAL_DISK"

func useRealDisk(c *node.Config) {
	if os.Getenv(realDisk) != "" {
		c.FS = vfs.Default
	}
}

type network struct {
	*devnet.Network
	links *testnet.Links // nil unless the shock needs them
}

// measure runs one shock on a new network.
func (o options) measure(ctx context.Context, s shock, ceiling float64) (*bench.Report, error) {
	dir, err := os.MkdirTemp("", "weft-shocks-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	var n network
	if s.needs >= links {
		if n.links, err = testnet.NewLinks(); err != nil {
			return nil, err
		}
		defer n.links.Close()
	}
	config := devnet.Config{Dir: dir, RTT: o.rtt}
	if s.needs == links {
		config.Env = []string{realDisk + "=1"}
	}
	file := &cluster.File{
		ChainID: cluster.DevChainID, Instance: rand.Text(), Groups: o.shape.Groups, Nodes: o.shape.Nodes(),
		Genesis: cluster.DevGenesis(), RetentionSeconds: cluster.DevRetentionSeconds,
	}
	testnet.SpreadOverZones(file.Nodes)
	if n.Network, err = testnet.LaunchFile(file, n.links, config); err != nil {
		return nil, err
	}
	defer n.Stop()
	ready, cancel := context.WithTimeout(ctx, testnet.Patience)
	defer cancel()
	if err := n.WaitReady(ready, launch.All); err != nil {
		return nil, err
	}
	o.RPC, o.Nodes, o.Load.Rate = n.URLs(), n.File.Nodes, usualShare*ceiling
	s.plan(&o.Config, n)
	report, err := bench.Run(ctx, o.Config)
	if report == nil {
		return nil, err
	}
	return report, cmp.Or(report.Mismatches.Err(), err)
}

// lane returns the name of the node that the sequencers have named as the lane.
func (n network) lane(context.Context) (string, error) {
	for _, candidate := range append(n.File.WithRole(cluster.Lane), n.File.WithRole(cluster.Gateway)...) {
		if page, _ := testnet.Page(candidate.Ops, "/metrics", time.Second); testnet.MetricIn(page, "weft_lane_named") == 1 {
			return candidate.Name, nil
		}
	}
	return "", errors.New("no node says that it is the lane")
}

// sides returns the nodes in one node's zone, all others, and that zone's gateway.
func (n network) sides(name string) (inside, outside []string, gateway string) {
	member, _ := n.File.Node(name) // the network has given the name
	for _, other := range n.File.Nodes {
		if other.Zone != member.Zone {
			outside = append(outside, other.Name)
			continue
		}
		if inside = append(inside, other.Name); other.Role == cluster.Gateway {
			gateway = other.Name
		}
	}
	return inside, outside, gateway
}
